package logs

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/logs/logql"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

const historyLanes = 4

// history is commits on several lanes, all flushed. Unlike signaltest's, its cursors may hold any part of each lane.
type history struct {
	t       *testing.T
	chance  *rand.Rand
	writes  [][]signal.Chunk
	copies  [][]signal.Origin // by write
	next    [historyLanes]uint64
	epoch   uint64
	waiting []signal.Chunk
	blocks  []signal.Block
}

// write commits a new write. Its first line, and no other, is its number.
func (h *history) write(rows int) {
	number := len(h.writes)
	lines := []line{{service("s"), nil, epoch + h.chance.Int64N(200e9), fmt.Sprint(number)}}
	for i := 1; i < rows; i++ {
		lines = append(lines, line{service("s"), nil, lines[0].time + int64(i), "more"})
	}
	w, err := DecodeLokiJSON(sourceOf("t", "", nil), pushJSON(h.t, lines...))
	require.NoError(h.t, err)
	h.writes = append(h.writes, w.Chunks)
	h.copies = append(h.copies, nil)
	h.commit(number)
}

func (h *history) commit(write int) {
	h.epoch += uint64(h.chance.IntN(4) / 3)
	lane := h.chance.Uint64N(historyLanes)
	origin := signal.Origin{Epoch: h.epoch, Lane: lane, Seq: h.next[lane]}
	h.next[lane]++
	h.copies[write] = append(h.copies[write], origin)
	for _, c := range h.writes[write] {
		c.Origin = &origin
		h.waiting = append(h.waiting, c)
	}
}

func (h *history) flush() {
	var sink signaltest.Sink
	require.NoError(h.t, New().Flush(h.t.Context(), keys.All, h.waiting, &sink))
	h.blocks = append(h.blocks, sink.Blocks...)
	h.waiting = nil
}

func (h *history) mergeSome() {
	h.chance.Shuffle(len(h.blocks), func(i, j int) { h.blocks[i], h.blocks[j] = h.blocks[j], h.blocks[i] })
	h.mergeFirst(1 + h.chance.IntN(len(h.blocks)))
}

func (h *history) mergeFirst(n int) {
	var sink signaltest.Sink
	require.NoError(h.t, New().Merge(h.t.Context(), h.blocks[:n], func(string) int64 { return 0 }, &sink))
	for _, b := range sink.Blocks {
		found, err := New().Verify(h.t.Context(), b)
		require.NoError(h.t, err)
		require.Equal(h.t, b.Contents(), found)
	}
	h.blocks = slices.Concat(h.blocks[n:], sink.Blocks)
}

// position is a cursor of a history.
type position struct {
	epoch uint64
	next  [historyLanes]uint64
}

func (p position) holds(o signal.Origin) bool { return o.Epoch <= p.epoch || o.Seq < p.next[o.Lane] }

func (h *history) somewhereAfter(p position) position {
	p.epoch += h.chance.Uint64N(h.epoch-p.epoch+1) / (1 + h.chance.Uint64N(8))
	for lane := range p.next {
		p.next[lane] += h.chance.Uint64N(h.next[lane]-p.next[lane]+1) * h.chance.Uint64N(2)
	}
	return p
}

// scanStep returns the first lines of the writes that a step adds.
func (h *history) scanStep(step *signal.Flushed) (firsts []string, err error) {
	free := func(int64) error { return nil }
	view := signal.View{Tenant: "t", Keys: keys.All, Charge: free, Borrow: free, Flushed: step}
	view.Blocks = func(int64, int64) []signal.Block { return slices.Clone(h.blocks) }
	earlier := &source{tail: &tail{keys: keys.All}, view: view}
	view.Blocks = func(minTime, maxTime int64) []signal.Block { return blocksOfStep(&earlier.view, minTime, maxTime) }
	var mu sync.Mutex
	consume := func(_ context.Context, b *logql.Batch) error {
		mu.Lock()
		defer mu.Unlock()
		for _, text := range b.Lines {
			if string(text) != "more" {
				firsts = append(firsts, string(text))
			}
		}
		return nil
	}
	a := &added{&source{tail: earlier.tail, view: view}, earlier}
	err = a.Scan(h.t.Context(), always(), func() logql.Consumer { return consume })
	return firsts, err
}

func stepBetween(since, until position) *signal.Flushed {
	step := &signal.Flushed{Since: since.holds, Until: until.holds, Epochs: signal.Epochs{First: since.epoch + 1, Last: math.MaxUint64}}
	if since.next == until.next {
		step.Epochs.Last = until.epoch
	}
	return step
}

func (h *history) requireSomeStep() {
	since := h.somewhereAfter(position{})
	until := h.somewhereAfter(since)
	var want []string
	for write, copies := range h.copies {
		if slices.ContainsFunc(copies, until.holds) && !slices.ContainsFunc(copies, since.holds) {
			want = append(want, fmt.Sprint(write))
		}
	}
	got, err := h.scanStep(stepBetween(since, until))
	require.NoError(h.t, err)
	require.ElementsMatch(h.t, want, got)
}

// Writes of 400 rows fill row groups that merges copy.
func TestBlocksTellWhatAnyStepAddsThroughRetriesAndMerges(t *testing.T) {
	for seed := range uint64(12) {
		h := &history{t: t, chance: rand.New(rand.NewPCG(seed, 1)), epoch: 1}
		rows := []int{1, 3, 400}[seed%3]
		for range 4 {
			for range h.chance.IntN(70) + 1 {
				h.write(rows)
			}
			for range h.chance.IntN(3) * h.chance.IntN(30) {
				h.commit(h.chance.IntN(len(h.writes)))
			}
			h.flush()
			h.requireSomeStep()
			for h.chance.IntN(3) > 0 {
				h.mergeSome()
			}
			for range 8 {
				h.requireSomeStep()
			}
		}
	}
}

func TestRowsWithoutAnOriginEndOnlyTheStepsThatBeganBeforeTheyWereFlushed(t *testing.T) {
	h := &history{t: t, chance: rand.New(rand.NewPCG(1, 1)), epoch: 1}
	h.write(1)
	h.waiting[0].Origin = nil
	h.flush()
	const flushed = 1000
	h.blocks[0].(*signaltest.Block).Holds.Note = signal.Arrivals{Unknown: flushed}.Note()
	h.commit(0)
	h.write(1)
	h.flush()
	for len(h.blocks) > 1 {
		h.mergeSome()
	}
	step := stepBetween(position{}, position{epoch: h.epoch})
	step.Time = flushed
	_, err := h.scanStep(step)
	require.ErrorIs(t, err, signal.ErrGap)

	step.Time++
	got, err := h.scanStep(step)
	require.NoError(t, err)
	require.Equal(t, []string{"1"}, got)
}

// commitOn commits a copy of a write as the first of a lane, in the same epoch as all others.
func (h *history) commitOn(lane uint64, write int) {
	origin := signal.Origin{Epoch: 1, Lane: lane}
	for _, c := range h.writes[write] {
		c.Origin = &origin
		h.waiting = append(h.waiting, c)
	}
}

// requireKnownFrom requires that nothing is new to a cursor that has only one lane's copies.
func (h *history) requireKnownFrom(lane uint64) {
	step := stepBetween(position{}, position{epoch: 1})
	step.Until = func(signal.Origin) bool { return true }
	step.Since = func(o signal.Origin) bool { return o.Lane == lane }
	got, err := h.scanStep(step)
	require.NoError(h.t, err)
	require.Empty(h.t, got, "lane %d", lane)

	step.Since = func(signal.Origin) bool { return false }
	got, err = h.scanStep(step)
	require.NoError(h.t, err)
	require.Len(h.t, got, len(h.writes))
}

func TestBlocksKnowAWriteFromItsCopyOnAnyOfVeryManyLanes(t *testing.T) {
	for name, c := range map[string]struct{ writes, rows, lanes, lanesInAFlush int }{
		"in one flush":                      {3, 1, 1000, 1000},
		"in merges":                         {3, 1, 200, 7},
		"more than one row group may list":  {400, 1, 400, 100},
		"in row groups that a merge copies": {41, 400, 40, 8},
		"more than such a row group may":    {600, 27, 400, 50},
	} {
		t.Run(name, func(t *testing.T) {
			h := &history{t: t, chance: rand.New(rand.NewPCG(1, 1)), epoch: 1}
			for range c.writes {
				h.write(c.rows)
			}
			h.waiting = nil
			for lane := range c.lanes {
				for write := range c.writes {
					h.commitOn(uint64(lane), write)
				}
				if (lane+1)%c.lanesInAFlush == 0 {
					h.flush()
				}
			}
			h.flush()
			mergeAll := func() { h.mergeFirst(len(h.blocks)) }
			for _, change := range []func(){func() {}, h.mergeSome, mergeAll, mergeAll} {
				change()
				for _, lane := range []int{0, 16, c.lanes / 2, c.lanes - 1} {
					h.requireKnownFrom(uint64(lane))
				}
			}
		})
	}
}
