// Package apitest serves a protocol's routes from signaltest stores.
package apitest

import (
	"context"
	"fmt"

	"pail/internal/api"
	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

// NewServer returns a server, without routes, over one store for each signal given.
func NewServer(stores map[signal.Kind]*signaltest.Store) *api.Server {
	return api.NewServer(backend(stores), nil)
}

type backend map[signal.Kind]*signaltest.Store

func (backend) Hasher() *keys.Hasher { return signaltest.Hasher }

func (backend) Cuts(signal.Kind) keys.Cuts { return nil }

func (backend) Standing(string, signal.Kind) signal.Standing { return signal.Standing{} }

func (backend) Room(string) error { return nil }

func (backend) Admit(_ context.Context, _ signal.Source, w signal.Write) (signal.Write, error) {
	return w, nil
}

func (b backend) Write(_ context.Context, w signal.Write, _ bool) (string, error) {
	ref, err := b[w.Kind].Commit(w)
	return fmt.Sprint("commit-", ref), err
}

func (b backend) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if q.Across != nil {
		return nil, run(ctx, signal.Federate(q.Across, b[q.Kind].Scanner))
	}
	return nil, run(ctx, b[q.Kind].Scanner(q.Tenant))
}
