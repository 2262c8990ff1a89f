package prom

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/metrics/query"
	"pail/internal/sched"
	"pail/internal/signal"
)

const (
	streamType = "application/x-streamed-protobuf; proto=prometheus.ChunkedReadResponse"
	// pagesAtOnce are read side by side, and then written. Each takes up to eight times its bytes meanwhile.
	pagesAtOnce  = 4
	maxPageBytes = 8 << 20
)

var errStreamBroken = refusal.Unavailable.Errorf("a remote read has lost its snapshot after its reply began")

// pageBytesKey is for a context's value that replaces the size of a page. Tests draw it at random.
type pageBytesKey struct{}

// pageBytes lets the pages that are under way take half of what a query may.
func pageBytes(ctx context.Context) int {
	bytes, _ := ctx.Value(pageBytesKey{}).(int)
	return cmp.Or(bytes, int(min(sched.From(ctx).TaskBytes()/(32*pagesAtOnce), maxPageBytes)))
}

// stream answers a remote read with chunks. A short answer is read whole, like any other. A long one is
// read again at a snapshot that the shards hold for it, and is written while it is read.
func (c *call) stream(all query.Match, matches []query.Match) error {
	c.w.Header().Set("Content-Type", streamType)
	frames, err := read(c, all, func(client query.Client, ctx context.Context) ([][]byte, error) {
		return shortAnswer(ctx, client, matches)
	})
	if err != nil || frames != nil {
		for _, some := range frames {
			_, _ = c.w.Write(some) // it fails only if the client has gone
		}
		return err
	}
	c.snapshot.Streams = true
	begun := false
	_, err = read(c, all, func(client query.Client, ctx context.Context) (nothing struct{}, err error) {
		if begun {
			return nothing, errStreamBroken
		}
		return nothing, longAnswer(ctx, client, matches, func(frames []byte) error {
			begun = true
			return api.WriteDuringRead(ctx, c.w, frames)
		})
	})
	if err != nil && begun {
		api.CutOff(c.w)
		return nil
	}
	return err
}

// shortAnswer returns the frames of each query, or nil if they are too many to hold.
func shortAnswer(ctx context.Context, client query.Client, matches []query.Match) ([][]byte, error) {
	frames := make([][]byte, len(matches))
	for i, m := range matches {
		m.Page = &query.Page{Limit: pagesAtOnce * pageBytes(ctx)}
		var err error
		if frames[i], err = framesOf(ctx, client, i, m); errors.Is(err, query.ErrLongPage) || refusal.Of(err) == refusal.OverLimit {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
	}
	return frames, nil
}

// longAnswer writes nothing until every query has been divided. By then each piece holds the snapshot, and any deltas have been noted.
func longAnswer(ctx context.Context, client query.Client, matches []query.Match, write func(frames []byte) error) error {
	type part struct {
		query int
		page  query.Page
	}
	var parts []part
	for i, m := range matches {
		pages, err := client.Pages(ctx, m, pageBytes(ctx))
		if err != nil {
			return err
		}
		for _, page := range pages {
			parts = append(parts, part{i, page})
		}
	}
	for some := range slices.Chunk(parts, pagesAtOnce) {
		client, repay := client.OnLoan()
		frames, err := round.Map(ctx, some, func(ctx context.Context, p part) ([]byte, error) {
			m := matches[p.query]
			m.Page, m.NoteDeltas = &p.page, nil
			return framesOf(ctx, client, p.query, m)
		})
		for i := 0; i < len(frames) && err == nil; i++ {
			err = write(frames[i])
		}
		if repay(); err != nil {
			return err
		}
	}
	return nil
}

// framesOf returns those of the match's page, for the query that has a number.
func framesOf(ctx context.Context, client query.Client, number int, m query.Match) ([]byte, error) {
	matrix, err := client.Samples(ctx, m)
	memory := signal.Tab{Charge: client.Scanner.Charge}
	encoder := frameEncoder{query: int64(number)}
	for i := 0; i < len(matrix) && err == nil; i++ {
		before := cap(encoder.B)
		err = cmp.Or(encoder.add(matrix[i]), memory.Add(cap(encoder.B)-before), sched.Yield(ctx))
	}
	return encoder.B, err
}
