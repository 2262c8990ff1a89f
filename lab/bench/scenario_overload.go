package bench

import (
	"context"
	"fmt"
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
	// maxBacklog is a minute of epochs. Shards flush every 30 s, so one that has more is a whole round behind.
	maxBacklog = 30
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
	Load    float64 `json:"load"`
	P99     Millis  `json:"p99_ms"`
	GivenUp int64   `json:"given_up"`
	Backlog int     `json:"backlog_epochs"`
}

// borne reports whether the nodes could go on at this load. The p99 alone does not say, since
// they can keep the main job quick for a while by starving other reads and putting off flushes.
func (s Step) borne() bool {
	return s.P99 < recoveredUnder && s.GivenUp == 0 && s.Backlog <= maxBacklog
}

func (s Step) String() string {
	return fmt.Sprintf("at %.2f times the fleet's load, the p99 is %s ms, with %d given up and %d epochs unflushed", s.Load, s.P99, s.GivenUp, s.Backlog)
}

// steps returns the first n.
func (rec *record) steps(n int) (steps []Step) {
	width := rec.Scenario.step()
	for i := range n {
		sum := rec.sum(i*width, (i+1)*width)
		steps = append(steps, Step{Load: stepLoad(i), P99: sum.p99(), GivenUp: sum.GivenUp, Backlog: sum.Backlog})
	}
	return steps
}

// highestBorne returns the last step that was borne before failedSteps in a row were not, or -1, and whether there were such.
func highestBorne(steps []Step) (highest int, passed bool) {
	highest = -1
	for i, step := range steps {
		if step.borne() {
			highest = i
		} else if i-highest == failedSteps {
			return highest, true
		}
	}
	return highest, false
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
	case r.scenario != nil && r.scenario.Event == Hot && t.After(r.opens): // which sends no surplus of writes
		return hotQueries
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
	path, header := f.Route(w.Signal, w.Host)
	reply, ok := r.client.do(ctx, r.ingestersOf(w.Host), request{class: ack, path: path, header: header, body: body.Body, due: due})
	r.observe(ack, due, reply.answered, ok)
	if ok {
		traffic.achieve(body)
	}
}

// haltPastCapacity judges the steps so far as each one ends, since an operation is given up long after it was due.
func (r *run) haltPastCapacity(ctx context.Context, halt func()) {
	for n := 1; n <= maxSteps; n++ {
		if !sleepUntil(ctx, r.opens.Add(seconds(n*r.scenario.step())+recoveredUnder*time.Millisecond)) {
			return
		}
		r.recorder.mu.Lock()
		steps := r.recorder.steps(n)
		r.recorder.mu.Unlock()
		r.say("%s", steps[n-1])
		_, passed := highestBorne(steps)
		if passed {
			break
		}
	}
	halt()
}

func (rec *record) assessSearch(out *ScenarioReport) {
	width := rec.Scenario.step()
	out.Overload = &OverloadReport{Steps: rec.steps(min(maxSteps, rec.Ran/width))}
	highest, _ := highestBorne(out.Overload.Steps)
	out.SteadyP99 = rec.sum(0, width).p99()
	out.GivenUp = rec.sum(0, (highest+1)*width).GivenUp
	switch {
	case highest < 0:
		out.fail("not even the fleet's own load was borne")
	case highest == len(out.Overload.Steps)-1:
		out.fail("the search ended at %g times the fleet's load, which was still borne", stepLoad(highest))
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
