package sim

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
	"pail/lab/faults"
)

// uploadOnly has a writer upload a write, and die before it is committed. It returns the slot that it was meant for.
func uploadOnly(s *stage, line string, at time.Time) commit.ID {
	writer := s.start(ingester)
	s.lanesOf(writer)
	defer s.Obstruct(Refuse, requests(writer, "put", commit.CommitsFolder)).Lift()
	pushed := meanwhile(func() bool {
		exchange, _ := writePush(s, writer, "shop", line, at)
		return exchange.OK()
	})
	s.until("it is uploaded", func() bool { return len(s.Keys(segment.Folder)) > 0 })
	writer.Kill()
	require.False(s.t, pushed())
	lane, _, _ := commit.ParseKey(segment.Folder, s.Keys(segment.Folder)[0])
	return commit.ID{Lane: lane}
}

// The slot held the lane's fence, but looks just like a corrupt record of the upload.
func TestARepairThatBringsInAnUnacknowledgedWriteSaysSo(t *testing.T) {
	playDamaged(t, func(s *stage) {
		s.ExpectDamage()
		slot := uploadOnly(s, "unacknowledged", time.Now())
		_, err := s.Store.Put(s.life, slot.Key(), []byte("noise"), bucket.Condition{})
		require.NoError(t, err)
		steps := s.repair().Steps
		require.Equal(t, []string{"unacknowledged"}, writeLinesAround(s, s.start(querier), "shop", time.Now()))
		require.Len(t, steps, 1)
		require.Len(t, steps[0].Advice, 1)
		require.Contains(t, steps[0].Advice[0], "never acknowledged")
	})
}

// The bucket looks just as if the record had been put, and something had deleted it. The line has no timestamp, so nothing would show a second copy to be one.
func TestAnUploadWhoseWriterDiedBeforeItsRecordIsNotCountedBesideItsRetry(t *testing.T) {
	playDamaged(t, func(s *stage) {
		slot := uploadOnly(s, "once", time.Time{})
		other := s.start(both)
		exchange, _ := writePush(s, other, "shop", "once", time.Time{})
		require.True(t, exchange.OK(), exchange.Text)
		s.until("the lane is closed", func() bool {
			lane, _ := s.checkpoint().Lane(slot.Lane)
			return lane.Closed
		})
		require.Equal(t, []string{"once"}, writeLinesAround(s, other, "shop", time.Now()))
	})
}

// A node that has read a record does not read what a repair puts in its place, as any that starts later does.
func TestARunningNodeShowsTheUnacknowledgedWriteThatARepairBringsIn(t *testing.T) {
	playDamaged(t, func(s *stage) {
		slot := uploadOnly(s, "unacknowledged", time.Time{})
		_, err := s.Store.Put(s.life, slot.Key(), commit.Record{ID: slot}.Encode(), bucket.Condition{})
		require.NoError(t, err)
		reader := s.start(querier)
		noFlushes := s.Obstruct(Refuse, requests(reader, "put", commit.CommitsFolder))
		require.Empty(t, writeLinesAround(s, reader, "shop", time.Now()))
		s.spoil([]string{slot.Key()}, func([]byte) []byte { return []byte("noise") })

		s.repair()
		require.Equal(t, []string{"unacknowledged"}, writeLinesAround(s, reader, "shop", time.Now()))
		reader.Kill()
		noFlushes.Lift()
		reader = s.start(querier)
		require.Equal(t, []string{"unacknowledged"}, writeLinesAround(s, reader, "shop", time.Now()))
		s.rest()
		require.Equal(t, []string{"unacknowledged"}, writeLinesAround(s, reader, "shop", time.Now()))
	})
}

// A line without a timestamp that a client sends again counts again. One that repairs commit again must not.
func TestTwoRepairsAtOnceOfARecordThatCannotBeProvenCountItsLineOnce(t *testing.T) {
	playDamaged(t, func(s *stage) {
		slot := uploadOnly(s, "once", time.Time{})
		s.ExpectDamage()
		_, err := s.Store.Put(s.life, slot.Key(), []byte("noise"), bucket.Condition{})
		require.NoError(t, err)
		reader := s.Start(querier)
		time.Sleep(5 * time.Second)

		var repairs sync.WaitGroup
		for seed := range uint64(2) {
			repairs.Go(func() {
				_, err := s.repairThrough(faults.Wrap(s.Store, s.Model), true, seed)
				assert.NoError(t, err)
			})
		}
		repairs.Wait()
		s.until("it is ready", reader.Ready)
		require.Equal(t, []string{"once"}, writeLinesAround(s, reader, "shop", time.Now()))
		s.rest()
		require.Equal(t, []string{"once"}, writeLinesAround(s, reader, "shop", time.Now()))
		require.NoError(t, s.Fsck())
	})
}
