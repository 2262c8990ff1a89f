package metrics

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

var errUnreadable = errors.New("the block cannot be read")

// unreadable is a block that is gone.
type unreadable struct{ signal.Block }

func (unreadable) Read(context.Context, ...signal.Span) ([][]byte, error) { return nil, errUnreadable }

// Memo keeps nothing, so that a scan shows itself by reading.
func (unreadable) Memo(ctx context.Context, _ string, load func(context.Context) (any, int64, error)) (any, error) {
	value, _, err := load(ctx)
	return value, err
}

func allUnreadable(blocks []signal.Block) (broken []signal.Block) {
	for _, b := range blocks {
		broken = append(broken, unreadable{b})
	}
	return broken
}

func warm(ctx context.Context, tail signal.Tail, blocks []signal.Block) error {
	return tail.(signal.Warmer).Warm(ctx, blocks)
}

// flushEachMinute returns a block for each minute up to the epoch, the oldest first.
func flushEachMinute(t *testing.T, minutes int, rows func(at int64) []row) []signal.Block {
	var sink signaltest.Sink
	for ago := int64(minutes - 1); ago >= 0; ago-- {
		require.NoError(t, atEpoch().Flush(t.Context(), keys.All, writeOf(t, tenant, nil, rows(epoch-ago*minute)...).Chunks, &sink))
	}
	return sink.Blocks
}

func mergeOf(t *testing.T, blocks ...signal.Block) signal.Block {
	var sink signaltest.Sink
	require.NoError(t, atEpoch().Merge(t.Context(), blocks, forever, &sink))
	return sink.Blocks[0]
}

func TestWarmingTakesTheLastMinutesFirstAndGoesOnAfterAMerge(t *testing.T) {
	blocks := flushEachMinute(t, 40, func(at int64) []row { return scrape(at, 0, 300) })
	tail := atEpoch().NewTail(keys.All, blocks)
	cached := func(span string) (float64, error) {
		return evaluate(t.Context(), onePiece{tail: tail, blocks: allUnreadable(blocks)}, "sum(count_over_time(m["+span+"]))", epoch)
	}
	require.NoError(t, warm(t.Context(), tail, append(allUnreadable(blocks[:33]), blocks[33:]...)))
	count, err := cached("5m")
	require.NoError(t, err)
	assert.EqualValues(t, 5*300, count)
	_, err = cached("15m")
	require.ErrorIs(t, err, errUnreadable)
	require.ErrorIs(t, extend(t.Context(), tail, append(allUnreadable(blocks[:20]), blocks[20:]...)), errUnreadable)
	_, err = cached("15m")
	require.ErrorIs(t, err, errUnreadable)

	// The newest block now also has the oldest rows, and another is loaded already.
	merged := []signal.Block{mergeOf(t, append(slices.Clone(blocks[:26]), blocks[39])...), mergeOf(t, blocks[33:39]...), mergeOf(t, blocks[26:33]...)}
	require.NoError(t, extend(t.Context(), tail, merged))
	count, err = cached("1h")
	require.NoError(t, err)
	assert.EqualValues(t, 40*300, count)
}

// held is a block whose reads wait.
type held struct {
	unreadable
	entered *atomic.Int64
	release <-chan struct{}
}

func (h held) Read(ctx context.Context, spans ...signal.Span) ([][]byte, error) {
	h.entered.Add(1)
	<-h.release
	return h.Block.Read(ctx, spans...)
}

func TestWhileACacheWarmsOneScanReadsBlocksAndTheOthersWaitForIt(t *testing.T) {
	for name, warmFrom := range map[string]func([]signal.Block) []signal.Block{"it loads": slices.Clone[[]signal.Block], "it fails": allUnreadable} {
		t.Run(name, func(t *testing.T) {
			blocks := flushEachMinute(t, 1, func(at int64) []row { return scrape(at, 0, 300) })
			synctest.Test(t, func(t *testing.T) {
				const scans = 20
				tail := atEpoch().NewTail(keys.All, blocks)
				release := make(chan struct{})
				var reading, answered atomic.Int64
				piece := onePiece{tail: tail, blocks: []signal.Block{held{unreadable{blocks[0]}, &reading, release}}, warming: true}
				for range scans {
					go func() {
						count, err := evaluate(t.Context(), piece, "sum(count_over_time(m[5m]))", epoch)
						assert.NoError(t, err)
						assert.EqualValues(t, 300, count)
						answered.Add(1)
					}()
				}
				synctest.Wait()
				assert.EqualValues(t, 1, reading.Load())

				err := warm(t.Context(), tail, warmFrom(blocks))
				synctest.Wait()
				if err == nil {
					assert.EqualValues(t, scans-1, answered.Load())
				} else {
					assert.EqualValues(t, scans, reading.Load())
				}
				close(release)
				synctest.Wait()
				assert.EqualValues(t, scans, answered.Load())
			})
		})
	}
}

func TestScansThatReadBlocksWhileACacheWarmsLeaveItThreeQuartersOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cold := newColdScans()
		began := time.Now()
		var scans sync.WaitGroup
		for range 3 {
			scans.Go(func() {
				defer cold.enter(t.Context(), tenant, nil)()
				time.Sleep(time.Second)
			})
		}
		scans.Wait()
		assert.Equal(t, 9*time.Second, time.Since(began))
	})
}

func TestWhileACacheWarmsOneTenantsScansDoNotHoldUpAnothers(t *testing.T) {
	blocks := flushEachMinute(t, 1, func(at int64) []row { return scrape(at, 0, 300) })
	synctest.Test(t, func(t *testing.T) {
		tail := atEpoch().NewTail(keys.All, blocks)
		release := make(chan struct{})
		defer close(release)
		var reading atomic.Int64
		ask := func(tenant string) int64 {
			piece := onePiece{tail: tail, blocks: []signal.Block{held{unreadable{blocks[0]}, &reading, release}}, warming: true, tenant: tenant}
			for range 5 {
				go func() {
					_, _ = evaluate(context.WithoutCancel(t.Context()), piece, "count(m)", epoch)
				}()
			}
			synctest.Wait()
			return reading.Load()
		}
		assert.EqualValues(t, 1, ask("slow"))
		assert.EqualValues(t, 2, ask("other"))
		assert.EqualValues(t, 2, ask("third"), "more would keep the warming from ending")
	})
}

func TestWarmingAgainLoadsOnlyThePointsThatMayBeMissing(t *testing.T) {
	blocks := flushEachMinute(t, 60, func(at int64) []row {
		rows := scrape(at, 0, 300)
		for i := range rows {
			rows[i].f = math.Sqrt(float64(at + int64(i)))
		}
		return rows
	})
	// Late points make the two overlap, and the newer one reaches far back from the recent minutes.
	merged := []signal.Block{mergeOf(t, append(slices.Clone(blocks[20:]), blocks[18])...), mergeOf(t, blocks[:20]...)}
	loaded := func(failures int) int64 {
		tail := atEpoch().NewTail(keys.All, blocks)
		for range 1 + failures {
			require.NoError(t, warm(t.Context(), tail, merged))
		}
		recent := tail.Bytes()
		_, err := evaluate(t.Context(), onePiece{tail: tail}, "sum(m)", epoch)
		require.NoError(t, err)
		for range failures {
			require.ErrorIs(t, extend(t.Context(), tail, []signal.Block{merged[0], unreadable{merged[1]}}), errUnreadable)
		}
		for range 1 + failures {
			require.NoError(t, extend(t.Context(), tail, merged))
		}
		assert.Less(t, recent, tail.Bytes()/2)
		return tail.Bytes()
	}
	assert.Equal(t, loaded(0), loaded(2))
}

func TestTheHourIsLoadedWithoutTheMinutesThatAreCachedAlready(t *testing.T) {
	t.Parallel()
	rows := scrapeOf("m", epoch-30*minute, 0, 20)
	for at := int64(epoch); at > epoch-5*minute; at -= second {
		rows = append(rows, scrapeOf("m", at, 0, 20)...)
	}
	blocks := flushEachMinute(t, 1, func(int64) []row { return rows })
	tail := atEpoch().NewTail(keys.All, blocks)
	require.NoError(t, warm(t.Context(), tail, blocks))
	recent := tail.Bytes()
	const text = "sum(count_over_time(m[1h]))"
	piece := onePiece{tail: tail, blocks: allUnreadable(blocks)}
	_, err := evaluate(t.Context(), piece, text, epoch)
	require.ErrorIs(t, err, errUnreadable)
	require.NoError(t, extend(t.Context(), tail, blocks))
	count, err := evaluate(t.Context(), piece, text, epoch)
	require.NoError(t, err)
	assert.EqualValues(t, len(rows), count)
	assert.Less(t, tail.Bytes(), recent*9/8)
}

// manyGroups returns rows of 70 names, which fill more row groups than that.
func manyGroups(at int64) (rows []row) {
	job := strings.Repeat("j", 30_000)
	for i := range 70 * 100 {
		rows = append(rows, row{labels: labels.FromStrings("__name__", fmt.Sprintf("m%02d", i/100), "i", strconv.Itoa(i), "job", job), t: at, f: 1})
	}
	return rows
}

func TestEachRangeOfNamesIsServedFromMemoryOnceItIsLoaded(t *testing.T) {
	t.Parallel()
	// The two blocks' row groups end at different series.
	blocks := flushEachMinute(t, 2, func(at int64) []row { return manyGroups(at)[(epoch-at)/minute*37:] })
	tail := atEpoch().NewTail(keys.All, blocks)
	cached := func(selector string) (float64, error) {
		return evaluate(t.Context(), onePiece{tail: tail, blocks: allUnreadable(blocks)}, "sum(count_over_time("+selector+"[5m]))", epoch)
	}
	// With little memory the ranges are loaded one after the other, and the last one fails.
	require.ErrorIs(t, warm(within(t.Context(), 1<<20), tail, []signal.Block{blocks[0], &failsLater{Block: blocks[1], reads: 2}}), errUnreadable)
	count, err := cached("m01")
	require.NoError(t, err)
	assert.EqualValues(t, 200, count)
	_, err = cached("m69")
	require.ErrorIs(t, err, errUnreadable)

	require.NoError(t, warm(t.Context(), tail, blocks))
	count, err = cached(`{__name__=~"m.+"}`)
	require.NoError(t, err)
	assert.EqualValues(t, 2*7000-37, count)
}

func TestALoadThatFailsHalfwayDoesNotRepeatTheNamesThatItHasFinished(t *testing.T) {
	t.Parallel()
	blocks := flushEachMinute(t, 1, func(at int64) []row { return manyGroups(at - 20*minute) })
	loaded := func(fails bool) int64 {
		tail := atEpoch().NewTail(keys.All, blocks)
		require.NoError(t, warm(t.Context(), tail, blocks))
		cached := func(name string) error {
			_, err := evaluate(t.Context(), onePiece{tail: tail, blocks: allUnreadable(blocks)}, "sum(count_over_time("+name+"[1h]))", epoch)
			return err
		}
		require.ErrorIs(t, cached(`{__name__=~"m01|m69"}`), errUnreadable)
		if fails { // with little memory the names are loaded one after the other
			require.ErrorIs(t, extend(within(t.Context(), 1<<20), tail, []signal.Block{&failsLater{Block: blocks[0], reads: 1}}), errUnreadable)
			require.NoError(t, cached("m01"))
			require.ErrorIs(t, cached("m69"), errUnreadable)
		}
		require.NoError(t, extend(t.Context(), tail, blocks))
		require.NoError(t, cached("m69"))
		return tail.Bytes()
	}
	assert.Equal(t, loaded(false), loaded(true))
}

// failsLater is a block whose rows can be read only a few times.
type failsLater struct {
	signal.Block
	reads int
}

func (f *failsLater) Read(ctx context.Context, spans ...signal.Span) ([][]byte, error) {
	if spans[0].Offset+spans[0].Length < f.Size()-8 { // and so not the footer
		f.reads--
	}
	if f.reads < 0 {
		return nil, errUnreadable
	}
	return f.Block.Read(ctx, spans...)
}

// watched is a context that counts how often the scheduler has looked for its task.
type watched struct {
	context.Context
	looks atomic.Int64
}

func (w *watched) Value(key any) any {
	w.looks.Add(1)
	return w.Context.Value(key)
}

func TestLongJobsOfferTheirCoreEveryThousandSeries(t *testing.T) {
	t.Parallel()
	const count = 100_000
	sig := atEpoch()
	chunks := writeOf(t, tenant, nil, scrape(epoch, 0, count)...).Chunks
	givesWay := func(job string, do func(context.Context) error) {
		ctx := &watched{Context: t.Context()}
		require.NoError(t, do(ctx))
		assert.Greater(t, ctx.looks.Load(), int64(count/1000), job)
	}
	ask := func(text string, piece onePiece) func(context.Context) error {
		return func(ctx context.Context) error {
			_, err := evaluate(ctx, piece, text, epoch)
			return err
		}
	}
	var flushed signaltest.Sink
	givesWay("flush", func(ctx context.Context) error { return sig.Flush(ctx, keys.All, chunks, &flushed) })
	givesWay("merge", func(ctx context.Context) error { return sig.Merge(ctx, flushed.Blocks, forever, new(signaltest.Sink)) })
	tail := sig.NewTail(keys.All, flushed.Blocks)
	givesWay("scan of blocks", ask("sum(m)", onePiece{tail: tail, blocks: flushed.Blocks}))
	givesWay("warm", func(ctx context.Context) error { return warm(ctx, tail, flushed.Blocks) })
	givesWay("scan of the tail", ask("sum(m)", onePiece{tail: tail}))
	givesWay("trim", func(ctx context.Context) error {
		tail.Trim(ctx, signaltest.CompactedBelow(1))
		return nil
	})
}

func TestAFlushWritesTheSameBlocksOnAnyNumberOfCores(t *testing.T) {
	t.Parallel()
	var rows []row
	for i := range 150_000 {
		set := labels.FromStrings("__name__", fmt.Sprint("m", i%50), "i", strconv.Itoa(i))
		rows = append(rows, row{labels: set, t: epoch - int64(i%100/99)*hour, f: 1 / float64(i+3)})
	}
	chunks := writeOf(t, tenant, nil, rows...).Chunks
	var alone, together signaltest.Sink
	require.NoError(t, atEpoch().Flush(within(t.Context(), 16<<20), keys.All, chunks, &alone))
	require.NoError(t, atEpoch().Flush(t.Context(), keys.All, chunks, &together))
	require.Len(t, together.Blocks, 2, "one for the late rows")
	assert.Equal(t, len(rows), verifiedRows(t, atEpoch(), together.Blocks))
	for i, b := range together.Blocks {
		assert.True(t, slices.Equal(alone.Blocks[i].(*signaltest.Block).Data, b.(*signaltest.Block).Data))
	}
}
