package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pail/lab/fleet"
)

// The audit makes strong reads once no write is in flight, when every acknowledged row is owed and the counts are exact.
// It takes the busiest services, a sample of the rest, and a sample of single writes.
//
// A count is cut into slices of time, so that no read grows with the run. Counts are by host, so a part's own are exact
// whatever the other parts are still doing. But every part would count the same lines of the busiest services. So they
// share those slices out, ask for them when no part can have a write in flight, and leave any doubt to the merge.
const (
	auditedServices = 100
	auditedWrites   = 300
	// auditTimeout bounds the whole audit.
	auditTimeout = 5 * time.Minute
	// scenarioAuditSeconds of the past are counted in a scenario's audit, since many scenarios share one long past.
	scenarioAuditSeconds = 600

	sliceRows = 1e6
	// A count of fewer than lightRows mostly waits for the bucket. It is not worth sharing, and many may be in flight.
	lightRows = 2e5
	// These reads are in flight, of all parts together.
	heavyReads, lightReads = 32, 256
	// No part has more than mostReads of either kind.
	mostReads = 16
)

// auditPlan is a part's reads, in the order of their stages.
type auditPlan struct{ light, heavy, shared []asked }

// audit reports whether every read was answered.
func (r *run) audit(ctx context.Context) bool {
	if ctx.Err() != nil {
		return false
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	plan := r.planAudit(began)
	reads := len(plan.light) + len(plan.heavy) + len(plan.shared)
	r.say("auditing with %d strong reads", reads)
	a := auditor{run: r, stop: cancel}
	a.ask(ctx, plan.light, lightReads)
	a.ask(ctx, plan.heavy, heavyReads)
	if len(plan.shared) > 0 {
		sleepUntil(ctx, r.stopped.Add(giveUpAfter+skewSeconds*time.Second))
		a.ask(ctx, plan.shared, heavyReads)
	}
	r.auditTook += time.Since(began)
	answered := int(a.answered.Load())
	r.say("%d of them were answered in %.0f s", answered, time.Since(began).Seconds())
	if answered < reads {
		r.meters.errors.note(audit.String(), fmt.Sprintf("only %d of %d reads were answered, so the audit is incomplete", answered, reads))
	}
	return answered == reads
}

func (r *run) planAudit(now time.Time) (plan auditPlan) {
	since := 0
	if r.scenario != nil {
		since = max(0, r.past.seconds-scenarioAuditSeconds)
	}
	// Parts must cut a shared count at the same times.
	end := r.Fleet.Start.Truncate(time.Second).Add(r.closes.Sub(r.start))
	turn := 0
	for service := range min(auditedServices, r.fleet.Services()) {
		busiest := service < auditedServices/2
		if !busiest {
			service = rand.IntN(r.fleet.Services())
		}
		draw := rand.Uint64()
		for nth, whole := range r.fleet.AuditSince(draw, service, since, end) {
			count := question{Class: audit, Draw: draw, At: now, Service: service, Nth: nth, Since: since}
			rows := fleet.Rows(whole)
			count.Slices = min(int(math.Ceil(rows/sliceRows)), r.ledger.seconds-since) // none is under a second
			if count.Shared = r.Parts > 1 && busiest && fleet.SignalOf(whole) == fleet.Logs && rows >= lightRows; count.Shared {
				count.At = end
			}
			for count.Slice = range count.Slices {
				switch {
				case rows < lightRows:
					plan.light = append(plan.light, r.draw(count))
				case !count.Shared:
					plan.heavy = append(plan.heavy, r.draw(count))
				default:
					if turn++; turn%r.Parts == r.Part {
						plan.shared = append(plan.shared, r.draw(count))
					}
				}
			}
		}
	}
	ownHosts := (r.fleet.Hosts() - r.Part + r.Parts - 1) / r.Parts
	for i := range auditedWrites {
		w := fleet.Write{Signal: fleet.Signals[i%len(fleet.Signals)], Host: r.Part + r.Parts*rand.IntN(ownHosts), Second: rand.IntN(max(1, r.ledger.seconds-1))}
		if q := r.draw(question{Class: audit, Draw: rand.Uint64(), About: &w}); q.Query != nil {
			plan.light = append(plan.light, q)
		}
	}
	for _, stage := range []*[]asked{&plan.light, &plan.heavy, &plan.shared} {
		*stage = slices.DeleteFunc(*stage, func(q asked) bool { return !r.takes(fleet.SignalOf(q.Query)) })
		// The parts all ask about the busiest services. They must not do so all at once.
		rand.Shuffle(len(*stage), reflect.Swapper(*stage))
	}
	return plan
}

// auditor asks the reads of one audit.
type auditor struct {
	*run
	stop     func()
	answered atomic.Int64
}

// ask makes some reads, with this part's share of those that may be in flight.
func (a *auditor) ask(ctx context.Context, queries []asked, inFlight int) {
	var group errgroup.Group
	group.SetLimit(min(mostReads, max(2, inFlight/a.Parts)))
	for _, q := range queries {
		group.Go(func() error {
			a.askOne(ctx, q)
			return nil
		})
	}
	_ = group.Wait() // the count says it all
}

// askOne asks again after giving up, if other reads were answered meanwhile. If none was, it ends the audit, as the rest would each take as long.
func (a *auditor) askOne(ctx context.Context, q asked) {
	for ctx.Err() == nil {
		due, before := time.Now(), a.answered.Load()
		if _, ok := a.read(ctx, q, demand{strong: true}, request{class: audit, due: due}); ok {
			a.answered.Add(1)
			return
		} else if refused := time.Since(due) < giveUpAfter; refused {
			return
		} else if a.answered.Load() == before {
			a.stop()
		}
	}
}
