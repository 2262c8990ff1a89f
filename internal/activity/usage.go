package activity

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"pail/internal/base/refusal"
	"pail/internal/cluster/calls"
	"pail/internal/sched"
	"pail/internal/signal"
)

const (
	// MonthLayout is how a month is written. A node counts by those of its clock, in UTC.
	MonthLayout = "2006-01"
	// Clients choose the names, so these bound a period. One tenant cannot take all the room for services.
	maxAccounts        = 5000
	maxServices        = 20_000
	maxAccountServices = 2000
	// others stands for the names beyond those bounds. No tenant can have it.
	others = "(all others)"
)

type accountKey struct{ tenant, signal string }

// ledger has the usage of every month in which the process has counted anything. None is dropped, since the clock may come back to it.
type ledger struct {
	mu      sync.Mutex
	periods []*period
}

// period is one month.
type period struct {
	began, ends time.Time
	accounts    map[accountKey]*account
	room        room
	// changed says that the stored object lacks some counts.
	changed atomic.Bool

	storing sync.Mutex
	etag    string // of the stored object
}

func monthOf(t time.Time) time.Time {
	year, month, _ := t.UTC().Date()
	return time.Date(year, month, 1, 0, 0, 0, 0, time.UTC)
}

// periodAt needs the lock.
func (l *ledger) periodAt(now time.Time) *period {
	for _, p := range slices.Backward(l.periods) {
		if !now.Before(p.began) && now.Before(p.ends) {
			return p
		}
	}
	p := &period{began: monthOf(now), ends: monthOf(now).AddDate(0, 1, 0), accounts: map[accountKey]*account{}}
	l.periods = append(l.periods, p)
	return p
}

func (l *ledger) all() []*period {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.periods)
}

// room counts the services that some accounts have named.
type room struct {
	mu    sync.Mutex
	taken int
}

// take is for an account that has so many already. A nil room has no bound.
func (r *room) take(has int) bool {
	if r == nil {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if has >= maxAccountServices || r.taken >= maxServices {
		return false
	}
	r.taken++
	return true
}

// account is the usage of one tenant and signal.
type account struct {
	mu       sync.Mutex
	usage    *calls.TenantUsage
	services map[string]*calls.ServiceUsage // those of usage
	room     *room
	changed  *atomic.Bool // of its period
}

func newAccount(key accountKey, r *room) *account {
	usage := &calls.TenantUsage{Tenant: key.tenant, Signal: key.signal, RefusedWrites: map[string]int64{}, RefusedQueries: map[string]int64{}}
	return &account{usage: usage, services: map[string]*calls.ServiceUsage{}, room: r}
}

func (l *ledger) accountOf(tenant string, kind signal.Kind) *account {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := l.periodAt(time.Now())
	key := accountKey{tenant, kind.String()}
	a := p.accounts[key]
	if a == nil && len(p.accounts) >= maxAccounts {
		key.tenant = others
		a = p.accounts[key]
	}
	if a == nil {
		key.tenant = strings.Clone(key.tenant) // it may be part of a long header
		a = newAccount(key, &p.room)
		a.changed = &p.changed
		p.accounts[key] = a
	}
	return a
}

// of returns copies of the accounts that an inquiry covers, in the month that begins at some time.
func (l *ledger) of(inquiry *calls.Inquiry, month time.Time) (usage []*calls.TenantUsage) {
	var chosen []*account
	l.mu.Lock()
	for _, p := range l.periods {
		if !p.began.Equal(month) {
			continue
		}
		for key, a := range p.accounts {
			if covers(inquiry, key.tenant) {
				chosen = append(chosen, a)
			}
		}
	}
	l.mu.Unlock()
	for _, a := range chosen {
		a.mu.Lock()
		usage = append(usage, proto.CloneOf(a.usage))
		a.mu.Unlock()
	}
	return usage
}

// Wrote counts a client's write, as far as it was decoded.
func (b *Book) Wrote(tenant string, w signal.Write, err error) {
	if errors.Is(err, context.Canceled) { // the client has hung up, and will send it again
		return
	}
	a := b.usage.accountOf(tenant, w.Kind)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.changed.Store(true)
	a.usage.RefusedRows += int64(w.Rejected)
	if err != nil {
		a.usage.RefusedWrites[reasonOf(err)]++
		a.usage.RefusedRows += int64(w.Rows)
		for _, s := range w.Services {
			a.addService(s.Name, 0, int64(s.Rows+s.Refused))
		}
		return
	}
	a.usage.Rows += int64(w.Rows)
	for _, c := range w.Chunks {
		a.usage.Bytes += int64(len(c.Data))
	}
	for _, s := range w.Services {
		a.addService(s.Name, int64(s.Rows), int64(s.Refused))
	}
}

func (a *account) addService(name string, rows, refused int64) {
	s := a.services[name]
	if s == nil && !a.room.take(len(a.services)) {
		name = others
		s = a.services[name]
	}
	if s == nil {
		s = &calls.ServiceUsage{Service: strings.ToValidUTF8(name, "\uFFFD")}
		a.services[name] = s
		a.usage.Services = append(a.usage.Services, s)
	}
	s.Rows += rows
	s.RefusedRows += refused
}

func (a *account) read(spent sched.Usage, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.changed.Store(true)
	a.usage.Queries++
	a.usage.QueryCpuSeconds += spent.CPU.Seconds()
	a.usage.QueryBlockBytes += spent.BlockBytes
	if err != nil && !errors.Is(err, context.Canceled) {
		a.usage.RefusedQueries[reasonOf(err)]++
	}
}

// noteSeries looks at the tenants' active series. Those stay for at least ten minutes, so no peak falls between two calls.
func (b *Book) noteSeries() {
	if b.Series == nil {
		return
	}
	for _, s := range b.Series() {
		a := b.usage.accountOf(s.Tenant, signal.Metrics)
		a.mu.Lock()
		if a.raisePeak(s.Active, s.Limit) {
			a.changed.Store(true)
		}
		a.mu.Unlock()
	}
}

func (a *account) raisePeak(active, limit int64) bool {
	if cmp.Or(cmp.Compare(active, a.usage.PeakSeries), cmp.Compare(limit, a.usage.SeriesLimit)) <= 0 {
		return false
	}
	a.usage.PeakSeries, a.usage.SeriesLimit = active, limit
	return true
}

func reasonOf(err error) string {
	if errors.Is(err, errStopped) {
		return "stopped"
	}
	if errors.Is(err, errors.ErrUnsupported) {
		return "invalid"
	}
	switch refusal.Of(err) {
	case refusal.OverRate:
		return "rate_limit"
	case refusal.OverLimit, refusal.TooLarge:
		return "too_large"
	case refusal.Invalid, refusal.Forbidden:
		return "invalid"
	case refusal.Busy:
		return "overload"
	case refusal.Unavailable:
		return "unavailable"
	}
	return "error"
}

// totals joins the parts of each tenant and signal.
type totals map[accountKey]*account

// add returns how many services are new.
func (sums totals) add(part *calls.TenantUsage) int {
	key := accountKey{part.Tenant, part.Signal}
	if sums[key] == nil {
		sums[key] = newAccount(key, nil)
	}
	before := len(sums[key].services)
	sums[key].join(part)
	return len(sums[key].services) - before
}

// sorted has those with the most bytes first, as it has their services with the most rows.
func (sums totals) sorted() []*calls.TenantUsage {
	all := make([]*calls.TenantUsage, 0, len(sums))
	for _, a := range sums {
		slices.SortFunc(a.usage.Services, func(x, y *calls.ServiceUsage) int {
			return cmp.Or(cmp.Compare(y.Rows+y.RefusedRows, x.Rows+x.RefusedRows), strings.Compare(x.Service, y.Service))
		})
		all = append(all, a.usage)
	}
	slices.SortFunc(all, func(x, y *calls.TenantUsage) int {
		return cmp.Or(cmp.Compare(y.Bytes, x.Bytes), strings.Compare(x.Tenant, y.Tenant), strings.Compare(x.Signal, y.Signal))
	})
	return all
}

func (a *account) join(part *calls.TenantUsage) {
	a.usage.Rows += part.Rows
	a.usage.Bytes += part.Bytes
	a.usage.RefusedRows += part.RefusedRows
	a.usage.Queries += part.Queries
	a.usage.QueryCpuSeconds += part.QueryCpuSeconds
	a.usage.QueryBlockBytes += part.QueryBlockBytes
	a.raisePeak(part.PeakSeries, part.SeriesLimit)
	for reason, count := range part.RefusedWrites {
		a.usage.RefusedWrites[reason] += count
	}
	for reason, count := range part.RefusedQueries {
		a.usage.RefusedQueries[reason] += count
	}
	for _, s := range part.Services {
		a.addService(s.Service, s.Rows, s.RefusedRows)
	}
}
