package access

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"log/slog"
	"maps"
	"strings"
	"sync/atomic"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

const (
	// PollInterval is how often a node reads the policy. An unknown secret brings
	// the next read forward, to no sooner than minPoll after the last.
	PollInterval = 10 * time.Second
	minPoll      = time.Second
	// Lease is for how long a node goes by its copy without doubt, from when it began to read it. So once a change
	// has been stored for this long, every node that can know of it obeys it. A command waits that out.
	Lease = PollInterval + readTime
	// readTime is how long requests wait for a read of the policy, before the bucket counts as failing.
	readTime = 2 * time.Second
	// trustFor is how long credentials are honoured while the policy cannot be read.
	trustFor = 5 * time.Minute
)

var (
	// ErrExposed means that a node would serve the network without authentication.
	ErrExposed = errors.New("this node listens beyond loopback, and its store asks for no credentials, so anyone who can reach it could read and write every tenant's data: " +
		"add a credential with `pail access add`, or pass --insecure if the network is trusted")

	errMissing = refusal.Unauthenticated.Errorf("this store needs a credential: send its secret as a bearer token, or its name and secret by basic authentication")
	errUnknown = refusal.Unauthenticated.Errorf("the credential is not valid")
	errBehind  = refusal.Unavailable.Errorf("the credentials may have changed, and this node cannot read them: try another")
	errStale   = refusal.Unavailable.Errorf("this node has been unable to read the credentials for %s, and no longer trusts its copy: try another", trustFor)
)

// Caller is who made a request.
type Caller struct {
	Credential
	// Header holds just Tenants, in the shape of a header's value. It must not be changed.
	Header []string
	// Subject is the issuer's id for a person, and empty for a stored credential.
	Subject string

	// Only a person has these.
	byNeed        map[Rights]*Caller
	matchByTenant map[string][]string
}

// Guard checks requests against a node's copy of the policy.
// A nil Guard asks for no credentials and sets no limits.
type Guard struct {
	// Insecure, which is set before Run, means that the node serves the network while authentication is off.
	// Then it too stops once its copy is old, since authentication may have been turned on meanwhile.
	Insecure bool
	// Tokens, which is set before the first request, finds whom a token of a policy's issuer stands for. If it is nil, none counts.
	Tokens func(p *Policy, token string) (*Caller, error)

	client      *bucket.Client
	exposed     bool
	sendsAlerts bool
	log         *slog.Logger
	view        atomic.Pointer[view]
	nudge       chan struct{}
	opened      time.Time
	// adopted is told of each new view.
	adopted round.Broadcast
	// confirmed is when the last successful read of the policy began.
	confirmed atomic.Pointer[time.Time]
	// failed is when a read last failed or passed readTime, or nil if one has succeeded since.
	failed atomic.Pointer[time.Time]
	rumour atomic.Pointer[rumour]
}

// rumour is a peer's word that a version of the policy asks for credentials.
type rumour struct {
	version uint64
	at      time.Time
}

// view is one policy, made ready for lookups. It is never changed.
type view struct {
	Policy
	etag string
	// callers is keyed by the start of the hash. The time that a lookup takes can
	// tell only of hashes, which nobody can steer without the salt.
	callers map[[16]byte]*Caller
	// refusal, if set, is the answer to every request.
	refusal error
}

// Open reads the policy. A node that is exposed to the network serves nothing
// while authentication is off.
func Open(ctx context.Context, client *bucket.Client, exposed bool, log *slog.Logger) (*Guard, error) {
	return open(ctx, client, exposed, true, log)
}

// OpenWithoutAlerts is Open for a node that sends no alerts, and so need not look for tenants' Alertmanagers that the policy has lost.
func OpenWithoutAlerts(ctx context.Context, client *bucket.Client, exposed bool, log *slog.Logger) (*Guard, error) {
	return open(ctx, client, exposed, false, log)
}

func open(ctx context.Context, client *bucket.Client, exposed, sendsAlerts bool, log *slog.Logger) (*Guard, error) {
	g := &Guard{client: client, exposed: exposed, sendsAlerts: sendsAlerts, log: log, nudge: make(chan struct{}, 1), opened: time.Now()}
	g.view.Store(&view{})
	if err := g.Refresh(ctx); err != nil {
		return nil, err
	}
	v := g.view.Load()
	if v.Authentication { // in case an earlier build stored the policy, or a command that was killed
		_ = putMark(ctx, client, v.Version)
		_ = v.revoked.put(ctx, client)
	}
	return g, v.refusal
}

// Refresh reads the policy now.
func (g *Guard) Refresh(ctx context.Context) error {
	began := time.Now()
	ended := make(chan error, 1)
	round.Go(func() error { return g.read(ctx) }, func(err error) { ended <- err })
	if err := g.await(ended, time.After); err != nil {
		return err
	}
	g.confirmed.Store(&began)
	g.failed.Store(nil)
	return nil
}

// await returns how a read ends, and notes a failure for each readTime that it takes. One that this node sleeps through says nothing of the bucket.
func (g *Guard) await(ended <-chan error, after func(time.Duration) <-chan time.Time) (err error) {
	for awake := true; err == nil; {
		began := time.Now()
		select {
		case err = <-ended:
			if err == nil {
				return nil
			}
		case <-after(readTime):
		}
		if awake = awake && time.Since(began) < readTime+readTime/4; awake {
			g.noteFailure()
		}
	}
	return err
}

func (g *Guard) noteFailure() { g.failed.Store(new(time.Now())) }

// failing reports whether a read has failed within less than a Lease, and so since any change that should hold by now.
func (g *Guard) failing() bool {
	failed := g.failed.Load()
	return failed != nil && time.Since(*failed) < PollInterval
}

func (g *Guard) read(ctx context.Context) error {
	old := g.view.Load()
	p, etag, err := read(ctx, g.client, old.etag)
	if errors.Is(err, bucket.ErrNotModified) {
		p, etag, err = old.Policy, old.etag, nil
	}
	if err == nil && !p.Authentication {
		p, etag, err = g.confirmOpen(ctx, p, etag)
	}
	switch {
	case refusal.Of(err) == refusal.Damaged && !old.Authentication:
		return errors.Join(err, g.shutIfOutdated(ctx, old.Policy))
	case err != nil:
		return err
	case old.Authentication && !p.Authentication && p.Version <= old.Version: // a restore may have taken the mark too, without which no other would know
		return errors.Join(commit.Damage(Key, errLost), putMark(ctx, g.client, old.Version))
	case etag == "" || etag != old.etag || old.refusal == errStale || g.mayBeRestored(p):
		if err := g.keepRevoked(ctx, &p, old.Policy); err != nil {
			return err
		}
		g.adopt(p, etag)
	}
	return nil
}

// mayBeRestored reports whether the stored revocations can change though the policy does not. If it is an old copy, the restore may not have ended.
// And a node that started just after a restore learns of them only once another has stored them again, which takes that one a Lease.
func (g *Guard) mayBeRestored(p Policy) bool {
	return !maps.Equal(p.revoked, p.listed) || p.LetsIn() && g.confirmed.Load().Sub(g.opened) <= Lease
}

// keepRevoked holds a policy against the stored revocations and the last one's. If a restore has taken those back too, it stores them again.
func (g *Guard) keepRevoked(ctx context.Context, p *Policy, last Policy) error {
	p.revoked = p.revoked.join(last.revoked)
	if seeksLost := g.sendsAlerts && g.confirmed.Load() == nil; !seeksLost && !p.LetsIn() && maps.Equal(p.revoked, p.listed) {
		return nil
	}
	lacks, err := p.dropRevoked(ctx, g.client)
	if lacks && err == nil {
		_ = p.revoked.put(ctx, g.client) // this node knows without it
	}
	return err
}

// confirmOpen holds a policy that asks for no credentials against the mark. One that does may have come and gone since the last read.
func (g *Guard) confirmOpen(ctx context.Context, p Policy, etag string) (Policy, string, error) {
	m, err := readMark(ctx, g.client)
	if err != nil || !m.outdates(p) {
		return p, etag, err
	}
	p, etag, lost, err := readMarked(ctx, g.client)
	if lost {
		err = commit.Damage(Key, errLost)
	}
	return p, etag, err
}

// shutIfOutdated is for an open node that finds the policy damaged. If authentication was turned on meanwhile, nobody gets in, as after a repair.
func (g *Guard) shutIfOutdated(ctx context.Context, known Policy) error {
	m, err := readMark(ctx, g.client)
	if err == nil && m.outdates(known) {
		g.adopt(Policy{Authentication: true, Alertmanagers: known.Alertmanagers, revoked: known.revoked}, "")
	}
	return err
}

func (g *Guard) adopt(p Policy, etag string) {
	v := &view{Policy: p, etag: etag, callers: map[[16]byte]*Caller{}}
	for _, c := range p.Credentials {
		v.callers[[16]byte(c.Hash)] = &Caller{Credential: c, Header: []string{c.Tenants()}}
	}
	if g.exposed && !p.Authentication {
		v.refusal = ErrExposed
	}
	if old := g.view.Swap(v); etag != old.etag {
		g.log.Info("read the access policy", "version", p.Version, "authentication", p.Authentication, "credentials", len(p.Credentials))
	}
	g.adopted.Notify()
}

// Run keeps the copy fresh until ctx ends.
func (g *Guard) Run(ctx context.Context) {
	defer g.noteFailure()
	for {
		rest := PollInterval - g.Age()
		if g.failing() {
			rest = PollInterval - readTime - minPoll // so that the next failure is known before this one is forgotten
		}
		due := time.Now().Add(rest)
		if !round.Sleep(ctx, min(rest, minPoll)) || !round.Wait(ctx, g.nudge, time.Until(due)) {
			return
		}
		attempt, cancel := context.WithTimeout(ctx, PollInterval)
		err := g.Refresh(attempt)
		cancel()
		if err == nil || ctx.Err() != nil {
			continue
		}
		g.log.Warn("cannot read the access policy", "err", err)
		if v := *g.view.Load(); (v.Authentication || g.Insecure) && g.Age() > trustFor {
			v.refusal = errStale
			g.view.Store(&v)
		}
	}
}

// Age returns how long ago the last successful read of the policy began.
func (g *Guard) Age() time.Duration { return time.Since(*g.confirmed.Load()) }

// Stale reports whether the node refuses every request, because it has long been unable to read the policy.
func (g *Guard) Stale() bool { return g != nil && g.view.Load().refusal == errStale }

// leased reports whether the copy is within its Lease. If that has run out and the bucket is not known
// to be failing, as when the node wakes from a pause, it first waits for the read that is due.
func (g *Guard) leased() bool {
	const step = 10 * time.Millisecond
	for waited := time.Duration(0); g.Age() > Lease; waited += step {
		if waited >= readTime || g.failing() {
			return false
		}
		time.Sleep(step)
	}
	return true
}

// Authenticated returns the newest version of the policy that this node takes to ask for credentials, or 0.
func (g *Guard) Authenticated() uint64 {
	if g == nil {
		return 0
	}
	if version := g.missed(); version > 0 {
		return version
	}
	if v := g.view.Load(); v.Authentication {
		return max(v.Version, 1)
	}
	return 0
}

// PeerAuthenticated notes what Authenticated returns on another node.
func (g *Guard) PeerAuthenticated(version uint64) {
	if g == nil || version == 0 {
		return
	}
	if v := g.view.Load(); version > v.Version || !v.Authentication {
		g.rumour.Store(&rumour{version, time.Now()})
	}
}

// missed returns a version that peers have told of since this node lost sight of the policy, or 0.
// The bucket has the last word, since the peer's copy may be the old one.
func (g *Guard) missed() uint64 {
	r := g.rumour.Load()
	if r == nil || r.at.Before(*g.confirmed.Load()) || g.Age() <= Lease {
		return 0
	}
	return r.version
}

// Issuer returns the policy's, or nil.
func (g *Guard) Issuer() *Issuer {
	if g == nil {
		return nil
	}
	return g.view.Load().Issuer
}

// Changed returns a channel that is closed when the node next takes on a policy.
func (g *Guard) Changed() <-chan struct{} { return g.adopted.Next() }

// Limits returns those that hold for a tenant.
func (g *Guard) Limits(tenant string) Limits {
	if g == nil {
		return Limits{}
	}
	return g.view.Load().limitsOf(tenant)
}

// LimitedSince returns a number that changes when a tenant's series limit is removed and set again. The tenant must have one.
func (g *Guard) LimitedSince(tenant string) uint64 { return g.view.Load().since(tenant) }

// Identify returns who sent an Authorization header. It returns neither a caller
// nor an error only if authentication is off. It never waits for the issuer.
func (g *Guard) Identify(authorization string) (*Caller, error) {
	if g == nil {
		return nil, nil
	}
	leased := g.leased()
	if !leased && g.missed() > 0 {
		return nil, errBehind
	}
	v := g.view.Load()
	if v.refusal != nil || !v.Authentication {
		return nil, v.refusal
	} else if authorization == "" {
		return nil, errMissing
	}
	caller, err := g.identify(v, authorization)
	if err == nil {
		return caller, nil
	}
	select {
	case g.nudge <- struct{}{}:
	default:
	}
	if !leased {
		return nil, errBehind // the secret may be new, and a sender drops its data on 401
	}
	return nil, err
}

func (g *Guard) identify(v *view, authorization string) (caller *Caller, err error) {
	if caller = v.credential(authorization); caller == nil {
		token, found := tokenIn(authorization)
		if !found || v.Issuer == nil || g.Tokens == nil {
			return nil, errUnknown
		}
		if caller, err = g.Tokens(&v.Policy, token); err != nil {
			return nil, err
		}
	}
	if !caller.Expires.IsZero() && !time.Now().Before(caller.Expires) {
		return nil, refusal.Unauthenticated.Errorf("the credential of %.200s expired at %s", caller.Name, caller.Expires.UTC().Format(time.RFC3339))
	}
	return caller, nil
}

func (v *view) credential(authorization string) *Caller {
	const longest = (maxName + 1 + maxSecret + 2) / 3 * 4
	var sent, decoded [longest]byte
	scheme, value, _ := strings.Cut(authorization, " ")
	if value = strings.TrimLeft(value, " "); len(value) > longest {
		return nil
	}
	var name []byte
	secret, basic := append(sent[:0], value...), strings.EqualFold(scheme, "Basic")
	if basic {
		n, err := base64.StdEncoding.Decode(decoded[:], secret)
		if err != nil {
			return nil
		}
		name, secret, _ = bytes.Cut(decoded[:n], []byte{':'})
	}
	if len(secret) > maxSecret || !basic && !strings.EqualFold(scheme, "Bearer") {
		return nil
	}
	sum := hash(v.Salt, secret)
	c := v.callers[[16]byte(sum[:])]
	if c == nil || subtle.ConstantTimeCompare(c.Hash, sum[:]) != 1 || basic && string(name) != c.Name {
		return nil
	}
	return c
}
