package bucket_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
)

func TestDirectoryIsSharedByProcesses(t *testing.T) {
	const variable, processes, each = "PAIL_TEST_DIRECTORY", 4, 50
	if url := os.Getenv(variable); url != "" {
		increment(t, open(t, url), "counter", each)
		return
	}
	url := "file://" + t.TempDir()
	b := open(t, url)
	put(t, b, "counter", "0", always)
	var running sync.WaitGroup
	for range processes {
		running.Go(func() {
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
			child.Env = append(os.Environ(), variable+"="+url)
			output, err := child.CombinedOutput()
			assert.NoError(t, err, "%s", output)
		})
	}
	running.Wait()
	object, err := b.Get(t.Context(), "counter", whole)
	require.NoError(t, err)
	assert.Equal(t, fmt.Sprint(processes*each), string(object.Data))
}

func TestListingThePartsOfADirectoryRemovesOnlyTheDraftsOfTheDead(t *testing.T) {
	root := t.TempDir()
	b := open(t, "file://"+root)
	upload, err := b.StartUpload(t.Context(), "slow")
	require.NoError(t, err)
	require.NoError(t, upload.PutPart(t.Context(), 1, []byte("rows")))
	drafts := func() []string {
		names, err := filepath.Glob(filepath.Join(root, ".incoming", "*"))
		require.NoError(t, err)
		return names
	}
	live := drafts()
	require.NoError(t, os.WriteFile(filepath.Join(root, ".incoming", "of a crash"+filepath.Ext(live[0])), []byte("half"), 0o666))
	for _, name := range drafts() {
		require.NoError(t, os.Chtimes(name, time.Time{}, time.Now().Add(-time.Minute)))
	}

	_, err = b.List(t.Context(), bucket.PartsFolder, "")
	require.NoError(t, err)
	assert.Equal(t, live, drafts())
	assert.NoError(t, upload.Complete(t.Context()))
}

func TestDirectoryLeavesNothingBehind(t *testing.T) {
	root := t.TempDir()
	b := open(t, "file://"+root)
	leftover := filepath.Join(root, ".incoming", "of a crash")
	require.NoError(t, os.Mkdir(filepath.Dir(leftover), 0o777))
	require.NoError(t, os.WriteFile(leftover, []byte("half"), 0o666))
	var writers sync.WaitGroup
	for n := range 8 { // each keeps removing the folders that the others are writing into
		writers.Go(func() {
			key := fmt.Sprint("a/b/c/", n)
			for range 50 {
				_, err := b.Put(t.Context(), key, nil, ifAbsent)
				assert.NoError(t, err)
				assert.NoError(t, b.Delete(t.Context(), []string{key}))
			}
		})
	}
	writers.Wait()
	page, err := b.List(t.Context(), "", "")
	require.NoError(t, err)
	assert.Empty(t, page.Entries)

	require.NoError(t, os.Chtimes(leftover, time.Time{}, time.Now().Add(-24*time.Hour)))
	open(t, "file://"+root)
	left, err := filepath.Glob(filepath.Join(root, "*", "*"))
	require.NoError(t, err)
	assert.Empty(t, left)
	assert.NoDirExists(t, filepath.Join(root, "a"))
}

func TestDirectoryKeepsKeysInside(t *testing.T) {
	b := open(t, "file://"+t.TempDir())
	for _, key := range []string{"", "../out", "/out", "a/../../out", ".incoming/x"} {
		_, err := b.Put(t.Context(), key, nil, always)
		assert.ErrorIs(t, err, bucket.ErrDenied, key)
	}
}

func TestADirectoryTakesWritesAfterItsFolderOfDraftsIsRemoved(t *testing.T) {
	root := t.TempDir()
	b := open(t, "file://"+root)
	for range 2 {
		_, err := b.Put(t.Context(), "key", nil, always)
		require.NoError(t, err)
		require.NoError(t, os.Remove(filepath.Join(root, ".incoming")))
	}
}
