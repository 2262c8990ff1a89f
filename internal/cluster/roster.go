package cluster

import (
	"context"
	"errors"
	"time"

	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/internal/health"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// searchGap is about the time between two searches for a leader, of all the nodes together that have lost theirs.
const searchGap = 5 * time.Millisecond

// rosterLimit keeps a store that refuses the roster from being asked again and again by every node.
var rosterLimit = bucket.Limit{Timeout: takeOverAfter, Failures: 2}

// keepRoster is all that the bucket has to do with the roster. The leader stores it there, and so finds
// its rivals. A node that has lost the leader reads it there, and may replace it. Nothing else waits for this.
func (c *Cluster) keepRoster(ctx context.Context) {
	ctx = bucket.WithLimit(ctx, rosterLimit)
	k := rosterKeeper{Cluster: c, read: time.Now(), history: c.Catalog.Current().Version()}
	for ctx.Err() == nil {
		judged := c.Health.Changed()
		changed := c.Catalog.Changed()
		var err error
		switch {
		case c.Leads():
			err = k.store(ctx)
		case k.searchIsDue():
			err = k.search(ctx)
		}
		if err != nil && !errors.Is(err, bucket.ErrConflict) && ctx.Err() == nil {
			c.Log.Warn("cannot use the roster in the bucket", "err", err)
			round.Sleep(ctx, compact.CheckpointInterval)
		}
		round.Doze(ctx, judged, changed, heartbeatEvery)
	}
}

type rosterKeeper struct {
	*Cluster
	stored catalog.StoredRoster
	read   time.Time
	// failures counts the searches in a row that the bucket has failed.
	failures int
	// history is this node's checkpoint when it last believed the stored roster, and doubts says that it does not now.
	history catalog.Version
	doubts  bool
}

// reread takes a roster that it does not believe for an empty one, which any other replaces.
func (k *rosterKeeper) reread(ctx context.Context) error {
	k.read = time.Now()
	known := k.stored
	if k.doubts {
		known = catalog.StoredRoster{}
	}
	stored, err := k.Catalog.ReadRoster(ctx, known)
	if err != nil {
		return err
	}
	k.stored = stored
	k.doubts = !k.believes(ctx, stored.Roster)
	if k.doubts {
		k.stored.Roster = new(catalog.Roster)
	} else if stored.Leader == k.Catalog.Roster().Leader {
		k.history = k.Catalog.Current().Version()
	}
	return nil
}

// believes reports false of a roster that may have come with a snapshot of another cluster's bucket. That names
// a leader which this node does not know and cannot meet, and the checkpoint beside it is not of this node's history.
func (k *rosterKeeper) believes(ctx context.Context, stored *catalog.Roster) bool {
	if !stored.After(k.Catalog.Roster().RosterVersion) || !k.standing.known() || k.strangers.Knows(stored.Leader) {
		return true
	}
	if cp, err := k.Catalog.Refresh(ctx); err == nil && cp.SurelyDescends(k.history) {
		return true
	}
	leader, named := stored.Member(stored.Leader)
	return named && k.strangers.Introduce(leader.Writer) == nil
}

// store makes the leader's roster the stored one, or gives way to a later one. It does not
// give way to a rival with fewer followers, which can only be one that is cut off.
func (k *rosterKeeper) store(ctx context.Context) error {
	current := k.stored.Roster != nil && k.stored.RosterVersion == k.Catalog.Roster().RosterVersion
	if !k.rivalSeen.Swap(false) && current && time.Since(k.read) < 2*takeOverAfter {
		return nil
	}
	if err := k.reread(ctx); err != nil {
		return err
	}
	if k.outnumbers(k.stored.Roster) {
		round.Sleep(ctx, lateAfter) // by then those that have turned to the rival are late here, and listed there
		if err := k.reread(ctx); err != nil {
			return err
		}
	}
	own := k.Catalog.Roster()
	if k.outnumbers(k.stored.Roster) {
		own = k.succeeding(own, k.stored.Term)
		k.lead(own, "its rival has fewer followers")
	}
	k.strangers.Adopt(k.stored.Roster)
	if !own.After(k.stored.RosterVersion) {
		return nil
	}
	var err error
	k.stored, err = k.Catalog.ReplaceRoster(ctx, k.stored, own)
	round.Sleep(ctx, revisionGap(own))
	return err
}

func (k *rosterKeeper) searchIsDue() bool {
	roster := k.Catalog.Roster()
	if k.leaderIsDead(roster) && k.mayStepIn(roster) {
		return true
	}
	// A standby gets time to take over first. A leader that is cut off is storing rosters that would scatter its followers.
	lost := !k.standing.inTouch(k.Catalog.Current().Generation)
	return lost && time.Since(k.read) > compact.CheckpointInterval
}

// search looks in the bucket for a newer leader, and makes this node the leader if there is none and it may.
func (k *rosterKeeper) search(ctx context.Context) error {
	round.Sleep(ctx, k.stagger())
	if k.Leads() || !k.searchIsDue() {
		return nil
	}
	err := k.takeOver(ctx)
	switch {
	case err == nil:
		k.failures = 0
	case !errors.Is(err, bucket.ErrConflict):
		k.failures++
		k.standing.waitAgain()
	}
	return err
}

// stagger spreads out the nodes that have no rank, so that few try before the winner is known. It grows while
// the bucket fails them. Query nodes go last, since an ingester has more time to lead and is less often replaced.
func (k *rosterKeeper) stagger() time.Duration {
	roster := k.Catalog.Roster()
	if _, standby := k.standbysAhead(roster); standby {
		return 0
	}
	spread := revisionGap(roster) << min(k.failures, 5)
	if k.standing.known() {
		spread = max(spread, time.Duration(len(roster.Members)+len(roster.Absent))*searchGap)
	}
	wait := time.Duration(k.Random() % uint64(spread))
	if !k.Self.Ingest {
		wait += spread + 2*health.SuspectAfter
	}
	return wait
}

// takeOver claims the lead only if that was due before the checkpoint was read. Otherwise it is
// this node's copy that has stood still, and the next search will tell.
func (k *rosterKeeper) takeOver(ctx context.Context) error {
	due := func() bool {
		roster := k.Catalog.Roster()
		return roster.Leader != k.Self.Node && k.leaderIsDead(roster) && k.mayStepIn(roster)
	}
	wasDue := due()
	if wasDue && k.standing.known() {
		if _, err := k.Catalog.Refresh(ctx); err != nil {
			return err
		}
	}
	if err := k.reread(ctx); err != nil {
		return err
	}
	k.strangers.Adopt(k.stored.Roster)
	if !due() || !wasDue {
		return nil
	}
	roster := k.Catalog.Roster()
	stored, err := k.Catalog.ReplaceRoster(ctx, k.stored, k.succeeding(roster, roster.Term))
	if errors.Is(err, bucket.ErrConflict) { // the winner may be a copy of this very request
		err = k.reread(ctx)
		stored = k.stored
	}
	if err != nil {
		return err
	}
	k.stored = stored
	if stored.Leader == k.Self.Node {
		k.lead(stored.Roster, "nobody else writes the checkpoint")
	}
	k.strangers.Adopt(stored.Roster)
	return nil
}
