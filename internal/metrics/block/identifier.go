package block

import (
	"cmp"

	"pail/internal/base/keys"
	"pail/internal/metrics/series"
)

// identifier finds the ids of series that come in the order of a block's rows. It hashes only the pairs in which one differs from the last.
type identifier struct {
	keyer
	splitter series.Splitter
	// The splitter looks back at one of the sets while the other takes the next.
	sets   [2][]byte
	seed   uint64 // of the hashes
	hashes []pairHash
}

// pairHash is what a pair adds to a series.StrandID.
type pairHash struct {
	sum, mark uint64
	rest      uint32
}

// identify returns the keys of a series' job, and its series.StrandIDOf.
func (d *identifier) identify(f *series.Family, set []byte) (jobKeys keys.Range, id series.StrandID) {
	jobKeys = d.keysOf(f)
	if d.seed != d.keyer.seed {
		d.seed = d.keyer.seed
		d.splitter.Reset()
	}
	d.sets[0], d.sets[1] = append(d.sets[1][:0], set...), d.sets[0]
	count := d.splitter.Next(d.sets[0], func(place int, p series.Pair) {
		h := pairHash{sum: p.Hash(d.seed), rest: p.Rest(d.seed)}
		if p.IsSource() {
			h.sum, h.mark = 0, series.Mark(h.sum)
		}
		if place == len(d.hashes) {
			d.hashes = append(d.hashes, h)
		}
		d.hashes[place] = h
	})
	var all pairHash
	for _, h := range d.hashes[:count] {
		all = pairHash{all.sum + h.sum, cmp.Or(h.mark, all.mark), all.rest ^ h.rest}
	}
	return jobKeys, series.StrandID{ID: series.IDOfSum(all.sum, d.seed) ^ all.mark, Rest: all.rest}
}
