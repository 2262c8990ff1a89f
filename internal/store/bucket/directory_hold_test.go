package bucket

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAProcessThatIsPausedAmidAPutHoldsUpNoOther(t *testing.T) {
	dir := t.TempDir()
	b, err := Open(t.Context(), "file://"+dir)
	require.NoError(t, err)
	etag, err := b.Put(t.Context(), "key", []byte("first"), Condition{})
	require.NoError(t, err)
	paused, err := lock(t.Context(), filepath.Join(dir, "key"))
	require.NoError(t, err)
	defer func() { _ = paused.Close() }()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err = b.Put(ctx, "key", []byte("second"), Condition{IfMatch: etag})
	require.NoError(t, err)
}

func TestAProcessThatWakesAmidAChangeUndoesNoLaterOne(t *testing.T) {
	d, err := openDirectory(t.TempDir())
	require.NoError(t, err)
	etag, err := d.Put(t.Context(), "key", []byte("first"), Condition{})
	require.NoError(t, err)
	draft, err := d.draft(writing([]byte("stale")))
	require.NoError(t, err)
	defer func() { _ = discard(draft) }()
	paused, err := d.hold(t.Context(), filepath.Join(d.root, "key"))
	require.NoError(t, err)
	defer paused.release()

	_, err = d.Put(t.Context(), "key", []byte("second"), Condition{IfMatch: etag})
	require.NoError(t, err)
	require.ErrorIs(t, paused.replaceBy(draft.Name()), errTryAgain)
	require.ErrorIs(t, paused.remove(), errTryAgain)
	object, err := d.Get(t.Context(), "key", GetOptions{})
	require.NoError(t, err)
	require.Equal(t, "second", string(object.Data))
}

func TestAHoldAndTheLockOfAnEarlierReleaseExcludeEachOther(t *testing.T) {
	d, err := openDirectory(t.TempDir())
	require.NoError(t, err)
	_, err = d.Put(t.Context(), "key", []byte("first"), Condition{})
	require.NoError(t, err)
	earlier, err := os.Open(filepath.Join(d.root, "key"))
	require.NoError(t, err)
	defer func() { _ = earlier.Close() }()
	lockAlone := func() error { return syscall.Flock(int(earlier.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }

	h, err := d.hold(t.Context(), earlier.Name())
	require.NoError(t, err)
	require.ErrorIs(t, lockAlone(), syscall.EWOULDBLOCK)
	h.release()
	require.NoError(t, lockAlone())
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = d.Put(ctx, "key", []byte("second"), Condition{})
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestAProcessThatWasFencedWaitsLongerForOthers(t *testing.T) {
	d, err := openDirectory(t.TempDir())
	require.NoError(t, err)
	_, err = d.Put(t.Context(), "key", []byte("first"), Condition{})
	require.NoError(t, err)
	for _, want := range []time.Duration{4 * leastPatience, mostPatience, mostPatience} {
		slow, err := d.hold(t.Context(), filepath.Join(d.root, "key"))
		require.NoError(t, err)
		require.NoError(t, os.RemoveAll(slow.claim))
		require.ErrorIs(t, slow.remove(), errTryAgain)
		slow.release()
		require.Equal(t, want, d.patience())
	}
}

func TestCallsThatEachGiveUpSoonTakeADeadClaimAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, err := openDirectory(t.TempDir())
		require.NoError(t, err)
		_, err = d.Put(t.Context(), "key", []byte("first"), Condition{})
		require.NoError(t, err)
		name := filepath.Join(d.root, "key")
		_, err = d.claim(t.Context(), name)
		require.NoError(t, err)
		try := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), leastPatience*2/3)
			defer cancel()
			_, err := d.claim(ctx, name)
			return err
		}
		require.ErrorIs(t, try(), context.DeadlineExceeded)
		require.NoError(t, try())
	})
}
