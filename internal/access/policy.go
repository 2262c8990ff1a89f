package access

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"pail/internal/base/wire"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

// Key is the policy's key in the bucket. A store that never had one asks for no credentials.
const Key = "access"

// AnyTenant names the default limits. Each of them holds for the tenants that do not have that limit of their own.
const AnyTenant = "*"

var errLost = errors.New("it has been deleted, or put back from before authentication was on: start a new one with `pail access add`")

const (
	saltBytes = 16
	// A secret is hashed once, not stretched, so it must be too long to guess.
	minSecret, maxSecret = 20, 200
	maxName              = 150
)

var (
	format    = wire.Format{Magic: "PailAccess", Version: 1}
	validName = regexp.MustCompile(`^[A-Za-z0-9!_.*'()-]+$`)
)

// CheckName refuses what cannot be the name of a tenant or a credential.
func CheckName(what, name string) error {
	if len(name) > maxName || !validName.MatchString(name) {
		return fmt.Errorf("%s must be 1 to %d letters, digits or any of !_.*'()-", what, maxName)
	}
	return nil
}

// Policy is a store's credentials and limits.
type Policy struct {
	// Version grows with each change, so that no two stored policies have one ETag.
	Version uint64 `json:"version"`
	// Authentication stays on when the last credential is removed.
	// It keeps strangers out, and each client to its own tenant. That gain was not measured; checking a secret costs 179 to 238
	// ns. It is off because a new store has no credential to ask for, so its nodes keep to loopback. Turn it on, with `pail access
	// add`, before other machines or people can reach a node. See journal/access.md.
	Authentication bool              `json:"authentication"`
	Salt           []byte            `json:"salt,omitempty"`
	Credentials    []Credential      `json:"credentials"`
	Limits         map[string]Limits `json:"limits"`
	// Issuer, unless it is nil, vouches for people. Each has the tenants and rights of the Groups that their token names.
	Issuer *Issuer      `json:"issuer,omitempty"`
	Groups []Credential `json:"groups,omitempty"`
	// Alertmanagers are by tenant.
	Alertmanagers map[string]Alertmanagers `json:"alertmanagers,omitempty"`

	// revoked is all that is known to be revoked, and listed is what the stored policy itself knew of.
	revoked, listed revocations
	// limitedSince has the version that gave each tenant its series limit.
	limitedSince map[string]uint64
}

// Credential lets whoever knows a secret act as one tenant, or as any of several.
type Credential struct {
	Name         string   `json:"name"`
	Tenant       string   `json:"tenant"`
	OtherTenants []string `json:"other_tenants,omitempty"`
	Rights       Rights   `json:"rights"`
	// Match has selectors. If there are any, the credential reads only the rows that match one.
	Match []string `json:"match,omitempty"`
	Hash  []byte   `json:"hash,omitempty"`
	// Expires is zero for one that holds until it is removed.
	Expires time.Time `json:"expires,omitzero"`
}

func (c Credential) equal(other Credential) bool {
	return bytes.Equal(c.Hash, other.Hash) && c.Name == other.Name && c.Tenants() == other.Tenants() && c.Rights == other.Rights &&
		slices.Equal(c.Match, other.Match) && c.Expires.Equal(other.Expires)
}

// Limits bound one tenant. Zero is no limit.
type Limits struct {
	// RowsPerSecond keeps one tenant's flood from slowing the others' writes. It is off because Pail cannot know a tenant's due,
	// and with it every write asks the tenant's keeper first. Set it where tenants share a cluster. The gain was not measured, nor
	// was that round trip under load. See journal/access.md.
	RowsPerSecond int64 `json:"rows_per_second,omitempty"`
	// Series contains a runaway label: through a flood and a kill, 900 established series kept all their 15,300 samples. The
	// memory that it saves was not measured. It is off because new series past it are lost, and it costs the same round trip and
	// 190 ns for each series of a write, among a million. Set it, above the usual count, for a tenant whose labels may run away.
	// See journal/series-limit.md.
	Series int64 `json:"series,omitempty"`
	// QueryBytes refuses a tenant's large queries sooner, and so leaves memory to the others. Without it the node's own bound for
	// a query holds, which needs no setting. Set it for a tenant that should get less. The gain was not measured, and no journal
	// entry covers it: see docs/security.md.
	QueryBytes int64 `json:"query_bytes,omitempty"`
}

// NewSecret returns a secret of 130 random bits.
func NewSecret() string { return "pail_" + rand.Text() }

// hash takes a secret of at most maxSecret bytes, and does not allocate.
func hash(salt, secret []byte) [sha256.Size]byte {
	var salted [saltBytes + maxSecret]byte
	return sha256.Sum256(append(append(salted[:0], salt...), secret...))
}

// NewCredential returns one, without a secret, for the tenants in a list.
func NewCredential(name, tenants string, rights Rights) Credential {
	all := SplitTenants(tenants)
	return Credential{Name: name, Tenant: all[0], OtherTenants: append([]string(nil), all[1:]...), Rights: rights}
}

// Add adds a credential for the tenants in a list, and turns authentication on. Repeating it changes nothing.
func (p *Policy) Add(name, tenants string, rights Rights, secret string, match ...string) error {
	added := NewCredential(name, tenants, rights)
	added.Match = match
	return p.AddCredential(added, secret)
}

// AddCredential is Add for one that may expire.
func (p *Policy) AddCredential(added Credential, secret string) error {
	if err := CheckMatch(added.Match, added.Rights); err != nil {
		return err
	}
	if len(secret) < minSecret || len(secret) > maxSecret || strings.ContainsFunc(secret, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return fmt.Errorf("a secret must be %d to %d visible ASCII characters, and should be random", minSecret, maxSecret)
	}
	sum := hash(p.Salt, []byte(secret))
	added.Hash = sum[:]
	p.Authentication = true
	for _, c := range p.Credentials {
		switch {
		case c.equal(added):
			return nil
		case c.Name == added.Name:
			return fmt.Errorf("there is a credential called %s already: remove it, or choose another name", c.Name)
		case bytes.Equal(c.Hash, added.Hash):
			return fmt.Errorf("the credential %s has that secret already", c.Name)
		}
	}
	p.Credentials = append(p.Credentials, added)
	return nil
}

// Remove removes a credential, and reports whether it was there.
func (p *Policy) Remove(name string) bool {
	before := len(p.Credentials)
	p.Credentials = slices.DeleteFunc(p.Credentials, func(c Credential) bool { return c.Name == name })
	return len(p.Credentials) < before
}

// SetLimits replaces a tenant's limits.
func (p *Policy) SetLimits(tenant string, l Limits) {
	if p.Limits[tenant] = l; l == (Limits{}) {
		delete(p.Limits, tenant)
	}
}

// limitsOf returns the limits that hold for a tenant.
func (p *Policy) limitsOf(tenant string) Limits {
	own, common := p.Limits[tenant], p.Limits[AnyTenant]
	return Limits{
		RowsPerSecond: cmp.Or(own.RowsPerSecond, common.RowsPerSecond),
		Series:        cmp.Or(own.Series, common.Series),
		QueryBytes:    cmp.Or(own.QueryBytes, common.QueryBytes),
	}
}

// since returns a version since which a tenant has always had a series limit.
func (p *Policy) since(tenant string) uint64 {
	if p.Limits[tenant].Series == 0 {
		tenant = AnyTenant
	}
	return cmp.Or(p.limitedSince[tenant], p.Version)
}

// checkGrant checks what a credential and a group both have.
func (c Credential) checkGrant() (err error) {
	if c.Rights == 0 {
		return fmt.Errorf("%q has no rights", c.Name)
	}
	for _, tenant := range append([]string{c.Tenant}, c.OtherTenants...) {
		err = errors.Join(err, CheckName("a tenant", tenant))
	}
	return err
}

func (p *Policy) check() (err error) {
	if len(p.Salt) != saltBytes {
		return errors.New("it has no salt")
	}
	for _, c := range p.Credentials {
		if len(c.Hash) != sha256.Size {
			return fmt.Errorf("the credential %q has no hash", c.Name)
		}
		err = errors.Join(err, CheckName("a credential's name", c.Name), c.checkGrant())
	}
	for tenant, l := range p.Limits {
		if min(l.RowsPerSecond, l.Series, l.QueryBytes) < 0 {
			return fmt.Errorf("a limit of tenant %q is negative", tenant)
		}
		err = errors.Join(err, CheckName("a tenant", tenant))
	}
	return errors.Join(err, p.checkGroups())
}

// storedPolicy is a Policy as the bucket holds it.
type storedPolicy struct {
	Policy
	// Default is the limits of AnyTenant. They have a field of their own, so that a copy from a time when that name meant nothing sets none.
	Default      Limits            `json:"default_limits,omitzero"`
	LimitedSince map[string]uint64 `json:"limited_since,omitempty"`
	Revoked      revocations       `json:"revoked,omitempty"`
}

func (p *Policy) encode() []byte {
	stored := storedPolicy{Policy: *p, Default: p.Limits[AnyTenant], LimitedSince: map[string]uint64{}, Revoked: p.revoked}
	for tenant, l := range p.Limits {
		if l.Series > 0 {
			stored.LimitedSince[tenant] = p.since(tenant)
		}
	}
	stored.Limits = maps.Clone(p.Limits)
	delete(stored.Limits, AnyTenant)
	stored.Credentials = append([]Credential{}, p.Credentials...)
	body, _ := json.Marshal(stored) // strings and numbers always marshal
	return format.Seal(func(w *wire.Writer) { w.Bytes(body) })
}

func decode(object []byte) (p Policy, err error) {
	var body []byte
	var stored storedPolicy
	if err = format.Open(object, func(r *wire.Reader) { body = r.Bytes() }); err == nil {
		err = json.Unmarshal(body, &stored)
		p = stored.Policy
		p.limitedSince = stored.LimitedSince
		p.listed = stored.Revoked
		p.revoked = p.listed
	}
	if p.Limits == nil {
		p.Limits = map[string]Limits{}
	}
	p.SetLimits(AnyTenant, stored.Default)
	if err == nil {
		err = p.check()
	}
	return p, commit.Damage(Key, err)
}

// read returns the stored policy and its ETag, or an empty policy and no ETag.
func read(ctx context.Context, client *bucket.Client, unless string) (p Policy, etag string, err error) {
	object, err := client.Get(ctx, Key, bucket.GetOptions{IfNoneMatch: unless})
	if errors.Is(err, bucket.ErrNotFound) {
		return Policy{Credentials: []Credential{}, Limits: map[string]Limits{}}, "", nil
	} else if err != nil {
		return p, "", fmt.Errorf("read the credentials and limits: %w", err)
	}
	p, err = decode(object.Data)
	return p, object.ETag, err
}

// readMarked is read, and also reports whether a policy that asked for credentials is lost: there is none, or only an older one
// that asks for none. It then returns one that lets nobody in, and whose version is the lost one's.
func readMarked(ctx context.Context, client *bucket.Client) (p Policy, etag string, lost bool, err error) {
	if p, etag, err = read(ctx, client, ""); err != nil || p.Authentication {
		return p, etag, false, err
	}
	m, err := readMark(ctx, client)
	if err != nil || !m.outdates(p) {
		return p, etag, false, err
	}
	p, etag, err = read(ctx, client, "") // both may have been put since the first read
	if err != nil || !m.outdates(p) {
		return p, etag, false, err
	}
	p.Version = m.version
	p.Authentication = true
	p.RevokeAll()
	return p, etag, true, nil
}

// Load returns the stored policy, which is empty if there never was one.
func Load(ctx context.Context, client *bucket.Client) (Policy, error) {
	p, _, lost, err := readMarked(ctx, client)
	if lost && err == nil {
		err = commit.Damage(Key, errLost)
	}
	if err == nil {
		_, err = p.dropRevoked(ctx, client)
	}
	return p, err
}

// readForChange returns the policy with its next version. That is past the mark's, also if an older policy was put back.
func readForChange(ctx context.Context, client *bucket.Client) (p Policy, etag string, err error) {
	p, etag, _, err = readMarked(ctx, client)
	if err == nil {
		_, err = p.dropRevoked(ctx, client)
	}
	if err != nil {
		return p, "", err
	}
	m, err := readMark(ctx, client)
	p.Version = max(p.Version, m.version, p.revoked.latest()) + 1
	return p, etag, err
}

// Change stores what change makes of the policy, and loses no rival's change.
// change may be called again on a policy that already shows its effect.
func Change(ctx context.Context, client *bucket.Client, change func(*Policy) error) (Policy, error) {
	for {
		p, etag, err := readForChange(ctx, client)
		if err != nil {
			return p, err
		}
		if etag == "" {
			p.Salt = make([]byte, saltBytes)
			_, _ = rand.Read(p.Salt) // it never fails
		}
		before, groupsBefore, settingsBefore := slices.Clone(p.Credentials), p.groupFingerprints(), maps.Clone(p.Alertmanagers)
		if err := errors.Join(change(&p), p.check()); err != nil {
			return p, err
		}
		p.noteRevoked(before, groupsBefore)
		p.noteSettings(settingsBefore)
		_, err = client.Put(ctx, Key, p.encode(), bucket.Condition{IfAbsent: etag == "", IfMatch: etag})
		if errors.Is(err, bucket.ErrConflict) {
			continue
		}
		if err != nil {
			return p, err
		}
		if err := p.revoked.put(ctx, client); err != nil {
			return p, fmt.Errorf("the change is stored, but not the copy of what it has revoked: %w", err)
		}
		if !p.Authentication {
			return p, nil
		}
		if err := putMark(ctx, client, p.Version); err != nil {
			return p, fmt.Errorf("the change is stored, but not the mark that the store asks for credentials: %w", err)
		}
		return p, nil
	}
}
