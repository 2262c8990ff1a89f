package catalog

import (
	"errors"
	"fmt"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// Proposal is an entry of a compaction lane's record: a change to the live
// blocks that the next checkpoint takes whole or not at all.
//
// A flush has no Inputs: it moves the watermark of Keys from From to To, and
// Outputs hold the rows between, but for those of Holes. A merge replaces Inputs,
// all of whose rows lie in Keys, with Outputs. A mend's Outputs hold the rows
// that the commit Mends has in Keys, which are those of its hole.
type Proposal struct {
	Kind     signal.Kind
	Keys     keys.Range
	From, To uint64
	Inputs   []block.ID
	Outputs  []block.Meta
	// Expired, if not 0, is the time in Unix seconds as of which a merge dropped
	// the rows that were too old under this version of the retention.
	Expired   int64
	Retention uint64
	Holes     segment.Holes
	Mends     *commit.ID
	// Basis is a checkpoint that the proposer had read. Its epochs are those that
	// From and To name, and only its successors are sure to mean the same by them.
	Basis Version
	// Purged, if not 0, is the version of the deletions whose rows a merge has left out.
	// Spared means that its one input had none, and stays as it is.
	Purged uint64
	Spared bool
	// Verified means that the outputs, or the input that is spared, have no row twice.
	Verified bool
	// outdated means that a build from before FormatServed has made it. Its work is done again, since the migration has not seen it.
	outdated bool
}

// Encode returns p as an entry.
func (p Proposal) Encode() []byte {
	var w wire.Writer
	w.Byte(byte(p.Kind))
	p.Keys.Encode(&w)
	w.Uint(p.From)
	w.Uint(p.To)
	wire.WriteList(&w, p.Inputs, func(id block.ID, w *wire.Writer) { w.Fixed(id.Lane); w.Uint(id.N) })
	wire.WriteList(&w, p.Outputs, block.Meta.Encode)
	w.Int(p.Expired)
	w.Uint(p.Retention)
	w.Uint(p.Basis.Generation)
	w.Fixed(p.Basis.Term)
	wire.WriteList(&w, p.Holes, segment.Hole.Encode)
	w.Bool(p.Mends != nil)
	if p.Mends != nil {
		p.Mends.Encode(&w)
	}
	w.Uint(p.Purged)
	w.Bool(p.Spared)
	w.Bool(p.Verified)
	w.Uint(uint64(FormatServed))
	return w.B
}

// DecodeProposal reads an entry.
func DecodeProposal(entry []byte) (Proposal, error) {
	r := wire.NewReader(entry)
	p := Proposal{
		Kind:      signal.ReadKind(r),
		Keys:      keys.DecodeRange(r),
		From:      r.Uint(),
		To:        r.Uint(),
		Inputs:    wire.ReadList(r, func(r *wire.Reader) block.ID { return block.ID{Lane: r.Fixed(), N: r.Uint()} }),
		Outputs:   wire.ReadList(r, block.DecodeMeta),
		Expired:   r.Int(),
		Retention: r.Uint(),
		Basis:     Version{r.Uint(), r.Fixed()},
		Holes:     wire.ReadList(r, segment.DecodeHole),
	}
	if r.Bool() {
		p.Mends = new(commit.DecodeID(r))
	}
	if len(r.B) > 0 {
		p.Purged, p.Spared = r.Uint(), r.Bool()
	}
	var format Format
	if len(r.B) > 0 {
		p.Verified = r.Bool()
		format = Format(r.Uint())
	}
	p.outdated = format < FormatServed
	return p, r.Done()
}

// accept applies a proposal from a lane to the candidate c, or says why not.
// at is the lane's position before the record, and now the bucket's clock in Unix seconds.
func (c *Checkpoint) accept(at commit.Position, p Proposal, now int64) error {
	if p.outdated {
		return errors.New("it was made before the store was upgraded")
	}
	if p.Basis.Generation == c.Generation || !c.SurelyDescends(p.Basis) {
		return errors.New("it was made from a checkpoint that this one does not follow from")
	}
	for i, out := range p.Outputs {
		// A number that the lane was done with may have been swept.
		fresh := out.ID.N >= at.Done && c.Block(out.ID) == nil && !slices.ContainsFunc(p.Outputs[:i], func(o block.Meta) bool { return o.ID == out.ID })
		if !fresh || out.ID.Lane != uint64(at.Lane) || out.Kind != p.Kind || !p.Keys.Covers(out.Keys) {
			return fmt.Errorf("block %s is not the proposal's own", out.ID.Key())
		}
	}
	var made Block
	var err error
	switch {
	case p.Purged > c.Deletions.Version || p.Purged != 0 && p.Purged < c.Deletions.Lifted[p.Kind]:
		err = errors.New("it purges rows by a deletion that may not stand")
	case p.Spared:
		err = c.spare(p)
	case p.Mends != nil:
		err = c.mend(p)
	case len(p.Inputs) == 0:
		err = c.moveWatermark(p)
	default:
		made, err = c.removeInputs(p, now)
	}
	if err != nil {
		return err
	}
	if len(p.Inputs) == 0 && len(p.Outputs) > 0 {
		made.Arrived = c.dateBlock()
	}
	for _, made.Meta = range p.Outputs {
		c.blocks.add(made)
	}
	return nil
}

func (c *Checkpoint) moveWatermark(p Proposal) error {
	shards := c.ShardsIn(p.Kind, p.Keys)
	if shards[0].Keys.Lo != p.Keys.Lo || shards[len(shards)-1].Keys.Hi != p.Keys.Hi {
		return errors.New("it covers part of a shard")
	}
	if low, high := c.Watermarks(p.Kind, p.Keys); low != p.From || high != p.From {
		return errors.New("it does not start at the watermark")
	}
	if p.To <= p.From || p.To > c.Epoch {
		return errors.New("it does not end at a later epoch")
	}
	for i := range shards {
		shards[i].Watermark = p.To
	}
	c.addHoles(p.Holes)
	return nil
}

// removeInputs returns what the outputs inherit.
func (c *Checkpoint) removeInputs(p Proposal, now int64) (made Block, err error) {
	if p.Expired > now || p.Expired != 0 && p.Retention != c.Retention.Version {
		return made, errors.New("it expires rows by another clock or rule than the store's")
	}
	made.Expired = now
	purged := c.Deletions.Version
	lagging := false
	unverified := false
	for i, id := range p.Inputs {
		in := c.Block(id)
		switch {
		case in == nil || in.Kind != p.Kind || slices.Contains(p.Inputs[:i], id):
			return made, fmt.Errorf("its input %s is not live", id.Key())
		case !p.Keys.Covers(in.Keys):
			return made, fmt.Errorf("it covers part of its input %s", id.Key())
		case len(p.Outputs) == 0 && p.Purged == 0 && (p.Expired == 0 || in.MaxTime >= p.Expired*1000-c.Retention.Shortest(in.Tenants, p.Kind).Milliseconds()):
			return made, fmt.Errorf("it drops its input %s, which has not expired", id.Key())
		}
		made = Block{Level: max(made.Level, in.Level+1), Arrived: max(made.Arrived, in.Arrived), Expired: min(made.Expired, in.Expired)}
		purged = min(purged, c.Deletions.purgedOf(in))
		lagging = lagging || c.lag.dates(in)
		unverified = unverified || in.Unverified
	}
	if lagging { // a later date is from before the bucket's clock went back, and would not be moved on
		made.Arrived = min(made.Arrived, c.lag.to)
	}
	made.Expired = max(made.Expired, p.Expired)
	made.Purged = max(purged, p.Purged)
	made.Unverified = unverified && !p.Verified
	for _, id := range p.Inputs {
		c.blocks.remove(sortKey{id.Lane, id.N})
	}
	return made, nil
}

// IsProposal reports whether an entry of a record is a proposal.
func IsProposal(entry []byte) bool {
	_, err := DecodeProposal(entry)
	return err == nil
}
