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
	// A node counts in the present period and the one before. They begin by the clock, so all nodes have the same.
	periodLength = 10 * time.Minute
	// MonthLayout is how a month is written. A node counts by those of its clock, in UTC.
	MonthLayout = "2006-01"
	// Clients choose the names, so these bound a period, and a month. One tenant cannot take all the room for services.
	maxAccounts        = 5000
	maxServices        = 20_000
	maxAccountServices = 2000
	// others stands for the names beyond those bounds. No tenant can have it.
	others = "(all others)"
)

type accountKey struct{ tenant, signal string }

// ledger has the usage of the last two periods, which says what is happening now, and that of each month.
type ledger struct {
	mu                sync.Mutex
	previous, current *period
	// months has every one in which the process has counted anything. None is dropped, since the clock may come back to it.
	months []*month
}

// period is what was counted from began until ends.
type period struct {
	began, ends time.Time
	accounts    map[accountKey]*account
	room        room
}

func (p *period) has(t time.Time) bool { return p != nil && !t.Before(p.began) && t.Before(p.ends) }

// month is a period that is stored.
type month struct {
	period
	// changed says that the stored object lacks some counts.
	changed atomic.Bool

	storing sync.Mutex
	etag    string // of the stored object
}

func monthOf(t time.Time) time.Time {
	year, month, _ := t.UTC().Date()
	return time.Date(year, month, 1, 0, 0, 0, 0, time.UTC)
}

// monthAt needs the lock.
func (l *ledger) monthAt(now time.Time) *month {
	for _, m := range slices.Backward(l.months) {
		if m.has(now) {
			return m
		}
	}
	m := &month{period: period{began: monthOf(now), ends: monthOf(now).AddDate(0, 1, 0), accounts: map[accountKey]*account{}}}
	l.months = append(l.months, m)
	return m
}

func (l *ledger) allMonths() []*month {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.months)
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
}

func newAccount(key accountKey, r *room) *account {
	usage := &calls.TenantUsage{Tenant: key.tenant, Signal: key.signal, RefusedWrites: map[string]int64{}, RefusedQueries: map[string]int64{}}
	return &account{usage: usage, services: map[string]*calls.ServiceUsage{}, room: r}
}

// accountOf needs the ledger's lock.
func (p *period) accountOf(key accountKey) *account {
	a := p.accounts[key]
	if a == nil && len(p.accounts) >= maxAccounts {
		key.tenant = others
		a = p.accounts[key]
	}
	if a == nil {
		key.tenant = strings.Clone(key.tenant) // it may be part of a long header
		a = newAccount(key, &p.room)
		p.accounts[key] = a
	}
	return a
}

// count calls add with the tenant's account in the present period, and with that in the month. add reports whether it has changed anything.
func (l *ledger) count(tenant string, kind signal.Kind, add func(*account) bool) {
	now, key := time.Now(), accountKey{tenant, kind.String()}
	l.mu.Lock()
	if !l.current.has(now) {
		began := now.Truncate(periodLength)
		l.previous, l.current = l.current, &period{began: began, ends: began.Add(periodLength), accounts: map[accountKey]*account{}}
	}
	m := l.monthAt(now)
	recent, monthly := l.current.accountOf(key), m.accountOf(key)
	l.mu.Unlock()
	recent.change(add)
	if monthly.change(add) {
		m.changed.Store(true)
	}
}

func (a *account) change(add func(*account) bool) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return add(a)
}

// since returns copies of the accounts that an inquiry covers, in the periods from some time on.
func (l *ledger) since(inquiry *calls.Inquiry, first time.Time) []*calls.TenantUsage {
	l.mu.Lock()
	periods := []*period{l.previous, l.current}
	l.mu.Unlock()
	return l.copies(inquiry, slices.DeleteFunc(periods, func(p *period) bool { return p == nil || p.began.Before(first) })...)
}

// inMonth returns those of the month that begins at some time.
func (l *ledger) inMonth(inquiry *calls.Inquiry, began time.Time) []*calls.TenantUsage {
	for _, m := range l.allMonths() {
		if m.began.Equal(began) {
			return l.copies(inquiry, &m.period)
		}
	}
	return nil
}

func (l *ledger) copies(inquiry *calls.Inquiry, periods ...*period) (usage []*calls.TenantUsage) {
	var chosen []*account
	l.mu.Lock()
	for _, p := range periods {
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
	b.usage.count(tenant, w.Kind, func(a *account) bool {
		a.wrote(w, err)
		return true
	})
}

func (a *account) wrote(w signal.Write, err error) {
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
		b.usage.count(s.Tenant, signal.Metrics, func(a *account) bool { return a.raisePeak(s.Active, s.Limit) })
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
