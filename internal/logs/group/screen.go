package group

import (
	"fmt"
	"slices"
	"time"

	"pail/internal/base/unixtime"
	"pail/internal/logs/logql"
	"pail/internal/signal"
)

// screen rejects the rows that an earlier copy of the write may have stored: those that a deletion has covered since,
// and those with a time that was taken before format 5. It runs once the write's id and groups are fixed,
// so the other rows count once beside that copy.
//
// A group is left out only if all its rows are rejected, since tails and flushes take the copies of a group to have
// the same times. Otherwise it is stored whole, and the deletion hides and purges those rows as it does any others.
type screen struct {
	// erasers has those of each of the source's deletions that a group has met.
	erasers map[int]logql.Erasers
	// covered counts the rows that deletions cover, and first names one.
	covered int
	first   string
}

// screenGroup returns how many of a group's rows are not rejected.
func (b *Builder) screenGroup(rows []row) (kept int, err error) {
	wrongTime := func(r row) error { return unixtime.Check(r.time, time.Nanosecond) }
	if !slices.ContainsFunc(rows, func(r row) bool { return wrongTime(r) == nil }) {
		for _, r := range rows {
			b.Reject(wrongTime(r).Error())
		}
		return 0, nil
	}
	erasers, err := b.erasersOf(rows)
	if err != nil || len(erasers) == 0 {
		return len(rows), err
	}
	rest, err := b.batchOf(rows)
	for i := 0; i < len(erasers) && err == nil; i++ {
		var covered *logql.Batch
		covered, rest, err = erasers[i].Divide(b.src.Context, rest)
		b.screen.count(covered)
	}
	if err != nil {
		return 0, err
	}
	return len(rest.Times), nil
}

func (s *screen) count(covered *logql.Batch) {
	if covered == nil {
		return
	}
	if s.covered == 0 {
		s.first = fmt.Sprintf("the line of %s in %s", time.Unix(0, covered.Times[0]).UTC().Format(time.RFC3339Nano), covered.Stream)
	}
	s.covered += len(covered.Times)
}

// erasersOf returns those of the deletions that meet a group's times and keys. It compiles no others.
func (b *Builder) erasersOf(rows []row) (met logql.Erasers, err error) {
	for i, d := range b.src.Deletions {
		if d.Start > rows[len(rows)-1].time || d.End < rows[0].time || !d.Keys.Overlaps(b.origins[rows[0].origin].keys) {
			continue
		}
		if b.screen.erasers[i] == nil {
			if err := b.compile(i, d); err != nil {
				return nil, err
			}
		}
		met = append(met, b.screen.erasers[i]...)
	}
	return met, nil
}

func (b *Builder) compile(number int, d signal.Deletion) error {
	erasers, err := logql.NewErasers(d)
	for i := 0; i < len(erasers) && err == nil; i++ {
		err = b.charge(int(erasers[i].Bytes))
	}
	if b.screen.erasers == nil {
		b.screen.erasers = map[int]logql.Erasers{}
	}
	b.screen.erasers[number] = erasers
	return err
}

// batchOf returns a group's rows as a scan would read them.
func (b *Builder) batchOf(rows []row) (*logql.Batch, error) {
	o, content := &b.origins[rows[0].origin], b.content.B
	if err := b.Spend(int(o.shared.end - o.stream.start)); err != nil {
		return nil, err
	}
	batch := &logql.Batch{Stream: Labels(o.stream.bare(content)), Shared: ReadPairs(nil, o.shared.bare(content))}
	for _, r := range rows {
		batch.Times = append(batch.Times, r.time)
		batch.Lines = append(batch.Lines, r.line.bare(content))
		batch.Pairs = ReadPairs(ReadPairs(batch.Pairs, r.pairs.bare(content)), b.extras[r.extra.start:r.extra.end])
		batch.Ends = append(batch.Ends, int32(len(batch.Pairs)))
		if err := b.Hold(3 * PairBytes * (cap(batch.Pairs) + cap(batch.Shared))); err != nil { // Divide copies them
			return nil, err
		}
	}
	return batch, nil
}
