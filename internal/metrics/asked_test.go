package metrics

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/metrics/query"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

// scrapeOf returns a sample for each of some series of a metric. Their values do not compress.
func scrapeOf(name string, at int64, first, end int) (rows []row) {
	for i := first; i < end; i++ {
		set := labels.FromStrings("__name__", name, "i", strconv.Itoa(i), "job", "api")
		rows = append(rows, row{labels: set, t: at, f: float64((at/1000 + int64(i)) * (at / 1000 % 9973) % 1_000_003)})
	}
	return rows
}

// scrapeFor lets some minutes pass. In each, one series of every metric ends and another begins.
func (b *bench) scrapeFor(minutes, series int, names ...string) {
	for range minutes {
		b.now += minute
		first := int((b.now - epoch) / minute)
		for _, name := range names {
			b.write(append(scrapeOf(name, b.now-minute/2, first, first+series), scrapeOf(name, b.now, first, first+series)...))
		}
		b.compact()
	}
}

// readsBlocks reports whether some work does, if nothing that is decoded from them is at hand.
func (b *bench) readsBlocks(work func()) bool {
	for _, block := range b.Blocks() {
		block.(*signaltest.Block).Forget()
	}
	b.blockReads()
	work()
	reads, _ := b.blockReads()
	return reads > 0
}

// isCold checks the answer to a query, and reports whether it took blocks.
func (b *bench) isCold(text string) bool { return b.readsBlocks(func() { b.check(text) }) }

func (b *bench) extend() { require.NoError(b, b.Extend(b.Context())) }

func TestAMetricKeepsSixMinutesUntilItIsAskedForAndThenTheHour(t *testing.T) {
	t.Parallel()
	b := newBench(t, cutsWithin(2, "api"))
	b.scrapeFor(1, 10, "ruled", "graphed", "other")
	require.False(t, b.isCold("ruled"))
	b.scrapeFor(75, 10, "ruled", "graphed", "other")
	assert.False(t, b.isCold(`sum_over_time({job="api",__name__="ruled"}[69m])`), "any query of a metric counts")
	assert.False(t, b.isCold("sum_over_time(other[6m])"))
	assert.True(t, b.isCold("sum_over_time(graphed[69m])"))
	b.extend()
	assert.False(t, b.isCold("sum_over_time(graphed[69m])"))

	b.write(scrapeOf("graphed", b.now-40*minute-7, 0, 50))
	b.scrapeFor(30, 10, "ruled", "graphed", "other")
	assert.False(t, b.isCold("sum_over_time(graphed[69m])"), "late rows are kept too")

	for range 24 {
		b.now += 59 * minute
		b.scrapeFor(1, 10, "ruled", "graphed")
		b.check("ruled")
	}
	b.scrapeFor(30, 10, "ruled", "graphed")
	assert.False(t, b.isCold("sum_over_time(ruled[1h])"))
	assert.True(t, b.isCold("sum_over_time(graphed[1h])"), "nobody has asked for a day")
}

func TestAMetricThatNobodyAsksForTakesAThirdOfTheMemory(t *testing.T) {
	t.Parallel()
	held := func(asked bool) int64 {
		now := int64(epoch)
		tail := newAt(&now).NewTail(keys.All, nil)
		for i := range 300 {
			now += minute / 4
			require.NoError(t, tail.Add(signal.Ref(i), writeOf(t, tenant, nil, scrapeOf("m", now, 0, 300)...).Chunks))
			if i%2 == 0 {
				tail.Trim(t.Context(), signaltest.CompactedBelow(signal.Ref(i)))
			}
			if asked && i == 0 {
				_, err := evaluate(t.Context(), onePiece{tail: tail}, "sum(m)", now)
				require.NoError(t, err)
			}
		}
		return tail.Bytes()
	}
	assert.Less(t, held(false), held(true)/3)
}

func TestIdleSeriesThatNobodyAsksForLeaveMemory(t *testing.T) {
	t.Parallel()
	now := int64(epoch)
	tail := newAt(&now).NewTail(keys.All, nil)
	advance := func(rows []row) int64 {
		require.NoError(t, tail.Add(0, writeOf(t, tenant, nil, rows...).Chunks))
		tail.Trim(t.Context(), signaltest.CompactedBelow(1))
		now += 10 * minute
		return tail.Bytes()
	}
	var sizes []int64
	for i := range 60 {
		sizes = append(sizes, advance(scrape(now, 200*i, 200*i+400)))
	}
	require.Less(t, slices.Max(sizes[40:]), slices.Max(sizes[:20])*5/4)
	for range 10 {
		advance(nil)
	}
	require.Zero(t, tail.Bytes())
}

func TestAnotherTenantsQueriesCacheNothing(t *testing.T) {
	b := newBench(t, nil)
	b.scrapeFor(1, 3, "m")
	requireSameAnswer(t, nil, clientOf(b.Store, "other"), query.Query{Text: "m", Start: b.now, End: b.now})
	b.scrapeFor(20, 3, "m")
	assert.True(t, b.isCold("sum_over_time(m[15m])"))
}

func TestAQueryWithoutANameAsksForTheMetricsThatItFindsUnlessTheyAreMany(t *testing.T) {
	t.Parallel()
	b := newBench(t, nil)
	var many []string
	for i := range 65 {
		many = append(many, fmt.Sprint("many_", i))
	}
	b.scrapeFor(1, 2, "few_ended")
	b.scrapeFor(15, 2, append(many, "few_a", "few_b")...)
	for _, restart := range []bool{false, true} {
		if restart {
			require.NoError(t, b.Restart(t.Context(), nil, false))
			require.NoError(t, b.Warm(t.Context()))
		}
		for range 2 { // a new replica must first learn which names there were
			b.check(`{__name__=~"few.*"}[1h]`)
			b.check(`{__name__=~"many.*"}[1h]`)
			b.extend()
		}
		assert.False(t, b.isCold(`{__name__=~"few.*"}[1h]`))
		assert.True(t, b.isCold(`{__name__=~"many.*"}[1h]`))
		assert.False(t, b.isCold(`{job="api"}[5m]`))
	}
}

func TestListingsOfTheHourNeedNoBlocksAndCacheNoSamples(t *testing.T) {
	t.Parallel()
	b := newBench(t, nil)
	b.scrapeFor(40, 3, "m", "ended")
	b.scrapeFor(40, 3, "m")
	lists := func() {
		for _, ago := range []int64{minute, 7 * minute, 40 * minute, 40*minute - 1, 69 * minute} {
			match := query.Match{MinTime: b.now - ago, MaxTime: b.now - minute/2}
			requireSameListings(t, b.rows, clientOf(b.Store, tenant), match, "__name__")
			counts, err := clientOf(b.Store, tenant).Count(t.Context(), match)
			require.NoError(t, err)
			require.EqualValues(t, len(b.rows.matching(match.MinTime, match.MaxTime)), *counts[labels.Label{}])
		}
	}
	assert.False(t, b.readsBlocks(lists))
	require.NoError(t, b.Restart(t.Context(), cutsWithin(2, "api"), true))
	assert.False(t, b.readsBlocks(lists), "a new replica learns of listings too")
	require.NoError(t, b.Restart(t.Context(), nil, false))
	require.NoError(t, b.Warm(t.Context()))
	assert.True(t, b.readsBlocks(lists))
	b.extend()
	assert.False(t, b.readsBlocks(lists))
	assert.False(t, b.isCold("absent_over_time(never_written[1h])"))
	assert.True(t, b.isCold("sum_over_time(m[1h])"))
}

func TestAReplicaCachesWhatAnotherWasAskedFor(t *testing.T) {
	t.Parallel()
	asked, standby := newBench(t, nil), newBench(t, nil)
	for _, b := range []*bench{asked, standby} {
		b.scrapeFor(30, 10, "graphed", "other")
	}
	asked.check("graphed")
	standby.Learn(asked.Askings())
	standby.extend()
	assert.False(t, standby.isCold("sum_over_time(graphed[1h])"))

	require.NoError(t, standby.Restart(t.Context(), cutsWithin(3, "api"), true))
	assert.False(t, standby.isCold("sum_over_time(graphed[1h])"), "and so do the parts of a split")
	assert.True(t, standby.isCold("sum_over_time(other[1h])"))
}

func TestTwoReplicasDoNotKeepEachOthersAskingsAlive(t *testing.T) {
	t.Parallel()
	pair := []*bench{newBench(t, nil), newBench(t, nil)}
	for i := range 26 {
		for j, b := range pair {
			b.now += 59 * minute
			b.scrapeFor(1, 1, "m")
			if i+j == 0 {
				b.check("m")
			}
		}
		pair[1].Learn(pair[0].Askings())
		pair[0].Learn(pair[1].Askings())
	}
	for _, b := range pair {
		b.scrapeFor(20, 1, "m")
		assert.True(t, b.isCold("sum_over_time(m[15m])"))
	}
}

func TestNamesThatWereNeverWrittenTakeBoundedMemory(t *testing.T) {
	t.Parallel()
	blocks := flushEachMinute(t, 10, func(at int64) []row { return scrape(at, 0, 3) })
	for _, compacted := range [][]signal.Block{nil, blocks} {
		tail := atEpoch().NewTail(keys.All, compacted)
		for i := range 100 {
			text := `{__name__=~"n`
			for j := range 200 {
				text += fmt.Sprintf("|n%d_%d", i, j)
			}
			_, err := evaluate(t.Context(), onePiece{tail: tail, blocks: compacted}, text+`"}[1h]`, epoch)
			require.NoError(t, err)
		}
		assert.Less(t, tail.Bytes(), int64(1+len(compacted))*100<<10)
	}
}

func extend(ctx context.Context, tail signal.Tail, blocks []signal.Block) error {
	return tail.(signal.Learner).Extend(ctx, func() []signal.Block { return blocks })
}

func TestWhileAnHourIsLoadedOneScanReadsBlocksAndTheOthersWaitForIt(t *testing.T) {
	for name, loadFrom := range map[string]func([]signal.Block) []signal.Block{"it loads": slices.Clone[[]signal.Block], "it fails": allUnreadable} {
		t.Run(name, func(t *testing.T) {
			blocks := flushEachMinute(t, 10, func(at int64) []row { return scrape(at, 0, 300) })
			synctest.Test(t, func(t *testing.T) {
				const scans = 20
				tail := atEpoch().NewTail(keys.All, blocks)
				require.NoError(t, warm(t.Context(), tail, blocks))
				release := make(chan struct{})
				var reading, answered atomic.Int64
				piece := onePiece{tail: tail, blocks: append([]signal.Block{held{unreadable{blocks[0]}, &reading, release}}, blocks[1:]...), warming: true}
				ask := func(span string, want int) {
					count, err := evaluate(t.Context(), piece, "sum(count_over_time(m["+span+"]))", epoch)
					assert.NoError(t, err)
					assert.EqualValues(t, want*300, count)
				}
				ask("5m", 5)
				assert.Empty(t, tail.(signal.Learner).Wanted(), "a rule can leave the hour to the next flush")
				for range scans {
					go func() {
						ask("1h", 10)
						answered.Add(1)
					}()
				}
				synctest.Wait()
				assert.EqualValues(t, 1, reading.Load())
				assert.Len(t, tail.(signal.Learner).Wanted(), 1)
				ask("5m", 5)

				err := extend(t.Context(), tail, loadFrom(blocks))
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

// remembering counts what a cache would keep of a block.
type remembering struct {
	signal.Block
	kept *atomic.Int64
}

func (r remembering) Remember(string, any, int64) { r.kept.Add(1) }

func (r remembering) Read(ctx context.Context, spans ...signal.Span) ([][]byte, error) {
	if !signal.IsReadOnce(ctx) {
		r.kept.Add(1)
	}
	return r.Block.Read(ctx, spans...)
}

func TestAFirstGraphCachesNoPagesOfWhatIsAboutToBeLoaded(t *testing.T) {
	blocks := flushEachMinute(t, 10, func(at int64) []row { return scrape(at, 0, 3) })
	for _, loads := range []bool{true, false} {
		tail := atEpoch().NewTail(keys.All, blocks)
		require.NoError(t, warm(t.Context(), tail, blocks))
		var kept atomic.Int64
		piece := onePiece{tail: tail, blocks: append([]signal.Block{remembering{blocks[0], &kept}}, blocks[1:]...), warming: loads}
		count, err := evaluate(t.Context(), piece, "sum(count_over_time(m[1h]))", epoch)
		require.NoError(t, err)
		assert.EqualValues(t, 30, count)
		assert.Equal(t, loads, kept.Load() == 0)
		kept.Store(0)
		require.NoError(t, extend(t.Context(), tail, piece.blocks))
		assert.Zero(t, kept.Load(), "nor does the loading")
	}
}

func TestAListingOfEverythingWaitsForTheHourAndReadsNoBlock(t *testing.T) {
	blocks := flushEachMinute(t, 10, func(at int64) []row { return scrapeOf(fmt.Sprint("m", at), at, 0, 3) })
	synctest.Test(t, func(t *testing.T) {
		tail := atEpoch().NewTail(keys.All, blocks)
		require.NoError(t, warm(t.Context(), tail, blocks))
		var listing sync.WaitGroup
		listing.Go(func() {
			c := query.Client{Scanner: onePiece{tail: tail, blocks: allUnreadable(blocks), warming: true}, Hasher: hasher, Tenant: tenant}
			names, err := c.LabelValues(t.Context(), query.Match{MinTime: epoch - hour, MaxTime: epoch}, "__name__")
			assert.NoError(t, err)
			assert.Len(t, names, 10)
		})
		synctest.Wait()
		require.NoError(t, extend(t.Context(), tail, blocks))
		listing.Wait()
	})
}

func TestAListingDoesNotWaitForAnAskingThatHasEnded(t *testing.T) {
	blocks := flushEachMinute(t, 1, func(at int64) []row { return scrape(at-69*minute, 0, 3) })
	synctest.Test(t, func(t *testing.T) {
		now := int64(epoch)
		tail := newAt(&now).NewTail(keys.All, blocks)
		require.NoError(t, warm(t.Context(), tail, blocks))
		var names []string
		go func() {
			c := query.Client{Scanner: onePiece{tail: tail, blocks: blocks, warming: true}, Hasher: hasher, Tenant: tenant}
			names, _ = c.LabelValues(t.Context(), query.Match{MinTime: epoch - 2*hour, MaxTime: epoch}, "__name__")
		}()
		synctest.Wait()
		now += 2 * minute // the tail has nothing of the tenant, and the blocks no longer have anything of the hour
		tail.Trim(t.Context(), signaltest.CompactedBelow(0))
		require.NoError(t, extend(t.Context(), tail, blocks))
		synctest.Wait()
		assert.Equal(t, []string{"m"}, names)
	})
}

func TestASeriesOfWhichOnlyTheLastTimeIsKeptStaysHiddenAfterAPurge(t *testing.T) {
	tail := atEpoch().NewTail(keys.All, nil)
	require.NoError(t, tail.Add(0, writeOf(t, tenant, nil, scrape(epoch-20*minute, 0, 2)...).Chunks))
	tail.Trim(t.Context(), signaltest.CompactedBelow(1))
	deletion := signal.Deletion{Tenant: tenant, Kind: signal.Metrics, Keys: keys.All, End: epoch * 1e6, Selectors: []string{`m{i="0"}`}}
	c := query.Client{Scanner: onePiece{tail: tail, deleted: []signal.Hidden{{Deletion: deletion}}}, Hasher: hasher, Tenant: tenant}
	values, err := c.LabelValues(t.Context(), query.Match{MinTime: epoch - hour, MaxTime: epoch}, "i")
	require.NoError(t, err)
	assert.Equal(t, []string{"1"}, values)
}

// damagedBlock counts its reads.
type damagedBlock struct {
	unreadable
	reads *atomic.Int64
}

func (d damagedBlock) Read(context.Context, ...signal.Span) ([][]byte, error) {
	d.reads.Add(1)
	return nil, refusal.Damaged.Errorf("the block is damaged")
}

func TestAnHourIsLoadedAgainAfterAFailureButNotAfterDamage(t *testing.T) {
	blocks := flushEachMinute(t, 10, func(at int64) []row { return scrape(at, 0, 3) })
	const text = "sum(count_over_time(m[1h]))"
	askedTail := func() signal.Tail {
		tail := atEpoch().NewTail(keys.All, blocks)
		require.NoError(t, warm(t.Context(), tail, blocks))
		_, err := evaluate(t.Context(), onePiece{tail: tail, blocks: blocks}, text, epoch)
		require.NoError(t, err)
		return tail
	}
	tail := askedTail()
	require.ErrorIs(t, extend(t.Context(), tail, allUnreadable(blocks)), errUnreadable)
	require.NoError(t, extend(t.Context(), tail, blocks))
	count, err := evaluate(t.Context(), onePiece{tail: tail, blocks: allUnreadable(blocks)}, text, epoch)
	require.NoError(t, err)
	assert.EqualValues(t, 30, count)

	tail = askedTail()
	var reads atomic.Int64
	damaged := append([]signal.Block{damagedBlock{unreadable{blocks[0]}, &reads}}, blocks[1:]...)
	require.Error(t, extend(t.Context(), tail, damaged))
	_, err = evaluate(t.Context(), onePiece{tail: tail, blocks: damaged, warming: true}, text, epoch)
	require.Equal(t, refusal.Damaged, refusal.Of(err))
	reads.Store(0)
	require.NoError(t, extend(t.Context(), tail, damaged))
	assert.Zero(t, reads.Load())
}

// A scan whose blocks are purged no longer looks for the deleted rows there, while older blocks may be on their way into the cache.
func TestRowsThatAreLoadedFromBeforeAPurgeStayHidden(t *testing.T) {
	blocks := flushEachMinute(t, 20, func(at int64) []row { return scrape(at, 0, 2) })
	deletion := signal.Deletion{Tenant: tenant, Kind: signal.Metrics, Keys: keys.All, End: (epoch - 10*minute) * 1e6, Selectors: []string{`m{i="0"}`}}
	var purged signaltest.Sink
	for _, b := range blocks {
		require.NoError(t, atEpoch().Purge(t.Context(), b, []signal.Deletion{deletion}, &purged))
	}
	for loadAt := range 6 {
		tail := atEpoch().NewTail(keys.All, blocks)
		require.NoError(t, warm(t.Context(), tail, blocks))
		require.NoError(t, tail.Add(0, writeOf(t, tenant, nil, scrape(epoch-15*minute, 0, 2)...).Chunks))
		_, err := evaluate(t.Context(), onePiece{tail: tail, blocks: blocks}, "sum(m)", epoch)
		require.NoError(t, err)

		begun, resume, done := make(chan struct{}), make(chan struct{}), make(chan error, 1)
		go func() {
			done <- tail.(signal.Learner).Extend(t.Context(), func() []signal.Block {
				close(begun)
				<-resume
				return blocks
			})
		}()
		<-begun
		finish := sync.OnceFunc(func() {
			close(resume)
			assert.NoError(t, <-done)
		})
		asked := 0
		piece := onePiece{tail: tail, blocks: purged.Blocks, deleted: []signal.Hidden{{Deletion: deletion}}, visible: func(signal.Ref) bool {
			if asked++; asked > loadAt {
				finish()
			}
			return false
		}}
		count, err := evaluate(t.Context(), piece, "sum(count_over_time(m[1h]))", epoch)
		finish()
		require.NoError(t, err)
		assert.EqualValues(t, 30, count)
	}
}

func TestScansRaceWithLoadingTrimmingAndForgetting(t *testing.T) {
	t.Parallel()
	const minutes, names, width = 90, 6, 40
	var clock, flushed atomic.Int64
	clock.Store(epoch)
	sig := newMetrics(hasher, clock.Load)
	sig.spans.Asked = 2 * minute
	tail := sig.NewTail(keys.All, nil)
	var chunks [][]signal.Chunk
	var blocks signaltest.Sink
	for i := range minutes {
		var rows []row
		for name := range names {
			rows = append(rows, scrapeOf(fmt.Sprint("m", name), epoch+int64(i)*minute, 3*i, 3*i+width)...)
		}
		chunks = append(chunks, writeOf(t, tenant, nil, rows...).Chunks)
		require.NoError(t, sig.Flush(t.Context(), keys.All, chunks[i], &blocks))
	}
	// The blocks have each row before the tail does, so any view of them is right.
	var work sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	work.Go(func() {
		for ctx.Err() == nil {
			select {
			case <-tail.(signal.Learner).Wanted():
				assert.NoError(t, extend(t.Context(), tail, blocks.Blocks))
			case <-ctx.Done():
			}
		}
	})
	scanned := make(chan struct{})
	for worker := range 3 {
		work.Go(func() {
			for ctx.Err() == nil {
				last := flushed.Load() - 1
				text := fmt.Sprintf("sum(count_over_time(m%d[30m]))", (int(last)/5+worker)%names)
				count, err := evaluate(t.Context(), onePiece{tail: tail, blocks: blocks.Blocks}, text, epoch+last*minute)
				assert.NoError(t, err)
				assert.EqualValues(t, min(last+1, 30)*width, count)
				select {
				case scanned <- struct{}{}:
				default:
				}
			}
		})
	}
	for i := range minutes {
		clock.Store(epoch + int64(i)*minute)
		require.NoError(t, tail.Add(signal.Ref(i), chunks[i]))
		flushed.Add(1)
		tail.Trim(t.Context(), signaltest.CompactedBelow(math.MaxUint32))
		<-scanned
	}
	stop()
	work.Wait()
}
