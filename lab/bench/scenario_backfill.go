package bench

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"pail/lab/fleet"
)

const (
	weekSeconds = 7 * 24 * 60 * 60
	// backfillScale is the size of the other tenant's fleet: 8 hosts, whose week is 3 billion rows.
	backfillScale = 0.001
	// backfillSenders, at scale 1, each have a request of logs and one of samples in flight.
	backfillSenders    = 320
	minBackfillSenders = 4
)

// BackfillReport says how the other tenant fared.
type BackfillReport struct {
	Tenant  string `json:"tenant"`
	Samples int64  `json:"samples"`
	Lines   int64  `json:"lines"`
	// RowsPerSecond is of those two, which were acknowledged.
	RowsPerSecond float64          `json:"rows_per_s"`
	Refusals      map[string]int64 `json:"refusals"`
	// Rejections are the requests that were refused for good.
	Rejections map[string]Notes `json:"rejections,omitempty"`
}

// backfill sends another tenant's last week until the event ends. As backfilling tools do, it cuts
// the week into one slice for each sender, and each sends its next request when the last is acknowledged.
func (r *run) backfill(ctx context.Context) {
	other := fleet.New(fleet.Config{Scale: min(backfillScale, r.Fleet.Scale), Seed: r.Fleet.Seed + 1, Start: r.begins.Add(-seconds(weekSeconds))})
	var m meters
	sender := newClient(fmt.Sprint("backfill-", r.begins.Unix()), &m)
	defer sender.http.CloseIdleConnections()
	sleepUntil(ctx, r.eventBegins())
	ctx, cancel := context.WithDeadline(ctx, r.eventEnds())
	defer cancel()

	// Most of the generator's cores are left to the fleet, whose times would otherwise be the generator's.
	building := make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))
	var rows [len(fleet.Signals)]atomic.Int64
	send := func(s fleet.Stretch, size int) int {
		building <- struct{}{}
		body, n := other.AppendStretch(make([]byte, 0, size), s)
		<-building
		path, header := other.StretchRoute(s)
		_, ok := sender.do(ctx, r.ingesters, request{class: ack, path: path, header: header, body: body, due: time.Now()})
		if ok {
			rows[s.Signal].Add(int64(n))
		}
		return len(body)
	}
	senders := max(minBackfillSenders, int(math.Round(backfillSenders*r.Fleet.Scale)))
	slice := weekSeconds / senders
	var sending sync.WaitGroup
	for i := range senders {
		for _, signal := range []fleet.Signal{fleet.Metrics, fleet.Logs} {
			sending.Go(func() {
				size := 0
				for first := i * slice; first+stretchSeconds <= (i+1)*slice && ctx.Err() == nil; first += stretchSeconds {
					for host := 0; host < other.Hosts() && ctx.Err() == nil; host++ {
						size = max(size, send(fleet.Stretch{Signal: signal, Host: host, First: first, End: first + stretchSeconds}, size))
					}
				}
			})
		}
	}
	sending.Wait()

	report := &BackfillReport{Tenant: sender.tenant, Samples: rows[fleet.Metrics].Load(), Lines: rows[fleet.Logs].Load(), Refusals: m.refusalsByStatus()}
	report.RowsPerSecond = perSecond(float64(report.Samples+report.Lines), seconds(r.scenario.lasts()))
	report.Rejections, _ = m.errors.read()
	r.recorder.Backfill = report
}

func (b *BackfillReport) verify(out *ScenarioReport) {
	for _, status := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable} {
		refused := out.Refusals[fmt.Sprint(status)]
		out.require(refused == 0, "the fleet's tenant got %d %d times", status, refused)
	}
	if b == nil || b.Samples == 0 || b.Lines == 0 {
		out.fail("the other tenant's samples or lines were never taken")
		return
	}
	out.require(len(b.Rejections) == 0, "some of the backfill was rejected for good")
}
