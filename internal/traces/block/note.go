package block

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/signal"
	"pail/internal/traces/cards"
)

// note is what the catalog keeps for a block of spans: where its indexes of
// traces lie. They carry their own checksums, so a lookup needs no footer.
type note struct {
	// Own gives the row groups of a trace. Its Sum also names the block in a digest.
	Own Deck
	// Digest, if Covers is not zero, gives the other blocks that may have a trace,
	// as places in a roster. The roster is the Sum of each, and lies just before.
	Digest         Deck
	Covers         int
	rosterChecksum uint32
}

// Deck is a deck of cards in a block.
type Deck struct {
	cards.Deck
	Offset int64
}

func (d *Deck) Span(first, count int) signal.Span {
	return signal.Span{Offset: d.Offset + int64(first)*int64(d.CardSize), Length: int64(count) * int64(d.CardSize)}
}

// Fetch reads some cards from the bucket, and nothing else of the block.
func (d *Deck) Fetch(ctx context.Context, b signal.Block, first, count int) ([]byte, error) {
	return b.Fetch(ctx, d.Span(first, count), func(data []byte) error { return d.Check(first, count, data) })
}

// HashOf spreads the keys of one shard, which begin alike, over all of a deck.
func HashOf(key uint64) uint64 { return (key ^ key>>32) * 0x9e3779b97f4a7c15 }

func (n *note) encode() string {
	var w wire.Writer
	w.Int(n.Own.Offset)
	n.Own.Encode(&w)
	if w.Count(n.Covers); n.Covers > 0 {
		w.Int(n.Digest.Offset)
		n.Digest.Encode(&w)
		w.Uint(uint64(n.rosterChecksum))
	}
	return string(w.B)
}

// Noted is a block with its note. Making one reads nothing.
type Noted struct {
	signal.Block
	note
}

func ReadNote(b signal.Block) (*Noted, error) {
	n, r := &Noted{Block: b}, wire.NewReader([]byte(b.Contents().Note))
	n.Own.Offset, n.Own.Deck = r.Int(), cards.DecodeDeck(r)
	if n.Covers = int(min(r.Uint(), cards.MaxPlaces)); n.Covers > 0 {
		n.Digest.Offset, n.Digest.Deck, n.rosterChecksum = r.Int(), cards.DecodeDeck(r), uint32(r.Uint())
	}
	if err := r.Done(); err != nil {
		return nil, refusal.Damaged.Errorf("decode the catalog's note on a block of spans: %w", err)
	}
	return n, nil
}

// readCards returns the first cards of the block's own deck. They often come with the footer.
func (n *Noted) readCards(ctx context.Context, count int) ([]byte, error) {
	parts, err := n.Read(ctx, n.Own.Span(0, count))
	if err != nil {
		return nil, err
	}
	if err := n.Own.Check(0, count, parts[0]); err != nil {
		return nil, refusal.Damaged.Errorf("%w", err)
	}
	return parts[0], nil
}

// OwnCards returns all of the block's own deck, through the cache.
func (n *Noted) OwnCards(ctx context.Context) ([]byte, error) {
	memo, err := n.Memo(ctx, "cards", func(ctx context.Context) (any, int64, error) {
		data, err := n.readCards(ctx, n.Own.Cards())
		return bytes.Clone(data), n.Own.Size(), err
	})
	if err != nil {
		return nil, fmt.Errorf("read a block's index of traces: %w", err)
	}
	return memo.([]byte), nil
}

// Roster returns the Sum of each block that the digest covers.
func (n *Noted) Roster(ctx context.Context) ([]uint64, error) {
	memo, err := n.Memo(ctx, "roster", func(ctx context.Context) (any, int64, error) {
		size := 8 * int64(n.Covers)
		data, err := n.Fetch(ctx, signal.Span{Offset: n.Digest.Offset - size, Length: size}, func(data []byte) error {
			if int64(len(data)) != size || wire.Checksum(data) != n.rosterChecksum {
				return errors.New("wrong checksum")
			}
			return nil
		})
		var sums []uint64
		for r := wire.NewReader(data); len(r.B) > 0; {
			sums = append(sums, r.Fixed())
		}
		return sums, size, err
	})
	if err != nil {
		return nil, fmt.Errorf("read the roster of a digest of traces: %w", err)
	}
	return memo.([]uint64), nil
}
