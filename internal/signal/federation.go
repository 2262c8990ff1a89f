package signal

import (
	"context"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/semaphore"

	"pail/internal/base/keys"
	"pail/internal/base/round"
)

// Scope is the keys that a query scans of one tenant.
type Scope struct {
	Tenant string
	Keys   keys.Range
}

// Tenants returns those whose rows q reads.
func (q *Query) Tenants() []string {
	if q.Across == nil {
		return []string{q.Tenant}
	}
	tenants := make([]string, len(q.Across))
	for i, s := range q.Across {
		tenants[i] = s.Tenant
	}
	return tenants
}

// Narrow leaves q only the keys that it needs of each tenant. It changes no copy of q.
func (q *Query) Narrow(keysOf func(tenant string) keys.Range) {
	q.Keys = keysOf(q.Tenant)
	q.Across = slices.Clone(q.Across)
	for i, s := range q.Across {
		q.Across[i].Keys = keysOf(s.Tenant)
		q.Keys = q.Keys.Hull(q.Across[i].Keys)
	}
}

// Federation is the Scanner of a query that spans tenants. Its members share one snapshot and
// one account of memory. No scan has more than one tenant, so storage knows nothing of this.
type Federation []Member

// Member scans one tenant of a Federation.
type Member struct {
	Scope
	Scanner
	turns *semaphore.Weighted // of its whole Federation
}

// membersAtOnce bounds the members that one query asks at once, however many selectors each is asked about.
const membersAtOnce = 256

// Federate returns the Federation of some scopes.
func Federate(scopes []Scope, scannerOf func(tenant string) Scanner) Federation {
	f := make(Federation, len(scopes))
	turns := semaphore.NewWeighted(membersAtOnce)
	for i, s := range scopes {
		f[i] = Member{s, scannerOf(s.Tenant), turns}
	}
	return f
}

// Pieces implements Scanner. Keys are divided alike for all tenants.
func (f Federation) Pieces(r keys.Range) []keys.Range { return f[0].Pieces(r) }

// Charge implements Scanner.
func (f Federation) Charge(bytes int64) error { return f[0].Charge(bytes) }

// Scan returns the replies of one member after another.
func (f Federation) Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error) {
	return Gather(ctx, f, func(ctx context.Context, m Member) ([][]byte, error) {
		if !m.Keys.Overlaps(r) {
			return nil, nil
		}
		return m.Scan(ctx, m.Keys.Clip(r), request)
	})
}

// Gather asks all members, and joins their answers in order.
func Gather[T any](ctx context.Context, f Federation, ask func(context.Context, Member) ([]T, error)) ([]T, error) {
	if len(f) == 0 {
		return nil, nil
	}
	answers, err := round.MapInTurns(ctx, f, f[0].turns, ask)
	if err != nil {
		return nil, err
	}
	return slices.Concat(answers...), nil
}

// TenantLabel names the tenant of each series and stream, in a query that spans tenants.
const TenantLabel = "__tenant_id__"

// displacedPrefix is put before the name of a stored TenantLabel, so that no tenant can pass for another.
const displacedPrefix = "original_"

// IsDisplaced reports whether a query that spans tenants shows a stored label of this name under another.
func IsDisplaced(name string) bool {
	for strings.HasPrefix(name, displacedPrefix) {
		name = name[len(displacedPrefix):]
	}
	return name == TenantLabel
}

// ShownName returns what such a query calls a stored label.
func ShownName(stored string) string {
	if IsDisplaced(stored) {
		return displacedPrefix + stored
	}
	return stored
}

// StoredName undoes ShownName. It is not for TenantLabel itself.
func StoredName(shown string) string {
	if IsDisplaced(shown) {
		return strings.TrimPrefix(shown, displacedPrefix)
	}
	return shown
}

// WithTenant returns stored labels as such a query shows them.
func WithTenant(stored labels.Labels, tenant string) labels.Labels {
	shown := labels.NewScratchBuilder(stored.Len() + 1)
	shown.Add(TenantLabel, tenant)
	stored.Range(func(l labels.Label) { shown.Add(ShownName(l.Name), l.Value) })
	shown.Sort()
	return shown.Labels()
}
