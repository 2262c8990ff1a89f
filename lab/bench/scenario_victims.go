package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"pail/lab/launch"
)

// Victims watches a cluster for a moment, and returns the nodes that an event should kill.
func Victims(ctx context.Context, event Event, nodes []Node) []Node {
	var urls []string
	for _, node := range nodes {
		urls = append(urls, node.URL)
	}
	earlier := readNodes(ctx, urls)
	sleepUntil(ctx, time.Now().Add(aimWindow))
	now := readNodes(ctx, urls)
	leaders := now.values(leaderSeries)
	leader := slices.IndexFunc(nodes, func(n Node) bool { return leaders[n.URL] > 0 })
	return chooseVictims(event, nodes, nodes[max(0, leader)], now.growth(flushesSeries, earlier))
}

func chooseVictims(event Event, nodes []Node, leader Node, flushes map[string]float64) []Node {
	switch event {
	case Zone:
		return slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.Zone != leader.Zone })
	case Queriers, Outage:
		return slices.DeleteFunc(slices.Clone(nodes), hasRole(launch.Ingest))
	}
	victims := []Node{leader}
	// next is the busiest flusher that is left, in the zone that has lost the fewest of that role, and then the fewest in all.
	next := func(role launch.Role) Node {
		left := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.Role != role || slices.Contains(victims, n) })
		lost := zonesOf(victims)
		rank := func(n Node) []float64 {
			alike := count(victims, func(v Node) bool { return v.Role == role && v.Zone == n.Zone })
			return []float64{float64(alike), float64(lost[n.Zone]), -flushes[n.URL]}
		}
		return slices.MinFunc(left, func(a, b Node) int { return slices.Compare(rank(a), rank(b)) })
	}
	for _, role := range []launch.Role{launch.Query, launch.Ingest} {
		for count(victims, hasRole(role)) < aThirdOf(count(nodes, hasRole(role))) {
			victims = append(victims, next(role))
		}
	}
	// A third of a very small cluster is fewer nodes than it has zones.
	for len(zonesOf(victims)) < len(zonesOf(nodes)) && count(victims, hasRole(launch.Ingest)) < count(nodes, hasRole(launch.Ingest)) {
		victims = append(victims, next(launch.Ingest))
	}
	return victims
}

// killVictims does the event to launched nodes. Each successor has its predecessor's address and cores, and an empty directory.
func (r *run) killVictims(ctx context.Context) {
	sleepUntil(ctx, r.eventBegins().Add(-aimWindow-scrapeTimeout/2))
	victims := Victims(ctx, r.scenario.Event, Nodes(r.Ingesters, r.Queriers, r.Zones))
	if !sleepUntil(ctx, r.eventBegins()) {
		return
	}
	var replacing sync.WaitGroup
	for _, p := range r.Cluster.Nodes() {
		if !slices.ContainsFunc(victims, func(n Node) bool { return n.URL == p.URL }) {
			continue
		}
		r.faults.Kills++
		replacing.Go(func() {
			r.say("kill %s", p.Name)
			p.Kill()
			if sleepUntil(ctx, time.Now().Add(seconds(r.scenario.lasts()))) {
				r.replace(ctx, p)
			}
		})
	}
	replacing.Wait()
}
