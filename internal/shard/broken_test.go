package shard

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/signal"
	"pail/internal/store/commit"
)

// buggyTail panics in the method that it names.
type buggyTail string

func (b buggyTail) meet(method string) {
	if string(b) == method {
		panic("a bug in " + method)
	}
}

func (b buggyTail) Add(signal.Ref, []signal.Chunk) error               { b.meet("Add"); return nil }
func (b buggyTail) Trim(context.Context, func(signal.Ref) signal.Fate) { b.meet("Trim") }
func (b buggyTail) Bytes() int64                                       { return 0 }
func (b buggyTail) Shed(context.Context)                               {}

func (b buggyTail) Warm(context.Context, []signal.Block) error { b.meet("Warm"); return nil }

func (b buggyTail) Scan(context.Context, signal.View, []byte) ([]byte, error) {
	return []byte("rows"), nil
}

// replicaOfOneCommit returns a server whose only replica has given tail one commit.
func replicaOfOneCommit(t *testing.T, tail signal.Tail) (*Server, *replica) {
	written, _ := writtenAndFlushed(t)
	h := &replica{keys: keys.All, tail: tail, lanes: map[commit.LaneID]*heldLane{}}
	h.begin(newVersion(written, h.kind, h.keys))
	h.owned.Store(true)
	s := &Server{life: t.Context(), Config: Config{Log: slog.New(slog.DiscardHandler)}}
	s.replicas.Store(&[]*replica{h})
	require.NoError(t, h.add(commit.ID{Lane: 1}, []signal.Chunk{{Keys: keys.One(1), Data: []byte("rows")}}, new(atomic.Int64)))
	return s, h
}

func scanAll(t *testing.T, s *Server, h *replica) error {
	_, err := s.Scan(t.Context(), Request{Keys: keys.All, Snapshot: h.current().cp.Snapshot()})
	return err
}

func TestATailThatPanicsInAddIsNotReadButIsFlushedAndThenReplaced(t *testing.T) {
	_, flushed := writtenAndFlushed(t)
	s, h := replicaOfOneCommit(t, buggyTail("Add"))
	assert.Equal(t, refusal.Bug, refusal.Of(scanAll(t, s, h)))

	var chunks []signal.Chunk
	to, _, err := s.Finished(t.Context(), h.kind, h.keys, 0, 1<<20, func(part []signal.Chunk) error {
		chunks = append(chunks, part...)
		return nil
	})
	require.NoError(t, err)
	assert.EqualValues(t, 1, to)
	assert.Len(t, chunks, 1)
	assert.False(t, h.adopt(flushed, 0), "it must start again from the blocks")
}

func TestATailThatPanicsInTrimIsNotRead(t *testing.T) {
	_, flushed := writtenAndFlushed(t)
	s, h := replicaOfOneCommit(t, buggyTail("Trim"))
	require.NoError(t, scanAll(t, s, h))
	require.True(t, h.adopt(flushed, 0))
	h.trim()
	assert.Equal(t, refusal.Bug, refusal.Of(scanAll(t, s, h)))
}

func TestATailThatPanicsInWarmDoesWithoutItsCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, h := replicaOfOneCommit(t, buggyTail("Warm"))
		s.warm(t.Context(), h)
		assert.True(t, h.warm.Load())
		assert.NoError(t, scanAll(t, s, h))
	})
}
