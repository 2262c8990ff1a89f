package bucket

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/known"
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

func TestBugADiskThatHasJustRefusedRowsHasRoomToRewriteABlock(t *testing.T) {
	if known.Bug(t, "tools-11") {
		return
	}
	d, err := openDirectory(t.TempDir())
	require.NoError(t, err)
	d.space = func(string) (int64, int64, error) { return mostReserved, 100 << 30, nil }
	assert.NoError(t, d.checkRoom("blocks/a", 60<<20))
}
