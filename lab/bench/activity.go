package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"pail/lab/launch"
)

// scrapeTimeout is how long a node may take over its /metrics before it is left out, as a paused one must be.
const scrapeTimeout = time.Second

// series selects some of a node's metrics.
type series struct{ name, label string }

var (
	flushesSeries = series{name: "pail_ingest_flushes_total"}
	lanesSeries   = series{name: "pail_ingest_lanes"}
	backlogSeries = series{name: "pail_compaction_backlog_epochs"}
	leaderSeries  = series{name: "pail_leader"}
	getsSeries    = series{name: "pail_bucket_requests_total", label: `operation="get"`}
)

// reading is the metrics of the nodes that answered, by URL.
type reading map[string]launch.Metrics

func readNodes(ctx context.Context, urls []string) reading {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	var mu sync.Mutex
	var scraping sync.WaitGroup
	all := reading{}
	for _, url := range urls {
		scraping.Go(func() {
			metrics, err := launch.Scrape(ctx, url)
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			all[url] = metrics
		})
	}
	scraping.Wait()
	return all
}

// values returns a series' value on each node that has it.
func (now reading) values(s series) map[string]float64 {
	values := map[string]float64{}
	for url, metrics := range now {
		if value, found := metrics.Sum(s.name, s.label); found {
			values[url] = value
		}
	}
	return values
}

// growth returns how much a counter has risen on each node. One that fell was restarted, and
// counts from zero, as does a node that has never answered before.
func (now reading) growth(s series, earlier reading) map[string]float64 {
	before := earlier.values(s)
	growth := now.values(s)
	for url, value := range growth {
		if value >= before[url] {
			growth[url] = value - before[url]
		}
	}
	return growth
}

// Activity is what the nodes say of themselves. A figure that their version does not export is nil.
type Activity struct {
	// Flushers is how many ingesters flushed.
	Flushers  *int `json:"flushers"`
	OpenLanes *int `json:"open_lanes"`
	// Backlog is the epochs that some shard has not flushed.
	Backlog *int `json:"backlog_epochs"`
}

func activityBetween(earlier, now reading) Activity {
	return Activity{
		Flushers:  fold(now.growth(flushesSeries, earlier), func(n, flushes int) int { return n + min(1, flushes) }),
		OpenLanes: fold(now.values(lanesSeries), func(n, lanes int) int { return n + lanes }),
		Backlog:   fold(now.values(backlogSeries), func(n, epochs int) int { return max(n, epochs) }),
	}
}

func fold(values map[string]float64, add func(total, value int) int) *int {
	if len(values) == 0 {
		return nil
	}
	total := 0
	for _, value := range values {
		total = add(total, int(value))
	}
	return &total
}

// watchActivity reads the nodes at each point of the timeline. It is apart from monitor, which must not wait for a paused node.
func (r *run) watchActivity(ctx context.Context) {
	urls := slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Ingesters, r.Queriers))))
	sleepUntil(ctx, r.opens)
	last := readNodes(ctx, urls)
	r.nodeTotals = newNodeTotals()
	for elapsed := time.Duration(0); elapsed < r.Duration; {
		elapsed = min(elapsed+timelineSeconds*time.Second, r.Duration)
		if !sleepUntil(ctx, r.opens.Add(elapsed)) {
			return
		}
		now := readNodes(ctx, urls)
		activity := activityBetween(last, now)
		r.activity = append(r.activity, activity)
		r.recorder.noteBacklog(elapsed, activity.Backlog)
		r.nodeTotals.add(last, now)
		r.nodeTotals.span = elapsed
		for url, metrics := range now {
			last[url] = metrics
		}
	}
}

// addActivity completes the timeline, and sums it up.
func (out *Report) addActivity(points []Activity) {
	var flushers, lanes, backlog []int
	for i, a := range points[:min(len(points), len(out.Timeline))] {
		out.Timeline[i].Activity = a
		flushers = appendKnown(flushers, a.Flushers)
		lanes = appendKnown(lanes, a.OpenLanes)
		backlog = appendKnown(backlog, a.Backlog)
	}
	out.Activity = Activity{ranked(flushers, 0.5), ranked(lanes, 0.5), ranked(backlog, 0.5)}
	out.Most = Activity{ranked(flushers, 1), ranked(lanes, 1), ranked(backlog, 1)}
}

func appendKnown(values []int, value *int) []int {
	if value == nil {
		return values
	}
	return append(values, *value)
}

// ranked returns a quantile, or nil if there are no values.
func ranked(values []int, quantile float64) *int {
	if len(values) == 0 {
		return nil
	}
	slices.Sort(values)
	return &values[min(int(quantile*float64(len(values))), len(values)-1)]
}
