package traces

import (
	"context"
	"slices"
	"sync"

	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/signal"
	"pail/internal/traces/cards"
)

// A digest is one index of the traces in many settled blocks, so that a lookup
// asks it and not each of them. It rides in the next large block that the shard
// makes, and so needs no place of its own in the catalog. It is only a shortcut:
// it names blocks by the content of their own indexes, which never changes, and
// a lookup asks directly every block that no digest names.
const (
	digestBlocks = 32
	// digestBytes of the blocks' own indexes also make a digest, to bound its memory. On a small node fewer do.
	digestBytes = 128 << 20
	// A wrong "maybe" from a digest costs one more card, so it need not be rare.
	digestRarity = 3
)

// digest is one that has yet to be written.
type digest struct {
	roster wire.Writer
	deck   cards.Deck
	data   []byte
}

// MergeBeside implements signal.Digester.
func (t traces) MergeBeside(ctx context.Context, settled, inputs []signal.Block, horizon func(tenant string) int64, out signal.BlockSink) error {
	return t.merge(ctx, inputs, leftOut{horizon: horizon}, digestOf(ctx, undigested(ctx, settled, min(digestBytes, t.within(ctx).flushBytes))), out)
}

// undigested returns the oldest blocks that no digest covers, if they are enough
// for a new one. What cannot be read is passed over, here and in digestOf: it may
// just have expired, and is no reason to hold up a merge of other blocks.
func undigested(ctx context.Context, settled []signal.Block, enough int64) []*noted {
	var blocks []*noted
	for _, b := range slices.Backward(settled) {
		if n, err := readNote(b); err == nil {
			blocks = append(blocks, n)
		}
	}
	var mu sync.Mutex
	covered := map[uint64]bool{}
	_ = round.Each(ctx, carriers(blocks), blocksAtOnce, func(ctx context.Context, n *noted) error {
		roster, _ := n.roster(ctx)
		mu.Lock()
		defer mu.Unlock()
		for _, sum := range roster {
			covered[sum] = true
		}
		return nil
	})
	blocks = slices.DeleteFunc(blocks, func(n *noted) bool { return covered[n.own.Sum] })
	size := int64(0)
	for i, n := range blocks {
		size += n.own.Size()
		if i+1 == digestBlocks || i > 0 && size >= enough {
			return blocks[:i+1]
		}
	}
	return nil
}

// carriers returns those of some blocks that have a digest.
func carriers(blocks []*noted) []*noted {
	return slices.DeleteFunc(slices.Clone(blocks), func(n *noted) bool { return n.covers == 0 })
}

// digestOf returns nil if the digest would save nothing, or ctx has ended.
func digestOf(ctx context.Context, blocks []*noted) *digest {
	d := new(digest)
	var decks []cards.Deck
	var data [][]byte
	for _, n := range blocks {
		if own, err := n.own.fetch(ctx, n, 0, n.own.Cards()); err == nil {
			decks, data = append(decks, n.own.Deck), append(data, own)
			d.roster.Fixed(n.own.Sum)
		}
	}
	if len(decks) < 2 {
		return nil
	}
	var err error
	d.deck, d.data, err = cards.Combine(ctx, decks, data, digestRarity)
	if err != nil {
		return nil
	}
	return d
}

// VerifyDigest implements signal.DigestVerifier.
func (traces) VerifyDigest(ctx context.Context, b signal.Block, others []signal.Block) error {
	n, err := readNote(b)
	if err != nil || n.covers == 0 {
		return err
	}
	roster, err := n.roster(ctx)
	if err != nil {
		return err
	}
	data, err := n.digest.fetch(ctx, b, 0, n.digest.Cards())
	if err != nil {
		return err
	}
	for _, other := range others {
		member, err := readNote(other)
		if err != nil || !slices.Contains(roster, member.own.Sum) {
			continue
		}
		own, err := member.own.fetch(ctx, member, 0, member.own.Cards())
		if err == nil && !n.digest.LeadsTo(data, slices.Index(roster, member.own.Sum), &member.own.Deck, own) {
			return signal.ErrWrongDigest
		}
	}
	return ctx.Err()
}
