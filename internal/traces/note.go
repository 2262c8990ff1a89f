package traces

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
	// own gives the row groups of a trace. Its Sum also names the block in a digest.
	own deck
	// digest, if covers is not zero, gives the other blocks that may have a trace,
	// as places in a roster. The roster is the Sum of each, and lies just before.
	digest         deck
	covers         int
	rosterChecksum uint32
}

// deck is a deck of cards in a block.
type deck struct {
	cards.Deck
	offset int64
}

func (d *deck) span(first, count int) signal.Span {
	return signal.Span{Offset: d.offset + int64(first)*int64(d.CardSize), Length: int64(count) * int64(d.CardSize)}
}

// fetch reads some cards from the bucket, and nothing else of the block.
func (d *deck) fetch(ctx context.Context, b signal.Block, first, count int) ([]byte, error) {
	return b.Fetch(ctx, d.span(first, count), func(data []byte) error { return d.Check(first, count, data) })
}

// hashOf spreads the keys of one shard, which begin alike, over all of a deck.
func hashOf(key uint64) uint64 { return (key ^ key>>32) * 0x9e3779b97f4a7c15 }

func (n *note) encode() string {
	var w wire.Writer
	w.Int(n.own.offset)
	n.own.Encode(&w)
	if w.Count(n.covers); n.covers > 0 {
		w.Int(n.digest.offset)
		n.digest.Encode(&w)
		w.Uint(uint64(n.rosterChecksum))
	}
	return string(w.B)
}

// noted is a block with its note. Making one reads nothing.
type noted struct {
	signal.Block
	note
}

func readNote(b signal.Block) (*noted, error) {
	n, r := &noted{Block: b}, wire.NewReader([]byte(b.Contents().Note))
	n.own.offset, n.own.Deck = r.Int(), cards.DecodeDeck(r)
	if n.covers = int(min(r.Uint(), cards.MaxPlaces)); n.covers > 0 {
		n.digest.offset, n.digest.Deck, n.rosterChecksum = r.Int(), cards.DecodeDeck(r), uint32(r.Uint())
	}
	if err := r.Done(); err != nil {
		return nil, refusal.Damaged.Errorf("decode the catalog's note on a block of spans: %w", err)
	}
	return n, nil
}

// readCards returns the first cards of the block's own deck. They often come with the footer.
func (n *noted) readCards(ctx context.Context, count int) ([]byte, error) {
	parts, err := n.Read(ctx, n.own.span(0, count))
	if err != nil {
		return nil, err
	}
	if err := n.own.Check(0, count, parts[0]); err != nil {
		return nil, refusal.Damaged.Errorf("%w", err)
	}
	return parts[0], nil
}

// ownCards returns all of the block's own deck, through the cache.
func (n *noted) ownCards(ctx context.Context) ([]byte, error) {
	memo, err := n.Memo(ctx, "cards", func(ctx context.Context) (any, int64, error) {
		data, err := n.readCards(ctx, n.own.Cards())
		return bytes.Clone(data), n.own.Size(), err
	})
	if err != nil {
		return nil, fmt.Errorf("read a block's index of traces: %w", err)
	}
	return memo.([]byte), nil
}

// roster returns the Sum of each block that the digest covers.
func (n *noted) roster(ctx context.Context) ([]uint64, error) {
	memo, err := n.Memo(ctx, "roster", func(ctx context.Context) (any, int64, error) {
		size := 8 * int64(n.covers)
		data, err := n.Fetch(ctx, signal.Span{Offset: n.digest.offset - size, Length: size}, func(data []byte) error {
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
