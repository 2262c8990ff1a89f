package block

import (
	"context"
	"slices"

	"pail/internal/logs/group"
	"pail/internal/signal"
)

// The copies of a group nearly always meet in a merge. They lie apart if one is in a row group that is copied, a purge has cut its end, or an
// earlier release gave it another key, and the worse may then have been written before the better is met. The merge notes such groups, finishes
// no more blocks, and begins again. Any block that it had finished only holds further copies.

// apart is what a merge knows of a group whose copies lie apart.
type apart struct {
	rank    group.Rank      // the best is no worse
	origins []signal.Origin // as they are beside a copy of group.MaxRows
	// isDue says that the merge has begun again, and has not yet written the best.
	isDue bool
}

// recentGroups has the worth, by serial, of the sorted groups of a stream whose other copies may be yet to come.
type recentGroups struct {
	newer, older map[uint64]uint32
	since        int64 // the MaxTime of the first in newer
}

func (r *recentGroups) add(h *group.Header) {
	if r.newer == nil || h.MaxTime-r.since > group.MaxSpan {
		*r = recentGroups{newer: map[uint64]uint32{}, older: r.newer, since: h.MaxTime}
	}
	r.newer[h.Serial] = h.Worth()
}

// worthOf returns zero for a group that r lacks.
func (r *recentGroups) worthOf(serial uint64) uint32 { return max(r.newer[serial], r.older[serial]) }

// noteApart is told of a copy of a group of which one of at least some rank has been written.
func (m *merge) noteApart(c *cursor, origins Origins, written group.Rank) {
	m.apart[c.header.Serial] = &apart{rank: better(written, c.rank()), origins: origins.Lacking(group.MaxRows - c.header.Rows).appendTo(nil)}
	m.sink.isSpoilt = true
}

func better(a, b group.Rank) group.Rank {
	return slices.MinFunc([]group.Rank{a, b}, group.Rank.Compare)
}

// meet is told of each copy. It reports whether to write that one, and with which origins.
func (a *apart) meet(rank group.Rank, origins Origins) (all Origins, write bool) {
	a.origins = origins.Lacking(group.MaxRows - rank.Rows()).appendTo(a.origins)
	a.rank = better(a.rank, rank)
	if !a.isDue || rank != a.rank {
		return nil, false
	}
	a.isDue = false
	return Join(Origins(a.origins).Lacking(rank.Rows() - group.MaxRows).appendTo(nil)), true
}

// draftSink finishes no block once it is spoilt.
type draftSink struct {
	signal.BlockSink
	isSpoilt bool
}

type draft struct {
	signal.BlockWriter
	of *draftSink
}

func (s *draftSink) NewBlock(ctx context.Context) signal.BlockWriter {
	return draft{s.BlockSink.NewBlock(ctx), s}
}

func (d draft) Write(p []byte) (int, error) {
	if d.of.isSpoilt {
		return len(p), nil
	}
	return d.BlockWriter.Write(p)
}

func (d draft) Finish(c signal.Contents) error {
	if d.of.isSpoilt {
		return nil
	}
	return d.BlockWriter.Finish(c)
}
