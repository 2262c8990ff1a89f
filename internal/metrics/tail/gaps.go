package tail

import (
	"math"
	"sync"

	"pail/internal/metrics/series"
)

// The runs keep only points that time will take out of them again, and that are
// cheap to decode and to merge. The rest is left to the blocks.
const (
	// aheadSpan is how far in the future a point may be.
	aheadSpan = cacheSpan
	// maxRunPoints is the most points of one series in a run: 70 a second, once it is sealed.
	maxRunPoints = 1 << 16
	// maxRunBytes bounds a run, and the memory for making one of records.
	maxRunBytes = 32 << 20
	// maxGapJobs is how many of a tenant's jobs have a gap of their own.
	maxGapJobs = 64
)

// gap is a span of time, both ends included, in which the runs lack compacted points.
type gap struct{ first, last int64 }

var noGap = gap{math.MaxInt64, math.MinInt64}

func (g gap) join(o gap) gap { return gap{min(g.first, o.first), max(g.last, o.last)} }

func gapOf(points series.Points) gap {
	first, last := points.Span()
	return gap{first, last}
}

// gaps remembers what the runs were not given. A gap is added before a scan could
// miss its points, and sends only the scans of that tenant, job and time to the blocks.
type gaps struct {
	mu       sync.RWMutex
	byTenant map[string]map[gapOwner]gap
}

// gapOwner is one job of a tenant, or all of them.
type gapOwner struct {
	job string
	all bool
}

func (g *gaps) add(tenant, job string, added gap) {
	if added == noGap {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.byTenant == nil {
		g.byTenant = map[string]map[gapOwner]gap{}
	}
	if g.byTenant[tenant] == nil {
		g.byTenant[tenant] = map[gapOwner]gap{}
	}
	owners := g.byTenant[tenant]
	owner := gapOwner{job: job}
	if _, known := owners[owner]; !known && len(owners) >= maxGapJobs {
		owner = gapOwner{all: true}
	}
	if earlier, known := owners[owner]; known {
		added = added.join(earlier)
	}
	owners[owner] = added
}

// after returns the time from which no gap concerns a filter. math.MaxInt64 stands for never.
func (g *gaps) after(tenant string, f *series.Filter) int64 {
	g.mu.RLock()
	defer g.mu.RUnlock()
	from := int64(math.MinInt64)
	for owner, gap := range g.byTenant[tenant] {
		if gap.first <= f.MaxTime && (owner.all || f.Job.MayMatch(owner.job)) {
			from = max(from, min(gap.last, math.MaxInt64-1)+1)
		}
	}
	return from
}

// expire forgets the gaps before a time, for which no scan trusts the runs any more.
func (g *gaps) expire(horizon int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for tenant, owners := range g.byTenant {
		for owner, gap := range owners {
			if gap.last < horizon {
				delete(owners, owner)
			}
		}
		if len(owners) == 0 {
			delete(g.byTenant, tenant)
		}
	}
}
