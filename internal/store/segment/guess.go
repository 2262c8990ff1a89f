package segment

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

// mostSuspects bounds the records and the segments that GuessHoles reads.
const mostSuspects = 64

// GuessHoles returns holes for a commit whose record is lost. They hide all that is in any segment which no other
// record of the lane names. If that cannot be told, they hide everything. mayBe says whether a chunk could be of a signal.
func GuessHoles(ctx context.Context, c *bucket.Client, id commit.ID, why string, mayBe func(signal.Kind, signal.Chunk) bool) (Holes, error) {
	sizes, err := sizesIn(ctx, c, Folder, id.Lane)
	if err != nil {
		return nil, err
	}
	first, suspects, err := unnamed(ctx, c, id, sizes)
	if err != nil {
		return nil, err
	}
	hole := Hole{Commit: id, First: first, Last: first, Flaw: commit.Flaw{Key: id.Key(), Why: why}}
	for n := range sizes {
		hole.Last = max(hole.Last, Original(n))
	}
	hole.Last += mostSuspects // for segments that are lost too, and may be put back
	var holes Holes
	for _, n := range suspects {
		object, err := c.Get(ctx, ID{id.Lane, n}.Key(), bucket.GetOptions{})
		if err != nil { // if a losing copy has just been swept, the next try does not list it
			return nil, fmt.Errorf("read the segments of commit %s: %v", id, err)
		}
		if !holes.addChunks(hole, object.Data, mayBe) {
			return everything(hole), nil
		}
	}
	if len(holes) == 0 {
		return everything(hole), nil
	}
	return holes, nil
}

func everything(h Hole) (holes Holes) {
	h.Keys = keys.All
	h.Tenants = signal.AnyTenant
	for h.Kind = range signal.Kinds {
		holes = append(holes, h)
	}
	return holes
}

// addChunks widens h to each chunk of a segment, and reports whether that could be parsed to its end.
func (hs *Holes) addChunks(h Hole, object []byte, mayBe func(signal.Kind, signal.Chunk) bool) bool {
	chunks, ok := bytes.CutPrefix(object, []byte(header))
	for r := wire.NewReader(chunks); ok && len(r.B) > 0; {
		chunk := decodeChunk(r)
		h.Keys = chunk.Keys
		h.Tenants = signal.TenantOf(chunk.Tenant)
		ok = false
		for h.Kind = range signal.Kinds {
			if r.Err() == nil && mayBe(h.Kind, chunk) {
				hs.Add(h)
				ok = true
			}
		}
	}
	return ok
}

// unnamed returns a number below which the commit has no segment, and the stored segments that may be its own.
// It returns none if they are too many, or if all could as well be others, so that its own may be lost too.
func unnamed(ctx context.Context, c *bucket.Client, id commit.ID, sizes map[uint64]int64) (first uint64, suspects []uint64, err error) {
	near, err := readNeighbours(ctx, c, id)
	if err != nil {
		return 0, nil, err
	}
	uploading := uint64(Salvaged) // from this number on, segments may still wait for their records
	var highest uint64
	named := map[uint64]bool{}
	namedSizes := map[int64]bool{}
	for _, rec := range near.records {
		if rec.Seq < id.Seq {
			first = max(first, rec.Done)
		} else if !rec.Fence {
			uploading = rec.Done
		}
		indexes, _ := Indexes(rec) // without them its segments are suspects too
		for _, x := range indexes {
			named[x.Number] = true
			namedSizes[sizes[x.Number]] = true
			highest = max(highest, Original(x.Number))
		}
	}
	// A writer has only a few segments on their way at once. So of many later records, one names a segment that was begun after all of the commit's.
	bounded := len(named) >= mostSuspects/2
	suspects = slices.DeleteFunc(slices.Sorted(maps.Keys(sizes)), func(n uint64) bool {
		return named[n] || Original(n) < first || !near.all && Original(n) > highest
	})
	orphans := map[int64]bool{} // by size, since a losing copy has its winner's
	for _, n := range suspects {
		if n < uploading && !namedSizes[sizes[n]] {
			orphans[sizes[n]] = true
		}
	}
	if !near.all && !bounded || len(suspects) > mostSuspects || len(orphans) < near.lost {
		return first, nil, nil
	}
	return first, suspects, nil
}

// neighbours is the slots around one whose record is lost.
type neighbours struct {
	records []commit.Record // that are intact
	lost    int             // how many of the slots have none
	all     bool            // no later slot is taken
}

// readNeighbours reads some of a lane's slots, from the last taken one before id on.
func readNeighbours(ctx context.Context, c *bucket.Client, id commit.ID) (neighbours, error) {
	taken, err := sizesIn(ctx, c, commit.CommitsFolder, id.Lane)
	if err != nil {
		return neighbours{}, err
	}
	delete(taken, id.Seq)
	slots := slices.Sorted(maps.Keys(taken))
	after, _ := slices.BinarySearch(slots, id.Seq)
	slots = slots[max(after-1, 0):]
	all := len(slots) <= mostSuspects
	slots = slots[:min(len(slots), mostSuspects)]
	records, err := round.Map(ctx, slots, func(ctx context.Context, seq uint64) (commit.Record, error) {
		rec, err := commit.ReadSlot(ctx, c, commit.ID{Lane: id.Lane, Seq: seq})
		if errors.Is(err, bucket.ErrNotFound) || refusal.Of(err) == refusal.Damaged {
			return commit.Record{}, nil
		}
		return rec, err
	})
	records = slices.DeleteFunc(records, func(rec commit.Record) bool { return rec.ID == commit.ID{} })
	slots = append(slots, id.Seq)
	span := int(slices.Max(slots)-slices.Min(slots)) + 1
	return neighbours{records: records, lost: span - len(records), all: all}, err
}

// sizesIn lists a lane's objects in a folder, by their numbers.
func sizesIn(ctx context.Context, c *bucket.Client, folder string, lane commit.LaneID) (map[uint64]int64, error) {
	entries, err := c.ListAll(ctx, folder+lane.String()+"/", "")
	if err != nil {
		return nil, fmt.Errorf("list %s%s: %w", folder, lane, err)
	}
	sizes := map[uint64]int64{}
	for _, e := range entries {
		if _, n, ok := commit.ParseKey(folder, e.Key); ok {
			sizes[n] = e.Size
		}
	}
	return sizes, nil
}
