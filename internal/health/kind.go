package health

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pail/internal/base/hedge"
)

// Reason is why a call goes on to another destination.
type Reason uint8

// The reasons.
const (
	Failed Reason = iota
	Suspected
	Late
	Denied // it would have, but for the budget
	reasons
)

// Kind is one kind of call, and what is usual for it.
type Kind struct {
	Latency *hedge.Latency

	detector *Detector
	soonest  time.Duration
	worst    State // in which a destination is still worth asking
	sparing  bool
	counts   [reasons]prometheus.Counter
}

// Kind returns a new kind of call. One is late when it is slower than most recent ones, but never before soonest.
func (d *Detector) Kind(name string, soonest time.Duration) *Kind {
	soonest = max(soonest, hedge.Soonest)
	return &Kind{
		Latency:  hedge.NewLatency(0),
		detector: d,
		soonest:  soonest,
		worst:    Suspect,
		counts: [reasons]prometheus.Counter{
			Failed:    d.meter.retries.WithLabelValues(name),
			Suspected: d.meter.hedges.WithLabelValues(name, "suspect"),
			Late:      d.meter.hedges.WithLabelValues(name, "late"),
			Denied:    d.meter.denied.WithLabelValues(name),
		},
	}
}

// OnlyAlive makes Ask give up rather than wait for a suspect, for callers that have another way. It returns k.
func (k *Kind) OnlyAlive() *Kind {
	k.worst = Alive
	return k
}

// Sparing makes Ask call off the hedge of an attempt that was only late to say that it is Working, unless the hedge has said so first.
// Some are always late, so a share of all long work would be done twice, however full the destinations are. It returns k.
func (k *Kind) Sparing() *Kind {
	k.sparing = true
	return k
}

// Late returns the time after which a call of this kind is late.
func (k *Kind) Late() time.Duration { return max(k.soonest, k.Latency.Late()) }

// Count counts an extra attempt. Ask does so by itself.
func (k *Kind) Count(why Reason) { k.counts[why].Inc() }
