package bench

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"pail/lab/launch"
)

// Who died, and when, is read off the nodes themselves. So it makes no difference whether the
// benchmark killed them or something else did, and a run in which nobody died cannot pass.
const (
	pingInterval = 200 * time.Millisecond
	pingTimeout  = time.Second
	// pingsPerScrape of them pass between two readings of who leads.
	pingsPerScrape = 10
	// togetherWithin is how many seconds may lie between the deaths of one event.
	togetherWithin = 5
	// startJitter is by how many seconds one process's start may seem to move when the clock is adjusted.
	startJitter = 1.5
)

// Node is one address of the cluster. Node i of each role is in zone i modulo the zones.
type Node struct {
	URL  string      `json:"url"`
	Role launch.Role `json:"role"`
	Zone int         `json:"zone"`
}

// Nodes lists a cluster's nodes. One with both roles counts as a query node.
func Nodes(ingesters, queriers []string, zones int) []Node {
	var nodes []Node
	for i, url := range queriers {
		nodes = append(nodes, Node{URL: url, Role: launch.Query, Zone: i % max(1, zones)})
	}
	for i, url := range ingesters {
		if !slices.Contains(queriers, url) {
			nodes = append(nodes, Node{URL: url, Role: launch.Ingest, Zone: i % max(1, zones)})
		}
	}
	return nodes
}

// Death is the end of a process. Its times are seconds of the measured load.
type Death struct {
	Node
	Leader bool    `json:"leader,omitempty"`
	Died   float64 `json:"died_s"`
	// Replaced is when the next process at that address started, if one did.
	Replaced *float64 `json:"replaced_s"`
}

// watchDeaths records the deaths until the load ends, the earliest first.
func (r *run) watchDeaths(ctx context.Context) {
	ctx, cancel := context.WithDeadline(ctx, r.closes)
	defer cancel()
	nodes := Nodes(r.Ingesters, r.Queriers, r.Zones)
	deaths := make([][]Death, len(nodes))
	var watching sync.WaitGroup
	for i, node := range nodes {
		watching.Go(func() { deaths[i] = r.watchNode(ctx, node) })
	}
	watching.Wait()
	r.recorder.Nodes = nodes
	r.recorder.Deaths = slices.Concat(deaths...)
	slices.SortFunc(r.recorder.Deaths, func(a, b Death) int { return cmp.Compare(a.Died, b.Died) })
}

// watchNode tells a node that died from one that was slow to answer by the start time of its process.
func (r *run) watchNode(ctx context.Context, node Node) []Death {
	var deaths []Death
	var started float64 // in Unix seconds
	var leads bool
	var silentSince time.Time
	sinceOpen := func(t time.Time) float64 { return rounded(t.Sub(r.opens).Seconds()) }
	for ping := 0; sleepUntil(ctx, time.Now().Add(pingInterval)); ping++ {
		sent := time.Now()
		if !r.answers(ctx, node.URL) {
			silentSince = cmp.Or(silentSince, sent)
			continue
		}
		if silentSince.IsZero() && ping%pingsPerScrape != 0 {
			continue
		}
		metrics := readNodes(ctx, []string{node.URL})[node.URL]
		if metrics == nil {
			continue
		}
		start := metrics["process_start_time_seconds"]
		if started > 0 && start > started+startJitter {
			replaced := sinceOpen(r.startOf(node, start))
			died := replaced
			if !silentSince.IsZero() {
				died = sinceOpen(silentSince)
			}
			deaths = append(deaths, Death{Node: node, Leader: leads, Died: died, Replaced: new(max(died, replaced))})
		}
		leader, _ := metrics.Sum(leaderSeries.name, leaderSeries.label)
		started = start
		leads = leader > 0
		silentSince = time.Time{}
	}
	if !silentSince.IsZero() && time.Since(silentSince) > togetherWithin*pingTimeout {
		deaths = append(deaths, Death{Node: node, Leader: leads, Died: sinceOpen(silentSince)})
	}
	return deaths
}

// startOf returns when a node's process started. What a node says of that can be a second early.
func (r *run) startOf(node Node, says float64) time.Time {
	if r.Cluster != nil {
		for _, p := range r.Cluster.Nodes() {
			if p.URL == node.URL {
				return p.Started()
			}
		}
	}
	return time.UnixMilli(int64(says * 1000))
}

// answers reports whether a process listens at a URL, ready or not.
func (r *run) answers(ctx context.Context, url string) bool {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	_, err := r.client.attempt(ctx, url, request{path: "/ready", header: http.Header{}})
	return err == nil
}

// verifyDeaths fails a run unless the right nodes died, at once, stayed away long enough, and were replaced.
func (rec *record) verifyDeaths(out *ScenarioReport) {
	s := &rec.Scenario
	if len(rec.Deaths) == 0 {
		out.fail("no node died")
		return
	}
	first := rec.Deaths[0].Died
	spread := rec.Deaths[len(rec.Deaths)-1].Died - first
	out.require(spread <= togetherWithin, "the deaths were %.1f s apart", spread)
	out.require(first >= float64(s.Minute), "nodes died at second %.1f, before the steady minute was over", first)
	out.require(first+float64(s.lasts()+s.aftermath()) <= float64(rec.Ran), "nodes died at second %.1f, too near the end", first)

	var dead []Node
	var leader bool
	var early, late int
	for _, d := range rec.Deaths {
		dead = append(dead, d.Node)
		leader = leader || d.Leader
		// A process's start is known only to the second.
		switch {
		case d.Replaced == nil || *d.Replaced > float64(rec.Ran-s.aftermath()/2):
			late++
		case *d.Replaced-d.Died < 0.95*float64(s.lasts())-startJitter:
			early++
		}
	}
	out.require(early == 0, "%d nodes came back too soon", early)
	out.require(late == 0, "%d nodes came back too late, or never", late)
	out.require(leader || s.Event.killsQueriers(), "no node that died had shown itself to be the leader")

	allDiedWhere := func(in func(Node) bool) bool {
		return count(dead, in) == len(dead) && len(dead) == count(rec.Nodes, in)
	}
	switch s.Event {
	case Zone:
		out.require(allDiedWhere(func(n Node) bool { return n.Zone == dead[0].Zone }), "the %d nodes that died are not one zone", len(dead))
	case Queriers, Outage:
		out.require(allDiedWhere(hasRole(launch.Query)), "the %d nodes that died are not the query nodes", len(dead))
	case Third:
		for _, role := range []launch.Role{launch.Ingest, launch.Query} {
			died := count(dead, hasRole(role))
			all := count(rec.Nodes, hasRole(role))
			out.require(died >= aThirdOf(all), "only %d of the %d %s nodes died", died, all, role)
		}
		out.require(len(zonesOf(dead)) == len(zonesOf(rec.Nodes)), "nodes died in only %d zones", len(zonesOf(dead)))
	}
}

func hasRole(role launch.Role) func(Node) bool {
	return func(n Node) bool { return n.Role == role }
}

func aThirdOf(n int) int { return (n + 1) / 3 }

func count(nodes []Node, fits func(Node) bool) int {
	n := 0
	for _, node := range nodes {
		if fits(node) {
			n++
		}
	}
	return n
}

// zonesOf counts the nodes in each zone that has any.
func zonesOf(nodes []Node) map[int]int {
	zones := map[int]int{}
	for _, node := range nodes {
		zones[node.Zone]++
	}
	return zones
}
