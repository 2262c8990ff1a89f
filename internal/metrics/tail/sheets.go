package tail

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pail/internal/metrics/series"
	"pail/internal/metrics/sources"
	"pail/internal/sched"
	"pail/internal/signal"
)

// A family gets a credit for each of its series that a scan of the last minutes visits, and loses one for each point that is written.
// So it has credit while it is asked for more often than it is scraped. These are in credits for each series.
const (
	// sheetPrice is about what making a sheet costs, in scans without one.
	sheetPrice = 3
	// maxCredit is for how many scrapes a family keeps its sheets once nobody asks.
	maxCredit = 8
)

// rowsAtOnce bounds the sheets that one scan makes, which then take it some 30 ms.
const rowsAtOnce = 32 * groupSize

// A tenant's sheets may take so many times the memory that is still free, so that it always leaves some to the others.
// The first is for making one. It leaves room for them to grow, so that none is made only to be dropped.
const makeShare, keepShare = 7, 15

// Sheets is the memory for the sheets of all a node's tails. See sheet.
type Sheets struct {
	limit, bytes atomic.Int64
	tails        atomic.Uint64

	mu   sync.Mutex
	list []*sheet // in which none leads to its tail, since a tail ends without notice
	// byTenant has the bytes of each tenant that has a sheet in the list.
	byTenant map[string]*atomic.Int64

	made atomic.Int64
	// These count the series that scans have taken from sheets at once, from sheets one by one, and from runs and logs.
	together, singly, plainly atomic.Int64
}

// NewSheets has a small budget until Resize is called.
func NewSheets() *Sheets {
	all := &Sheets{byTenant: map[string]*atomic.Int64{}}
	all.limit.Store(64 << 20)
	return all
}

// Resize sets the most memory that sheets may hold. Those go first that were asked for longest ago,
// of the tenants that have more than an equal share.
func (all *Sheets) Resize(bytes int64) {
	all.limit.Store(bytes)
	if all.Bytes() <= bytes {
		return
	}
	type aged struct {
		*sheet
		asked int64
	}
	var sheets []aged
	tenants := map[*atomic.Int64]bool{}
	for _, s := range all.listed() {
		sheets = append(sheets, aged{s, s.asked.Load()})
		tenants[s.tenantBytes] = true
	}
	slices.SortStableFunc(sheets, func(a, b aged) int { return cmp.Compare(a.asked, b.asked) })
	for i := 0; i < len(sheets) && all.Bytes() > bytes; i++ {
		if sheets[i].tenantBytes.Load() > bytes/int64(len(tenants)) {
			sheets[i].lockAndFree()
		}
	}
}

// Bytes returns the memory that sheets hold.
func (all *Sheets) Bytes() int64 { return all.bytes.Load() }

// Register exports the counters.
func (all *Sheets) Register(to prometheus.Registerer) {
	metrics := promauto.With(to)
	read := func(n *atomic.Int64) func() float64 { return func() float64 { return float64(n.Load()) } }
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "pail_sheet_bytes", Help: "Memory held by sheets, the decoded copies of metrics that are often asked for."}, read(&all.bytes))
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "pail_sheet_limit_bytes", Help: "The most that sheets may hold now."}, read(&all.limit))
	metrics.NewCounterFunc(prometheus.CounterOpts{Name: "pail_sheets_made_total", Help: "Sheets that were made, each of up to 512 series."}, read(&all.made))
	for path, count := range map[string]*atomic.Int64{"sheet": &all.together, "sheet_singly": &all.singly, "plain": &all.plainly} {
		metrics.NewCounterFunc(prometheus.CounterOpts{
			Name: "pail_tail_series_read_total", ConstLabels: prometheus.Labels{"path": path},
			Help: "Series that scans have read from memory alone: from a sheet at once, from a sheet one by one, or without a sheet.",
		}, read(count))
	}
}

// allows reports whether a tenant that has some bytes is within a share.
func (all *Sheets) allows(own, share int64) bool { return own/share < all.limit.Load()-all.Bytes() }

func (all *Sheets) hasRoom(tenant string) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	var own int64
	if bytes := all.byTenant[tenant]; bytes != nil {
		own = bytes.Load()
	}
	return all.allows(own, makeShare)
}

// enlist makes a new sheet one of a tenant's.
func (all *Sheets) enlist(s *sheet, tenant string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byTenant[tenant] == nil {
		all.byTenant[tenant] = new(atomic.Int64)
	}
	s.tenantBytes = all.byTenant[tenant]
	all.list = append(all.list, s)
}

// forget takes some sheets off the list, and the tenants that have no other.
func (all *Sheets) forget(freed map[*sheet]bool) {
	if len(freed) == 0 {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.list = slices.DeleteFunc(all.list, func(s *sheet) bool { return freed[s] })
	used := map[*atomic.Int64]bool{}
	for _, s := range all.list {
		used[s.tenantBytes] = true
	}
	maps.DeleteFunc(all.byTenant, func(_ string, bytes *atomic.Int64) bool { return !used[bytes] })
}

func (all *Sheets) listed() []*sheet {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.Clone(all.list)
}

func (s *sheet) lockAndFree() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free()
}

// trimSheets follows the sweep of the groups, so a sheet that it misses is made from a log without the commits that are gone.
// It also frees the sheets of any tail that are dropped or idle.
func (t *Tail) trimSheets(ctx context.Context, fate func(signal.Ref) signal.Fate) {
	ctx = context.WithoutCancel(ctx)
	now, freed := t.now(), map[*sheet]bool{}
	for _, s := range t.sheets.listed() {
		if s.tail == t.number {
			s.trim(fate, now)
			_ = sched.Yield(ctx) // the context does not end
		}
		if s.dropped.Load() || s.asked.Load() < now-RecentSpan {
			s.lockAndFree()
			freed[s] = true
		}
	}
	t.sheets.forget(freed)
	t.awaitAsking()
}

// spend takes a credit for each of some points, and drops the sheets when none is left. The service is locked.
func (f *family) spend(points int) {
	credit := f.credit.Load()
	if credit == 0 {
		return
	}
	credit = max(min(credit, maxCredit*int64(f.places.count))-int64(points), 0)
	f.credit.Store(credit) // what a scan has just added may be lost
	for i := 0; i < len(f.groups) && credit == 0; i++ {
		f.groups[i].sheet.drop()
	}
}

// lacksSheet reports whether a group has earned a sheet that it does not have. The service is locked.
func (f *family) lacksSheet(g *group) bool {
	has := g.sheet != nil && !g.sheet.dropped.Load() && g.sheet.paired == f.isPaired(g)
	return !has && len(g.ids) > 0 && f.strands != series.Scattered && f.credit.Load() >= sheetPrice*int64(f.places.count)
}

func (f *family) isPaired(g *group) bool { return f.strands == series.Keyed && g.symbols.paired }

// groupOf is a group, and the family that it belongs to.
type groupOf struct {
	*family
	group *group
}

// makeSheets makes some of those that groups have earned. The scans that come later use them.
func (t *Tail) makeSheets(ctx context.Context, tenant string, earned []groupOf) error {
	for rows := 0; len(earned) > 0 && rows < rowsAtOnce && t.sheets.hasRoom(tenant); earned = earned[1:] {
		rows += t.makeSheet(tenant, earned[0].family, earned[0].group)
		if err := sched.Yield(ctx); err != nil {
			return err
		}
	}
	return nil
}

// makeSheet returns the number of its rows.
func (t *Tail) makeSheet(tenant string, f *family, g *group) int {
	now := t.now()
	s := &sheet{all: t.sheets, tail: t.number, from: now - RecentSpan}
	s.asked.Store(now)
	s.mu.Lock()
	defer s.mu.Unlock()
	t.sheets.enlist(s, tenant) // before the log is copied, so that no Trim passes over the sheet
	copied, attached := s.attach(f, g)
	if !attached {
		s.drop()
		return 0
	}
	filled := false
	defer func() {
		if !filled { // a panic fails one request, and must leave no half of a sheet to the next
			s.drop()
		}
	}()
	s.fill(&copied, now)
	filled = true
	t.sheets.made.Add(1)
	if s.count(); s.dropped.Load() {
		f.credit.Store(1) // it must be earned again
	}
	return len(copied.ids)
}

// attach has Add fill the inbox, and returns the group as it was until then. It reports false if another scan was quicker.
func (s *sheet) attach(f *family, g *group) (copied group, attached bool) {
	f.service.mu.Lock()
	defer f.service.mu.Unlock()
	if !f.lacksSheet(g) {
		return group{}, false
	}
	if s.paired = f.isPaired(g); s.paired {
		s.from -= sources.Reach
	}
	s.madeFrom = s.from
	g.sheet.drop()
	g.sheet = s
	return *g, true
}
