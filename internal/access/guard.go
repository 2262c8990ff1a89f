package access

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"log/slog"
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
	// doubtAfter is how long a node without authentication stays open against its peers' word, while the policy cannot be read.
	doubtAfter = 2 * PollInterval
	// trustFor is how long credentials are honoured while the policy cannot be read.
	trustFor = 5 * time.Minute
)

var (
	// ErrExposed means that a node would serve the network without authentication.
	ErrExposed = errors.New("this node listens beyond loopback, and its store asks for no credentials, so anyone who can reach it could read and write every tenant's data: " +
		"add a credential with `pail access add`, or pass --insecure if the network is trusted")

	errMissing = refusal.Unauthenticated.Errorf("this store needs a credential: send its secret as a bearer token, or its name and secret by basic authentication")
	errUnknown = refusal.Unauthenticated.Errorf("the credential is not valid")
	errBehind  = refusal.Unavailable.Errorf("other nodes ask for credentials, and this one cannot read them: try another")
	errStale   = refusal.Unavailable.Errorf("this node has been unable to read the credentials for %s, and no longer trusts its copy: try another", trustFor)
)

// Caller is who made a request.
type Caller struct {
	Credential
	// Tenants holds just Tenant, in the shape of a header's value. It must not be changed.
	Tenants []string
}

// Guard checks requests against a node's copy of the policy.
// A nil Guard asks for no credentials and sets no limits.
type Guard struct {
	client  *bucket.Client
	exposed bool
	log     *slog.Logger
	view    atomic.Pointer[view]
	nudge   chan struct{}
	// confirmed is when the policy was last read, and rumoured when a peer last said that it asks for credentials.
	confirmed, rumoured atomic.Pointer[time.Time]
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
	g := &Guard{client: client, exposed: exposed, log: log, nudge: make(chan struct{}, 1)}
	g.view.Store(&view{})
	g.confirmed.Store(new(time.Now()))
	if err := g.refresh(ctx); err != nil {
		return nil, err
	}
	v := g.view.Load()
	if v.Authentication {
		_ = putMark(ctx, client, v.Version) // in case an earlier build stored the policy, or a command that was killed
	}
	return g, v.refusal
}

func (g *Guard) refresh(ctx context.Context) error {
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
	case etag == "" && old.Authentication: // a restore may have taken the mark too, without which no other would know
		return errors.Join(commit.Damage(Key, errLost), putMark(ctx, g.client, old.Version))
	case etag == "" || etag != old.etag || old.refusal == errStale:
		g.adopt(p, etag)
	}
	return nil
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
		g.adopt(Policy{Authentication: true}, "")
	}
	return err
}

func (g *Guard) adopt(p Policy, etag string) {
	v := &view{Policy: p, etag: etag, callers: map[[16]byte]*Caller{}}
	for _, c := range p.Credentials {
		v.callers[[16]byte(c.Hash)] = &Caller{c, []string{c.Tenant}}
	}
	if g.exposed && !p.Authentication {
		v.refusal = ErrExposed
	}
	if old := g.view.Swap(v); etag != old.etag {
		g.log.Info("read the access policy", "version", p.Version, "authentication", p.Authentication, "credentials", len(p.Credentials))
	}
}

// Run keeps the copy fresh until ctx ends.
func (g *Guard) Run(ctx context.Context) {
	for round.Sleep(ctx, minPoll) && round.Wait(ctx, g.nudge, PollInterval-minPoll) {
		attempt, cancel := context.WithTimeout(ctx, PollInterval)
		err := g.refresh(attempt)
		cancel()
		if err == nil || ctx.Err() != nil {
			g.confirmed.Store(new(time.Now()))
			continue
		}
		g.log.Warn("cannot read the access policy", "err", err)
		if v := *g.view.Load(); v.Authentication && time.Since(*g.confirmed.Load()) > trustFor {
			v.refusal = errStale
			g.view.Store(&v)
		}
	}
}

// Authenticates reports whether this node's copy of the policy asks for credentials.
func (g *Guard) Authenticates() bool { return g != nil && g.view.Load().Authentication }

// Behind reports whether authentication seems to have been turned on since this node lost sight of the policy.
// The bucket has the last word, since the peer's copy may be the old one.
func (g *Guard) Behind() bool {
	if g == nil {
		return false
	}
	rumoured := g.rumoured.Load()
	confirmed := g.confirmed.Load()
	return rumoured != nil && rumoured.After(*confirmed) && time.Since(*confirmed) > doubtAfter
}

// PeerAuthenticates notes that another node's copy asks for credentials.
func (g *Guard) PeerAuthenticates() {
	if g != nil {
		g.rumoured.Store(new(time.Now()))
	}
}

// Limits returns a tenant's limits.
func (g *Guard) Limits(tenant string) Limits {
	if g == nil {
		return Limits{}
	}
	return g.view.Load().Limits[tenant]
}

// Identify returns who sent an Authorization header. It returns neither a caller
// nor an error only if authentication is off.
func (g *Guard) Identify(authorization string) (*Caller, error) {
	if g == nil {
		return nil, nil
	}
	v := g.view.Load()
	if !v.Authentication && g.Behind() {
		return nil, errBehind
	}
	if v.refusal != nil || !v.Authentication {
		return nil, v.refusal
	} else if authorization == "" {
		return nil, errMissing
	}
	if caller := v.identify(authorization); caller != nil {
		return caller, nil
	}
	select {
	case g.nudge <- struct{}{}:
	default:
	}
	return nil, errUnknown
}

func (v *view) identify(authorization string) *Caller {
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
