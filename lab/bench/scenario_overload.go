package bench

import (
	"context"
	"math"
	"sync"
	"time"

	"pail/lab/fleet"
)

// A load is a multiple of the fleet's. The queries beyond the fleet's own ask about the same aged data, and are
// checked as ever. The writes beyond come from copies of the fleet in the same tenant, which nothing reads.
const (
	// The search raises the load by stepGrowth, three times a minute.
	stepGrowth = 1.15
	maxSteps   = 30
	// failedSteps in a row end it. One alone may be a stall of the store.
	failedSteps = 2
)

// OverloadReport has the capacity, and how much of it was kept while twice as much was offered.
type OverloadReport struct {
	// Capacity is a multiple of the fleet's load.
	Capacity float64 `json:"capacity"`
	Steps    []Step  `json:"steps,omitempty"`
	// These are what succeeded in each second of the overload, and that as a share of the capacity.
	Writes     float64 `json:"writes_per_s"`
	Reads      float64 `json:"reads_per_s"`
	WritesKept float64 `json:"writes_kept"`
	ReadsKept  float64 `json:"reads_kept"`
	// Abandoned is what was due during the overload and never succeeded. It is not in given_up.
	Abandoned int64 `json:"abandoned"`
}

// Step is one load of the search.
type Step struct {
	Load float64 `json:"load"`
	P99  Millis  `json:"p99_ms"`
}

// step is the number of seconds in each.
func (s *Scenario) step() int { return max(1, s.Minute/3) }

func stepLoad(step int) float64 { return rounded(math.Pow(stepGrowth, float64(step))) }

// overloaded reports whether a time is in the minute of an overload.
func (r *run) overloaded(t time.Time) bool {
	return r.scenario != nil && r.scenario.Event == Overload && !t.Before(r.eventBegins()) && t.Before(r.eventEnds())
}

// loadAt returns the multiple of the fleet's load that is due at a time.
func (r *run) loadAt(t time.Time) float64 {
	switch {
	case r.overloaded(t):
		return 2 * r.scenario.Capacity
	case r.scenario != nil && r.scenario.Event == Capacity && t.After(r.opens):
		return stepLoad(int(t.Sub(r.opens) / seconds(r.scenario.step())))
	}
	return 1
}

// startAt starts an operation that is due at some time. One of an overload is abandoned when that ends.
func (r *run) startAt(ctx context.Context, due time.Time, operation func(context.Context)) {
	r.background.Go(func() {
		if !r.overloaded(due) {
			operation(ctx)
			return
		}
		// What is due at the very end has a moment more, or it would be abandoned however well the nodes did.
		ctx, abandon := context.WithTimeout(ctx, max(time.Until(r.eventEnds()), time.Until(due.Add(recoveredUnder*time.Millisecond))))
		defer abandon()
		operation(ctx)
	})
}

// sendSurplus sends the writes of as many hosts of the fleet's copies as make up the load.
func (r *run) sendSurplus(ctx, inFlight context.Context) {
	var copies []func() *fleet.Fleet
	hosts := r.fleet.Hosts()
	for second := r.past.seconds; ; second++ {
		begins := r.start.Add(seconds(second))
		if !begins.Before(r.closes) || !sleepUntil(ctx, begins) {
			return
		}
		// A copy takes a moment to build, so each is begun before it is needed.
		for float64(len(copies)) < r.loadAt(begins.Add(seconds(r.scenario.step())))-1 || float64(len(copies)) < r.loadAt(begins)-1 {
			config := r.Fleet
			config.Copy = len(copies) + 1
			build := sync.OnceValue(func() *fleet.Fleet { return fleet.New(config) })
			copies = append(copies, build)
			r.background.Go(func() { build() })
		}
		surplus := int(math.Round((r.loadAt(begins) - 1) * float64(hosts)))
		for i := r.Part; i < surplus; i += r.Parts {
			f := copies[i/hosts]()
			for _, signal := range fleet.Signals {
				w := fleet.Write{Signal: signal, Host: i % hosts, Second: second}
				due := r.start.Add(f.Due(w).Sub(r.start))
				if r.takes(signal) {
					r.startAt(inFlight, due, func(ctx context.Context) { r.writeSurplus(ctx, f, w, due) })
				}
			}
		}
	}
}

func (r *run) writeSurplus(ctx context.Context, f *fleet.Fleet, w fleet.Write, due time.Time) {
	sleepUntil(ctx, due)
	r.observe(lag, due, time.Now(), true)
	if !r.admit(r.writeSlots) {
		r.observe(ack, due, due, false)
		return
	}
	defer r.writeSlots.release()
	body := f.Request(w)
	traffic := &r.meters.signals[w.Signal]
	traffic.offer(body)
	reply, ok := r.client.do(ctx, r.ingestersOf(w.Host), request{class: ack, path: w.Signal.Path(), header: w.Signal.Header(), body: body.Body, due: due})
	r.observe(ack, due, reply.answered, ok)
	if ok {
		traffic.achieve(body)
	}
}

// haltPastCapacity judges each step once its last operation should have ended.
func (r *run) haltPastCapacity(ctx context.Context, halt func()) {
	width := r.scenario.step()
	failed := 0
	for step := 0; step < maxSteps && failed < failedSteps; step++ {
		if !sleepUntil(ctx, r.opens.Add(seconds((step+1)*width)+recoveredUnder*time.Millisecond)) {
			return
		}
		r.recorder.mu.Lock()
		p99 := r.recorder.sum(step*width, (step+1)*width).p99()
		r.recorder.mu.Unlock()
		r.say("at %.2f times the fleet's load, the p99 is %s ms", stepLoad(step), p99)
		if p99 >= recoveredUnder {
			failed++
		} else {
			failed = 0
		}
	}
	halt()
}

func (rec *record) assessSearch(out *ScenarioReport) {
	width := rec.Scenario.step()
	out.Overload = new(OverloadReport)
	highest := -1
	for step := range min(maxSteps, rec.Ran/width) {
		p99 := rec.sum(step*width, (step+1)*width).p99()
		out.Overload.Steps = append(out.Overload.Steps, Step{Load: stepLoad(step), P99: p99})
		if p99 < recoveredUnder {
			highest = step
		}
	}
	out.SteadyP99 = rec.sum(0, width).p99()
	out.GivenUp = rec.sum(0, (highest+1)*width).GivenUp
	switch {
	case highest < 0:
		out.fail("the p99 was not under 1 s even at the fleet's own load")
	case highest == len(out.Overload.Steps)-1:
		out.fail("the search ended at %g times the fleet's load, with the p99 still under 1 s", stepLoad(highest))
	default:
		out.Overload.Capacity = stepLoad(highest)
		out.require(rec.sum((highest+1)*width, (highest+2)*width).keptUp(), "the generator ran late in the search, so the capacity may be its own")
	}
}

func (rec *record) assessOverload(out *ScenarioReport) {
	s := &rec.Scenario
	steady := rec.sum(leadIn, s.eventAt())
	during := rec.sum(s.eventAt(), s.eventAt()+s.lasts())
	kept := func(during, steady int64) float64 {
		if steady == 0 {
			return 0
		}
		return math.Floor(1000*float64(during)/(s.Capacity*float64(steady))) / 1000 // both are of one minute
	}
	out.Overload = &OverloadReport{
		Capacity: s.Capacity, Abandoned: during.GivenUp,
		Writes: perSecond(float64(during.Writes), seconds(s.lasts())), WritesKept: kept(during.Writes, steady.Writes),
		Reads: perSecond(float64(during.Reads), seconds(s.lasts())), ReadsKept: kept(during.Reads, steady.Reads),
	}
	out.GivenUp -= during.GivenUp
	out.require(during.keptUp(), "the generator ran late, so it did not offer twice the capacity")
	out.require(out.Overload.WritesKept >= keptAtLeast, "writes went on at %.0f%% of capacity", 100*out.Overload.WritesKept)
	out.require(out.Overload.ReadsKept >= keptAtLeast, "reads went on at %.0f%% of capacity", 100*out.Overload.ReadsKept)
}
