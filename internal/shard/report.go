package shard

import (
	"cmp"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/commit"
)

const (
	// loadEpochs is how many of the newest epochs a load is measured over.
	loadEpochs = 5
	quantiles  = 32
	// sampledChunks is about how many chunks the quantiles are estimated from.
	sampledChunks = 1024
)

// State is where a replica is in its life. It only ever moves forward.
type State uint8

// The states.
const (
	// Loading replicas have yet to catch up with the store. They answer a scan once they have its snapshot.
	Loading State = iota
	// Serving replicas have caught up, and follow the commits.
	Serving
	// Draining replicas are of keys that this node does not own. They follow the commits for as long as scans come.
	Draining
)

func (s State) String() string { return [...]string{"loading", "serving", "draining"}[s] }

// Report describes one replica.
type Report struct {
	Kind  signal.Kind
	Keys  keys.Range
	State State
	// CPU is the cores that the replica's scans, commits, flushes and merges have used, on average over about a minute.
	CPU, ChoreCPU float64
	// Memory is the bytes of its tail and its cached rows.
	Memory int64
	// Ready means that scans need not wait for the range to load.
	Ready bool
	// Load is the bytes written to the range in the newest few epochs. The
	// Quantiles, in order, are keys that each stand for an equal part of them.
	Load      int64
	Quantiles []uint64
}

// Part estimates the report on some of the keys.
func (r Report) Part(part keys.Range) Report {
	all := len(r.Quantiles)
	r.Keys, r.Quantiles = part, slices.DeleteFunc(slices.Clone(r.Quantiles), func(key uint64) bool { return !part.Contains(key) })
	share := float64(len(r.Quantiles)) / float64(max(all, 1))
	r.Load = r.Load * int64(len(r.Quantiles)) / int64(max(all, 1))
	r.CPU *= share
	r.Memory = int64(float64(r.Memory) * share)
	return r
}

// Reports describes the ranges that this node holds.
func (s *Server) Reports() (reports []Report) {
	for _, h := range s.all() {
		r := Report{Kind: h.kind, Keys: h.keys, Ready: h.caughtUp.Load() && h.warm.Load()}
		r.Memory = h.bytes.Load()
		if r.Ready {
			r.State = Serving
		}
		if h.caughtUp.Load() {
			r.Load, r.Quantiles = h.load()
		}
		reports = append(reports, r)
	}
	return reports
}

// load measures the newest epochs, or repeats the last measure if compaction
// has just taken some of them.
func (h *replica) load() (bytes int64, keys []uint64) {
	h.mu.Lock()
	v, was := h.current(), h.lastLoad
	h.mu.Unlock()
	if v.cp.Epoch < v.low+loadEpochs && (v.low > 0 || v.cp.Epoch < 2) {
		return was.Load, was.Quantiles
	}
	from := v.cp.Epoch - min(loadEpochs, v.cp.Epoch)
	bytes, keys = distribution(h.chunksSince(v.cp.Frontier(from), v.cp.Frontier(v.cp.Epoch)), h.keys)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lastLoad = Report{Load: bytes, Quantiles: keys}
	return bytes, keys
}

// chunksSince returns the chunks that the tail has of the commits in to but not
// in from. Its cost follows those commits, and not the length of the tail.
func (h *replica) chunksSince(from, to commit.Frontier) (chunks []signal.Chunk) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, p := range to {
		for l, seq := h.lanes[p.Lane], from.At(p.Lane).Next; l != nil && seq < p.Next; seq++ {
			chunks = append(chunks, l.chunks[seq]...)
		}
	}
	return chunks
}

// distribution takes each chunk's bytes to be spread evenly over its keys.
func distribution(chunks []signal.Chunk, r keys.Range) (bytes int64, cuts []uint64) {
	type point struct {
		key    uint64
		weight float64
	}
	var points []point
	var total, sampled float64
	for i, c := range chunks {
		own := c.Keys.Clip(r)
		weight := float64(len(c.Data)) * (float64(own.Hi-own.Lo) + 1) / (float64(c.Keys.Hi-c.Keys.Lo) + 1)
		if total += weight; i%(len(chunks)/sampledChunks+1) == 0 {
			key := own.Lo + (uint64(i)*0x9E3779B97F4A7C15)%max(own.Hi-own.Lo, 1)
			points, sampled = append(points, point{key, weight}), sampled+weight
		}
	}
	slices.SortFunc(points, func(a, b point) int { return cmp.Compare(a.key, b.key) })
	var sum float64
	for _, p := range points {
		for sum += p.weight; len(cuts) < quantiles && sum > sampled*(float64(len(cuts))+0.5)/quantiles; {
			cuts = append(cuts, p.key)
		}
	}
	return int64(total), cuts
}
