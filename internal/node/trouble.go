package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/migrate"
)

// reopenEvery is how often a node that is starting asks a store that has denied it.
const reopenEvery = time.Second

// shutOutAfter is how long a node may be without credentials for the bucket, and still say that it is ready.
const shutOutAfter = 30 * time.Second

const waitingForOldNodes = "this node is waiting for the nodes of an older Pail to stop, and will then upgrade the store: stop them all"

// awaitStore opens the store, and waits for whatever can be mended without restarting the node.
func (n *Node) awaitStore() error {
	for {
		err := n.openStore()
		if refusal.Of(err) == refusal.Damaged { // which is not for this build to say of a later format
			if _, newer := catalog.StoredFormat(n.life, n.client); errors.Is(newer, catalog.ErrNewer) {
				return newer
			}
		}
		if !errors.Is(err, bucket.ErrDenied) {
			return err
		}
		if diagnosis := bucket.Diagnose(err); diagnosis.Restart {
			return fmt.Errorf("%s (%w)", diagnosis, err)
		}
		if !round.Sleep(n.life, reopenEvery) {
			return err
		}
	}
}

func (n *Node) migration() migrate.Migration {
	return migrate.Migration{Client: n.client, Random: n.cfg.Random, Log: n.cfg.Log}
}

// upgrade brings a store of an earlier release to a format on which this build serves.
func (n *Node) upgrade() error {
	if n.catalog.Current().Format >= catalog.FormatServed {
		return nil
	}
	n.cfg.Log.Info("this store is of an earlier release, and is upgraded as soon as no old node runs on it")
	var said time.Time
	err := n.migration().Upgrade(n.life, n.catalog, func() error {
		if n.cfg.starting != nil {
			n.cfg.starting(waitingForOldNodes)
		}
		if time.Since(said) > time.Minute {
			n.cfg.Log.Warn(waitingForOldNodes)
			said = time.Now()
		}
		return nil
	})
	if err == nil {
		n.cfg.Log.Info("the store has been upgraded", "format", n.catalog.Current().Format.Describe())
	}
	return err
}

// knownCommits returns those that this node has made or been told of.
func (n *Node) knownCommits() commit.Frontier {
	known := n.lanes.Positions(commit.Ingest, commit.Compaction)
	if shards := n.roles.Shards; shards != nil {
		known = known.Join(shards.Known().Frontier)
	}
	return known
}

// Ousted returns why the node has stopped by itself, or nil.
func (n *Node) Ousted() error { return context.Cause(n.catalog.Ousted()) }

// stopIfOusted ends the node once it could only harm what its bucket has come to hold.
func (n *Node) stopIfOusted(ctx context.Context) {
	select {
	case <-n.catalog.Ousted().Done():
		n.cfg.Log.Error("this node stops", "err", n.Ousted())
		n.kill()
	case <-ctx.Done():
	}
}

// logTrouble says what is wrong with the bucket, for as long as anything is, until ctx ends.
func logTrouble(ctx context.Context, watch *bucket.Watch, log *slog.Logger) {
	watch.Run(ctx, func(t *bucket.Trouble) {
		if t == nil {
			log.Info("the bucket answers again")
			return
		}
		diagnosis := bucket.Diagnose(t)
		log.Warn("cannot use the bucket, and will go on trying", "problem", diagnosis.Problem, "advice", diagnosis.Advice, "err", t)
	})
}

// Stranded returns why a node that has been ready should get no clients now, or nil. In an outage of the
// bucket it stays ready, since no other node could do more. But credentials are each node's own.
func (n *Node) Stranded() error {
	shutOut := n.client.LacksCredentials()
	if t := n.cfg.Watch.Trouble(); t != nil && errors.Is(t, bucket.ErrDenied) {
		shutOut = true
	}
	switch {
	case shutOut && n.catalog.Unread() > shutOutAfter:
		return notReady(n.cfg.Watch, "this node has no credentials that the bucket accepts")
	case n.guard.Stale():
		return notReady(n.cfg.Watch, "this node has long been unable to read the access policy")
	}
	return n.cluster.Stranded()
}

// notReady is the refusal of a node that is waiting for the bucket. Anyone may see it.
func notReady(watch *bucket.Watch, state string) error {
	if t := watch.Trouble(); t != nil {
		return refusal.Unavailable.Errorf("%s, and %s", state, bucket.Diagnose(t))
	}
	return refusal.Unavailable.Errorf("%s: try again", state)
}
