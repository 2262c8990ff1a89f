package query

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"pail/internal/base/wire"
	"pail/internal/metrics/series"
	"pail/internal/sched"
	"pail/internal/signal"
)

// The replicas of a series that was stored before format 3 may be in several pieces, and so may a series that is stored
// with a hidden label as an ordinary one. The query's own node then fetches the series as they are stored, and reads them as one piece would.

func (c Client) asOnePiece() Piece {
	return Piece{Stored: series.Scan(c.scanStored).InOneBatch, Whole: func(string) bool { return true }, Charge: c.charge}
}

func (p Piece) encodeStored(ctx context.Context, s series.Selector) ([]byte, error) {
	var set []byte
	return p.encode(ctx, p.Stored.Scan, s, nil, func(list *seriesWriter, s *series.Series) {
		set = series.AppendSet(set[:0], s.Pairs)
		list.Text(s.Name)
		list.Text(s.Job)
		list.Bytes(set)
		list.addPoints(s.Points)
	})
}

// scanStored is a series.Scan of all pieces.
func (c Client) scanStored(ctx context.Context, s series.Selector, visit series.Visit) error {
	type stored struct {
		name, job   string
		set, points []byte
	}
	const storedBytes = 2 * 80
	w := wire.Writer{B: []byte{storedRequest}}
	writeSelector(s, &w)
	replies, err := c.Scanner.Scan(ctx, s.Keys(c.Hasher, c.Tenant), w.B)
	var all []stored
	memory := signal.Tab{Charge: c.charge}
	for _, reply := range replies {
		for r := wire.NewReader(reply); len(r.B) > 0 && err == nil; {
			one := stored{r.Text(), r.Text(), r.Bytes(), r.Bytes()}
			all = append(all, one)
			err = cmp.Or(malformed(r.Err()), memory.Add(storedBytes+len(one.name)+len(one.job)))
		}
	}
	slices.SortFunc(all, func(a, b stored) int { return cmp.Or(strings.Compare(a.name, b.name), strings.Compare(a.job, b.job)) })
	one := series.Series{Siblings: true}
	var codec series.Codec
	for i := 0; i < len(all) && err == nil; i++ {
		one.Name, one.Job, one.Pairs = all[i].name, all[i].job, series.SplitSet(one.Pairs[:0], all[i].set)
		one.Reset()
		if err = cmp.Or(sched.Yield(ctx), malformed(codec.Read(all[i].points, &one.Points))); err == nil {
			err = visit(&one)
		}
	}
	return err
}
