package block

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
	DigestBlocks = 32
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
func (t Builder) MergeBeside(ctx context.Context, settled, inputs []signal.Block, horizon func(tenant string) int64, out signal.BlockSink) error {
	return t.merge(ctx, inputs, leftOut{horizon: horizon}, digestOf(ctx, undigested(ctx, settled, min(digestBytes, t.Within(ctx).FlushBytes))), out)
}

// undigested returns the oldest blocks that no digest covers, if they are enough
// for a new one. What cannot be read is passed over, here and in digestOf: it may
// just have expired, and is no reason to hold up a merge of other blocks.
func undigested(ctx context.Context, settled []signal.Block, enough int64) []*Noted {
	var blocks []*Noted
	for _, b := range slices.Backward(settled) {
		if n, err := ReadNote(b); err == nil {
			blocks = append(blocks, n)
		}
	}
	var mu sync.Mutex
	covered := map[uint64]bool{}
	_ = round.Each(ctx, Carriers(blocks), AtOnce, func(ctx context.Context, n *Noted) error {
		roster, _ := n.Roster(ctx)
		mu.Lock()
		defer mu.Unlock()
		for _, sum := range roster {
			covered[sum] = true
		}
		return nil
	})
	blocks = slices.DeleteFunc(blocks, func(n *Noted) bool { return covered[n.Own.Sum] })
	size := int64(0)
	for i, n := range blocks {
		size += n.Own.Size()
		if i+1 == DigestBlocks || i > 0 && size >= enough {
			return blocks[:i+1]
		}
	}
	return nil
}

// Carriers returns those of some blocks that have a digest.
func Carriers(blocks []*Noted) []*Noted {
	return slices.DeleteFunc(slices.Clone(blocks), func(n *Noted) bool { return n.Covers == 0 })
}

// digestOf returns nil if the digest would save nothing, or ctx has ended.
func digestOf(ctx context.Context, blocks []*Noted) *digest {
	d := new(digest)
	var decks []cards.Deck
	var data [][]byte
	for _, n := range blocks {
		if own, err := n.Own.Fetch(ctx, n, 0, n.Own.Cards()); err == nil {
			decks, data = append(decks, n.Own.Deck), append(data, own)
			d.roster.Fixed(n.Own.Sum)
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
func (Builder) VerifyDigest(ctx context.Context, b signal.Block, others []signal.Block) error {
	n, err := ReadNote(b)
	if err != nil || n.Covers == 0 {
		return err
	}
	roster, err := n.Roster(ctx)
	if err != nil {
		return err
	}
	data, err := n.Digest.Fetch(ctx, b, 0, n.Digest.Cards())
	if err != nil {
		return err
	}
	for _, other := range others {
		member, err := ReadNote(other)
		if err != nil || !slices.Contains(roster, member.Own.Sum) {
			continue
		}
		own, err := member.Own.Fetch(ctx, member, 0, member.Own.Cards())
		if err == nil && !n.Digest.LeadsTo(data, slices.Index(roster, member.Own.Sum), &member.Own.Deck, own) {
			return signal.ErrWrongDigest
		}
	}
	return ctx.Err()
}
