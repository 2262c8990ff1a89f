package sim

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
	"pail/lab/check"
)

// spoil changes or deletes some objects, and returns a function that restores them.
func (s *stage) spoil(keys []string, change func([]byte) []byte) (restore func()) {
	s.ExpectDamage()
	saved := map[string][]byte{}
	for _, key := range keys {
		object, err := s.Store.Get(s.life, key, bucket.GetOptions{})
		require.NoError(s.t, err)
		saved[key] = object.Data
		if change == nil {
			err = s.Store.Delete(s.life, []string{key})
		} else {
			_, err = s.Store.Put(s.life, key, change(slices.Clone(object.Data)), bucket.Condition{})
		}
		require.NoError(s.t, err)
	}
	return func() {
		for _, key := range keys {
			_, err := s.Store.Put(s.life, key, saved[key], bucket.Condition{})
			require.NoError(s.t, err)
		}
	}
}

func TestADamagedSegmentFailsOnlyTheQueriesThatNeedIt(t *testing.T) {
	flipped := func(b []byte) []byte {
		b[len(b)-1] ^= 1
		return b
	}
	for name, c := range map[string]struct {
		signal int
		change func([]byte) []byte
	}{
		"metrics with a flipped bit": {0, flipped},
		"logs cut short":             {1, func(b []byte) []byte { return b[:len(b)/2] }},
		"traces deleted":             {2, nil},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) { aroundAHole(s, s.books[c.signal], c.change) })
		})
	}
}

func aroundAHole(s *stage, victim int, change func([]byte) []byte) {
	writer := s.start(ingester)
	s.write(writer, 0)
	intact := s.Keys(segment.Folder)
	lost := s.Client.NewWrite(check.Write{Tenant: "victim", Book: victim})
	token := s.send(writer, batch{lost})[0]
	damaged := slices.DeleteFunc(s.Keys(segment.Folder), func(key string) bool { return slices.Contains(intact, key) })
	restore := s.spoil(damaged, change)

	// These go past the history, to which every 500 is a violation.
	apart := check.NewClientOver(front{s.World})
	for _, book := range s.Client.History().Books {
		apart.NewBook(book)
	}
	query := check.Query{Tenant: "victim", Book: victim, View: check.Whole, Tokens: []string{token}}
	contained := func(h *Host, slots int) {
		s.sees(h, slots, check.Strong)
		read := apart.Ask(s.life, h.Door(), query)
		require.Equal(s.t, http.StatusInternalServerError, read.Status, read.Text)
		require.Contains(s.t, read.Text, segment.Folder)
		for _, book := range s.books {
			if book != victim {
				s.shows(s.Client.Ask(s.life, h.Door(), check.Query{Tenant: "victim", Book: book, View: check.Whole}), 0)
			}
		}
	}

	unflushed := s.Obstruct(Refuse, requests(nil, "put", "blocks/"))
	first := s.start(querier)
	contained(first, 1)
	second := s.start(querier) // it copies the first's tail
	first.Kill()
	contained(second, 1)

	unflushed.Lift()
	s.write(writer, 1)
	s.until("all else is in blocks", func() bool { return s.checkpoint().LowWatermark() == s.checkpoint().Epoch })
	writer.Kill()
	s.until("the intact segments are swept", func() bool { return !slices.Contains(s.Keys(segment.Folder), intact[0]) })
	require.Len(s.t, s.checkpoint().Holes, 1)
	require.ErrorContains(s.t, s.Fsck(), segment.Folder)
	contained(second, 2)
	third := s.start(querier)
	contained(third, 2)

	restore()
	s.until("the hole is mended", func() bool { return len(s.checkpoint().Holes) == 0 })
	s.rest()
	for _, h := range []*Host{second, third} {
		s.shows(s.Client.Ask(s.life, h.Door(), query), 1)
	}
}

func TestTheRowsOfADamagedRecordAreNeverLeftOutAndComeBackWithIt(t *testing.T) {
	for name, folders := range map[string][]string{"the record": {commit.CommitsFolder}, "and its segment": {commit.CommitsFolder, segment.Folder}} {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				writer := s.start(ingester)
				tokens := s.send(writer, s.batch(0, s.books[logsBook]))
				s.until("the record is counted", func() bool { return s.checkpoint().Epoch > 0 })
				var keys []string
				for _, folder := range folders {
					keys = append(keys, s.Keys(folder)...)
				}
				restore := s.spoil(keys, nil)
				s.send(writer, s.batch(0, s.books[0]))

				reader := s.Start(querier)
				for range 40 {
					time.Sleep(3 * time.Second)
					require.False(t, s.ask(reader, s.books[logsBook], check.Whole, check.Default).OK())
				}
				require.Equal(t, s.checkpoint().Epoch, s.checkpoint().LowWatermark(), "flushes go on")

				restore()
				s.until("the holes are mended", func() bool { return len(s.checkpoint().Holes) == 0 })
				s.shows(s.ask(reader, s.books[logsBook], check.Whole, check.Default, tokens...), 1)
				s.shows(s.ask(reader, s.books[0], check.Whole, check.Default), 1)
			})
		})
	}
}
