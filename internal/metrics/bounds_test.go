package metrics

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/chunk"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

const hour = 3600_000

func atEpoch() signal.Signal { return newMetrics(hasher, func() int64 { return epoch }) }

// within returns the context of a node on which a flush, a scan or warming may hold so much memory, or any if that is zero.
func within(ctx context.Context, memory int64) context.Context {
	if memory == 0 {
		return ctx
	}
	return sched.New(sched.Config{Cores: 4, Memory: 16 * memory}).Context(ctx)
}

func build(t *testing.T, fill func(*chunk.Builder)) signal.Write {
	b := chunk.NewBuilder(signal.Source{Tenant: tenant, Hasher: hasher})
	fill(b)
	w, err := b.Finish()
	require.NoError(t, err)
	require.Zero(t, w.Rejected, w.Reason)
	return w
}

// verifiedRows checks blocks as fsck does, and counts their rows.
func verifiedRows(t *testing.T, sig signal.Signal, blocks []signal.Block) (rows int) {
	for _, b := range blocks {
		found, err := sig.Verify(t.Context(), b)
		require.NoError(t, err)
		require.Equal(t, b.Contents(), found)
		rows += int(found.Rows)
	}
	return rows
}

func TestAFlushThatIsShortOfMemoryWritesMoreBlocksAndTheSameRows(t *testing.T) {
	var named, late []row
	for i := range 500 {
		named = append(named, row{labels: labels.FromStrings("__name__", fmt.Sprint("n", i), "i", strconv.Itoa(i)), t: epoch, f: 1})
		late = append(late, scrape(epoch-hour, i, i+1)...)
	}
	for name, rows := range map[string][]row{
		"many series":   append(scrape(epoch, 0, 2000), late...),
		"many samples":  everyMillisecond(5000),
		"many families": named,
	} {
		t.Run(name, func(t *testing.T) {
			sig := atEpoch()
			b := &bench{T: t, Store: signaltest.New(sig, nil), now: epoch, memory: 64 << 10}
			b.write(rows)
			b.write(rows[:len(rows)/2])
			b.compact()
			require.Greater(t, len(b.Blocks()), 4)
			verifiedRows(t, sig, b.Blocks())
			for _, warm := range []bool{false, true} {
				require.NoError(t, b.Restart(b.Context(), nil, warm))
				b.check(`{i!=""}[65m]`)
			}
			require.NoError(t, b.Merge(t.Context(), forever))
			require.Len(t, b.Blocks(), 1)
			require.Equal(t, len(rows), verifiedRows(t, sig, b.Blocks()))
		})
	}
}

func TestAFlushCountsTheChunksThatItHasDecompressed(t *testing.T) {
	w := build(t, func(b *chunk.Builder) {
		for i := range 20 {
			b.Series(labels.FromStrings("__name__", "m", "a", strings.Repeat(rand.Text(), 4), "i", strconv.Itoa(i)))
			b.Float(epoch, 1)
		}
	})
	require.Less(t, len(w.Chunks[0].Data), 20*100, "the labels are compressed")
	var flushed signaltest.Sink
	require.NoError(t, atEpoch().Flush(within(t.Context(), 64<<10), keys.All, slices.Repeat(w.Chunks, 100), &flushed))
	require.Greater(t, len(flushed.Blocks), 4, "200 KB of labels do not fit in half of 64 KB")
}

func TestLongNamesAndJobsStayOutOfTheFooterAndAreFound(t *testing.T) {
	long := strings.Repeat("a", 30_000)
	b := newBench(t, nil)
	var rows []row
	for i := range 1200 {
		name := []string{"a", long[:256], long + "1", long + "2"}[i%4]
		job := []string{"a", long + "1", long + "2"}[i%3]
		rows = append(rows, row{labels: labels.FromStrings("__name__", name, "i", strconv.Itoa(i), "job", job), t: epoch})
	}
	b.write(rows)
	b.compact()
	assert.Less(t, b.Blocks()[0].Size(), int64(100<<10))
	require.Equal(t, len(rows), verifiedRows(t, New(hasher), b.Blocks()))
	require.NoError(t, b.Restart(t.Context(), nil, false))
	for _, r := range rows[:12] {
		count, err := evaluate(t.Context(), b.Scanner(tenant), fmt.Sprintf("count(%s{job=%q})", r.labels.Get("__name__"), r.labels.Get("job")), epoch)
		require.NoError(t, err)
		assert.EqualValues(t, 100, count)
	}
}

// watchedSink calls see whenever a block is written to.
type watchedSink struct {
	signal.BlockSink
	see func()
}

func (s watchedSink) NewBlock(ctx context.Context) signal.BlockWriter {
	return watchedWriter{s.BlockSink.NewBlock(ctx), s.see}
}

type watchedWriter struct {
	signal.BlockWriter
	see func()
}

func (w watchedWriter) Write(p []byte) (int, error) {
	w.see()
	return w.BlockWriter.Write(p)
}

func TestExemplarsOfOneMomentAreMergedAsAStream(t *testing.T) {
	const inputs, each = 4, 150_000
	sig := New(hasher)
	var flushed, merged signaltest.Sink
	for input := range inputs {
		w := build(t, func(b *chunk.Builder) {
			b.Series(labels.FromStrings("__name__", "m"))
			for i := range each { // half of them are in the next input too
				b.Exemplar(exemplar.Exemplar{Labels: labels.FromStrings("id", strconv.Itoa(input*each/2+i)), Ts: epoch})
			}
		})
		require.NoError(t, sig.Flush(t.Context(), keys.All, w.Chunks, &flushed))
	}
	before := heap()
	var held int64
	atFirstWrite := func() {
		if held == 0 {
			held = heap() - before
		}
	}
	require.NoError(t, sig.Merge(t.Context(), flushed.Blocks, forever, watchedSink{&merged, atFirstWrite}))
	assert.Less(t, held, int64(16<<20))
	assert.Equal(t, (inputs+1)*each/2, verifiedRows(t, sig, merged.Blocks))
}

func TestWhatTimeWouldNotEvictIsLeftToTheBlocks(t *testing.T) {
	var ahead []row
	for _, at := range []int64{epoch + 2*hour, epoch + 1000*hour, math.MaxInt64} {
		ahead = append(ahead, scrape(at, 0, 5000)...)
	}
	for name, c := range map[string]struct {
		rows []row
		at   int64
	}{
		"the future":          {ahead, epoch + 2*hour},
		"a dense series":      {everyMillisecond(350_000), epoch},
		"a very dense series": {everyMillisecond(700_000), epoch},
	} {
		t.Run(name, func(t *testing.T) {
			sig := atEpoch()
			usual := row{labels: labels.FromStrings("__name__", "m", "job", "web"), t: epoch, f: 7}
			chunks := writeOf(t, tenant, nil, append(c.rows, usual)...).Chunks
			var sink signaltest.Sink
			require.NoError(t, sig.Flush(t.Context(), keys.All, chunks, &sink))

			trimmed := sig.NewTail(keys.All, nil)
			require.NoError(t, trimmed.Add(0, chunks))
			trimmed.Trim(t.Context(), signaltest.CompactedBelow(1))
			warmed := sig.NewTail(keys.All, sink.Blocks)
			require.NoError(t, warmed.(signal.Warmer).Warm(t.Context(), sink.Blocks))
			assert.Less(t, trimmed.Bytes(), int64(4<<10))
			assert.Less(t, warmed.Bytes(), int64(64<<10))

			want := len(slices.DeleteFunc(slices.Clone(c.rows), func(r row) bool { return r.t > c.at }))
			for _, tail := range []signal.Tail{trimmed, warmed} {
				count, err := evaluate(t.Context(), onePiece{tail: tail, blocks: sink.Blocks}, `sum(count_over_time(m{job="api"}[1h]))`, c.at)
				require.NoError(t, err)
				assert.EqualValues(t, want, count)
				value, err := evaluate(t.Context(), onePiece{tail: tail}, `m{job="web"}`, epoch)
				require.NoError(t, err)
				assert.EqualValues(t, 7, value, "other jobs need no blocks")
			}
		})
	}
}

func TestSheddingGivesUpTheNearFutureAndLosesNothing(t *testing.T) {
	now := int64(epoch)
	chunks := writeOf(t, tenant, nil, scrape(epoch+hour, 0, 5000)...).Chunks
	sig := newAt(&now)
	var sink signaltest.Sink
	require.NoError(t, sig.Flush(t.Context(), keys.All, chunks, &sink))
	tail := sig.NewTail(keys.All, nil)
	require.NoError(t, tail.Add(0, chunks))
	tail.Trim(t.Context(), signaltest.CompactedBelow(1))
	require.Positive(t, tail.Bytes())
	tail.(signal.Warmer).Shed(t.Context())
	assert.Zero(t, tail.Bytes())
	now += hour
	tail.Trim(t.Context(), signaltest.CompactedBelow(1))
	count, err := evaluate(t.Context(), onePiece{tail: tail, blocks: sink.Blocks}, "count(m)", now)
	require.NoError(t, err)
	assert.EqualValues(t, 5000, count)
}

func TestALongLogLosesNothingThatIsAddedWhileItIsTrimmed(t *testing.T) {
	const each = 70_000 // over a megabyte of log
	sig := atEpoch()
	tail := sig.NewTail(keys.All, nil)
	var chunks [][]signal.Chunk
	add := func(samples int) {
		commit := len(chunks)
		chunks = append(chunks, build(t, func(b *chunk.Builder) {
			b.Series(labels.FromStrings("__name__", "m", "i", strconv.Itoa(commit)))
			for i := range samples {
				b.Float(epoch-int64(i), float64(commit))
			}
		}).Chunks)
		require.NoError(t, tail.Add(signal.Ref(commit), chunks[commit]))
	}
	add(each)
	add(each)
	add(10)
	var once sync.Once
	tail.Trim(t.Context(), func(commit signal.Ref) signal.Fate {
		once.Do(func() {
			add(each)
			add(each)
		})
		if commit == 1 {
			return signal.Live
		}
		return signal.Void
	})
	sum, err := evaluate(t.Context(), onePiece{tail: tail}, "sum(sum_over_time(m[1h]))", epoch)
	require.NoError(t, err)
	assert.EqualValues(t, (1+3+4)*each, sum)
	tail.Trim(t.Context(), func(signal.Ref) signal.Fate { return signal.Void })
	assert.Zero(t, tail.Bytes())
}

func TestATailCountsLongTextsAsSoonAsItHoldsThem(t *testing.T) {
	for _, label := range []string{"__name__", "job", "other"} {
		w := build(t, func(b *chunk.Builder) {
			for range 1000 {
				b.Series(labels.FromMap(map[string]string{"__name__": "m", label: strings.Repeat(rand.Text(), 400)}))
				b.Float(epoch, 1)
			}
		})
		tail := atEpoch().NewTail(keys.All, nil)
		require.NoError(t, tail.Add(0, w.Chunks))
		assert.InDelta(t, 12e6, tail.Bytes(), 2e6, label)
		tail.Trim(t.Context(), signaltest.CompactedBelow(1))
		assert.InDelta(t, 12e6, tail.Bytes(), 2e6, label)
	}
}
