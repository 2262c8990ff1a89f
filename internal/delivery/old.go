package delivery

import (
	"cmp"
	"context"
	"slices"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/health"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// A commit that is no longer new is asked for by replicas that are loading, and by the few that have missed it. Its reader:
//
//  1. reads the record, and keeps it;
//  2. reads the sections that the asker wants, unless it has them or is reading them;
//  3. reads ahead, in the same requests, what the zone's other loading replicas of the same signals are about to ask for;
//  4. keeps all that for a minute, and gives each asker its own chunks.
//
// So a zone reads each section once, and none that it has no use for but to save a request. Neither bytes nor
// requests grow with the number of nodes. A section that was evicted is read again only for a node that asks for it.
//
// journal/no-backlog.md has the measurements.

// getOld returns the rows that a commit has of some keys. ahead returns the keys that others will ask for.
func (s *segments) getOld(ctx context.Context, id commit.ID, want segment.Ranges, ahead func() segment.Ranges) (segment.Slice, error) {
	s.mu.Lock()
	if whole := s.fresh.first(id); whole != nil {
		s.mu.Unlock()
		return whole.part(ctx, want)
	}
	told := s.told.first(id)
	if told == nil {
		told = s.begin(&s.told, &read{id: id}, s.readRecord)
	}
	s.mu.Unlock()
	if err := told.wait(ctx); err != nil {
		return segment.Slice{}, err
	}

	reads, err := s.join(told, want, ahead)
	if err != nil {
		return segment.Slice{}, err
	}
	defer s.leave(reads)
	var rows segment.Slice
	for _, r := range reads {
		switch err := s.await(ctx, r); {
		case err == nil:
			rows.Append(r.rows, want)
		case r.run.Overlaps(want):
			return segment.Slice{}, err
		}
	}
	return rows, nil
}

// await waits for a run, and gives up if this node seems to have lost the segments. The asker then turns to the next reader.
func (s *segments) await(ctx context.Context, r *read) error {
	for {
		select {
		case <-r.done:
			return r.err
		default:
		}
		patience := max(leastPatience, 2*s.client.QueueTime())
		since := s.unanswered.Load()
		if since != nil && time.Since(*since) > patience && s.client.ReadsOverdue() && s.isOvertaken(ctx, r) && s.unanswered.Load() == since {
			return errReadsHang
		}
		if !round.Wait(ctx, r.done, health.SuspectAfter) {
			return context.Cause(ctx)
		}
	}
}

// isOvertaken reports whether a read of the commit's record that begins now ends before a run's. If not,
// the run was only queued on a narrow store, and the next reader would have added to that queue.
func (s *segments) isOvertaken(ctx context.Context, r *read) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan struct{})
	round.Go(func() error {
		_, err := readEntries(ctx, s.client, r.id)
		return err
	}, func(error) { close(ended) })
	select {
	case <-r.done:
		return false
	case <-ended:
		return true
	}
}

// join returns, in order, the reads that have some keys of a commit, and any others that it has begun with them.
// The asker waits for those too, so that the bound on its fetches is a bound on reading ahead.
func (s *segments) join(told *read, want segment.Ranges, ahead func() segment.Ranges) (reads []*read, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	held := s.old.reads[told.id]
	plan := func(more segment.Ranges) ([]segment.Run, error) {
		return segment.Runs(commit.Record{ID: told.id, Entries: told.entries}, func(place int, section segment.Section) segment.Need {
			switch {
			case slices.ContainsFunc(held, func(r *read) bool { return r.run.First <= place && place < r.run.End() }):
				return segment.Held
			case want.Overlaps(section.Kind, section.Keys), more.Overlaps(section.Kind, section.Keys) && told.begun.Bit(place) == 0:
				return segment.Wanted
			}
			return segment.Unwanted
		})
	}
	runs, err := plan(segment.Ranges{})
	if len(runs) > 0 {
		runs, err = plan(ahead())
	}
	if err != nil {
		return nil, err
	}

	reads = slices.DeleteFunc(slices.Clone(held), func(r *read) bool { return !r.run.Overlaps(want) })
	for _, run := range runs {
		for place := run.First; place < run.End(); place++ {
			told.begun.SetBit(&told.begun, place, 1)
		}
		reads = append(reads, s.begin(&s.old, &read{id: told.id, run: run}, s.readRun))
	}
	for _, r := range reads {
		r.askers++
	}
	slices.SortFunc(reads, func(a, b *read) int { return cmp.Compare(a.run.First, b.run.First) })
	return reads, nil
}

// leave stops the reads whose last asker has gone, who has the rows from elsewhere by then. Nothing else would bound them while the store is slow.
func (s *segments) leave(reads []*read) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range reads {
		if r.askers--; r.askers == 0 && r.ended.IsZero() {
			r.stop()
			s.old.forget(r)
		}
	}
}

func (s *segments) readRecord(ctx context.Context, r *read) (err error) {
	r.entries, err = readEntries(ctx, s.client, r.id)
	return err
}

func readEntries(ctx context.Context, client *bucket.Client, id commit.ID) ([][]byte, error) {
	record, err := commit.ReadSlot(ctx, client, id)
	if err == nil && record.Fence {
		err = bucket.ErrNotFound
	}
	return record.Entries, err
}

func (s *segments) readRun(ctx context.Context, r *read) error {
	return s.withRoom(ctx, r.run.Bytes(), func() (err error) {
		s.oldBytes.Add(float64(r.run.Bytes()))
		r.rows, err = r.run.Read(ctx, s.client)
		return err
	})
}

// ahead returns the keys for which this zone's nodes need a commit, since nobody serves them. It
// leaves out the signals of which the asker loads no such shard: those may be much further on, or not loaded at all.
func (c *Courier) ahead(id commit.ID, want segment.Ranges) (more segment.Ranges) {
	nodes, cp := c.queryNodes(), c.Checkpoint()
	for kind := range signal.Kinds {
		if !slices.ContainsFunc(nodes.loading[kind], func(span keys.Range) bool { return want.Overlaps(kind, span) }) {
			continue
		}
		for _, span := range nodes.loading[kind] {
			if watermark, _ := cp.Watermarks(kind, span); !cp.Frontier(watermark).Holds(id) {
				more[kind] = append(more[kind], span)
			}
		}
	}
	return more
}

// loadingIn returns the shards that nobody serves, and that a node of some zone is to load.
func loadingIn(roster *catalog.Roster, zone string) (loading segment.Ranges) {
	for kind, shards := range roster.Shards {
		for _, s := range shards {
			if len(s.Serving) > 0 || len(s.Loading) == 0 {
				continue
			}
			if loader, _ := roster.Member(s.Loading[0]); loader.Zone == zone {
				loading[kind] = append(loading[kind], s.Keys)
			}
		}
	}
	return loading
}
