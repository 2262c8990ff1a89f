package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"pail/lab/launch"
)

const timelineSeconds = 10

// sample is the running totals at one moment.
type sample struct {
	at                          time.Time
	ingest, query, standIn, lab launch.Usage
	store                       storeSample
	traffic                     trafficSample
	offered, achieved           Load
	latencies                   *spell
	machine                     machineTime
}

// machineTime is the seconds of all cores of the generator's machine.
type machineTime struct{ all, stolen float64 }

// readMachineTime returns zeros where there is no /proc.
func readMachineTime() machineTime {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return machineTime{}
	}
	stat, _ := fs.Stat()
	t := stat.CPUTotal
	return machineTime{t.User + t.Nice + t.System + t.Idle + t.Iowait + t.IRQ + t.SoftIRQ + t.Steal, t.Steal}
}

func (t machineTime) stolenSince(earlier machineTime) float64 {
	if t.all <= earlier.all {
		return 0
	}
	return rounded((t.stolen - earlier.stolen) / (t.all - earlier.all))
}

// storeSample is the stand-in's counters, and when they were read.
type storeSample struct {
	launch.Stats
	at time.Time
}

// segmentReadsSince returns the bytes of segments that were read over those committed, or nil if that is not known.
func (s storeSample) segmentReadsSince(earlier storeSample) *float64 {
	committed := s.Segments.Committed - earlier.Segments.Committed
	if earlier.at.IsZero() || committed <= 0 {
		return nil
	}
	return new(rounded(float64(s.Segments.Read-earlier.Segments.Read) / float64(committed)))
}

// spell holds the latencies of the classes that the timeline shows.
type spell [len(timelineClasses)]counts

var timelineClasses = [...]class{ack, writeRead, visible, rule}

func (s *spell) since(earlier *spell) (d spell) {
	for i := range s {
		d[i] = *s[i].since(&earlier[i])
	}
	return d
}

func (p *Point) addLatencies(s *spell) {
	p.AckP99, p.WriteReadP99, p.VisibleP99, p.RuleP99 = s[0].quantile(0.99), s[1].quantile(0.99), s[2].quantile(0.99), s[3].quantile(0.99)
}

// samples is what was seen while the load was measured.
type samples struct {
	first, last sample
	// measured is how much of the load's Duration the samples cover.
	measured time.Duration
	timeline []Point
	spells   []spell // one for each point
	// The resident bytes, each second.
	ingestRSS, queryRSS []int64
	worstStolen         float64
}

// sample takes the totals. A stand-in that hangs takes seconds to ask, so it is asked only if need be.
func (r *run) sample(ctx context.Context, askStore bool) sample {
	m := &r.meters
	s := sample{at: time.Now(), lab: launch.OwnUsage(), latencies: new(spell), machine: readMachineTime()}
	for i, c := range timelineClasses {
		s.latencies[i] = *m.classes[c].latency.read()
	}
	s.offered, s.achieved = m.load()
	if c := r.Cluster; c != nil {
		s.ingest, s.query = launch.UsageOf(c.Nodes(launch.Ingest)...), launch.UsageOf(c.Nodes(launch.Query, launch.Both)...)
		s.standIn = launch.UsageOf(c.StoreProcess)
	} else {
		s.ingest, s.query = r.remoteIngest.Usage(), r.remoteQuery.Usage()
	}
	if askStore {
		r.crossed = r.readTraffic(ctx)
		r.readStore(ctx)
	}
	s.store = r.store
	s.traffic = r.crossed
	return s
}

// readStore reads the stand-in's counters. If it cannot, the last ones stand.
func (r *run) readStore(ctx context.Context) {
	if r.Store == "" || r.Part > 0 {
		return
	}
	if stats, err := (launch.Store{URL: r.Store}).Stats(ctx); err == nil {
		r.store = storeSample{stats, time.Now()}
	} else if ctx.Err() == nil {
		r.meters.errors.note("store", err.Error())
	}
}

// monitor samples each second of the measured load, and reports progress.
func (r *run) monitor(ctx context.Context) *samples {
	r.say("%d hosts and %d services, seed %d: %s of warm-up, then %s", r.fleet.Hosts(), r.fleet.Services(), r.Fleet.Seed, r.Warmup, r.Duration)
	sleepUntil(ctx, r.opens)
	s := &samples{first: r.sample(ctx, true)}
	previous := s.first
	s.last = s.first
	for second := 1; s.measured < r.Duration; second++ {
		elapsed := min(time.Duration(second)*time.Second, r.Duration)
		if !sleepUntil(ctx, r.opens.Add(elapsed)) {
			r.say("the load stops after %s", s.measured)
			break
		}
		isPoint := second%timelineSeconds == 0 || elapsed == r.Duration
		s.last, s.measured = r.sample(ctx, isPoint), elapsed
		s.ingestRSS, s.queryRSS = append(s.ingestRSS, s.last.ingest.RSS), append(s.queryRSS, s.last.query.RSS)
		if isPoint {
			p, latencies := newPoint(elapsed, previous, s.last), s.last.latencies.since(previous.latencies)
			p.addLatencies(&latencies)
			s.worstStolen = max(s.worstStolen, s.last.machine.stolenSince(previous.machine))
			_, p.Violations = r.meters.violations.read()
			r.say("%4.0f s  p99 ms: ack %s, write-read %s, visible %s, rule %s  |  %.0f writes/s, %d in flight, %.1f cores, %.2f GB, %d objects of %s, segments read %s times, %s MB/s between zones, $%s a month, %d violations",
				p.Second, p.AckP99, p.WriteReadP99, p.VisibleP99, p.RuleP99, p.Writes, len(r.writeSlots)+len(r.readSlots), p.Cores, p.MemoryGB, p.Objects, size(p.StoredBytes),
				figure("%.1f", p.SegmentReads), figure("%.1f", p.CrossZone), figure("%.0f", p.Dollars), p.Violations)
			s.timeline, s.spells, previous = append(s.timeline, p), append(s.spells, latencies), s.last
		}
	}
	return s
}

func newPoint(elapsed time.Duration, from, to sample) Point {
	span := to.at.Sub(from.at)
	return Point{
		Second:       elapsed.Seconds(),
		Bill:         billBetween(from, to),
		SegmentReads: to.store.segmentReadsSince(from.store),
		Objects:      to.store.Objects,
		StoredBytes:  to.store.Bytes,
		MemoryGB:     gigabytes(to.ingest.RSS + to.query.RSS),
		Cores:        rounded(cores(from.ingest, to.ingest, span) + cores(from.query, to.query, span)),
		Writes:       to.achieved.rateSince(from.achieved, span).Writes,
	}
}

// settle waits for compaction and sweeping, and counts what they leave.
func (r *run) settle(ctx context.Context) *Settled {
	if r.Settle == 0 || ctx.Err() != nil {
		return nil
	}
	r.say("settling for %s", r.Settle)
	for _, p := range r.peers {
		r.background.Go(func() { p.mergePeer(ctx) })
	}
	sleepUntil(ctx, time.Now().Add(r.Settle))
	r.background.Wait()
	if r.readStore(ctx); ctx.Err() != nil {
		return nil
	}
	stats := r.store
	return &Settled{
		Seconds: r.Settle.Seconds(), Objects: stats.Objects, StoredBytes: stats.Bytes,
		Folders: stats.Folders, EverPut: stats.Created, Share: float64(stats.Objects) / float64(max(1, stats.Created)),
	}
}

func (c *Config) say(format string, args ...any) {
	if c.Progress != nil {
		_, _ = fmt.Fprintf(c.Progress, format+"\n", args...) // progress is not worth failing for
	}
}
