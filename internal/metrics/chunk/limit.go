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

// dataPoints lists the Identities of the series that each valid OTLP data point has become.
type dataPoints struct {
	identities []uint64
	ends       []uint32
}

// countWith counts the points that have any of some series.
func (d *dataPoints) countWith(identities map[uint64]struct{}) (count int) {
	var start uint32
	for _, end := range d.ends {
		if slices.ContainsFunc(d.identities[start:end], func(id uint64) bool { _, has := identities[id]; return has }) {
			count++
		}
		start = end
	}
	return count
}

// Without returns w without the series that have the given Identities or those of ReplicaWholes, and without
// the metadata of those metrics of which it then has no series left.
func Without(src signal.Source, w signal.Write, identities []uint64) (signal.Write, Dropped, error) {
	f := filter{refused: make(map[uint64]struct{}, len(identities)), lost: map[uint64]struct{}{}, survives: map[uint64]bool{}, marks: replicaMarks{}, seed: src.Hasher.Seed(src.Tenant)}
	for _, id := range identities {
		f.refused[id] = struct{}{}
	}
	f.dropped.Series = len(f.refused)
	for _, c := range w.Chunks {
		if err := walk(c, &f.cursor, f.noteFamily); err != nil {
			return signal.Write{}, Dropped{}, err
		}
	}
	f.out = NewBuilder(src)
	for _, c := range w.Chunks {
		if err := walk(c, &f.cursor, f.copySeries); err != nil {
			return signal.Write{}, Dropped{}, err
		}
	}
	f.dropped.Rejected = f.dropped.Rows
	if points, isOTLP := w.Sent.(*dataPoints); isOTLP {
		f.dropped.Rejected = points.countWith(f.lost)
	}
	kept, err := f.out.Finish()
	w.Chunks = kept.Chunks
	w.Rows = kept.Rows
	w.Services = append(kept.Services, f.services...)
	return w, f.dropped, err
}

// filter copies the series of a write that are not refused.
type filter struct {
	refused map[uint64]struct{}
	lost    map[uint64]struct{} // the Identities of the series that have lost rows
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
	} else if f.refuses(identity) {
		f.lost[identity] = struct{}{}
		f.drop(job, s)
		return nil
	}
	b := f.out
	b.expanded = 0 // the whole write has passed that limit already
	set, source := f.labels(job, s)
	b.from(source)
	b.Series(set)
	for t, value := f.cursor.Point(); value != nil; t, value = f.cursor.Point() {
		start := len(b.values)
		b.values = append(b.values, value...)
		b.add(s.Stream, t, start)
	}
	return b.refused
}

func (f *filter) drop(job []byte, s *Section) {
	rows := 0
	for _, value := f.cursor.Point(); value != nil; _, value = f.cursor.Point() {
		if !series.IsFingerprint(value) {
			rows++
		}
	}
	f.dropped.Rows += rows
	f.services.Next(job).Refused += rows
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
