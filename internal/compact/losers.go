package compact

import (
	"slices"
	"sort"
	"sync"

	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// losers holds the losing copies of segments that a sweeper has been told of,
// until they are garbage by the checkpoint too. So each is deleted only once.
type losers struct {
	mu      sync.Mutex
	numbers map[commit.LaneID][]uint64 // sorted
	waiting []string                   // the keys of those not yet deleted
}

// Discard has the next pass delete copies of segments whose own writer says that
// no record names them or ever will. It may be called at any time, and does not block.
func (s *Sweeper) Discard(ids []segment.ID) {
	l := &s.losers
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.numbers == nil {
		l.numbers = map[commit.LaneID][]uint64{}
	}
	for _, id := range ids {
		if i, known := slices.BinarySearch(l.numbers[id.Lane], id.Number); !known {
			l.numbers[id.Lane] = slices.Insert(l.numbers[id.Lane], i, id.Number)
			l.waiting = append(l.waiting, id.Key())
		}
	}
}

// take returns the keys to delete. Unless they all are deleted, reset must follow.
func (l *losers) take() (keys []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	keys = l.waiting
	l.waiting = nil
	return keys
}

// reset leaves every loser to be swept as other garbage is.
func (l *losers) reset() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.numbers = nil
	l.waiting = nil
}

func (l *losers) has(key string) bool {
	lane, n, ok := commit.ParseKey(segment.Folder, key)
	l.mu.Lock()
	defer l.mu.Unlock()
	_, known := slices.BinarySearch(l.numbers[lane], n)
	return ok && known
}

// forget drops those that are garbage by cp.
func (l *losers) forget(cp *catalog.Checkpoint) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for lane, numbers := range l.numbers {
		spent := sort.Search(len(numbers), func(i int) bool { return !Garbage(cp, segment.ID{Lane: lane, Number: numbers[i]}.Key()) })
		l.numbers[lane] = numbers[spent:]
		if spent == len(numbers) {
			delete(l.numbers, lane)
		}
	}
}
