package sources

import (
	"context"
	"maps"
	"slices"

	"pail/internal/metrics/series"
)

// takeLabels is take for a scan without points.
func (r *reading) takeLabels(s *series.Series) error {
	if !s.Siblings && !series.HasSource(s.Pairs) {
		return r.emit(s)
	}
	source, _, err := r.split(s.Pairs)
	if err != nil {
		return err
	}
	return r.emitLabels(s.Name, s.Job, source)
}

// emitLabels visits the series of a strand whose labels are r.pairs.
func (r *reading) emitLabels(name, job string, from *source) error {
	one := strand{source: from, shown: from.written}
	r.name, r.job = name, job
	r.show(&one, r.Shown)
	r.label(&one)
	return r.emit(&r.out)
}

// List is Scan for labels only, but tells senders apart, unless the selector has AsSent. That takes the points of those metrics in which a series has several.
func (r Reader) List(ctx context.Context, s series.Selector, visit series.Visit) error {
	read, err := r.begin(ctx, s, visit)
	if err != nil {
		return err
	}
	if !read.byKey() {
		s.Tally, read.Tally = nil, nil
	}
	if read.asSent {
		return r.Scan(ctx, s, visit.OnAny)
	}
	defer read.release()
	shared, err := read.listUnshared()
	s.LabelsOnly, s.Tally = false, nil
	r.Whole = func(string) bool { return true } // replicas do not change the labels
	matchers := s.Matchers
	for i := 0; i < len(shared) && err == nil; i++ {
		s.Matchers = withName(matchers, shared[i])
		err = r.Scan(ctx, s, visit.OnAny)
	}
	return err
}

// listUnshared visits the series that have at most one OTLP sender, and returns the names of the others.
func (r *reading) listUnshared() (shared []string, err error) {
	const listedBytes = 160
	type key struct{ name, job, set string }
	sources := map[key]*source{}
	names := map[string]bool{}
	err = r.Stored.Scan(r.ctx, r.Selector, func(s *series.Series) error {
		source, _, err := r.split(s.Pairs)
		if err != nil {
			return err
		}
		if source.Labels[series.Sender] == "" {
			return r.emitLabels(s.Name, s.Job, source)
		}
		r.set = series.AppendSet(r.set[:0], r.pairs)
		k := key{s.Name, s.Job, string(r.set)}
		if other := sources[k]; other == nil {
			sources[k] = source
			return r.hold(listedBytes + len(k.set))
		} else if other.Labels != source.Labels || other.written != source.written {
			names[s.Name] = true
		}
		return nil
	})
	for k, source := range sources {
		if err == nil && !names[k.name] {
			r.pairs = series.SplitSet(r.pairs[:0], []byte(k.set))
			err = r.emitLabels(k.name, k.job, source)
		}
	}
	return slices.Sorted(maps.Keys(names)), err
}
