package inspect

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pail/internal/signal"
	"pail/internal/store/catalog"
)

var (
	checkpointAge  = prometheus.NewDesc("pail_checkpoint_age_seconds", "Since a checkpoint last took in the lanes' new records, as far as this node has read.", nil, nil)
	backlogEpochs  = prometheus.NewDesc("pail_compaction_backlog_epochs", "Epochs that some shard has not flushed. Past 1,800, writes to that shard are refused.", nil, nil)
	clockJump      = prometheus.NewDesc("pail_unaccepted_clock_jump_seconds", "A jump of the clocks of over a day, for which no row expires until an operator accepts it, or 0.", nil, nil)
	holes          = prometheus.NewDesc("pail_holes", "Commits whose damaged segments flushes have had to leave out, counted for each signal.", nil, nil)
	members        = prometheus.NewDesc("pail_members", "Nodes in the roster that have a role.", []string{"role"}, nil)
	shards         = prometheus.NewDesc("pail_shards", "Shards in the checkpoint.", []string{"signal"}, nil)
	unservedShards = prometheus.NewDesc("pail_unserved_shards", "Shards whose tail no node says that it holds.", []string{"signal"}, nil)
	liveBlocks     = prometheus.NewDesc("pail_blocks", "Live blocks.", []string{"signal"}, nil)
	blockBytes     = prometheus.NewDesc("pail_block_bytes", "Size of the live blocks.", []string{"signal"}, nil)
)

// Gauges is a prometheus.Collector of a node's checkpoint and roster.
// They describe the whole store, so every node reports about the same.
type Gauges struct {
	Checkpoint func() *catalog.Checkpoint
	Roster     func() *catalog.Roster
}

// Describe implements prometheus.Collector.
func (g Gauges) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(g, out) }

// Collect implements prometheus.Collector.
func (g Gauges) Collect(out chan<- prometheus.Metric) {
	cp := g.Checkpoint()
	roster := g.Roster()
	gauge := func(desc *prometheus.Desc, value float64, labels ...string) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, labels...)
	}
	gauge(checkpointAge, max(time.Since(cp.Surveyed()).Seconds(), 0))
	gauge(backlogEpochs, float64(cp.Epoch-cp.LowWatermark()))
	gauge(clockJump, cp.UnacceptedJump().Seconds())
	gauge(holes, float64(len(cp.Holes)))
	gauge(members, count(roster.Members, func(m catalog.Member) bool { return m.Ingest }), "ingest")
	gauge(members, count(roster.Members, func(m catalog.Member) bool { return m.Query }), "query")
	totals := blockTotals(cp)
	for kind := range signal.Kinds {
		gauge(shards, float64(len(cp.Shards[kind])), kind.String())
		gauge(unservedShards, unserved(cp, roster, kind), kind.String())
		gauge(liveBlocks, float64(totals[kind].Blocks), kind.String())
		gauge(blockBytes, float64(totals[kind].Bytes), kind.String())
	}
}

func unserved(cp *catalog.Checkpoint, roster *catalog.Roster, kind signal.Kind) float64 {
	return count(cp.Shards[kind], func(s catalog.Shard) bool { return len(roster.Replicas(kind, s.Keys).Serving) == 0 })
}

func count[T any](all []T, counts func(T) bool) (n float64) {
	for _, one := range all {
		if counts(one) {
			n++
		}
	}
	return n
}
