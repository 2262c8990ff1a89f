package tail

import (
	"math"

	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// Add implements signal.Tail.
func (t *Tail) Add(commit signal.Ref, chunks []signal.Chunk) error {
	defer t.reader.Release()
	defer t.batch.release()
	defer t.numbering.release()
	defer t.arrive(commit)
	for _, c := range chunks {
		if err := t.addChunk(commit, c); err != nil {
			return err
		}
	}
	return nil
}

// note takes note of a part of a commit. A large one may count as several arrivals.
func (t *Tail) note(commit signal.Ref, r reach) {
	const most = 1024
	if t.reaches = append(t.reaches, r); len(t.reaches) == most {
		t.arrive(commit)
	}
}

func (t *Tail) arrive(commit signal.Ref) {
	t.arrivals.add(commit, t.reaches)
	t.reaches = t.reaches[:0]
}

func (t *Tail) addChunk(commit signal.Ref, c signal.Chunk) error {
	r := &t.reader
	if err := r.Reset(c); err != nil {
		return err
	}
	s := t.lockService(c.Tenant, r.Job, r.Keys)
	defer s.mu.Unlock()
	defer func(before int64) { t.bytes.Add(s.bytes - before) }(s.bytes)
	oldest := int64(math.MaxInt64)
	defer func() { t.note(commit, reach{metric: hashOf(c.Tenant, ""), oldest: oldest}) }()
	t.numbering.begin(r, s.symbols)
	for t.batch.read(r) {
		sections := t.batch.sections
		for i := range sections {
			sections[i].family = t.family(s, sections[i].Stream, sections[i].Name)
		}
		t.batch.locate()
		for i := range sections {
			section := &sections[i]
			first, err := t.addSection(s, section, commit)
			if section.Stream == series.Samples {
				oldest = min(oldest, first)
				t.note(commit, reach{metric: section.family.hash, oldest: first})
			}
			if err != nil {
				return err
			}
		}
	}
	return r.Err()
}

// addSection logs the points that have the tail's keys, and returns the time of the oldest.
func (t *Tail) addSection(s *service, section *arriving, commit signal.Ref) (oldest int64, err error) {
	f, c, likely := section.family, &section.cursor, section.at
	oldest = math.MaxInt64
	log := logWriter{commit: commit}
	points := 0
	for more := !section.isEmpty; more; more = c.Next() {
		if !t.keys.Contains(series.Key(s.keys, c.ID)) {
			continue
		}
		at := f.find(c.StrandID(), likely)
		if at == nowhere {
			at = s.create(f, c.StrandID(), func(in *symbols) []uint32 { return t.numbering.numbersOf(c, in) })
		}
		likely = at + 1 // a sender lists its series in the same order each time
		g := f.groups[at.group()]
		for time, value := c.Point(); value != nil; time, value = c.Point() {
			s.bytes += log.append(g, time, at.slot(), value)
			points++
			oldest = min(oldest, time)
		}
	}
	log.endRecord()
	f.spend(points)
	return oldest, c.Err()
}
