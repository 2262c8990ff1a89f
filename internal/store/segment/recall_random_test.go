package segment_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// somePositions returns what a checkpoint may know of the lane. A survey skips some records, and counts some that it cannot read.
func (h *history) somePositions() (known []commit.Position) {
	at := commit.Position{Lane: h.lane.Lane}
	for seq := range h.lane.Position().Next {
		rec, err := commit.ReadSlot(h.Context(), h.client, commit.ID{Lane: h.lane.Lane, Seq: seq})
		require.NoError(h, err)
		if h.bucket.draw(3) == 0 {
			rec.Done = 0
		}
		at = at.Join(rec.After())
		if h.bucket.draw(2) == 0 {
			known = append(known, at)
		}
	}
	return known
}

// The objects from some number on are missing too, as if the writer had been killed.
func TestNoSegmentIsLeftOutUnnoticedWhicheverObjectsAreLostWithTheRecord(t *testing.T) {
	for seed := range uint64(80) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := newHistory(t, seed, 8, 10+10*int(seed%20))
				objects := h.objects()
				for range 100 {
					end := objects[h.bucket.draw(len(objects))]
					odds := 2 + h.bucket.draw(4)
					lost := slices.DeleteFunc(slices.Clone(objects), func(key string) bool { return key <= end && h.bucket.draw(odds) > 0 })
					h.recall(uint64(h.bucket.draw(int(h.lane.Position().Next))), h.somePositions(), lost...)
				}
			})
		})
	}
}

// A hole is made while all else is there. By the time of the repair its epoch is forgotten, and more may be lost.
func TestAHoleConfirmsNoSegmentsButItsRecordsOwn(t *testing.T) {
	eachHistory(t, func(h *history, seq uint64) {
		id := commit.ID{Lane: h.lane.Lane, Seq: seq}
		h.bucket.hidden = nil
		first, err := segment.Recall(h.Context(), h.client, id, []commit.Position{h.lane.Position()})
		require.NoError(h, err)
		holes := first.Holes(segment.Missing)
		require.Len(h, first.Segments, len(h.named[seq]))
		unswept, err := segment.Recall(h.Context(), h.client, id, nil)
		require.NoError(h, err)
		require.Equal(h, first.Segments, unswept.Given(holes).Segments)

		swept := slices.DeleteFunc(h.objects(), func(key string) bool {
			_, number, _ := commit.ParseKey(segment.Folder, key)
			return holes[0].First <= number && number <= holes[0].Last
		})
		for round := range 10 {
			h.bucket.hidden = slices.DeleteFunc(h.objects(), func(key string) bool {
				return !slices.Contains(swept, key) && (round == 0 || h.bucket.draw(2) == 0)
			})
			later, err := segment.Recall(h.Context(), h.client, id, nil)
			require.NoError(h, err)
			whole := later.Given(holes).Whole
			require.True(h, whole || round > 0, "slot %d has lost nothing", seq)
			for _, u := range h.named[seq] {
				require.False(h, whole && slices.Contains(h.bucket.hidden, u.object), "slot %d", seq)
			}
		}
	})
}
