package bench

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pail/lab/fleet"
)

// censusReads are in flight for each core, which the launched nodes share. Most are small, and spend their time waiting to be strong.
const censusReads = 8

// Loss counts the acknowledged samples and lines of the load's last seconds, and those that a kill took away.
type Loss struct {
	Acknowledged int `json:"rows_acknowledged"`
	Missing      int `json:"rows_missing"`
}

// killAll kills every node and peer as the last write comes due. Nodes come
// back with nothing, and peers with their directories.
func (r *run) killAll(ctx context.Context) {
	if !sleepUntil(ctx, r.closes) {
		return
	}
	r.say("killing every node and peer")
	var dying sync.WaitGroup
	for _, p := range r.Cluster.Nodes() {
		dying.Go(p.Kill)
	}
	for _, p := range r.Peers {
		dying.Go(p.Process.Kill)
	}
	dying.Wait()
	for _, p := range r.Cluster.Nodes() {
		r.faults.Kills++
		r.background.Go(func() { r.replace(ctx, p) })
	}
	for _, p := range r.peers {
		r.background.Go(func() {
			err := p.peer.Process.Start()
			if err == nil {
				err = p.peer.Process.WaitReady(ctx)
			}
			if err != nil {
				p.meters.errors.note("restart", err.Error())
			}
		})
	}
}

// countLoss reads back every sample and line of the last seconds before some time. It returns nil if it could not.
func (r *run) countLoss(ctx context.Context, end time.Time) *Loss {
	defer func(began time.Time) { r.say("counting the last rows took %.0f s", time.Since(began).Seconds()) }(time.Now())
	var mu sync.Mutex
	var loss Loss
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(censusReads * min(runtime.GOMAXPROCS(0), 2*len(r.Queriers)))
	for _, q := range r.fleet.Census(r.Fleet.Start.Truncate(time.Second).Add(end.Sub(r.start))) {
		if !r.takes(fleet.SignalOf(q)) {
			continue
		}
		group.Go(func() error {
			q, d := r.translate(q).(fleet.Census), demand{strong: true}
			answer, ok := r.client.do(ctx, r.readers, d.request(q, request{class: audit, due: time.Now()}))
			if !ok {
				return fmt.Errorf("%s was given up", q.URL())
			}
			owed, missing, err := q.Count(answer.body, r.ledger.history(d, answer.sent, answer.answered))
			mu.Lock()
			defer mu.Unlock()
			loss.Acknowledged, loss.Missing = loss.Acknowledged+owed, loss.Missing+missing
			return err
		})
	}
	if err := group.Wait(); err != nil {
		r.meters.errors.note("loss", err.Error())
		return nil
	} else if loss.Missing > 0 {
		r.violation(audit, fmt.Sprintf("%d of %d acknowledged rows are missing after the kill or the restore", loss.Missing, loss.Acknowledged))
	}
	return &loss
}
