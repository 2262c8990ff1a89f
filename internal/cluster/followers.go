package cluster

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"pail/internal/base/round"
	"pail/internal/cluster/placement"
	"pail/internal/health"
	"pail/internal/ingest"
	"pail/internal/shard"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const (
	// joiningFor is how long the nodes that were started with a new one may take to appear.
	joiningFor = 2 * heartbeatEvery
	// mutedFor is how long a node stays a member though it answers only pings. It is
	// probably short of CPU, as the others would be once they had to do its work.
	mutedFor = 10 * health.DeadAfter
)

// followers are the nodes whose heartbeats come to this one.
type followers struct {
	mu   sync.Mutex
	byID map[commit.NodeID]*follower
	// looked is when running was last called.
	looked time.Time
	// news is notified when a heartbeat may call for another roster.
	news round.Broadcast
}

// follower is a node's last heartbeat.
type follower struct {
	catalog.Member
	leaving bool
	lanes   commit.Frontier
	reports []shard.Report
	// scanning is the age of its oldest scan.
	scanning time.Duration
	lateness time.Duration // of its timers
	// These are as in placement.Node.
	capacity, intake, linkSpeed float64
	pace                        ingest.Pace

	joined time.Time // zero if it was a member before
	heard  time.Time // zero if it has yet to turn to this node
	due    time.Time // when it will be late
}

func (f *follower) onTime(now time.Time) bool { return !f.heard.IsZero() && now.Before(f.due) }

func (f *follower) serving() (replicas int) {
	for _, r := range f.reports {
		if r.State != shard.Loading {
			replicas++
		}
	}
	return replicas
}

func (f *follower) state(now time.Time) placement.State {
	switch {
	case f.leaving:
		return placement.Leaving
	case !f.onTime(now):
		return placement.Late
	case now.Sub(f.joined) < joiningFor:
		return placement.Joining
	}
	return placement.Present
}

func (fs *followers) record(f *follower, roster *catalog.Roster) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f.heard = time.Now()
	f.due = f.heard.Add(lateAfter)
	_, member := roster.Member(f.Node)
	was := fs.byID[f.Node]
	switch {
	case was != nil:
		f.joined = was.joined
		f.leaving = f.leaving || was.leaving
	case !member:
		f.joined = f.heard
	}
	fs.byID[f.Node] = f
	if was == nil || !was.onTime(f.heard) || f.leaving != was.leaving || f.serving() != was.serving() {
		fs.news.Notify()
	}
}

// hungUp notes that a heartbeat was broken off. Unless another follows at once, its node is late.
func (fs *followers) hungUp(f *follower) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f.due = time.Now().Add(health.SuspectAfter)
	time.AfterFunc(health.SuspectAfter, fs.news.Notify)
}

// count returns how many nodes follow this one, and are on time.
func (fs *followers) count() (following int) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	now := time.Now()
	for _, f := range fs.byID {
		if f.onTime(now) {
			following++
		}
	}
	return following
}

// outnumber reports whether more nodes follow this one than are left to follow a rival.
// A rival that has yet to miss this node may well be dead, and is not counted.
func (fs *followers) outnumber(rival *catalog.Roster, self commit.NodeID) bool {
	following := fs.count()
	fs.mu.Lock()
	defer fs.mu.Unlock()
	now := time.Now()
	_, listed := rival.Member(self)
	others := 0
	for _, m := range rival.Members {
		f := fs.byID[m.Node]
		if (f == nil || !f.onTime(now)) && (m.Node != rival.Leader || !listed) {
			others++
		}
	}
	return following > others
}

// forgetLate drops the nodes that no longer follow this one.
func (fs *followers) forgetLate() {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	now := time.Now()
	for id, f := range fs.byID {
		if !f.onTime(now) {
			delete(fs.byID, id)
		}
	}
}

// lanes returns the open lanes of the nodes that are on time.
func (fs *followers) lanes() commit.Frontier {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	now := time.Now()
	var all []commit.Position
	for _, f := range fs.byID {
		if f.onTime(now) {
			all = append(all, f.lanes...)
		}
	}
	return commit.NewFrontier(all...)
}

// running returns the members and the newcomers, in order, without the dead. It has those pinged that are late.
// This node is always among them, and the time for which it did not look counts against nobody: it may have been paused.
func (fs *followers) running(roster *catalog.Roster, self catalog.Member, detector *health.Detector) (nodes []placement.Node) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	now := time.Now()
	if now.Sub(fs.looked) > lateAfter {
		for _, f := range fs.byID {
			if f.due.Before(now) {
				f.due = now
			}
		}
	}
	fs.looked = now
	for _, m := range roster.With(self) {
		if fs.byID[m.Node] == nil {
			fs.byID[m.Node] = expected(m, now)
		}
	}
	newest := map[string]time.Time{}
	for _, f := range fs.byID {
		if f.heard.After(newest[f.Addr]) {
			newest[f.Addr] = f.heard
		}
	}
	for id, f := range fs.byID {
		if !f.onTime(now) && id != self.Node {
			_, member := roster.Member(id)
			replaced := newest[f.Addr].After(f.heard)
			if !member || replaced || detector.State(id) == health.Dead || now.Sub(f.due) > mutedFor {
				if !member {
					delete(fs.byID, id)
				}
				continue
			}
		}
		if !now.Before(f.due) {
			detector.Recheck(f.Writer)
		}
		nodes = append(nodes, placement.Node{
			Member: f.Member, State: f.state(now), Reports: f.reports, Joined: f.joined, Lateness: f.lateness,
			Capacity: f.capacity, Intake: f.intake, LinkSpeed: f.linkSpeed, FlushTime: f.pace.Took, FlushBytes: f.pace.Bytes,
		})
	}
	slices.SortFunc(nodes, func(a, b placement.Node) int { return cmp.Compare(a.Node, b.Node) })
	return nodes
}

// expected stands for a member that has yet to turn to a new leader. Shards may be waiting
// for word of a query node, so that is pinged at once. The many ingesters get time to call first.
func expected(m catalog.Member, now time.Time) *follower {
	if m.Query {
		return &follower{Member: m, due: now}
	}
	return &follower{Member: m, due: now.Add(heartbeatEvery / 2)}
}
