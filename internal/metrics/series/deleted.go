package series

import (
	"context"
	"slices"
)

// Deleted is the points that some deletions cover. Its filters' Stream is of no account.
type Deleted []*Filter

// Deletes reports whether f, as a deletion, takes points of a series.
//
// Metadata describes all series of a name and a job or, if it names no job, of a name. It goes only with all of those.
func (f *Filter) Deletes(ctx context.Context, stream Stream, s *Series) (bool, error) {
	if stream == Metadata && (f.JudgesPairs() || s.Job == "" && len(f.Job.matchers) > 0) {
		return false, nil
	}
	if ok, err := f.Name.Matches(ctx, s.Name); !ok {
		return false, err
	}
	if ok, err := f.Job.Matches(ctx, s.Job); !ok {
		return false, err
	}
	if f.WithScope != nil {
		return f.PassesScope(ctx, s)
	}
	return f.MatchesPairs(ctx, s.Pairs)
}

// PassesScope reports whether a series passes WithScope. As in a query, its scope is an ordinary label, or else that of its source.
func (f *Filter) PassesScope(ctx context.Context, s *Series) (bool, error) {
	if f.WithScope == nil {
		return true, nil
	}
	pairs := s.Pairs
	written := slices.ContainsFunc(pairs, func(p Pair) bool { name, _ := p.Split(); return string(name) == HiddenLabels[Scope] })
	if !written && HasSource(pairs) {
		pairs = append(slices.Clip(pairs), AppendPair(nil, []byte(HiddenLabels[Scope]), []byte(pairs[0].Source().Labels[Scope])))
	}
	return f.WithScope.MatchesPairs(ctx, pairs)
}

// Of returns the part of d that takes points of a series.
func (d Deleted) Of(ctx context.Context, stream Stream, s *Series) (part Deleted, err error) {
	for _, f := range d {
		deletes, err := f.Deletes(ctx, stream, s)
		if err != nil {
			return nil, err
		}
		if deletes {
			part = append(part, f)
		}
	}
	return part, nil
}

// Spare returns the points that are outside all of d's spans. It does not change p.
func (d Deleted) Spare(p Points) Points {
	if len(d) == 0 {
		return p
	}
	covers := func(t int64) bool {
		return slices.ContainsFunc(d, func(f *Filter) bool { return f.MinTime <= t && t <= f.MaxTime })
	}
	return Points{
		Floats: slices.DeleteFunc(slices.Clone(p.Floats), func(f Float) bool { return covers(f.T) }),
		Blobs:  slices.DeleteFunc(slices.Clone(p.Blobs), func(b Blob) bool { return covers(b.T) }),
	}
}
