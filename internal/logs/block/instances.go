package block

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/sched"
	"pail/internal/sched/regex"
)

// The pods of one workload have a stream each, and write the same statements at
// the same times. Stored apart they compress worse, and the newest lines of their
// service lie in as many row groups as it has pods. So a block folds streams that
// differ only in their instance labels into one Stream.
//
// That Stream has the instance labels with empty values. Each group's values are
// the first pairs of its shared metadata, and the index lists the instances, so
// that selectors and listings need no rows. Readers see the streams as they were sent.

// isInstanceLabel reports whether a label tells apart the instances of a workload.
// Only writers ask, so the list can change without harm to old blocks.
func isInstanceLabel(name []byte) bool {
	switch string(name) {
	case "service_instance_id", "k8s_pod_name", "k8s_replicaset_name", "k8s_job_name", "cloud_availability_zone":
		return true
	}
	return false
}

// Folder folds streams, in memory that it reuses.
type Folder struct {
	folded           wire.Writer
	labels, instance []logql.Pair
}

// Fold divides a group's labels into the Labels of a Stream, and the pairs that Output.Add
// expects at the front of the shared metadata. Both are valid until the next call.
func (f *Folder) Fold(stream group.Stream) (folded []byte, instance []logql.Pair) {
	f.folded.B = f.folded.B[:0]
	f.instance = f.instance[:0]
	f.labels = stream.Pairs(f.labels[:0])
	for _, p := range f.labels {
		if isInstanceLabel(p.Name) || len(p.Value) == 0 {
			f.instance = append(f.instance, p)
			p.Value = nil
		}
		f.folded.Bytes(p.Name)
		f.folded.Bytes(p.Value)
	}
	return f.folded.B, f.instance
}

// instance is one of the streams that were folded into a Stream.
type instance struct {
	// values holds those of the instance labels, each with its length in front.
	values           string
	minTime, maxTime int64
}

func (in instance) write(w *wire.Writer) {
	w.Text(in.values)
	w.Int(in.minTime)
	w.Int(in.maxTime - in.minTime)
}

func readInstance(r *wire.Reader) instance {
	in := instance{values: r.Text(), minTime: r.Int()}
	in.maxTime = in.minTime + r.Int()
	return in
}

// pairs appends the instance's labels, whose names its stream has, to dst.
func (in instance) pairs(dst []logql.Pair, s *indexedStream) []logql.Pair {
	r := wire.Reader{B: []byte(in.values)}
	for _, name := range s.instanceNames {
		dst = append(dst, logql.Pair{Name: name, Value: r.Bytes()})
	}
	return dst
}

// newIndexedStream returns a stream without runs or instances.
func newIndexedStream(stream Stream) indexedStream {
	s := indexedStream{Stream: stream}
	common := labels.NewScratchBuilder(0)
	for _, p := range group.ReadPairs(nil, []byte(stream.Labels)) {
		if len(p.Value) == 0 {
			s.instanceNames = append(s.instanceNames, slices.Clone(p.Name))
		} else {
			common.Add(string(p.Name), string(p.Value))
		}
	}
	s.labels = common.Labels()
	return s
}

// commonPairs returns the labels that all of a Stream's instances have.
func (s *Stream) commonPairs() []logql.Pair {
	return slices.DeleteFunc(group.ReadPairs(nil, []byte(s.Labels)), func(p logql.Pair) bool { return len(p.Value) == 0 })
}

// labelsWith returns all the labels of one instance.
func (s *indexedStream) labelsWith(b *labels.ScratchBuilder, instance []logql.Pair) labels.Labels {
	b.Reset()
	s.labels.Range(func(l labels.Label) { b.Add(l.Name, l.Value) })
	for _, p := range instance {
		b.Add(string(p.Name), string(p.Value))
	}
	b.Sort()
	return b.Labels()
}

func (s *indexedStream) hasInstanceLabel(name string) bool {
	return slices.ContainsFunc(s.instanceNames, func(n []byte) bool { return string(n) == name })
}

// cutInstance divides a group's stored pairs into instance labels and shared metadata.
func (s *indexedStream) cutInstance(stored []logql.Pair) (instance, shared []logql.Pair, err error) {
	n := len(s.instanceNames)
	if len(stored) < n {
		return nil, nil, refusal.Damaged.Errorf("a group of a log block lacks the labels of its instance")
	}
	return stored[:n], stored[n:], nil
}

// addInstance notes in the index that the last stream has a group of some instance.
func (w *writer) addInstance(h *group.Header, stored []logql.Pair) error {
	s := w.lastStream()
	pairs, _, err := s.cutInstance(stored)
	if err != nil || len(pairs) == 0 {
		return err
	}
	values := wire.Writer{B: w.text[:0]}
	for _, p := range pairs {
		values.Bytes(p.Value)
	}
	w.text = values.B
	w.widenInstance(values.B, h.MinTime, h.MaxTime)
	return nil
}

// widenInstance notes that an instance of the last stream has rows at two times.
func (w *writer) widenInstance(values []byte, minTime, maxTime int64) {
	s := w.lastStream()
	if len(s.instances) == 0 {
		w.instances = map[string]int{}
	}
	i, known := w.instances[string(values)]
	if !known {
		i = len(s.instances)
		s.instances = append(s.instances, instance{values: string(values), minTime: minTime})
		w.instances[s.instances[i].values] = i
		w.section.memory += instanceMemory(&s.instances[i])
	}
	in := &s.instances[i]
	in.minTime = min(in.minTime, minTime)
	in.maxTime = max(in.maxTime, maxTime)
}

// choice is the instances of a stream that a selector matches.
type choice struct {
	// matchers are those on instance labels. There are none if all instances match.
	matchers []*regex.Matcher
	// No chosen instance has a row outside these times.
	minTime, maxTime int64
}

// choose applies a selector to a stream, and reports whether any of it matches.
func (s *indexedStream) choose(ctx context.Context, selector []*regex.Matcher) (c choice, found bool, err error) {
	if err := sched.Yield(ctx); err != nil { // a selector may have thousands of matchers
		return choice{}, false, err
	}
	for _, m := range selector {
		if s.hasInstanceLabel(m.Name) {
			c.matchers = append(c.matchers, m)
		} else if ok, err := m.Matches(ctx, s.labels.Get(m.Name)); !ok {
			return choice{}, false, err
		}
	}
	if len(c.matchers) == 0 {
		return choice{maxTime: math.MaxInt64}, true, nil
	}
	c.minTime = math.MaxInt64
	matched := 0
	err = s.eachChosen(ctx, c.matchers, func(in instance, _ []logql.Pair) error {
		c.minTime = min(c.minTime, in.minTime)
		c.maxTime = max(c.maxTime, in.maxTime)
		matched++
		return nil
	})
	if matched == len(s.instances) {
		c.matchers = nil
	}
	return c, matched > 0, err
}

// eachChosen visits the instances that pass some matchers, with their labels.
func (s *indexedStream) eachChosen(ctx context.Context, matchers []*regex.Matcher, visit func(instance, []logql.Pair) error) error {
	var pairs []logql.Pair
	for _, in := range s.instances {
		pairs = in.pairs(pairs[:0], s)
		chosen, err := passes(ctx, pairs, matchers)
		if chosen {
			err = visit(in, pairs)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func passes(ctx context.Context, instance []logql.Pair, matchers []*regex.Matcher) (bool, error) {
	if err := sched.Yield(ctx); err != nil {
		return false, err
	}
	for _, m := range matchers {
		for _, p := range instance {
			if string(p.Name) != m.Name {
				continue
			}
			if ok, err := m.Matches(ctx, string(p.Value)); !ok {
				return false, err
			}
		}
	}
	return true, nil
}

// needsInstance reports whether a query must be told the instance of a stream's rows.
func (q *Query) needsInstance(s *indexedStream) bool {
	return slices.ContainsFunc(s.instanceNames, func(name []byte) bool { return q.NeedsLabel(string(name)) })
}

// keepChosen drops the rows of instances that the selector does not match.
func (d *Decoder) keepChosen(ctx context.Context, rows []int32, r selected) ([]int32, error) {
	const (
		untried = iota
		passed
		failed
	)
	if err := d.decode(sharedColumn); err != nil {
		return nil, err
	}
	v := &d.vectors[sharedColumn]
	verdicts := make([]uint8, v.Strings.Len())
	kept := rows[:0]
	for _, row := range rows {
		verdict := &verdicts[v.Entry(int(row))]
		if *verdict == untried {
			stored, err := d.sharedAt(int(row))
			if err != nil {
				return nil, err
			}
			instance, _, err := r.stream.cutInstance(stored)
			if err != nil {
				return nil, err
			}
			chosen, err := passes(ctx, instance, r.matchers)
			if err != nil {
				return nil, err
			}
			*verdict = failed
			if chosen {
				*verdict = passed
			}
		}
		if *verdict == passed {
			kept = append(kept, row)
		}
	}
	return kept, nil
}

// unfold sets the Stream of a batch that begins with some row, and takes the
// instance labels out of its shared metadata.
func (d *Decoder) unfold(b *logql.Batch, q *Query, s *indexedStream, row int) error {
	b.Stream = s.labels
	if !d.shared {
		return nil
	}
	instance, shared, err := s.cutInstance(b.Shared)
	b.Shared = shared
	if err != nil || !q.needsInstance(s) {
		return err
	}
	entry := &d.sharedOf[d.vectors[sharedColumn].Entry(row)]
	if entry.stream != s {
		entry.stream = s
		entry.labels = s.labelsWith(&d.builder, instance)
	}
	b.Stream = entry.labels
	return nil
}
