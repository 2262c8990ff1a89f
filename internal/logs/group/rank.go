package group

import (
	"cmp"
	"context"

	"github.com/zeebo/xxh3"

	"pail/internal/logs/derive"
	"pail/internal/logs/logql"
)

// Rank decides which copy of a group counts, for scans, flushes and merges alike. Copies may differ, and the best is, in this order:
//
//  1. the one with the most rows, since a purge may have cut another;
//  2. one that is not shipped, which an earlier release stored under another key;
//  3. the one with the most of what is no part of a write's id, which Row.Extra describes;
//  4. the one that arrived first.
type Rank struct {
	// Worth stands for the first three.
	Worth   uint32
	Arrival int64
}

const (
	extraBits = 19
	// letters is more than a level is worth.
	letters = 32
)

// Compare puts the better copy first.
func (r Rank) Compare(o Rank) int {
	return cmp.Or(cmp.Compare(o.Worth, r.Worth), cmp.Compare(r.Arrival, o.Arrival))
}

// Rows returns how many the copy has.
func (r Rank) Rows() int { return int(r.Worth >> (extraBits + 1)) }

// Worth is that of the group's Rank, as far as the header tells.
func (h *Header) Worth() uint32 {
	worth := uint32(h.Rows) << 1
	if !h.IsShipped() {
		worth++
	}
	return worth << extraBits
}

var wholeRows = &logql.Selection{Lines: true, AllMetadata: true, Ordered: true}

// RankOf ranks a copy by all its rows.
func RankOf(id ID, b *logql.Batch) Rank { return RankWithin(wholeRows, id, b) }

// RankWithin ranks a copy by what a scan is sure to read of it, wherever it lies.
func RankWithin(sel *logql.Selection, id ID, b *logql.Batch) (r Rank) {
	h := Header{ID: id}
	var extra uint32
	for row := range b.Times {
		if sel.MeetsHints(b, row) {
			h.Rows++
			extra += worthOfExtra(sel, b.Metadata(row))
		}
	}
	if h.Rows > 0 {
		extra += worthOfExtra(sel, b.Shared)
	}
	if sel.Ordered {
		r.Arrival = b.Arrival()
	}
	r.Worth = h.Worth() + min(extra, 1<<extraBits-1)
	return r
}

// RankBeside is RankWithin, but counts no row that some erasers cover.
//
// Blocks are purged one by one. Until all are, a copy that has yet to lose the rows of a standing deletion may be larger than
// one that has lost them, and yet lack the rows of a deletion that was lifted. The erasers do not see the extras,
// or a copy would gain by lacking the name that a deletion goes by.
func RankBeside(ctx context.Context, erasers logql.Erasers, sel *logql.Selection, id ID, b *logql.Batch) (Rank, error) {
	const ofExtras = 1<<extraBits - 1
	shown, err := erasers.Spare(ctx, cmp.Or(WithoutExtras(b), b))
	if err != nil {
		return Rank{}, err
	}
	r := RankWithin(sel, id, b)
	r.Worth = RankWithin(sel, id, shown).Worth&^ofExtras | r.Worth&ofExtras
	return r, nil
}

// worthOfExtra grows with each name that a copy may lack, and is different for each level.
func worthOfExtra(sel *logql.Selection, pairs []logql.Pair) (worth uint32) {
	var level byte
	for _, p := range pairs {
		if string(p.Name) == derive.LevelName && len(p.Value) > 0 && sel.Needs(derive.LevelName) {
			level = p.Value[0] % letters
		} else if mayBeExtra(p.Name) && sel.Needs(string(p.Name)) {
			worth += letters
		}
	}
	return worth + uint32(level)
}

// HashOfLevels stands for those of the rows that a scan is sure to read.
func HashOfLevels(sel *logql.Selection, b *logql.Batch) (sum uint64) {
	for row, time := range b.Times {
		if sel.MeetsHints(b, row) {
			sum += xxh3.HashSeed([]byte{byte(worthOfExtra(sel, b.Metadata(row)) % letters)}, scatter(time))
		}
	}
	return sum
}
