package metrics

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/lab/fleet"
)

// BenchmarkASplitService takes one service of a million series, in eight shards, through its first scrape and then through whole flushes.
// A section of a chunk then has about one series, and the tails are larger than the processor's cache.
func BenchmarkASplitService(b *testing.B) {
	const shards, scrapeSeconds, roundsInFlush = 8, 15, 2
	f := fleet.New(fleet.Config{Scale: 0.02, Seed: 1, Start: time.UnixMilli(epoch), Largest: 0.9})
	send := func(second int) (bodies [][]byte) {
		for host := range f.Hosts() {
			body, _ := f.Append(nil, fleet.Write{Signal: fleet.Metrics, Host: host, Second: second})
			bodies = append(bodies, body)
		}
		return bodies
	}
	p := newWritePath(evenCuts(b, send(0), shards))
	p.spent = map[string]time.Duration{}
	samples, second := map[string]int{}, 0
	unflushed := make([][]signal.Chunk, shards)
	scrape := func(stage string) {
		before := p.samples
		for range scrapeSeconds {
			commit := make([][]signal.Chunk, shards)
			for _, c := range p.decode(b, send(second)) {
				shard := p.cuts.Piece(c.Keys.Lo)
				commit[shard], unflushed[shard] = append(commit[shard], c), append(unflushed[shard], c)
			}
			p.timed(stage, func() {
				for shard, tail := range p.tails {
					require.NoError(b, tail.Add(signal.Ref(second), commit[shard]))
				}
			})
			second++
		}
		samples[stage] += p.samples - before
	}
	scrape("create")
	for b.Loop() {
		for range roundsInFlush {
			scrape("add")
		}
		for shard, tail := range p.tails {
			p.timed("flush", func() {
				require.NoError(b, p.sig.Flush(b.Context(), p.cuts.Range(shard), unflushed[shard], new(signaltest.Sink)))
			})
			p.timed("trim", func() { tail.Trim(b.Context(), func(signal.Ref) signal.Fate { return signal.Compacted }) })
			unflushed[shard] = nil
		}
	}
	for stage, spent := range p.spent {
		count, isOwn := samples[stage]
		if !isOwn {
			count = p.samples
		}
		b.ReportMetric(float64(spent)/float64(count), stage+"-ns")
	}
	b.ReportMetric(float64(p.bytes)/float64(p.samples), "B/sample")
	b.ReportMetric(0, "ns/op")
}
