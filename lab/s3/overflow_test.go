package s3

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func putBytes(t *testing.T, s *store, key string, data []byte) {
	require.NoError(t, s.put(&object{Key: key, Size: int64(len(data)), pieces: [][]byte{data}}, nil))
}

func getBytes(t *testing.T, s *store, key string) []byte {
	o, err := s.read(key, nil)
	require.NoError(t, err)
	data, err := io.ReadAll(o.Contents)
	require.NoError(t, err)
	return data
}

func countFiles(t *testing.T, dir string) int {
	entries, err := os.ReadDir(dir)
	require.NoError(t, err)
	return len(entries)
}

func TestTheOldestObjectsLeaveMemoryAndReadTheSame(t *testing.T) {
	server, err := New(Options{})
	require.NoError(t, err)
	s := server.store
	content := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 100) }
	for i := range 10 {
		putBytes(t, s, fmt.Sprint(i), content(i))
	}
	s.remove("9")
	dir := t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- server.Overflow(ctx, dir, 300) }()
	require.Eventually(t, func() bool { return s.oldestOver(300) == nil }, 10*time.Second, time.Millisecond)
	cancel()
	require.NoError(t, <-ended)

	assert.Equal(t, "6", s.oldestOver(0).Key)
	assert.Equal(t, 6, countFiles(t, dir))
	assert.Equal(t, Usage{Objects: 9, Bytes: 900}, server.Stats().Usage)
	for i := range 9 {
		assert.Equal(t, content(i), getBytes(t, s, fmt.Sprint(i)))
	}
	s.remove("0")
	assert.Equal(t, 5, countFiles(t, dir))
}

func TestAnObjectThatChangesWhileItIsMovedOutStaysChanged(t *testing.T) {
	s, err := newStore("")
	require.NoError(t, err)
	dir := t.TempDir()
	putBytes(t, s, "key", []byte("old"))
	old := s.oldestOver(0)
	putBytes(t, s, "key", []byte("new"))
	require.NoError(t, s.moveOut(old, dir))
	assert.Equal(t, []byte("new"), getBytes(t, s, "key"))
	assert.Zero(t, countFiles(t, dir))
}

func TestASavedStoreIsLeftAsItWas(t *testing.T) {
	dir := t.TempDir()
	saved, err := newStore(dir)
	require.NoError(t, err)
	putBytes(t, saved, "replaced", []byte("first"))
	putBytes(t, saved, "deleted", []byte("second"))
	for range 2 {
		server, err := New(Options{From: dir})
		require.NoError(t, err)
		s := server.store
		assert.Equal(t, []byte("first"), getBytes(t, s, "replaced"))
		assert.Equal(t, []byte("second"), getBytes(t, s, "deleted"))
		putBytes(t, s, "replaced", []byte("third"))
		s.remove("deleted")
		assert.Equal(t, []byte("third"), getBytes(t, s, "replaced"))
		assert.EqualValues(t, 1, server.Stats().Objects)
	}
}
