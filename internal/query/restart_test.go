package query

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/sched"
	"pail/internal/shard"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

var oneCommit = catalog.Snapshot{Frontier: commit.Frontier{{Lane: 1, Next: 1}}}

// shardsFunc answers scans by whether they hold the one commit, and by their timeout.
type shardsFunc func(holdsCommit bool, timeout time.Duration) error

func (f shardsFunc) Scan(_ context.Context, req shard.Request) ([]byte, error) {
	return nil, f(req.Snapshot.Frontier.Covers(oneCommit.Frontier), req.Timeout)
}

// newReader returns the Reader of a node that started with one snapshot, and has since heard of the commit.
func newReader(t *testing.T, started catalog.Snapshot, shards Shards) *Reader {
	ctx, client := t.Context(), bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{})
	require.NoError(t, catalog.Create(ctx, client, rand.Uint64))
	cat, err := catalog.Open(ctx, client)
	require.NoError(t, err)
	r := &Reader{
		Catalog: cat, Shards: shards, Sched: sched.New(sched.Config{Cores: 1, Memory: 1 << 30}),
		Proofs: NewProofs(ctx, nil, nil, func(catalog.Snapshot) {}, slog.New(slog.DiscardHandler)),
		Recent: func(context.Context) catalog.Snapshot { return oneCommit },
	}
	r.Proofs.Keep(Proof{started, time.Now()})
	return r
}

func scanAll(ctx context.Context, r *Reader, q signal.Query) error {
	q.Keys = keys.All
	_, err := r.Read(ctx, q, func(ctx context.Context, s signal.Scanner) error {
		_, err := s.Scan(ctx, keys.All, nil)
		return err
	})
	return err
}

func readAny(t *testing.T, started catalog.Snapshot, shards shardsFunc) (err error) {
	synctest.Test(t, func(t *testing.T) {
		err = scanAll(t.Context(), newReader(t, started, shards), signal.Query{Consistency: signal.Any})
	})
	return err
}

func TestAnAnyReadWaitsWhenNoOlderSnapshotIsLeft(t *testing.T) {
	// One shard has the commit in blocks, and another needs a second to fetch it.
	require.NoError(t, readAny(t, catalog.Snapshot{}, func(holdsCommit bool, timeout time.Duration) error {
		switch {
		case !holdsCommit:
			return shard.ErrOvertaken
		case timeout < time.Second:
			return &shard.BehindError{Reason: "slow"}
		}
		return nil
	}))
}

func TestAnAnyReadIsNeverOlderThanItsNode(t *testing.T) {
	lagging := func(holdsCommit bool, _ time.Duration) error {
		if holdsCommit {
			return &shard.BehindError{Reason: "cut off"}
		}
		return nil
	}
	require.NoError(t, readAny(t, catalog.Snapshot{}, lagging))
	require.ErrorContains(t, readAny(t, oneCommit, lagging), "cut off")
}

func TestFallingBackUsesUpNoneOfTheStartsThatCompactionMayCost(t *testing.T) {
	scans := 0
	require.NoError(t, readAny(t, catalog.Snapshot{}, func(bool, time.Duration) error {
		switch scans++; {
		case scans < maxStarts:
			return &shard.BehindError{Reason: "yet another shard"}
		case scans == maxStarts:
			return shard.ErrOvertaken
		}
		return nil
	}))
}

func TestAQueryThatIsCrowdedOutAtEveryStartIsToldOfMemory(t *testing.T) {
	for _, last := range []error{shard.ErrCrowdedOut, shard.ErrOvertaken} {
		scans := 0
		err := readAny(t, oneCommit, func(bool, time.Duration) error {
			if scans++; scans == maxStarts {
				return last
			}
			return shard.ErrCrowdedOut
		})
		require.Equal(t, maxStarts, scans)
		require.ErrorContains(t, err, "limit of memory")
		require.NotContains(t, err.Error(), "compaction")
	}
	require.Equal(t, shard.ErrOvertaken, readAny(t, oneCommit, func(bool, time.Duration) error { return shard.ErrOvertaken }))
}

// flushing is shards whose scans take so long that a flush follows each.
type flushing struct {
	scans     int
	heldUntil time.Time
}

func (f *flushing) Scan(_ context.Context, req shard.Request) ([]byte, error) {
	if f.scans++; f.scans%2 == 1 {
		f.heldUntil = time.Now().Add(req.Hold)
	} else if time.Now().After(f.heldUntil) {
		return nil, shard.ErrOvertaken
	}
	time.Sleep(10 * time.Second)
	return nil, nil
}

func TestAQueryOfTwoSlowRoundsHasItsSnapshotHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := newReader(t, oneCommit, new(flushing)).Read(t.Context(), signal.Query{Keys: keys.All}, func(ctx context.Context, s signal.Scanner) error {
			_, err := s.Scan(ctx, keys.All, nil)
			if err == nil {
				_, err = s.Scan(ctx, keys.All, nil)
			}
			return err
		})
		require.NoError(t, err)
	})
}

type shardsOf func(shard.Request)

func (f shardsOf) Scan(_ context.Context, req shard.Request) ([]byte, error) {
	f(req)
	return nil, nil
}

func TestAReadThatStreamsHasItsSnapshotHeldFromItsFirstScan(t *testing.T) {
	for streams, want := range map[bool]time.Duration{false: 0, true: queryTimeout} {
		synctest.Test(t, func(t *testing.T) {
			held := time.Duration(-1)
			r := newReader(t, catalog.Snapshot{}, shardsOf(func(req shard.Request) { held = req.Hold }))
			require.NoError(t, scanAll(t.Context(), r, signal.Query{Streams: streams}))
			require.Equal(t, want, held)
		})
	}
}
