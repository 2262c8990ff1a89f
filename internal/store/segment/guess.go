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
	records, all, err := neighbours(ctx, c, id)
	if err != nil {
		return 0, nil, err
	}
	uploading := uint64(Salvaged) // from this number on, segments may still wait for their records
	named := map[uint64]bool{}
	namedSizes := map[int64]bool{}
	for _, rec := range records {
		if rec.Seq < id.Seq {
			first = max(first, rec.Done)
		} else if !rec.Fence {
			uploading = rec.Done
		}
		indexes, _ := Indexes(rec) // without them its segments are suspects too
		for _, x := range indexes {
			named[x.Number] = true
			namedSizes[sizes[x.Number]] = true
		}
	}
	suspects = slices.DeleteFunc(slices.Sorted(maps.Keys(sizes)), func(n uint64) bool { return named[n] || Original(n) < first })
	isNoOthers := func(n uint64) bool { return n < uploading && !namedSizes[sizes[n]] } // a losing copy has its winner's size
	if !all || len(suspects) > mostSuspects || !slices.ContainsFunc(suspects, isNoOthers) {
		return first, nil, nil
	}
	return first, suspects, nil
}

// neighbours returns the intact records of a lane from the one before a slot on, and whether those are all.
func neighbours(ctx context.Context, c *bucket.Client, id commit.ID) (records []commit.Record, all bool, err error) {
	taken, err := sizesIn(ctx, c, commit.CommitsFolder, id.Lane)
	if err != nil {
		return nil, false, err
	}
	slots := slices.DeleteFunc(slices.Sorted(maps.Keys(taken)), func(seq uint64) bool { return seq+1 < id.Seq || seq == id.Seq })
	records, err = round.Map(ctx, slots[:min(len(slots), mostSuspects)], func(ctx context.Context, seq uint64) (commit.Record, error) {
		rec, err := commit.ReadSlot(ctx, c, commit.ID{Lane: id.Lane, Seq: seq})
		if errors.Is(err, bucket.ErrNotFound) || refusal.Of(err) == refusal.Damaged {
			return commit.Record{}, nil
		}
		return rec, err
	})
	return records, len(slots) <= mostSuspects, err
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
