package node

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/block"
)

// useDisk gives the cache of blocks the node's directory, if it has one.
func (n *Node) useDisk(cache *block.Cache) {
	disk := &block.Disk{
		Dir: n.cfg.CacheDir, MaxBytes: n.cfg.CacheBytes, Log: n.cfg.Log,
		Changed: n.catalog.Changed, Served: n.servedBlocks, Live: n.liveBlock,
	}
	if disk.Dir != "" {
		cache.UseDisk(disk)
	}
	metrics := promauto.With(n.cfg.Registerer)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "pail_disk_cache_bytes", Help: "Size of the copies of blocks in --cache-dir."},
		func() float64 { return float64(disk.Bytes()) })
	metrics.NewCounterFunc(prometheus.CounterOpts{Name: "pail_disk_cache_rejects_total", Help: "Copies in --cache-dir that a read found missing or damaged."},
		func() float64 { return float64(disk.Rejects()) })
}

// servedBlocks returns those of the shards that this node has a replica of.
func (n *Node) servedBlocks() (served []block.Meta) {
	cp := n.catalog.Current()
	var owned [signal.Kinds][]keys.Range
	for kind := range signal.Kinds {
		for _, s := range cp.ShardsIn(kind, keys.All) {
			if n.cluster.Owns(kind, s) {
				owned[kind] = append(owned[kind], s.Keys)
			}
		}
	}
	for b := range cp.Blocks() {
		if slices.ContainsFunc(owned[b.Kind], b.Keys.Overlaps) {
			served = append(served, b.Meta)
		}
	}
	return served
}

func (n *Node) liveBlock(id block.ID) (block.Meta, bool) {
	if b := n.catalog.Current().Block(id); b != nil {
		return b.Meta, true
	}
	return block.Meta{}, false
}
