package block

import (
	"context"
	"math"
	"slices"

	"pail/internal/base/refusal"
	"pail/internal/columns"
	"pail/internal/signal"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

// Verify implements signal.Signal. It also checks that the block's indexes and directories would lead a query to every row.
func (t Builder) Verify(ctx context.Context, b signal.Block) (found signal.Contents, err error) {
	opened, err := Open(ctx, b)
	if err != nil {
		return found, err
	}
	v := verifier{cursor: t.newCursor(opened, opened.Cursor(readAhead), leftOut{horizon: func(string) int64 { return math.MinInt64 }})}
	v.terms = newTagGatherer(maxGroupBytes)
	if err := v.loadTraces(ctx, b); err != nil {
		return found, err
	}
	if v.byTerm, err = v.block.Filters(ctx, NewInFlight(t.ScanBytes())); err != nil {
		return found, err
	}
	for {
		if ok, err := v.advance(ctx); !ok || err != nil {
			found.Note = b.Contents().Note
			return found, err
		}
		if err := v.checkRow(ctx); err != nil {
			return found, err
		}
		found.Include(v.contents())
	}
}

type verifier struct {
	*cursor
	byTerm []GroupFilter
	own    Deck
	cards  []byte
	// groups are those that the cards give for the key of the last row.
	groups  []int
	lastKey uint64
	// operations has the entries of one part of the directory, which are so many.
	operations directoryWriter
	part       Part
	listed     int32
	owner      []byte
	tags       columns.SieveWalker
	// terms has those of the rows of the row group that has been read so far.
	terms *tagGatherer
}

// loadTraces loads the block's own cards, and checks those of its digest.
func (v *verifier) loadTraces(ctx context.Context, b signal.Block) error {
	n, err := ReadNote(b)
	if err != nil {
		return err
	}
	if n.Covers > 0 {
		if _, err := n.Roster(ctx); err != nil {
			return err
		}
		if _, err := n.Digest.Fetch(ctx, b, 0, n.Digest.Cards()); err != nil {
			return err
		}
	}
	v.own = n.Own
	v.cards, err = n.OwnCards(ctx)
	return err
}

func (v *verifier) checkRow(ctx context.Context) error {
	group := v.reader.Group
	if p := PartFor(v.block.Operations, group); p != v.part {
		if err := v.loadOperations(ctx, p); err != nil {
			return err
		}
	}
	if v.groups == nil || v.key != v.lastKey {
		v.groups, v.lastKey = v.own.Find(v.groups[:0], HashOf(v.key), 0, v.cards), v.key
	}
	v.owner = AppendOwner(v.owner[:0], v.tenant.name, v.Service)
	if v.operations.number(v.owner, v.Name, span.KindName(v.Kind)) >= v.listed ||
		!slices.Contains(v.groups, group) || !v.byTerm[group].leadsTo(&v.row, TermOf(v.tenant.seed, v.Service, v.Name)) {
		return refusal.Damaged.Errorf("a block's indexes leave out a span of trace %s", v.Trace)
	}
	if group < len(v.block.Longest) && v.block.Longest[group] < traceql.Between(v.Start, v.End) {
		return refusal.Damaged.Errorf("a span of trace %s is longer than its block says", v.Trace)
	}
	return v.checkTags(ctx)
}

// checkTags gathers the row's terms, and holds them against the sieve at the end of its row group.
func (v *verifier) checkTags(ctx context.Context) error {
	v.terms.add(&v.row)
	if v.next < v.reader.Rows {
		return nil
	}
	sieve, err := v.tags.Of(ctx, v.block.File, v.reader.Group)
	if err == nil && !v.terms.endGroup().AllPass(sieve) {
		return refusal.Damaged.Errorf("the sieve of row group %d of a block of spans leaves out a tag", v.reader.Group)
	}
	return err
}

func (v *verifier) loadOperations(ctx context.Context, p Part) error {
	d, err := v.block.readDirectory(ctx, p)
	if err != nil {
		return err
	}
	v.operations, v.part = directoryWriter{}, p
	for i := range d.Owners.Len() {
		for n, end := d.List(d.Owners.At(i)); n < end; n++ {
			name, kind := d.Item(n)
			v.operations.number(d.Owners.At(i), name, kind)
		}
	}
	v.listed = int32(v.operations.entries.Len())
	return nil
}

func (f *GroupFilter) leadsTo(r *row, hash uint64) bool {
	return f.Keys.Contains(r.key) && f.Oldest <= r.StartMillis() && r.StartMillis() <= f.Newest && f.MayHold(hash)
}
