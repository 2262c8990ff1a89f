package bucket

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/lab/known"
)

func TestBugAProcessThatIsPausedAmidAPutHoldsUpNoOther(t *testing.T) {
	if known.Bug(t, "K48", `Received unexpected error: context deadline exceeded`) {
		return
	}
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
