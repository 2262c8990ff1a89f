package shard

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"pail/internal/base/keys"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/store/commit"
)

const (
	// reportWindow is about how far back the averages of a report reach. It spans a few flushes.
	reportWindow = time.Minute
	// loadEpochs is how many of the newest epochs a load is measured over.
	loadEpochs = 5
	quantiles  = 32
	// fewBytes are a write or two, and say nothing of a rate.
	fewBytes = 16 << 10
	// The fewCommits largest say nothing of a rate either, and count only as much as the next.
	// A split is for ever, and costs every later read of all services one more scan.
	fewCommits = loadEpochs - 1
	// sampledChunks is about how many chunks the quantiles are estimated from.
	sampledChunks = 1024
)

// Report describes one replica.
type Report struct {
	Kind  signal.Kind
	Keys  keys.Range
	State State
	// Progress is how much of its loading it has done, from 0 to 1. One that has only fallen behind has done most of it.
	Progress float64
	// CPU is the cores that the replica's scans and commits have lately used, and ChoreCPU those of its flushes and merges.
	CPU, ChoreCPU float64
	// Refused is the share of its scans that it has lately refused, since its node was full.
	Refused float64
	// Memory is the bytes of its tail and its cached rows, averaged likewise.
	Memory int64
	// Load is the bytes written to the range in the newest few epochs, but for bursts. The
	// Quantiles, in order, are keys that each stand for an equal part of them.
	Load      int64
	Quantiles []uint64
}

// Part estimates the report on some of the keys.
func (r Report) Part(part keys.Range) Report {
	all := int64(max(len(r.Quantiles), 1))
	r.Keys = part
	r.Quantiles = slices.DeleteFunc(slices.Clone(r.Quantiles), func(key uint64) bool { return !part.Contains(key) })
	inside := int64(len(r.Quantiles))
	r.Load = r.Load * inside / all
	r.Memory = r.Memory * inside / all
	r.CPU *= float64(inside) / float64(all)
	r.ChoreCPU *= float64(inside) / float64(all)
	return r
}

// Reports describes this node's replicas.
func (s *Server) Reports() (reports []Report) {
	known := s.Known().Frontier
	for _, r := range s.all() {
		reports = append(reports, r.report(known))
	}
	return reports
}

// Meter counts the context's task, a merge, among the chores of the replica that has some keys.
func (s *Server) Meter(ctx context.Context, kind signal.Kind, span keys.Range) {
	if r := s.find(kind, keys.One(span.Lo)); r != nil {
		sched.TaskOf(ctx).Meter(&r.choreCPU)
	}
}

// usage is what a replica's last report said.
type usage struct {
	born, sampled   time.Time
	cpu, choreCPU   float64
	memory          float64
	scans, refusals float64 // a second
	epoch           uint64  // with which the load ends
	load            int64
	quantiles       []uint64
	// weights are those of the commits that were last measured, which the next measure mostly has too.
	weights map[commit.ID]float64
}

func (r *replica) report(known commit.Frontier) Report {
	r.measureLoad()
	r.mu.Lock()
	defer r.mu.Unlock()
	u := &r.usage
	if elapsed := time.Since(u.sampled); elapsed > 0 {
		// A moving average, or the plain mean while the replica is younger than that reaches back.
		window := float64(max(min(time.Since(u.born), reportWindow), elapsed))
		u.cpu += (float64(r.cpu.Swap(0)) - u.cpu*float64(elapsed)) / window
		u.choreCPU += (float64(r.choreCPU.Swap(0)) - u.choreCPU*float64(elapsed)) / window
		u.scans += (float64(r.scans.Swap(0))*float64(time.Second) - u.scans*float64(elapsed)) / window
		u.refusals += (float64(r.refusals.Swap(0))*float64(time.Second) - u.refusals*float64(elapsed)) / window
		u.memory += (float64(r.bytes.Load()) - u.memory) * float64(elapsed) / window
		u.sampled = time.Now()
	}
	return Report{
		Kind: r.kind, Keys: r.keys, State: r.State(), Progress: r.progress(known), CPU: u.cpu, ChoreCPU: u.choreCPU, Memory: int64(u.memory),
		Load: u.load, Quantiles: u.quantiles,
		Refused: u.refusals / max(u.scans, 1), // so that it fades when scans stop
	}
}

// progress goes by the share of the known commits that the tail has. A cache to warm counts as much again,
// and a tail that has once been loaded counts as half at least. r.mu must be held.
func (r *replica) progress(known commit.Frontier) float64 {
	if r.State() != Loading {
		return 1
	}
	has := len(r.commits.refs)
	done := float64(has) / float64(max(has+len(r.commits.missing(known, math.MaxInt)), 1))
	switch {
	case !isClosed(r.warmed) && r.hasLoaded():
		return 1. / 2
	case !isClosed(r.warmed):
		return done / 2
	case r.hasLoaded():
		return (1 + done) / 2
	}
	return done
}

// measureLoad measures the newest epochs, once for each, or until their commits have come. If the tail does not have them all,
// since it is behind or has just been flushed, what it has stands for the rest, and can only raise the last measure.
func (r *replica) measureLoad() {
	r.mu.Lock()
	v := r.current()
	epoch := v.cp.Epoch
	from := epoch - min(loadEpochs, epoch)
	if epoch == r.usage.epoch || epoch == 0 {
		r.mu.Unlock()
		return
	}
	whole := from >= v.low && len(r.commits.missing(v.cp.Frontier(epoch-1), 1)) == 0
	var commits [][]signal.Chunk
	var ids []commit.ID
	known := r.usage.weights
	var all, had int64
	for id := range v.cp.Frontier(epoch).Since(v.cp.Frontier(max(from, v.low))) {
		all++
		chunks, has := r.commits.chunks(id)
		if has {
			had++
		}
		if len(chunks) > 0 {
			commits = append(commits, chunks)
			ids = append(ids, id)
		}
	}
	r.mu.Unlock()

	weights := make([]float64, len(ids))
	byID := make(map[commit.ID]float64, len(ids))
	for i, id := range ids {
		if weights[i] = known[id]; weights[i] == 0 {
			weights[i] = weigh(commits[i], r.keys, r.sizeOf)
		}
		byID[id] = weights[i]
	}
	load, quantiles := distribution(commits, weights, r.keys, r.sizeOf)
	if load > fewBytes {
		load = load * loadEpochs / int64(epoch-from) // a new store has fewer
	}
	if len(commits) > fewCommits { // or the hotter a shard was, the less of that its replicas would see
		load = load * all / had
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.usage.weights = byID
	if had == all {
		r.usage.epoch = epoch
	}
	if whole || load > r.usage.load {
		r.usage.load = load
		r.usage.quantiles = quantiles
	}
}

func (r *replica) sizeOf(c signal.Chunk) int {
	if sizer, ok := r.tail.(signal.Sizer); ok {
		return sizer.Size(c)
	}
	return len(c.Data)
}

// weigh returns the bytes that some chunks have of some keys. It takes each chunk's to be spread evenly over its own.
func weigh(chunks []signal.Chunk, r keys.Range, size func(signal.Chunk) int) (bytes float64) {
	for _, c := range chunks {
		own := c.Keys.Clip(r)
		bytes += float64(size(c)) * (float64(own.Hi-own.Lo) + 1) / (float64(c.Keys.Hi-c.Keys.Lo) + 1)
	}
	return bytes
}

// distribution is given what each commit weighs, and looks only at a sample of the chunks.
func distribution(commits [][]signal.Chunk, sizes []float64, r keys.Range, size func(signal.Chunk) int) (bytes int64, cuts []uint64) {
	type point struct {
		key    uint64
		weight float64
		commit int
	}
	count := 0
	for _, chunks := range commits {
		count += len(chunks)
	}
	stride := count/sampledChunks + 1
	points := make([]point, 0, count/stride+1)
	i, before := 0, 0
	for n, chunks := range commits {
		for ; i < before+len(chunks); i += stride {
			sampled := chunks[i-before:][:1]
			own := sampled[0].Keys.Clip(r)
			key := own.Lo + (uint64(i)*0x9E3779B97F4A7C15)%max(own.Hi-own.Lo, 1)
			points = append(points, point{key, weigh(sampled, r, size), n})
		}
		before += len(chunks)
	}
	most := mostCounted(sizes)
	var total, sampled float64
	for _, size := range sizes {
		total += min(size, most)
	}
	for i, p := range points {
		points[i].weight *= most / max(sizes[p.commit], most)
		sampled += points[i].weight
	}
	slices.SortFunc(points, func(a, b point) int { return cmp.Compare(a.key, b.key) })
	var sum float64
	for _, p := range points {
		sum += p.weight
		for len(cuts) < quantiles && sum > sampled*(float64(len(cuts))+0.5)/quantiles {
			cuts = append(cuts, p.key)
		}
	}
	return int64(total), cuts
}

// mostCounted returns how much of any one commit counts toward a load, given the sizes of all.
func mostCounted(sizes []float64) float64 {
	if len(sizes) <= fewCommits {
		return fewBytes
	}
	return max(slices.Sorted(slices.Values(sizes))[len(sizes)-1-fewCommits], fewBytes)
}
