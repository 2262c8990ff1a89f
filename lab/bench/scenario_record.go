package bench

import (
	"context"
	"maps"
	"strings"
	"sync"
	"time"
)

// lateStart is the scheduling lag past which the generator did not offer an operation on time.
const lateStart = 250 * time.Millisecond

// record is what was seen of a scenario. The records of several generators can be added.
type record struct {
	Scenario Scenario
	Seconds  []second
	// Ran is for how many of those seconds the load went on.
	Ran int
	// Refusals counts those of the fleet's requests since the event began, by status.
	Refusals map[string]int64

	// Only the first generator has the rest.
	Nodes     []Node
	Deaths    []Death
	Questions *QuestionsReport
	Backfill  *BackfillReport
	Hot       *hotRecord
}

// second holds the operations that were due in one second. So a wait counts where it began,
// and an outage in which nothing ends does not look like a quiet spell.
type second struct {
	// Jobs is how many main jobs began. WriteRead and Rule have the buckets of those that have ended.
	Jobs            int
	WriteRead, Rule []uint16
	GivenUp         int64
	Started, Late   int64
	// Writes and Reads count what succeeded in this second, whenever it was due.
	Writes, Reads int64
	// Backlog is the most unflushed epochs that a node reported in this second, if any was asked.
	Backlog int
}

// recorder fills in a record while the load runs. A nil one records nothing.
type recorder struct {
	opens time.Time
	mu    sync.Mutex
	record
}

func newRecorder(s *Scenario, opens time.Time) *recorder {
	if s == nil {
		return nil
	}
	rec := &recorder{opens: opens, record: record{Scenario: *s, Seconds: make([]second, s.duration()/time.Second)}}
	if s.Event == Hot {
		rec.Hot = new(hotRecord)
	}
	return rec
}

// at returns a second that is thrown away if the time is not measured.
func (rec *recorder) at(t time.Time) *second {
	i := int(t.Sub(rec.opens) / time.Second)
	if t.Before(rec.opens) || i >= len(rec.Seconds) {
		return new(second)
	}
	return &rec.Seconds[i]
}

func (rec *recorder) beginJob(due time.Time) {
	if rec == nil {
		return
	}
	rec.mu.Lock()
	defer rec.mu.Unlock()
	rec.at(due).Jobs++
}

// noteBacklog takes what the nodes said at the end of some time.
func (rec *recorder) noteBacklog(elapsed time.Duration, epochs *int) {
	if rec == nil || epochs == nil {
		return
	}
	rec.mu.Lock()
	defer rec.mu.Unlock()
	rec.at(rec.opens.Add(elapsed - 1)).Backlog = *epochs
}

func (rec *recorder) observe(c class, due, done time.Time, ok bool) {
	if rec == nil || c == audit {
		return
	}
	bucket := bucketFor(due, done, ok)
	rec.mu.Lock()
	defer rec.mu.Unlock()
	s := rec.at(due)
	switch c {
	case writeRead:
		s.WriteRead = append(s.WriteRead, bucket)
	case rule, ruleToken:
		s.Rule = append(s.Rule, bucket)
	case lag:
		s.Started++
		if done.Sub(due) > lateStart {
			s.Late++
		}
	}
	switch {
	case !ok && c.isRequest():
		s.GivenUp++
	case ok && c == ack:
		rec.at(done).Writes++
	case ok && c.inMix():
		rec.at(done).Reads++
	}
}

// bucketFor returns the last bucket for an operation that was given up.
func bucketFor(due, done time.Time, ok bool) uint16 {
	if !ok {
		return buckets - 1
	}
	return uint16(bucketOf(done.Sub(due)))
}

// countRefusals records how the fleet's requests were refused from the event to the end of the load.
func (r *run) countRefusals(ctx context.Context) {
	sleepUntil(ctx, r.eventBegins())
	before := r.meters.refusalsByStatus()
	sleepUntil(ctx, r.closes)
	after := r.meters.refusalsByStatus()
	for status, n := range before {
		after[status] -= n
	}
	maps.DeleteFunc(after, func(_ string, n int64) bool { return n == 0 })
	r.recorder.Refusals = after
}

// refusalsByStatus counts the attempts that had to be repeated. Those without a status are under "connection".
func (m *meters) refusalsByStatus() map[string]int64 {
	kinds, _ := m.refusals.read()
	byStatus := map[string]int64{}
	for kind, notes := range kinds {
		_, status, _ := strings.Cut(kind, " ")
		byStatus[status] += notes.Count
	}
	return byStatus
}

// add adds another generator's record of the same run.
func (rec *record) add(o *record) {
	rec.Ran = min(rec.Ran, o.Ran)
	for i := range rec.Seconds {
		rec.Seconds[i].add(&o.Seconds[i])
	}
	if rec.Refusals == nil {
		rec.Refusals = map[string]int64{}
	}
	for status, n := range o.Refusals {
		rec.Refusals[status] += n
	}
}

func (s *second) add(o *second) {
	s.Jobs += o.Jobs
	s.WriteRead = append(s.WriteRead, o.WriteRead...)
	s.Rule = append(s.Rule, o.Rule...)
	s.GivenUp += o.GivenUp
	s.Started += o.Started
	s.Late += o.Late
	s.Writes += o.Writes
	s.Reads += o.Reads
	s.Backlog = max(s.Backlog, o.Backlog)
}

// sum adds up the seconds from one up to another.
func (rec *record) sum(from, to int) *second {
	total := new(second)
	for i := max(0, from); i < min(to, len(rec.Seconds)); i++ {
		total.add(&rec.Seconds[i])
	}
	return total
}

func (s *second) p99() Millis { return s.quantile(0.99) }

// quantile is the main job's. One that has not ended counts as given up.
func (s *second) quantile(q float64) Millis {
	c := countsOf(s.WriteRead)
	c[buckets-1] += int64(max(0, s.Jobs-len(s.WriteRead)))
	return c.quantile(q)
}

func (s *second) ruleP99() Millis { return countsOf(s.Rule).quantile(0.99) }

// keptUp reports whether the generator began 99% of the operations on time.
func (s *second) keptUp() bool { return s.Late*100 <= s.Started }

func countsOf(observed []uint16) *counts {
	c := new(counts)
	for _, bucket := range observed {
		c[bucket]++
	}
	return c
}
