package node

import (
	"cmp"
	"context"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/signal"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// Hasher implements api.Backend.
func (n *Node) Hasher() *keys.Hasher { return n.hasher }

// Cuts implements api.Backend.
func (n *Node) Cuts(kind signal.Kind) keys.Cuts { return n.catalog.Current().Cuts(kind) }

// Room implements api.Backend.
func (n *Node) Room(tenant string) error {
	return cmp.Or(n.catalog.CheckOpen(n.life, tenant), n.cluster.Starved(tenant), n.room(tenant))
}

func (n *Node) room(tenant string) error {
	if err := cmp.Or(n.cluster.CutOffFromCrew(), n.cluster.Room(tenant)); err != nil || n.roles.Writer == nil {
		return err
	}
	return n.roles.Writer.Room(tenant)
}

// Write implements api.Backend.
func (n *Node) Write(ctx context.Context, w signal.Write, buffered bool) (string, error) {
	if err := n.catalog.Current().CheckBacklog(w.Kind, w.Chunks); err != nil {
		return "", err
	}
	if err := n.stamper.Fix(ctx, w); err != nil {
		return "", err
	}
	token := commit.Token{Kind: w.Kind}
	for _, c := range w.Chunks {
		token.Touched |= commit.KeySetOf(c.Keys)
	}
	var slice segment.Slice
	var err error
	slice[w.Kind] = w.Chunks
	if len(w.Chunks) > 0 {
		token.ID, err = n.cluster.Write(ctx, slice, buffered)
	}
	if err != nil || buffered {
		return "", err
	}
	return n.mint.Sign(token), nil
}

// RoomToRecord implements rules.Throttle.
func (n *Node) RoomToRecord(tenant string) error { return n.cluster.Room(tenant) }

// Commit implements rules.Backend. What rules write is not charged to the tenant's limits, and is left out if the tenant is deleted.
func (n *Node) Commit(ctx context.Context, writes ...signal.Write) error {
	var slice segment.Slice
	for _, w := range writes {
		if err := n.catalog.Current().CheckBacklog(w.Kind, w.Chunks); err != nil {
			return err
		}
		for _, c := range w.Chunks {
			switch err := n.catalog.CheckOpen(ctx, c.Tenant); {
			case err == nil:
				slice[w.Kind] = append(slice[w.Kind], c)
			case refusal.Of(err) != refusal.Invalid:
				return err
			}
		}
	}
	if slice.EncodedSize() == 0 {
		return nil
	}
	err := n.room("")
	if err == nil {
		_, err = n.cluster.Write(ctx, slice, false)
	}
	return err
}

// Read implements api.Backend.
func (n *Node) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) (warnings []string, err error) {
	err = n.book.Track(ctx, q, func(ctx context.Context, q signal.Query) (err error) {
		warnings, err = n.read(ctx, q, run)
		return err
	})
	return warnings, err
}

func (n *Node) read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if err := cmp.Or(n.catalog.Stale(), n.cluster.CutOff()); err != nil {
		return nil, err
	}
	warnings, err := n.reader.Read(ctx, q, run)
	n.recent.Met(err)
	return warnings, err
}
