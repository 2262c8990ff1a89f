package chunk

import (
	"bytes"
	"slices"

	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// Wholes returns the Identities of some chunks in runs, and the length of each.
// The parts of a classic histogram are one run, since some of its buckets alone give wrong quantiles. Any other series is a run by itself.
func Wholes(chunks []signal.Chunk) (ids []uint64, runs []uint32, err error) {
	return inRuns(chunks, func(*Cursor, uint64) (uint64, bool) { return 0, true })
}

// ReplicaWholes is like Wholes, but for the series that have a replica label, and it tells their replicas apart.
// It leaves out the series that have some Identities.
func ReplicaWholes(chunks []signal.Chunk, without []uint64) (ids []uint64, runs []uint32, err error) {
	without = slices.Sorted(slices.Values(without))
	marks := replicaMarks{}
	return inRuns(chunks, func(c *Cursor, identity uint64) (uint64, bool) {
		mark := marks.at(c)
		_, left := slices.BinarySearch(without, identity)
		return mark, mark != 0 && !left
	})
}

func inRuns(chunks []signal.Chunk, markOf func(c *Cursor, identity uint64) (mark uint64, wanted bool)) (ids []uint64, runs []uint32, err error) {
	var cursor Cursor
	var runOf []int // by the place in ids
	histograms := map[uint64]int{}
	for _, c := range chunks {
		err := walk(c, &cursor, func(job []byte, s *Section, identity uint64) error {
			mark, wanted := markOf(&cursor, identity)
			if s.Stream == series.Metadata || !wanted {
				return nil
			}
			run := len(runs)
			if whole, isPart := cursor.whole(job, s.Name); isPart {
				if earlier, met := histograms[whole^mark]; met {
					run = earlier
				}
				histograms[whole^mark] = run
			}
			if run == len(runs) {
				runs = append(runs, 0)
			}
			runs[run]++
			ids = append(ids, identity^mark)
			runOf = append(runOf, run)
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
	}
	next := make([]uint32, len(runs))
	for i := 1; i < len(runs); i++ {
		next[i] = next[i-1] + runs[i-1]
	}
	for i, id := range slices.Clone(ids) {
		ids[next[runOf[i]]] = id
		next[runOf[i]]++
	}
	return ids, runs, nil
}

// whole returns a number that the current series shares with the other parts of its histogram.
func (c *Cursor) whole(job, name []byte) (id uint64, isPart bool) {
	at := slices.IndexFunc(partSuffixes, func(suffix string) bool { return bytes.HasSuffix(name, []byte(suffix)) })
	if at < 0 {
		return 0, false
	}
	sum := c.labels.hash
	for i, p := range c.Pairs() {
		if bytes.HasPrefix(p, []byte(`"le":`)) {
			sum -= c.chunk.table.pairs[c.labels.pairs[i]].hash
		}
	}
	return familyHash(job, name[:len(name)-len(partSuffixes[at])], c.chunk.seed) ^ series.IDOfSum(sum, c.chunk.seed), true
}
