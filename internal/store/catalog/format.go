package catalog

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/store/block"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// checkpointFormat begins with the store's Format, as every later version must.
var checkpointFormat = wire.Format{Magic: "PailCat", Version: 6}

// Encode returns the checkpoint as an object, without its pages.
func (c *Checkpoint) Encode() []byte {
	lagging := c.lag.by > 0
	clocked := !c.storedClock.shows.IsZero()
	return checkpointFormat.Seal(func(w *wire.Writer) {
		w.Uint(uint64(c.Format))
		w.Uint(c.Generation)
		w.Fixed(uint64(c.Leader))
		w.Fixed(c.nonce)
		w.Uint(c.Epoch)
		w.Uint(c.Floor)
		w.Int(c.surveyed)
		wire.WriteList(w, c.terms, term.encode)
		w.Uint(c.Rebuilt)
		if c.Format >= FormatFourth {
			w.Uint(c.Heir)
		}
		if c.Format >= FormatFifth {
			w.Int(c.Upgraded)
		}
		wire.WriteList(w, c.Lanes, Lane.encode)
		for _, shards := range c.Shards {
			wire.WriteList(w, shards, Shard.encode)
		}
		c.Retention.encode(w)
		wire.WriteList(w, c.Holes, segment.Hole.Encode)
		c.epochs.encode(w)
		c.blocks.encode(w)
		c.retired.encode(w)
		if c.Format >= FormatFifth {
			w.Uint(c.acceptances)
		}
		w.Bool(lagging)
		if lagging {
			c.lag.encode(w)
		}
		w.Bool(clocked)
		if clocked {
			c.storedClock.encode(w)
		}
		if c.Deletions.Version > 0 || c.Retention.BySignal() || len(c.Retention.Matches) > 0 { // these two must stay last
			c.Deletions.encode(w)
			c.Retention.encodeSignals(w)
		}
		if len(c.Retention.Matches) > 0 {
			wire.WriteList(w, c.Retention.Matches, Match.encode)
		}
	})
}

// PeekCheckpoint decodes a checkpoint without its pages, and does not check it against the rest of the bucket.
func PeekCheckpoint(object []byte) (*Checkpoint, error) { return decodeCheckpoint(object) }

func decodeCheckpoint(object []byte) (*Checkpoint, error) {
	c := new(Checkpoint)
	if _, halted := unhalt(object); halted {
		return c, errHalted
	}
	format := envelopeOf(object)
	c.Unnumbered = format != checkpointFormat
	err := format.Open(object, func(r *wire.Reader) {
		c.Format = FormatUnnumbered
		if !c.Unnumbered {
			c.Format = Format(r.Uint())
		}
		c.Generation, c.Leader, c.nonce, c.Epoch, c.Floor = r.Uint(), readNode(r), r.Fixed(), r.Uint(), r.Uint()
		c.surveyed = r.Int()
		c.terms = wire.ReadList(r, decodeTerm)
		c.Rebuilt = r.Uint()
		if c.Format >= FormatFourth {
			c.Heir = r.Uint()
		}
		if c.Format >= FormatFifth {
			c.Upgraded = r.Int()
		}
		c.Lanes = wire.ReadList(r, decodeLane)
		for kind := range c.Shards {
			c.Shards[kind] = wire.ReadList(r, decodeShard)
		}
		c.Retention = decodeRetention(r)
		c.Holes = wire.ReadList(r, segment.DecodeHole)
		c.epochs = decodeList(r, decodeEpoch)
		c.blocks = decodeList(r, decodeBlock)
		c.retired = decodeList(r, decodeRetiredLane)
		if c.Format >= FormatFifth {
			c.acceptances = r.Uint()
		}
		if format == laggingFormat || !c.Unnumbered && r.Bool() {
			c.lag = decodeLag(r)
		}
		if format == clockedFormat || format != plainFormat && r.Bool() {
			c.storedClock = decodeSteadyClock(r)
		}
		if len(r.B) > 0 {
			c.Deletions = decodeDeletions(r)
			c.Retention.decodeSignals(r)
		}
		if len(r.B) > 0 {
			c.Retention.Matches = wire.ReadList(r, decodeMatch)
		}
	})
	return c, cmp.Or(c.Format.check(), err)
}

// validate checks, once the pages are loaded, what the accessors take for granted.
func (c *Checkpoint) validate() error {
	if c.Format < FormatUnnumbered {
		return errors.New("it has an impossible format")
	}
	for _, shards := range c.Shards {
		if len(shards) == 0 || shards[0].Keys.Lo != 0 || shards[len(shards)-1].Keys.Hi != math.MaxUint64 {
			return errors.New("its shards do not cover all keys")
		}
		for i, s := range shards {
			if s.Watermark > c.Epoch || i > 0 && (s.Keys.Lo == 0 || s.Keys.Lo != shards[i-1].Keys.Hi+1) {
				return errors.New("it has an impossible shard")
			}
		}
	}
	for i := 1; i < len(c.Lanes); i++ {
		if c.Lanes[i-1].Lane >= c.Lanes[i].Lane {
			return errors.New("its lanes are out of order")
		}
	}
	if !c.epochs.sound() || !c.blocks.sound() || !c.retired.sound() {
		return errors.New("it strikes out an item that its page does not hold")
	}
	for number := c.LowWatermark(); number <= c.Epoch; number++ {
		if c.epochs.find(sortKey{number}) == nil {
			return errors.New("it lacks an epoch")
		}
	}
	return nil
}

func (c *Checkpoint) pageIOs(earlier *Checkpoint) []pageIO {
	return slices.Concat(
		c.epochs.pageIOs(&earlier.epochs, decodeEpoch),
		c.blocks.pageIOs(&earlier.blocks, decodeBlock),
		c.retired.pageIOs(&earlier.retired, decodeRetiredLane),
	)
}

func readNode(r *wire.Reader) commit.NodeID { return commit.NodeID(r.Fixed()) }

func writeNode(n commit.NodeID, w *wire.Writer) { w.Fixed(uint64(n)) }

func (l Lane) encode(w *wire.Writer) {
	l.Encode(w)
	w.Byte(byte(l.Kind))
	writeNode(l.Writer, w)
	w.Bool(l.Closed)
	w.Uint(l.ClosedIn)
	w.Uint(l.retireAt)
}

func decodeLane(r *wire.Reader) Lane {
	return Lane{commit.DecodePosition(r), commit.Kind(r.Byte()), readNode(r), r.Bool(), r.Uint(), r.Uint()}
}

func (s Shard) encode(w *wire.Writer) {
	s.Keys.Encode(w)
	w.Uint(s.Watermark)
}

func decodeShard(r *wire.Reader) Shard {
	return Shard{keys.DecodeRange(r), r.Uint()}
}

func (e epoch) sortKey() sortKey { return sortKey{e.number} }

func (e epoch) encode(w *wire.Writer) {
	w.Uint(e.number)
	e.frontier.Encode(w)
}

func decodeEpoch(r *wire.Reader) epoch { return epoch{r.Uint(), commit.DecodeFrontier(r)} }

func (b Block) sortKey() sortKey { return sortKey{b.ID.Lane, b.ID.N} }

// A block's Level, Unverified and Purged share a number, in that order from its lowest bit.
const (
	unverifiedBit = 1 << 15
	purgedShift   = 16
)

func (b Block) encode(w *wire.Writer) {
	b.Encode(w)
	state := b.Purged<<purgedShift | uint64(b.Level%unverifiedBit)
	if b.Unverified {
		state |= unverifiedBit
	}
	w.Uint(state)
	w.Int(b.Arrived)
	w.Int(b.Expired)
}

func decodeBlock(r *wire.Reader) Block {
	meta := block.DecodeMeta(r)
	state := r.Uint()
	return Block{
		Meta: meta, Level: int(state % unverifiedBit), Unverified: state&unverifiedBit != 0, Purged: state >> purgedShift,
		Arrived: r.Int(), Expired: r.Int(),
	}
}

func (l retiredLane) sortKey() sortKey { return sortKey{uint64(l.lane)} }

func (l retiredLane) encode(w *wire.Writer) {
	w.Fixed(uint64(l.lane))
	w.Uint(l.end)
}

func decodeRetiredLane(r *wire.Reader) retiredLane {
	return retiredLane{commit.LaneID(r.Fixed()), r.Uint()}
}
