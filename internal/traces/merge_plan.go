package traces

import (
	"context"
	"fmt"
	"slices"

	"pail/internal/base/round"
	"pail/internal/signal"
	"pail/internal/traces/cards"
)

// A merge copies the row groups that it could not make better: those that are at least half full, of
// one tenant, and have no expired row. It rewrites the rest in order, which joins small ones and drops repeats.
//
// Copying leaves a trace in as many row groups as it was, and a retried span in both. That costs little
// while few traces are in several inputs. If those have over maxOverlap of the bytes, every row is rewritten that is in order.
const maxOverlap = 0.25

// mergeInput is a block, and what becomes of each of its row groups.
type mergeInput struct {
	*block
	byGroup []groupFilter
	// sorted are rewritten with those of the other inputs. thinned were out of order already, but
	// cannot be copied, so each is rewritten alone.
	sorted, copied, thinned []int
}

// planMerge also returns the attributes that get columns.
func (t traces) planMerge(ctx context.Context, blocks []signal.Block, horizon func(string) int64) ([]*mergeInput, []attribute, error) {
	inputs, err := round.Map(ctx, blocks, func(ctx context.Context, from signal.Block) (*mergeInput, error) {
		b, err := openBlock(ctx, from)
		return &mergeInput{block: b}, err
	})
	if err != nil {
		return nil, nil, err
	}
	copying := slices.ContainsFunc(inputs, (*mergeInput).hasFullGroups)
	if copying && len(blocks) > 1 {
		overlap, err := overlapOf(ctx, inputs)
		if err != nil {
			return nil, nil, err
		}
		copying = overlap <= maxOverlap
	}
	attributes := attributesOf(inputs)
	for _, in := range inputs {
		if in.hasFullGroups() {
			in.byGroup, err = in.filters(ctx, newInFlight(t.scanBytes()))
			if err != nil {
				return nil, nil, err
			}
		}
		for group := range in.Groups {
			inOrder := group < len(in.Groups)-in.Copied
			switch {
			case (copying || !inOrder) && in.isFull(group) && in.canCopy(group, attributes, horizon):
				in.copied = append(in.copied, group)
			case inOrder:
				in.sorted = append(in.sorted, group)
			default:
				in.thinned = append(in.thinned, group)
			}
		}
	}
	return inputs, attributes, nil
}

// isFull reports whether a row group is at least half full. Its Size is about a quarter of what a writer counts.
func (in *mergeInput) isFull(group int) bool {
	g := &in.Groups[group]
	return g.Rows >= groupRows/2 || g.Size >= maxGroupBytes/8
}

func (in *mergeInput) hasFullGroups() bool {
	for group := range in.Groups {
		if in.isFull(group) {
			return true
		}
	}
	return false
}

func (in *mergeInput) canCopy(group int, attributes []attribute, horizon func(string) int64) bool {
	g := &in.Groups[group]
	tenant, last := g.TextBounds(tenantColumn)
	if tenant != last || tenant == "" || in.byGroup[group].oldest < horizon(tenant) {
		return false
	}
	for i, a := range in.attributes {
		if !g.Empty(fixedColumns+i) && !slices.Contains(attributes, a.attribute) {
			return false
		}
	}
	return true
}

// attributesOf prefers those that have a column in a row group which may be copied.
func attributesOf(inputs []*mergeInput) []attribute {
	var all census
	for _, in := range inputs {
		all.spans += in.Block.Contents().Rows
	}
	for _, in := range inputs {
		full := in.hasFullGroups()
		for i, a := range in.attributes {
			all.add(a.attribute, in.Uses[i])
			if full && in.Uses[i] > 0 {
				all.add(a.attribute, all.spans)
			}
		}
	}
	return all.commonest()
}

// overlapOf estimates what part of the inputs' bytes are of traces that another input has too.
func overlapOf(ctx context.Context, inputs []*mergeInput) (float64, error) {
	samples, err := round.Map(ctx, inputs, func(ctx context.Context, in *mergeInput) (cards.Sample, error) {
		n, err := readNote(in.Block)
		if err != nil {
			return cards.Sample{}, err
		}
		sample := cards.Sample{Deck: n.own.Deck}
		for group := range in.Groups {
			sample.Weights = append(sample.Weights, in.Groups[group].Size)
		}
		sample.Data, err = n.readCards(ctx, sample.SampleCards())
		return sample, err
	})
	if err != nil {
		return 0, fmt.Errorf("read a block's index of traces: %w", err)
	}
	return cards.Overlap(samples), nil
}
