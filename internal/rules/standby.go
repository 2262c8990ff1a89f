package rules

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"pail/internal/base/round"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const (
	// lookEvery is how often a group's first standby in each zone looks at it. Each further one looks half as often.
	lookEvery    = 20 * time.Second
	maxLookShift = 6
)

// score is a member's claim to a group, and to the others of its bundle. Any that can send alerts comes before all that cannot, and then any fit one before the slow.
func score(id groupID, m catalog.Member) uint64 {
	claim := xxh3.HashSeed(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), id.bundle()), uint64(m.Node)) >> 2
	if !m.Slow() {
		claim |= 1 << 62
	}
	if !m.Silent {
		claim |= 1 << 63
	}
	return claim
}

// evaluator chooses a group's node by rendezvous hashing, so that a change of
// members moves only the groups of those that came or went.
func evaluator(members []catalog.Member, id groupID) (node commit.NodeID) {
	var best uint64
	for _, m := range members {
		if s := score(id, m); m.Query && s >= best {
			node, best = m.Node, s
		}
	}
	return node
}

// rank returns how many members come before a node for a group, or -1 if it is no member.
func rank(members []catalog.Member, id groupID, node commit.NodeID) (before int) {
	i := slices.IndexFunc(members, func(m catalog.Member) bool { return m.Node == node })
	if i < 0 {
		return -1
	}
	own := score(id, members[i])
	for _, m := range members {
		if m.Query && score(id, m) > own {
			before++
		}
	}
	return before
}

// standbysBefore returns how many of a group's standbys come before a member in its own zone. What keeps one from committing often keeps all of its zone.
func standbysBefore(members []catalog.Member, id groupID, node commit.NodeID) int {
	own := members[slices.IndexFunc(members, func(m catalog.Member) bool { return m.Node == node })]
	first, before := evaluator(members, id), 0
	for _, m := range members {
		if m.Query && m.Zone == own.Zone && m.Node != first && score(id, m) > score(id, own) {
			before++
		}
	}
	return before
}

// look is what a standby saw of a group.
type look struct {
	at         int64 // of the last state
	due        bool
	generation uint64 // of the standby's own rules
}

// showsStall reports whether, since the look, the group has not gone on, or has with older rules.
func (l look) showsStall(now *progress) bool {
	if now.at == l.at {
		return l.due
	}
	return now.generation != 0 && now.generation < l.generation
}

// standBy finds the groups that their nodes do not evaluate, until ctx ends. A node
// can be a member and still be unable to commit, or to read the latest rules.
func (r *Ruler) standBy(ctx context.Context) {
	looks := map[groupKey]look{}
	for turn := 1; round.Sleep(ctx, lookEvery); turn++ {
		kept := map[groupKey]look{}
		var groups []*Group
		members := r.Members.Roster().Members
		for _, g := range r.allGroups() {
			place := rank(members, g.id, r.Node)
			if place < 0 || place == 0 && !g.local.leftToOthers() {
				continue
			}
			if last, there := looks[g.key]; there {
				kept[g.key] = last
			}
			if turn%(1<<min(standbysBefore(members, g.id, r.Node), maxLookShift)) == 0 {
				groups = append(groups, g)
			}
		}
		looks = kept
		if len(groups) > 0 && r.lookAt(ctx, groups, looks) != nil {
			clear(looks) // this node is no better off
		}
	}
}

// lookAt marks the groups that have stalled since their last looks, and replaces those.
func (r *Ruler) lookAt(ctx context.Context, groups []*Group, looks map[groupKey]look) error {
	if err := r.store.catchUp(ctx); err != nil {
		return err
	}
	defer r.polled.Notify()
	var mu sync.Mutex
	now := r.now()
	return round.Each(ctx, groups, lookupsAtOnce, func(ctx context.Context, g *Group) error {
		var err error
		if g.isDue(now) {
			err = r.storeOf(g).readProgress(ctx, g)
		}
		mu.Lock()
		defer mu.Unlock()
		last, there := looks[g.key]
		delete(looks, g.key)
		if err != nil {
			return nil // the others may be readable
		}
		seen := g.local.progress.Load()
		next := look{at: seen.at, due: g.isDue(now), generation: g.local.shelf.generation.Load()}
		if there && last.showsStall(seen) {
			g.local.stalled.Store(&next)
		}
		looks[g.key] = next
		return nil
	})
}

// isDue reports whether a group has an evaluation to make, for all that the node knows.
func (g *Group) isDue(now time.Time) bool {
	known := g.local.progress.Load()
	return !g.isOver(known) && g.next(known.at) <= g.dueBy(now.Add(-g.delay()).UnixMilli())
}

// isOver reports whether a group has been deleted, and has nothing left to say.
func (g *Group) isOver(known *progress) bool {
	return g.deleted && known.empty && (g.before == 0 || known.evaluated > g.edited)
}

// isReplaced reports whether a state shows that a node with a better claim evaluates the group.
func (r *runner) isReplaced(g *Group, s *state) bool {
	stall := r.standsIn.Load()
	if stall != nil && s.At <= stall.at {
		return false
	}
	if shelf := g.local.shelf; shelf.unread.Load() && s.Generation > shelf.generation.Load() {
		return true
	}
	members := r.Members.Roster().Members
	theirs := rank(members, g.id, s.By)
	return stall != nil && s.Generation >= stall.generation && theirs >= 0 && theirs < rank(members, g.id, r.Node)
}

// hasOlderRules reports whether another node has just gone on with rules that this one has yet to read. It would take the new ones for removed.
func (r *runner) hasOlderRules(g *Group) bool {
	recent := r.now().Sub(time.UnixMilli(r.state.Stamp)) < followWithin
	return recent && r.state.Generation > g.local.shelf.generation.Load()
}
