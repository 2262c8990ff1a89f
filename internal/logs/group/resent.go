package group

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"pail/internal/logs/logql"
	"pail/internal/logs/logql/pipeline"
)

// A shipper that restarts sends its last lines again in other batches, whose groups have other ids. For such lines to
// meet in one shard, the low half of their group's key comes from its stream and not from its write, and ends in shippedMark.
// One other key in 65,536 ends so too. That is harmless, since lines are compared only if their whole keys are equal.
const shippedMark = 0x5e17

func shippedKey(stream []byte) uint64 { return xxh3.Hash(stream)&0xffff0000 | shippedMark }

// IsShipped reports whether other writes may have the group's lines, which then count once.
func (id ID) IsShipped() bool { return uint16(id.Key) == shippedMark }

// IsKeyedBy reports whether the key came from these labels, and not from a write.
func (id ID) IsKeyedBy(stream labels.Labels) bool {
	var pairs []byte
	stream.Range(func(l labels.Label) { pairs = AppendPair(pairs, []byte(l.Name), []byte(l.Value)) })
	return uint32(id.Key) == uint32(shippedKey(pairs))
}

// Write tells the groups of one write from those of another.
func (id ID) Write() uint32 { return uint32(id.Serial >> 32) }

// MayShareLines reports whether two groups are of different writes, and an equal line in both counts once.
func (id ID) MayShareLines(other ID) bool {
	return id.Key == other.Key && id.IsShipped() && id.Write() != other.Write()
}

// Fingerprints appends for each whole row of a shipped group a hash of its stream, time, line and metadata.
// It is zero for a row with a coarse time, whose equals may be real repeats.
// It is the same in a copy from before format 5, which lacks the row's originals.
func Fingerprints(dst []uint64, id ID, b *logql.Batch) []uint64 {
	return fingerprints(dst, b.Stream.Hash()^id.Key, b, IsCoarse)
}

// PrintsInGroup returns a hash for each whole row of a group, which is the same in a copy that lacks its extra names.
func PrintsInGroup(b *logql.Batch) []uint64 {
	return fingerprints(nil, 0, cmp.Or(WithoutExtras(b), b), func(int64) bool { return false })
}

func fingerprints(dst []uint64, ofStream uint64, b *logql.Batch, getsZero func(time int64) bool) []uint64 {
	var pairs []logql.Pair
	for row, time := range b.Times {
		if getsZero(time) {
			dst = append(dst, 0)
			continue
		}
		sum := xxh3.HashSeed(b.Lines[row], ofStream^scatter(time))
		pairs = append(append(pairs[:0], b.Shared...), b.Metadata(row)...)
		slices.SortStableFunc(pairs, func(x, y logql.Pair) int { return bytes.Compare(x.Name, y.Name) })
		for i, p := range pairs {
			isReplaced := i+1 < len(pairs) && bytes.Equal(p.Name, pairs[i+1].Name)
			if !isReplaced && !pipeline.IsHidden(string(p.Name)) && !IsOriginal(p.Name) {
				sum = xxh3.HashSeed(p.Value, xxh3.HashSeed(p.Name, sum))
			}
		}
		dst = append(dst, max(sum, 1))
	}
	return dst
}
