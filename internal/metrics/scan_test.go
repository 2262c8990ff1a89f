package metrics

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/chunk"
	"pail/internal/metrics/query"
	"pail/internal/metrics/series"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

const podLife = 1000 // minutes

// writePods writes pods that begin a minute apart, and whose values do not compress. The last one ends at the epoch.
func writePods(b *chunk.Builder, pods int, more ...string) {
	for pod := range pods {
		random := rand.New(rand.NewPCG(uint64(pod), 1))
		b.Series(labels.FromStrings(append([]string{"__name__", "m", "job", "api", "pod", fmt.Sprintf("%04d", pod), "team", fmt.Sprint(pod % 7)}, more...)...))
		for age := range podLife {
			b.Float(epoch-int64(pods-1-pod+age)*minute, float64(random.IntN(1<<30)))
		}
	}
}

func podsBench(t *testing.T, cuts keys.Cuts, fill func(*chunk.Builder)) *bench {
	b := newBench(t, cuts)
	_, err := b.Commit(build(t, fill))
	require.NoError(t, err)
	b.compact()
	require.NoError(t, b.Merge(t.Context(), forever))
	return b
}

func (b *bench) forget() {
	for _, block := range b.Blocks() {
		block.(*signaltest.Block).Forget()
	}
	b.blockReads()
}

func TestOnePodAndAListingReadLittleOfABlock(t *testing.T) {
	t.Parallel()
	const pods = 1200
	b := podsBench(t, nil, func(b *chunk.Builder) { writePods(b, pods) })
	b.forget()
	count, err := evaluate(t.Context(), b.Scanner(tenant), `count_over_time(m{pod="0700"}[1w])`, epoch)
	require.NoError(t, err)
	require.EqualValues(t, podLife, count)
	_, read := b.blockReads()
	require.Less(t, read, int64(150<<10), "of %d", b.Blocks()[0].Size())

	for _, c := range []struct {
		from, to int64
		pods     int
		reads    int64 // the footer takes two, and the head two
	}{
		{epoch - 9000*minute, epoch, pods, 4},
		{epoch - 100*minute, epoch, 101, 4},
		{epoch - 9000*minute, epoch - 2000*minute, 199, 4},
		{epoch - 500*minute, epoch - 500*minute, 501, 20},
		{epoch - 500*minute + 1, epoch - 499*minute - 1, 0, 20},
	} {
		b.forget()
		values, err := clientOf(b.Store, tenant).LabelValues(t.Context(), query.Match{MinTime: c.from, MaxTime: c.to}, "pod")
		require.NoError(t, err)
		require.Len(t, values, c.pods)
		reads, _ := b.blockReads()
		require.LessOrEqual(t, reads, c.reads)
	}

	block := b.Blocks()[0].(*signaltest.Block)
	_, err = New(hasher).Verify(t.Context(), block)
	require.NoError(t, err)
	rows := make([]parquet.Row, pods+1)
	reader := parquet.NewReader(bytes.NewReader(block.Data))
	total := 0
	for err == nil {
		var n int
		n, err = reader.ReadRows(rows)
		total += n
	}
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, pods, total)
}

func TestAHeadListsOnlyItsTenantAndMayLeaveALabelToTheRows(t *testing.T) {
	t.Parallel()
	b := newBench(t, nil)
	for _, name := range []string{"!", tenant, "~"} {
		rows := scrape(epoch-200*minute, 0, 2000)
		for i := range rows {
			rows[i].labels = labels.NewBuilder(rows[i].labels).Set(name, fmt.Sprint(i, strings.Repeat("x", 3500))).Set("__replica__", "a").Labels()
		}
		_, err := b.Commit(writeOf(t, name, nil, rows...))
		require.NoError(t, err)
	}
	b.compact()
	require.NoError(t, b.Merge(t.Context(), forever))
	c, all := clientOf(b.Store, tenant), query.Match{MaxTime: epoch}
	names, err := c.LabelNames(t.Context(), all)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"__name__", "i", "job", tenant}, names)
	for label, count := range map[string]int{tenant: 2000, "i": 2000, "__name__": 1, "job": 1, "__replica__": 1, "~": 0} {
		values, err := c.LabelValues(t.Context(), all, label)
		require.NoError(t, err)
		require.Len(t, values, count, label)
	}
}

// The engine is given the series by one worker, whose answers the other tests check.
func TestManyWorkersAndLittleMemoryChangeNoAnswer(t *testing.T) {
	t.Parallel()
	for name, replicas := range map[string][]string{"one sender": {""}, "a pair": {"a", "b"}} {
		b := podsBench(t, cutsWithin(uint64(len(replicas)), "api"), func(b *chunk.Builder) {
			for _, replica := range replicas {
				writePods(b, 400, "__replica__", replica)
			}
		})
		ask := func(text string, cores int, memory int64) query.Result {
			statement, err := query.Parse(query.Query{Text: text, Start: epoch - 1400*minute, End: epoch, Step: 70 * minute})
			require.NoError(t, err)
			result, err := clientOf(b.Store, tenant).Evaluate(sched.New(sched.Config{Cores: cores, Memory: memory}).Context(t.Context()), statement)
			require.NoError(t, err, text)
			return result
		}
		for _, text := range []string{
			"sum by (team) (sum_over_time(m[2h]))", "topk by (team) (3, m)", "bottomk(5, count_over_time(m[1h]))",
			"m / on (team) group_left max by (team) (m)", "max_over_time(count by (pod) (m > 5e8)[1h:1m])", "m > 9e8 or -m",
		} {
			want := ask(fmt.Sprintf(`label_replace(%s, "none", "", "", "")`, text), 1, 1<<30)
			for _, memory := range []int64{1 << 30, 1 << 20} {
				b.forget()
				requireSamePoints(t, want.Value, ask(text, 6, memory).Value, query.Query{Text: name + ": " + text})
			}
		}
	}
}

func TestJoinsAndSubqueriesOfShortLivesNeedLittleMemory(t *testing.T) {
	t.Parallel()
	const pods, steps = 5000, 5000
	b := podsBench(t, cutsWithin(2, "api"), func(b *chunk.Builder) {
		for pod := range pods {
			for _, name := range []string{"m", "pod_info"} {
				b.Series(labels.FromStrings("__name__", name, "job", "api", "pod", fmt.Sprint(pod), name, fmt.Sprint(pod%3)))
				b.Float(epoch-int64(pod)*minute, float64(pod))
			}
		}
	})
	for _, text := range []string{
		"topk(10, sum by (pod) (m))", "sum by (pod_info) (m * on (pod) group_left (pod_info) pod_info)", "max(max_over_time(sum by (pod) (m)[1h:1m]))",
	} {
		q := query.Query{Text: text, Start: epoch - steps*minute, End: epoch, Step: minute}
		require.NoError(t, b.run(t.Context(), &frontEnd{Scanner: b.Scanner(tenant)}, q), text)
	}
}

func TestABackfillThatIsSentAgainIsReadInLittleMemory(t *testing.T) {
	t.Parallel()
	const pods = 500
	sig, sink := newAt(new(int64(epoch))), new(signaltest.Sink)
	chunks := build(t, func(b *chunk.Builder) { writePods(b, pods) }).Chunks
	require.NoError(t, sig.Flush(t.Context(), keys.All, chunks, sink))
	tail := sig.NewTail(keys.All, sink.Blocks).(*shard)
	require.NoError(t, tail.Add(0, chunks))
	var memory frontEnd
	view := signal.View{
		Tenant: tenant, Keys: keys.All, Visible: func(signal.Ref) bool { return true },
		Blocks: onePiece{blocks: sink.Blocks}.blocksIn, Charge: memory.Charge, Borrow: func(int64) error { return nil },
	}
	points := 0
	require.NoError(t, tail.scan(t.Context(), view, &series.Filter{Selector: series.Selector{MaxTime: epoch}}, func(_ context.Context, _ int, batch series.Batch) error {
		return batch(func(s *series.Series) error {
			points += s.Len()
			return nil
		})
	}))
	require.Equal(t, pods*podLife, points)
	require.Zero(t, memory.used.Load())
}

func TestAnInstantQueryOfVeryManySeriesIsLeftToTheEngineIfThatNeedsLessMemory(t *testing.T) {
	t.Parallel()
	b := newBench(t, cutsWithin(2, "api"))
	b.write(scrape(epoch, 0, 100_000))
	for _, text := range []string{"count(m * m)", "count(topk by (i) (1, m))"} {
		count, err := evaluate(t.Context(), &frontEnd{Scanner: b.Scanner(tenant)}, text, epoch)
		require.NoError(t, err, text)
		require.EqualValues(t, 100_000, count)
	}
}

// masked is a tail whose views have a deletion.
type masked struct {
	signal.Tail
	deleted signal.Hidden
}

func (m masked) Scan(ctx context.Context, v signal.View, request []byte) ([]byte, error) {
	v.Deleted = []signal.Hidden{m.deleted}
	v.Keys = hasher.Service(tenant, "api")
	return m.Tail.Scan(ctx, v, request)
}

func TestAPieceDoesNotListWhatIsDeletedFromABlockThatItShares(t *testing.T) {
	b := podsBench(t, nil, func(b *chunk.Builder) {
		for _, r := range append(scrape(0, 0, 2000), row{labels: labels.FromStrings("__name__", "logins", "job", "accounts")}) {
			b.Series(r.labels)
			b.Float(epoch-200*minute, 1)
		}
	})
	d := signal.Deletion{Tenant: tenant, Kind: signal.Metrics, Selectors: []string{`{job="accounts"}`}, Keys: hasher.Service(tenant, "accounts"), End: math.MaxInt64}
	tail := masked{atEpoch().NewTail(keys.All, b.Blocks()), signal.Hidden{Deletion: d, InBlocks: true}}
	c := query.Client{Scanner: onePiece{tail: tail, blocks: b.Blocks()}, Hasher: hasher, Tenant: tenant}
	jobs, err := c.LabelValues(t.Context(), query.Match{MaxTime: epoch}, "job")
	require.NoError(t, err)
	require.Equal(t, []string{"api"}, jobs)
}

func TestADeletionChoosesAScopeAsAQueryDoes(t *testing.T) {
	written := writeOf(t, tenant, nil, append(sourceless(long, epoch, epoch, "otel_scope_name", "http", "by", "scrape"), sourceless(long, epoch, epoch, "otel_scope_name", "sql")...)...)
	b := benchOf(t, []signal.Write{written}, process{"a", "http"}.counting(t, long, epoch, epoch), process{"a", "grpc"}.counting(t, long, epoch, epoch))
	b.compact()
	sig := atEpoch()
	d := signal.Deletion{Tenant: tenant, Kind: signal.Metrics, Selectors: []string{`jobs_total{otel_scope_name!="http"}`}, End: math.MaxInt64}
	_, err := sig.Reach(t.Context(), hasher, d)
	require.ErrorContains(t, err, "no scope")
	d.Selectors = []string{`jobs_total{otel_scope_name="http"}`}
	d.Keys, err = sig.Reach(t.Context(), hasher, d)
	require.NoError(t, err)
	var purged signaltest.Sink
	for _, block := range b.Blocks() {
		require.NoError(t, sig.Purge(t.Context(), block, []signal.Deletion{d}, &purged))
	}
	for _, piece := range []onePiece{
		{tail: masked{sig.NewTail(keys.All, b.Blocks()), signal.Hidden{Deletion: d, InBlocks: true}}, blocks: b.Blocks()},
		{tail: sig.NewTail(keys.All, purged.Blocks), blocks: purged.Blocks},
	} {
		for scopes, want := range map[string]float64{"http": 0, "grpc|sql": 2} {
			got, err := evaluate(t.Context(), piece, fmt.Sprintf("count(jobs_total{otel_scope_name=~%q})", scopes), epoch)
			require.NoError(t, err)
			require.Equal(t, want, got, scopes)
		}
	}
}
