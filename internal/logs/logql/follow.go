package logql

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/logs/logql/syntax"
)

const (
	// MaxLateness is how long after its own time a row may become visible and still be followed.
	MaxLateness = 2 * time.Minute

	second      = int64(time.Second)
	maxFollowed = 2_000_000 // entries remembered
)

var errTooFast = refusal.OverLimit.Errorf("the tail passes the limit of %d lines a second, or %d in %v: add a filter", MaxEntries, maxFollowed, MaxLateness)

// Follower finds the entries of a log query that it has not yet returned.
//
// Rows become visible in any order, so no time divides the old from the new.
// But rows are only ever added: each poll counts the selected streams' rows in
// every recent second, which reads no line, and runs the query only on the seconds
// whose count has grown. A hash of each entry returned tells which are new.
type Follower struct {
	query   *syntax.LogQuery
	backlog int   // how many entries the first poll returns; zero after it
	oldest  int64 // no older row is wanted
	seconds map[int64]*followed
}

// followed is what has been returned of one second.
type followed struct {
	count  int64 // when it was last fetched
	hashes map[uint64]int32
}

// Follow returns a Follower whose first poll has the last backlog entries since start.
func Follow(query *syntax.LogQuery, start int64, backlog int) *Follower {
	return &Follower{query: query, backlog: backlog, oldest: max(start, 0), seconds: map[int64]*followed{}}
}

// Read runs its argument on a snapshot, perhaps more than once.
type Read func(ctx context.Context, run func(context.Context, Reader) error) error

// Poll returns, oldest first, the new entries up to the end of now's second.
// If it fails, the next poll makes up for it.
func (f *Follower) Poll(ctx context.Context, read Read, now int64) ([]Entry, error) {
	end := (now/second + 1) * second
	var fetched []packedEntry
	var counts map[int64]int64
	err := read(ctx, func(ctx context.Context, r Reader) (err error) {
		if f.backlog > 0 {
			fetched, err = r.packedEntries(ctx, f.query, Search{Start: f.oldest, End: end, Limit: f.backlog, Backward: true})
			slices.Reverse(fetched)
		} else if counts, err = f.grown(ctx, r, end); err == nil {
			fetched, err = f.fetch(ctx, r, counts)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if f.backlog > 0 && len(fetched) == f.backlog {
		f.oldest = fetched[0].time
	}
	f.backlog = 0
	fresh := f.remember(fetched)
	for s, count := range counts {
		f.second(s).count = count
	}
	if f.forget(now-int64(MaxLateness)) > maxFollowed {
		return nil, errTooFast
	}
	return unpackAll(fresh)
}

func (f *Follower) second(s int64) *followed {
	if f.seconds[s] == nil {
		f.seconds[s] = &followed{hashes: map[uint64]int32{}}
	}
	return f.seconds[s]
}

// grown returns the count of each second that has more rows than when it was last fetched.
func (f *Follower) grown(ctx context.Context, r Reader, end int64) (map[int64]int64, error) {
	first, counts := f.oldest/second, map[int64]int64{}
	if end <= f.oldest {
		return counts, nil
	}
	w := windows{origin: first * second, width: second, step: second, count: int(end/second - first)}
	t, err := r.table(ctx, f.query.Selector(), request{windows: w}, r.newBudget())
	if err != nil {
		return nil, err
	}
	err = t.each(func(_ labels.Labels, cells []cell) error {
		for _, c := range cells {
			counts[first+int64(c.slice.first)] += c.count
		}
		return nil
	})
	maps.DeleteFunc(counts, func(s, count int64) bool { return f.seconds[s] != nil && count <= f.seconds[s].count })
	return counts, err
}

// fetch returns all the entries of some seconds, with one scan for each run of them.
func (f *Follower) fetch(ctx context.Context, r Reader, counts map[int64]int64) ([]packedEntry, error) {
	type run struct{ start, end, rows int64 }
	var runs []run
	for _, s := range slices.Sorted(maps.Keys(counts)) {
		if n := len(runs); n == 0 || runs[n-1].end != s || runs[n-1].rows+counts[s] > MaxEntries {
			runs = append(runs, run{start: s})
		}
		last := &runs[len(runs)-1]
		last.end, last.rows = s+1, last.rows+counts[s]
	}
	fetched, err := round.Map(ctx, runs, func(ctx context.Context, run run) ([]packedEntry, error) {
		s := Search{Start: max(run.start*second, f.oldest), End: run.end * second, Limit: min(MaxEntries, maxFollowed/len(runs))}
		entries, err := r.packedEntries(ctx, f.query, s)
		if len(entries) == s.Limit && run.rows > int64(s.Limit) {
			return nil, errTooFast
		}
		return entries, err
	})
	return slices.Concat(fetched...), err
}

// remember returns the entries that are new. Equal entries are told apart by their number.
func (f *Follower) remember(fetched []packedEntry) (fresh []packedEntry) {
	met := map[uint64]int32{}
	for _, e := range fetched {
		hash := xxh3.HashSeed(e.line, xxh3.HashSeed(e.labels, uint64(e.time)))
		known := f.second(e.time / second).hashes
		if met[hash]++; met[hash] > known[hash] {
			known[hash] = met[hash]
			fresh = append(fresh, e)
		}
	}
	return fresh
}

// forget gives up on the rows before oldest, and returns how many are still remembered.
func (f *Follower) forget(oldest int64) (left int) {
	f.oldest = max(f.oldest, oldest)
	for s, known := range f.seconds {
		if s < f.oldest/second {
			delete(f.seconds, s)
		} else {
			left += len(known.hashes)
		}
	}
	return left
}
