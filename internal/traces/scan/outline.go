package scan

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"pail/internal/base/wire"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/traces/protocol"
	"pail/internal/traces/span"
)

// outlineBytes is about the memory that an outline takes for a span, with what is made of it.
const outlineBytes = 64

// outliner outlines spans, in memory that it reuses.
type outliner struct{ span.Identifier }

func (o *outliner) outline(seed uint64, s *span.Span) protocol.OutlinedSpan {
	identity := o.Hash(seed, s)
	o.Scratch = s.AppendOTLP(o.Scratch[:0])
	hash := xxh3.HashSeed(o.Scratch, xxh3.HashSeed(s.RawScope, xxh3.HashSeed(s.RawResource, seed)))
	return protocol.OutlinedSpan{Start: s.Start, ID: s.ID, Hash: hash, Identity: identity, Bytes: len(o.Scratch) + span.Overhead}
}

// copyFinder is shown spans in order of position.
type copyFinder struct {
	first protocol.OutlinedSpan // of those with the last start and id
	// others has the identities of the rest of them.
	others map[uint64]bool
}

// isCopy reports whether it has been shown the span before, in any order of its attributes.
func (f *copyFinder) isCopy(s protocol.OutlinedSpan) bool {
	switch {
	case s.Start != f.first.Start || s.ID != f.first.ID:
		*f = copyFinder{first: s}
		return false
	case s.Identity == f.first.Identity || f.others[s.Identity]:
		return true
	case f.others == nil:
		f.others = map[uint64]bool{}
	}
	f.others[s.Identity] = true
	return false
}

// outline is find for outlines.
func (s *Scan) outline(ctx context.Context, hits []protocol.Hit, w span.Window, within *protocol.Bounds) (outlines []protocol.Found, err error) {
	var outliner outliner
	spans := make([][]protocol.OutlinedSpan, len(hits))
	tab := signal.Tab{Charge: s.view.Charge}
	err = s.seek(ctx, hits, w, func(place int, span *span.Span) error {
		outlined := outliner.outline(s.seed, span)
		if !within.Has(outlined.Position()) {
			return nil
		}
		spans[place] = append(spans[place], outlined)
		return tab.Add(outlineBytes)
	})
	if err != nil {
		return nil, err
	}
	for i, list := range spans {
		if len(list) == 0 {
			continue
		}
		if err := sched.Yield(ctx); err != nil {
			return nil, err
		}
		slices.SortFunc(list, func(a, b protocol.OutlinedSpan) int { return a.Position().Compare(b.Position()) })
		var encoded wire.Writer
		wire.WriteList(&encoded, slices.DeleteFunc(list, new(copyFinder).isCopy), protocol.OutlinedSpan.Write)
		outlines = append(outlines, protocol.Found{Hit: hits[i], Data: encoded.B})
	}
	return outlines, nil
}
