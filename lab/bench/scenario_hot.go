package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/lab/launch"
)

// In the scenario Hot, one service has much of the series and of the queries, and each query node has a ration of CPU,
// as if it had a small machine of its own. At the event, the busiest owner of that service is left a third of its ration.
const (
	// hotQueries is the multiple of the fleet's queries. The series that they select grow with nearly
	// the square of the scale, so a small fleet must ask more to load its nodes as the whole fleet does.
	hotQueries = 10
	// hotRation is a query node's part of its share of the cores. The rest keeps its neighbours from slowing it.
	hotRation = 0.9
	slowPart  = 1. / 3
	// Rules must have a p99 of hotRuleP99AtMost ms, but for those of the slow node's shards in its first slowForAtMost seconds.
	hotRuleP99AtMost = 250
	slowForAtMost    = 30
)

// HotReport tells the queries of the slow node's shards from the others.
type HotReport struct {
	SlowNode string `json:"slow_node"`
	// Ration is the cores of each of the other query nodes.
	Ration  float64     `json:"cores_of_the_others"`
	Windows []HotWindow `json:"windows"`
}

// HotWindow describes the queries of metrics that were due in 10 s.
type HotWindow struct {
	// From counts from the event.
	From int `json:"from_s"`
	// Slowed are of the services that had keys on the slow node at the event, and Spared of the others.
	Slowed ServiceQueries `json:"slowed"`
	Spared ServiceQueries `json:"spared"`
	// ElsewhereP99 is that of the spared rules whose clients did not call the slow node.
	ElsewhereP99 Millis `json:"spared_rule_sent_elsewhere_p99_ms"`
	// AllP99 is that of the panels across all services.
	AllP99 Millis `json:"panel_all_p99_ms"`
	// Shards is how many shards of metrics there were at its end, and Held how many of them the slow node had.
	Shards int `json:"shards"`
	Held   int `json:"held_by_the_slow_node"`
}

// ServiceQueries sums up the queries about some services.
type ServiceQueries struct {
	Rules    int    `json:"rules"`
	RuleP50  Millis `json:"rule_p50_ms"`
	RuleP99  Millis `json:"rule_p99_ms"`
	PanelP99 Millis `json:"panel_p99_ms"`
}

// hotRecord is what is seen of the scenario Hot alone.
type hotRecord struct {
	SlowNode, SlowURL string
	Ration            float64
	// Slowed has the services with keys on the slow node at the event.
	Slowed  map[string]bool
	Queries []serviceQuery
	// Shards and Held have an entry for each window.
	Shards, Held []int
}

// serviceQuery is one query of metrics. Its Service is empty if it asks about all.
type serviceQuery struct {
	Second  int
	Service string
	SentTo  string // a URL
	Class   class
	Bucket  uint16
}

func (rec *recorder) observeService(c class, service string, due time.Time, answer reply, ok bool) {
	if rec == nil || rec.Hot == nil || due.Before(rec.opens) {
		return
	}
	rec.mu.Lock()
	defer rec.mu.Unlock()
	rec.Hot.Queries = append(rec.Hot.Queries, serviceQuery{
		Second: int(due.Sub(rec.opens) / time.Second), Service: service, SentTo: answer.first, Class: c, Bucket: bucketFor(due, answer.answered, ok),
	})
}

// slowAnOwner rations the query nodes while the load lasts, and follows the shards of the one that it slows.
func (r *run) slowAnOwner(ctx context.Context) {
	ctx, cancel := context.WithDeadline(ctx, r.closes)
	defer cancel()
	queriers := r.Cluster.Nodes(launch.Query, launch.Both)
	hot := r.recorder.Hot
	hot.Ration = rounded(hotRation * float64(r.scenario.QueryCores) / float64(len(queriers)))
	for _, p := range queriers {
		r.background.Go(func() {
			sleepUntil(ctx, r.opens)
			launch.Ration(ctx, p, func() float64 {
				if r.slowed.Load() == p {
					return slowPart * hot.Ration
				}
				return hot.Ration
			})
		})
	}
	cat, err := r.openCatalog(ctx)
	if err != nil {
		r.meters.errors.note("catalog", err.Error())
		return
	}
	for next := r.opens.Add(seconds(r.scenario.window() + leadIn)); sleepUntil(ctx, next); next = next.Add(seconds(r.scenario.window())) {
		roster, err := cat.RefreshRoster(ctx)
		if err != nil {
			roster = cat.Roster()
		}
		if hot.SlowNode == "" && !next.Before(r.eventBegins()) {
			r.slowBusiestOwner(queriers, roster, keys.NewHasher(cat.Secret))
		}
		hot.Shards = append(hot.Shards, len(roster.Shards[signal.Metrics]))
		hot.Held = append(hot.Held, len(keysHeldBy(r.slowed.Load(), roster)))
	}
	<-ctx.Done()
}

func (r *run) openCatalog(ctx context.Context) (*catalog.Catalog, error) {
	b, err := bucket.Open(ctx, r.Cluster.BucketURL())
	if err != nil {
		return nil, err
	}
	return catalog.Open(ctx, bucket.NewClient(b, bucket.ClientOptions{}))
}

func (r *run) slowBusiestOwner(queriers []*launch.Process, roster *catalog.Roster, hasher *keys.Hasher) {
	holds := func(held []keys.Range, service int) bool {
		return slices.ContainsFunc(held, hasher.Service(cmp.Or(r.Tenant, "default"), r.fleet.ServiceName(service)).Overlaps)
	}
	owners := slices.DeleteFunc(slices.Clone(queriers), func(p *launch.Process) bool { return !holds(keysHeldBy(p, roster), 0) })
	if len(owners) == 0 {
		return
	}
	slow := slices.MaxFunc(owners, func(a, b *launch.Process) int { return cmp.Compare(launch.UsageOf(a).CPU, launch.UsageOf(b).CPU) })
	r.slowed.Store(slow)
	r.say("%s is left a third of its CPU", slow.Name)
	hot := r.recorder.Hot
	hot.SlowNode, hot.SlowURL = slow.Name, slow.URL
	hot.Slowed = map[string]bool{}
	held := keysHeldBy(slow, roster)
	for service := range r.fleet.Services() {
		hot.Slowed[r.fleet.ServiceName(service)] = holds(held, service)
	}
}

// keysHeldBy returns the shards of metrics that a node serves or loads. p may be nil.
func keysHeldBy(p *launch.Process, roster *catalog.Roster) (held []keys.Range) {
	if p == nil {
		return nil
	}
	id := p.ID()
	isIt := func(node commit.NodeID) bool { return node.String() == id }
	for _, s := range roster.Shards[signal.Metrics] {
		if slices.ContainsFunc(slices.Concat(s.Serving, s.Loading), isIt) {
			held = append(held, s.Keys)
		}
	}
	return held
}

func (rec *record) assessHot(out *ScenarioReport) {
	hot, s := rec.Hot, &rec.Scenario
	out.Hot = &HotReport{SlowNode: hot.SlowNode, Ration: hot.Ration}
	out.require(hot.SlowNode != "", "no node was slowed")
	out.require(out.GivenUp == 0, "%d operations were given up", out.GivenUp)
	var worstSpared, worstSlowed Millis
	for i := range hot.Shards {
		from := leadIn + i*s.window()
		w := hot.window(from, from+s.window())
		w.From, w.Shards, w.Held = from-s.eventAt(), hot.Shards[i], hot.Held[i]
		out.Hot.Windows = append(out.Hot.Windows, w)
		if w.From >= 0 && w.Spared.Rules > 0 {
			worstSpared = max(worstSpared, w.Spared.RuleP99)
		}
		if w.From >= slowForAtMost && w.Slowed.Rules > 0 {
			worstSlowed = max(worstSlowed, w.Slowed.RuleP99)
		}
	}
	out.require(worstSpared <= hotRuleP99AtMost, "the rules of other nodes' shards had a p99 of %s ms, over %d", worstSpared, hotRuleP99AtMost)
	out.require(worstSlowed <= hotRuleP99AtMost, "after %d s, the rules of the slow node's shards had a p99 of %s ms, over %d", slowForAtMost, worstSlowed, hotRuleP99AtMost)
}

// window sums up the queries that were due from one second up to another.
func (hot *hotRecord) window(from, to int) HotWindow {
	rules, panels := map[bool][]uint16{}, map[bool][]uint16{}
	var elsewhere, all []uint16
	for _, q := range hot.Queries {
		slowed := hot.Slowed[q.Service]
		switch {
		case q.Second < from || q.Second >= to:
		case q.Class == rule, q.Class == ruleToken:
			rules[slowed] = append(rules[slowed], q.Bucket)
			if !slowed && q.SentTo != hot.SlowURL {
				elsewhere = append(elsewhere, q.Bucket)
			}
		case q.Class == panel:
			panels[slowed] = append(panels[slowed], q.Bucket)
		case q.Class == panelAll:
			all = append(all, q.Bucket)
		}
	}
	sum := func(slowed bool) ServiceQueries {
		c := countsOf(rules[slowed])
		return ServiceQueries{len(rules[slowed]), c.quantile(0.5), c.quantile(0.99), countsOf(panels[slowed]).quantile(0.99)}
	}
	return HotWindow{Slowed: sum(true), Spared: sum(false), ElsewhereP99: countsOf(elsewhere).quantile(0.99), AllP99: countsOf(all).quantile(0.99)}
}

func (t *table) hot(h *HotReport) {
	if h == nil {
		return
	}
	t.line("%s had a third of the others' %g cores. In ms:", h.SlowNode, h.Ration)
	t.line("%-12s %36s %46s %9s", "", "services of its shards", "the other services", "all")
	const row = "%-12s %6v %9s %9s %9s %6v %9s %9s %9s %9s %9s  %s"
	t.line(row, "", "rules", "p50", "p99", "panels", "rules", "p50", "p99", "panels", "elsewhere", "panels", "its shards")
	for _, w := range h.Windows {
		a, b := w.Slowed, w.Spared
		t.line(row, fmt.Sprintf("from %4d s", w.From), a.Rules, a.RuleP50, a.RuleP99, a.PanelP99,
			b.Rules, b.RuleP50, b.RuleP99, b.PanelP99, w.ElsewhereP99, w.AllP99, fmt.Sprint(w.Held, " of ", w.Shards))
	}
}
