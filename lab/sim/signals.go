package sim

import (
	"context"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"pail/internal/api"
	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/signal"
)

const (
	// piece is how long the signals work between two chances to give way.
	piece = 5 * time.Millisecond
	// coldPenalty multiplies the cost of a scan that reads blocks in place of the cache.
	coldPenalty = 10
	// A cache is warmed in warmSteps, the newest rows first. Rules need only the recentSteps.
	warmSteps   = 10
	recentSteps = 4
)

// work spends CPU time in pieces, as a long scan, flush or merge does.
func (h *Host) work(ctx context.Context, total time.Duration) error {
	for ; total > 0; total -= piece {
		if err := sched.Yield(ctx); err != nil {
			return err
		}
		h.cpu.spend(min(total, piece))
	}
	return nil
}

// workOnAllCores is work that fans out.
func (h *Host) workOnAllCores(ctx context.Context, total time.Duration) error {
	parts := slices.Repeat([]time.Duration{total / time.Duration(h.Cores)}, h.Cores)
	return round.Each(ctx, parts, len(parts), h.work)
}

// costlyDecoder is a node.Config.WrapDecoder.
func (h *Host) costlyDecoder(decode api.Decoder) api.Decoder {
	return func(src signal.Source, header http.Header, body []byte) (signal.Write, error) {
		h.cpu.spend(h.Costs.Decode)
		return decode(src, header, body)
	}
}

// unawareDecoder is a node.Config.WrapDecoder.
func unawareDecoder(decode api.Decoder) api.Decoder {
	return func(src signal.Source, header http.Header, body []byte) (signal.Write, error) {
		src.Deletions = nil
		return decode(src, header, body)
	}
}

// costlySignals is a node.Config.WrapSignals.
func (h *Host) costlySignals(set signal.Set) signal.Set {
	for kind, inner := range set {
		costly := costlySignal{Signal: inner, host: h, scan: h.Costs.ShortScan}
		if signal.Kind(kind) == signal.Logs {
			costly.scan = h.Costs.LongScan
		}
		set[kind] = costly
		if digester, ok := inner.(signal.Digester); ok {
			set[kind] = costlyDigester{costly, digester}
		}
		if thinner, ok := inner.(signal.Thinner); ok {
			set[kind] = costlyThinner{costly, thinner}
		}
	}
	return set
}

// costlySignal does the real work, and takes the time that the rows stand for.
type costlySignal struct {
	signal.Signal
	host *Host
	scan time.Duration
}

func (s costlySignal) rows(chunks []signal.Chunk) (total time.Duration) {
	for _, c := range chunks {
		n, _ := s.Count(c) // the real work reports a chunk that cannot be read
		total += time.Duration(n)
	}
	return total
}

func (s costlySignal) Flush(ctx context.Context, r keys.Range, chunks []signal.Chunk, out signal.BlockSink) error {
	if err := s.host.workOnAllCores(ctx, s.rows(chunks)*s.host.Costs.Flush); err != nil {
		return err
	}
	return s.Signal.Flush(ctx, r, chunks, out)
}

func (s costlySignal) payForMerge(ctx context.Context, inputs []signal.Block) error {
	var rows int64
	for _, b := range inputs {
		rows += b.Contents().Rows
	}
	return s.host.work(ctx, time.Duration(rows)*s.host.Costs.Merge)
}

func (s costlySignal) Merge(ctx context.Context, inputs []signal.Block, horizon func(string) int64, out signal.BlockSink) error {
	if err := s.payForMerge(ctx, inputs); err != nil {
		return err
	}
	return s.Signal.Merge(ctx, inputs, horizon, out)
}

func (s costlySignal) NewTail(r keys.Range, compacted []signal.Block) signal.Tail {
	tail := &costlyTail{Tail: s.Signal.NewTail(r, compacted), keys: r, signal: s}
	warmer, ok := tail.Tail.(signal.Learner)
	if !ok {
		return tail
	}
	costly := &costlyWarmer{costlyTail: tail, Learner: warmer}
	if len(compacted) > 0 {
		tail.cold.Store(true)
		costly.step = times(s.host.Costs.Warm/warmSteps, float64(r.Hi-r.Lo)/math.MaxUint64)
	}
	return costly
}

type costlyDigester struct {
	costlySignal
	inner signal.Digester
}

func (d costlyDigester) MergeBeside(ctx context.Context, settled, inputs []signal.Block, horizon func(string) int64, out signal.BlockSink) error {
	if err := d.payForMerge(ctx, inputs); err != nil {
		return err
	}
	return d.inner.MergeBeside(ctx, settled, inputs, horizon, out)
}

type costlyTail struct {
	signal.Tail
	keys   keys.Range
	signal costlySignal
	cold   atomic.Bool
}

func (t *costlyTail) Add(commit signal.Ref, chunks []signal.Chunk) error {
	host := t.signal.host
	cost := t.signal.rows(chunks) * host.Costs.Add
	for i, c := range chunks {
		if own := c.Keys.Clip(t.keys); host.Costs.Skip > 0 && own != c.Keys {
			outside := 1 - float64(own.Hi-own.Lo)/float64(c.Keys.Hi-c.Keys.Lo)
			cost -= times(t.signal.rows(chunks[i:i+1])*(host.Costs.Add-host.Costs.Skip), outside)
		}
	}
	host.cpu.spend(cost)
	return t.Tail.Add(commit, chunks)
}

// Size implements signal.Sizer, as the real tail may.
func (t *costlyTail) Size(c signal.Chunk) int {
	if sizer, ok := t.Tail.(signal.Sizer); ok {
		return sizer.Size(c)
	}
	return len(c.Data)
}

func (t *costlyTail) Scan(ctx context.Context, v signal.View, request []byte) ([]byte, error) {
	cost := t.signal.scan
	if t.cold.Load() {
		cost *= coldPenalty
	}
	if err := t.signal.host.work(ctx, cost); err != nil {
		return nil, err
	}
	v.Warming = false // the real warming begins only when the model's has ended
	return t.Tail.Scan(ctx, v, request)
}

// costlyWarmer pays as if the store held the whole span of the cache, however young it is.
// Like the real one, it goes on where it was after a failure.
type costlyWarmer struct {
	*costlyTail
	signal.Learner
	step time.Duration
	paid int // steps
}

func (w *costlyWarmer) Warm(ctx context.Context, blocks []signal.Block) error {
	for ; w.paid < warmSteps; w.paid++ {
		if err := w.signal.host.workOnAllCores(ctx, w.step); err != nil {
			return err
		}
		if w.paid+1 >= recentSteps {
			w.cold.Store(false)
		}
	}
	return w.Learner.Warm(ctx, blocks)
}

type costlyThinner struct {
	costlySignal
	signal.Thinner
}

func (s costlyThinner) Thin(ctx context.Context, b signal.Block, horizons signal.Horizons, out signal.BlockSink) error {
	if err := s.payForMerge(ctx, []signal.Block{b}); err != nil {
		return err
	}
	return s.Thinner.Thin(ctx, b, horizons, out)
}
