package memory

import (
	"maps"
	"sync"

	"github.com/dustin/go-humanize"

	"pail/internal/base/refusal"
	"pail/internal/sched"
)

// Budget shares out the memory for one kind of result among all the groups of a node.
//
// A rule holds room for its latest result until the next one, so only a rule whose result grows can be refused.
// A tenant may hold no more than it leaves free: one alone gets half, and there is some for the next.
type Budget struct {
	what  string // names the results in an error
	node  *sched.Account
	floor int64 // what a tenant may hold however little is free

	mu      sync.Mutex
	free    int64
	tenants map[string]int64
}

func NewBudget(what string, bytes int64, node *sched.Account) *Budget {
	return &Budget{what: what, node: node, free: bytes, tenants: map[string]int64{}}
}

// grow adds to what a tenant holds, or says which limit that would pass.
func (b *Budget) grow(tenant string, bytes int64) error {
	if bytes == 0 || b.Take(tenant, bytes) {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	limit := humanize.IBytes(uint64(b.most(tenant)))
	return refusal.OverLimit.Errorf("with its result, the tenant passes the limit of %s of %s on one node: aggregate them, or raise --memory", limit, b.what)
}

func (b *Budget) most(tenant string) int64 { return max((b.tenants[tenant]+b.free)/2, b.floor) }

// Share returns the most that a tenant may hold, which is never less than it does.
func (b *Budget) Share(tenant string) int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return max(b.most(tenant), b.tenants[tenant])
}

// Usage returns how much is free, and what each tenant holds. One that holds nothing is not listed.
func (b *Budget) Usage() (free int64, tenants map[string]int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.free, maps.Clone(b.tenants)
}

// Take adds to what a tenant holds, if there is room.
func (b *Budget) Take(tenant string, bytes int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	fits := b.fits(tenant, bytes)
	if fits {
		b.add(tenant, bytes)
	}
	return fits
}

// Force adds to what a tenant holds, room or not.
func (b *Budget) Force(tenant string, bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.add(tenant, bytes)
}

func (b *Budget) fits(tenant string, bytes int64) bool {
	return b.tenants[tenant]+bytes <= max(b.free-bytes, b.floor)
}

func (b *Budget) add(tenant string, bytes int64) {
	b.free -= bytes
	b.node.Add(bytes)
	b.tenants[tenant] += bytes
	if b.tenants[tenant] == 0 {
		delete(b.tenants, tenant)
	}
}

// WithFloor lets every tenant hold a little, whatever the others do.
func (b *Budget) WithFloor() *Budget {
	b.floor = 64 << 10
	return b
}

// Account is what one group's rules hold of a budget. It is for one goroutine.
type Account struct {
	budget *Budget
	tenant string
	held   map[string]int64 // by rule
}

func (b *Budget) Account(tenant string) Account {
	return Account{budget: b, tenant: tenant, held: map[string]int64{}}
}

// Hold makes room for a rule's next result, and calls keep to make it. If
// that fails, the rule is left with the room for the result that it had.
func (a Account) Hold(rule string, bytes int64, keep func() error) error {
	before := a.held[rule]
	most := max(before, bytes)
	if err := a.budget.grow(a.tenant, most-before); err != nil {
		return err
	}
	defer func() { a.budget.Force(a.tenant, a.held[rule]-most) }()
	if err := keep(); err != nil {
		return err
	}
	a.held[rule] = bytes
	return nil
}

// HasRoom reports whether the tenant holds no more than it may.
func (a Account) HasRoom() bool {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	return a.budget.fits(a.tenant, 0)
}

// Set notes what a rule holds already.
func (a Account) Set(rule string, bytes int64) {
	a.budget.Force(a.tenant, bytes-a.held[rule])
	a.held[rule] = bytes
}

// KeepOnly gives back the room of all other rules.
func (a Account) KeepOnly(kept map[string]bool) {
	for key, bytes := range a.held {
		if !kept[key] {
			a.budget.Force(a.tenant, -bytes)
			delete(a.held, key)
		}
	}
}
