package chunk

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// walk calls visit with the cursor at each series of a chunk.
func walk(c signal.Chunk, cursor *Cursor, visit func(job []byte, s *Section, identity uint64) error) error {
	r, err := Open(c)
	if err != nil {
		return err
	}
	for s := new(Section); r.Next(s); {
		family := familyHash(r.Job, s.Name, r.seed)
		for cursor.Reset(s.Body); cursor.Next(); {
			if err := visit(r.Job, s, family^cursor.unmarkedID()); err != nil {
				return err
			}
		}
	}
	return r.Err()
}

// familyHash needs the tenant's secret seed, or any number of names could be chosen to have the same.
func familyHash(job, name []byte, seed uint64) uint64 {
	return xxh3.HashSeed(name, xxh3.HashSeed(job, seed))
}

// Identities returns a number for each series that has samples or exemplars in
// some chunks, perhaps more than once. A series gets the same number in every write, whatever its source.
func Identities(chunks []signal.Chunk) (ids []uint64, err error) {
	var cursor Cursor
	for _, c := range chunks {
		err := walk(c, &cursor, func(_ []byte, s *Section, identity uint64) error {
			if s.Stream != series.Metadata {
				ids = append(ids, identity)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// replicaMarks holds, by the mark of a source, that of its replica labels alone. A restart changes only the rest.
type replicaMarks map[uint64]uint64

// at returns zero if the cursor's series has no replica label.
func (m replicaMarks) at(c *Cursor) uint64 {
	mark, known := m[c.labels.mark]
	if known || c.labels.mark == 0 {
		return mark
	}
	if replica := c.Pairs()[0].Source().OnlyReplica(); replica != (series.Source{}) {
		mark = series.Mark(replica.Pair().Hash(c.chunk.seed))
	}
	m[c.labels.mark] = mark
	return mark
}

// Dropped is what Without took out of a write.
type Dropped struct {
	Series int
	Rows   int // samples, histograms and exemplars
	// Rejected is what the reply should add to its count: the rows, or in OTLP the data points that they were made of.
	Rejected int
	First    string // the start of one of the series' labels
}

// dataPoints lists the samples that each valid OTLP data point has become.
type dataPoints struct {
	samples []sampleKey // by their series' Identities
	ends    []uint32
}

// countWith counts the points that have any of some samples.
func (d *dataPoints) countWith(samples map[sampleKey]struct{}) (count int) {
	var start uint32
	for _, end := range d.ends {
		if slices.ContainsFunc(d.samples[start:end], func(key sampleKey) bool { _, has := samples[key]; return has }) {
			count++
		}
		start = end
	}
	return count
}

// Without returns w without the series that have the given Identities or those of ReplicaWholes, and without
// the metadata of those metrics of which it then has no series left.
func Without(src signal.Source, w signal.Write, identities []uint64) (signal.Write, Dropped, error) {
	f := newFilter(src)
	for _, id := range identities {
		f.refused[id] = struct{}{}
	}
	f.dropped.Series = len(f.refused)
	if err := f.walk(w, f.noteFamily); err != nil {
		return signal.Write{}, Dropped{}, err
	}
	w, err := f.copyWrite(w)
	return w, f.dropped, err
}

// filter copies a write, but for the series that are refused and the points that are deleted.
type filter struct {
	src     signal.Source
	refused map[uint64]struct{}
	deleted series.Deleted
	// lost has the rows that were left out, if the write's rows were made of data points.
	lost map[sampleKey]struct{}
	// survives says, for each name under which the write's series may be described, whether any of them is kept.
	survives map[uint64]bool
	seed     uint64
	marks    replicaMarks
	cursor   Cursor
	scratch  labels.ScratchBuilder
	out      *Builder
	dropped  Dropped
	services signal.Services // of the dropped rows
}

func newFilter(src signal.Source) *filter {
	return &filter{src: src, refused: map[uint64]struct{}{}, survives: map[uint64]bool{}, marks: replicaMarks{}, seed: src.Hasher.Seed(src.Tenant)}
}

func (f *filter) walk(w signal.Write, visit func(job []byte, s *Section, identity uint64) error) error {
	for _, c := range w.Chunks {
		if err := walk(c, &f.cursor, visit); err != nil {
			return err
		}
	}
	return nil
}

func (f *filter) copyWrite(w signal.Write) (signal.Write, error) {
	points, isOTLP := w.Sent.(*dataPoints)
	if isOTLP {
		f.lost = map[sampleKey]struct{}{}
	}
	f.out = NewBuilder(f.src)
	if err := f.walk(w, f.copySeries); err != nil {
		return signal.Write{}, err
	}
	f.dropped.Rejected = f.dropped.Rows
	if isOTLP {
		f.dropped.Rejected = points.countWith(f.lost)
	}
	kept, err := f.out.Finish()
	refusedBefore := slices.DeleteFunc(slices.Clone(w.Services), func(s signal.ServiceRows) bool { return s.Refused == 0 })
	w.Chunks = kept.Chunks
	w.Rows = kept.Rows
	w.Services = slices.Concat(kept.Services, refusedBefore, f.services)
	return w, err
}

// refuses looks at the cursor's series.
func (f *filter) refuses(identity uint64) bool {
	_, whole := f.refused[identity]
	_, replica := f.refused[identity^f.marks.at(&f.cursor)]
	return whole || replica
}

func (f *filter) noteFamily(job []byte, s *Section, identity uint64) error {
	if s.Stream == series.Metadata {
		return nil
	}
	refused := f.refuses(identity)
	note := func(name []byte) {
		family := familyHash(job, name, f.seed)
		f.survives[family] = f.survives[family] || !refused
	}
	note(s.Name)
	for _, suffix := range partSuffixes {
		if family, found := strings.CutSuffix(string(s.Name), suffix); found {
			note(s.Name[:len(family)])
		}
	}
	return nil
}

func (f *filter) copySeries(job []byte, s *Section, identity uint64) error {
	if s.Stream == series.Metadata {
		if survives, sent := f.survives[familyHash(job, s.Name, f.seed)]; sent && !survives {
			return nil
		}
	}
	refused := s.Stream != series.Metadata && f.refuses(identity)
	by, err := f.deletionsOf(job, s)
	if err != nil {
		return err
	}
	b, isNamed := f.out, false
	for t, value := f.cursor.Point(); value != nil; t, value = f.cursor.Point() {
		if refused || covers(by, t) {
			f.drop(job, s, sampleKey{identity, t}, value)
			continue
		}
		if !isNamed {
			isNamed = true
			b.expanded = 0 // the whole write has passed that limit already
			set, source := f.labels(job, s)
			b.from(source)
			b.Series(set)
		}
		start := len(b.values)
		b.values = append(b.values, value...)
		b.add(s.Stream, t, start)
	}
	return b.refused
}

// drop counts a point of the cursor's series.
func (f *filter) drop(job []byte, s *Section, key sampleKey, value []byte) {
	const entryBytes = 32
	if series.IsFingerprint(value) {
		return
	}
	f.dropped.Rows++
	f.services.Next(job).Refused++
	if f.lost != nil {
		f.lost[key] = struct{}{}
		f.out.besides += entryBytes
		f.out.pay()
	}
	if f.dropped.First == "" {
		set, _ := f.labels(job, s)
		f.dropped.First = fmt.Sprintf("%.300s", set)
	}
}

func (f *filter) labels(job []byte, s *Section) (_ labels.Labels, source series.Source) {
	pairs := f.cursor.Pairs()
	if series.HasSource(pairs) {
		source, pairs = pairs[0].Source(), pairs[1:]
	}
	return (&series.Series{Name: string(s.Name), Job: string(job), Pairs: pairs}).Labels(&f.scratch), source
}
