package logs

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/logs/block"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

// thinning has horizons that go by labels. Its merges ignore them until it is due.
type thinning struct {
	hookedSignal
	sizes    block.Sizes
	horizons signal.Horizons
	due      bool
}

func (d *thinning) Flush(ctx context.Context, r keys.Range, chunks []signal.Chunk, out signal.BlockSink) error {
	return d.logs.Flush(block.WithSizes(ctx, d.sizes), r, chunks, out)
}

func (d *thinning) Merge(ctx context.Context, inputs []signal.Block, horizon func(string) int64, out signal.BlockSink) (err error) {
	ctx = block.WithSizes(ctx, d.sizes)
	if !d.due {
		return d.logs.Merge(ctx, inputs, horizon, out)
	}
	for i := 0; i < len(inputs) && err == nil; i++ {
		err = d.Thin(ctx, inputs[i], d.horizons, out)
	}
	return err
}

// A block stores the pods of a service as one stream, and a merge copies its full row groups unread.
func TestEachPodLosesJustTheLinesBeforeItsOwnHorizon(t *testing.T) {
	const seconds = 60
	for seed := range *sizeSeeds {
		random := rand.New(rand.NewPCG(seed, 63))
		s := &store{t: t}
		d := &thinning{hookedSignal: hookedSignal{store: s}, sizes: block.Sizes{Rows: 1 << random.IntN(7), SectionBytes: 1 << random.IntN(12)}}
		s.Store = signaltest.New(d, nil)

		var writes [][]line
		for second := range int64(seconds) {
			for range 3 {
				stream := map[string]string{"service_name": fmt.Sprint("s", random.IntN(5)/4), "k8s_pod_name": fmt.Sprint(random.IntN(4))}
				if random.IntN(8) == 0 {
					delete(stream, "k8s_pod_name")
				}
				var write []line
				for i := range 1 + random.Int64N(9) {
					write = append(write, line{stream, map[string]string{}, epoch + second*1e9 + i, fmt.Sprintf(`{"write":%d,"line":%d}`, len(writes), i)})
				}
				writes = append(writes, write)
				s.push("", write...)
			}
			s.push("", writes[random.IntN(len(writes))]...)
			if random.IntN(10) == 0 {
				s.flush()
			}
			if random.IntN(20) == 0 {
				s.merge()
			}
		}
		s.flush()

		kept, passed := slices.Concat(writes...), map[string]int64{} // how many seconds each pod of s0, and all of s1, has lost
		secondsOf := func(valueOf func(string) string) int64 {
			if valueOf("service_name") == "s1" {
				return passed["s1"]
			}
			return passed[valueOf("k8s_pod_name")]
		}
		d.horizons = func(string) signal.Horizon {
			return signal.Horizon{
				Latest: epoch/1e6 + 1000*slices.Max(slices.Collect(maps.Values(passed))),
				Of: func(_ context.Context, valueOf func(string) string) (int64, error) {
					return epoch/1e6 + 1000*secondsOf(valueOf), nil
				},
			}
		}
		for range 3 {
			for _, name := range []string{"0", "1", "2", "3", "", "s1"} {
				passed[name] += random.Int64N(2) * random.Int64N(seconds/2)
			}
			before := len(kept)
			kept = slices.DeleteFunc(kept, func(l line) bool { return l.time < epoch+1e9*secondsOf(labels.FromMap(l.stream).Get) })
			var previewed int64
			for _, b := range s.Blocks() {
				require.NoError(t, block.Expiring(t.Context(), b, d.horizons, func(c signal.Covered) { previewed += c.Rows }))
			}
			require.GreaterOrEqual(t, previewed, int64(before-len(kept)), "seed %d: the preview", seed)

			for _, d.due = range []bool{true, false} {
				s.merge()
				requireLines(t, kept, s.read("t", always()))
				for _, b := range s.Blocks() {
					_, err := New().Verify(t.Context(), b)
					require.NoError(t, err, "seed %d", seed)
				}
			}
		}
	}
}
