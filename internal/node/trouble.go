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
)

// reopenEvery is how often a node that is starting asks a store that has denied it.
const reopenEvery = time.Second

// awaitStore opens the store, and waits for whatever can be mended without restarting the node.
func (n *Node) awaitStore() error {
	for {
		err := n.openStore()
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

// stopIfReplaced ends the node once its bucket holds another store, which it could only harm.
func (n *Node) stopIfReplaced(ctx context.Context) {
	select {
	case <-n.catalog.Replaced():
		n.cfg.Log.Error("this node stops", "err", catalog.ErrReplaced)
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

// notReady is the refusal of a node that is waiting for the bucket. Anyone may see it.
func notReady(watch *bucket.Watch, state string) error {
	if t := watch.Trouble(); t != nil {
		return refusal.Unavailable.Errorf("%s, and %s", state, bucket.Diagnose(t))
	}
	return refusal.Unavailable.Errorf("%s: try again", state)
}
