package bucket

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestADiskThatFillsUpRefusesRowsFirstAndTheCatalogLast(t *testing.T) {
	keys := []string{"segments/a", "blocks/a", "commits/a", "catalog/current", "witness", "probes/a"}
	for free, refused := range map[int64]int{5 << 20: 0, 4 << 20: 1, 512 << 10: 2} {
		d, err := openDirectory(t.TempDir())
		require.NoError(t, err)
		d.space = func(string) (int64, int64, error) { return free, 16 << 20, nil }
		for i, key := range keys {
			_, err := d.Put(t.Context(), key, []byte("x"), Condition{})
			if i < refused {
				assert.ErrorIs(t, err, syscall.ENOSPC, key)
			} else {
				assert.NoError(t, err, key)
			}
		}
	}
}

func TestABlockThatCouldNotBeJoinedIsDeniedAtOnce(t *testing.T) {
	d, err := openDirectory(t.TempDir())
	require.NoError(t, err)
	part := make([]byte, 1<<20)
	free := int64(4 << 20)
	d.space = func(string) (int64, int64, error) { return free, 16 << 20, nil }
	upload, err := d.StartUpload(t.Context(), "blocks/a")
	require.NoError(t, err)
	require.NoError(t, upload.PutPart(t.Context(), 1, part))
	free -= 1 << 20
	assert.ErrorIs(t, upload.PutPart(t.Context(), 2, part), ErrDenied)
	free = 1 << 20
	assert.ErrorIs(t, upload.Complete(t.Context()), ErrDenied)
	assert.NoError(t, upload.Abort(t.Context()))
}

func TestADiskThatRunsOutOfInodesIsAsFullAsOneWithoutBytes(t *testing.T) {
	disk := syscall.Statfs_t{Bsize: 4096, Blocks: 2048, Bavail: 2000}
	free, total := spaceOf(disk)
	assert.Greater(t, free, reserve("stamps/a", total), "where inodes have no limit")
	disk.Files, disk.Ffree = 512, 100
	free, total = spaceOf(disk)
	assert.Less(t, free, reserve("stamps/a", total))
	assert.Greater(t, free, reserve("blocks/a", total))
}

func TestADiskThatStillTakesRowsHasRoomToRewriteItsLargestBlock(t *testing.T) {
	const part, parts = 1 << 20, 4
	for free := int64(4 << 20); free <= 14<<20; free += 2 << 20 {
		d, err := openDirectory(t.TempDir())
		require.NoError(t, err)
		_, err = d.Put(t.Context(), "blocks/a/1", make([]byte, parts*part), Condition{})
		require.NoError(t, err)
		left := free
		d.space = func(string) (int64, int64, error) { return left, 16 << 20, nil }
		if d.checkRoom("segments/a/1", 0) != nil {
			require.Less(t, free, int64(14<<20))
			continue
		}
		upload, err := d.StartUpload(t.Context(), "blocks/a/2")
		require.NoError(t, err)
		for n := range parts {
			require.NoError(t, upload.PutPart(t.Context(), n+1, make([]byte, part)))
			left -= part
		}
		require.NoError(t, upload.Complete(t.Context()))
	}
}
