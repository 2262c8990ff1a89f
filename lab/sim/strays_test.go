package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

func TestAStrongReadAtOnceSeesALaneWhoseRegistrationsBothVanished(t *testing.T) {
	playDamaged(t, func(s *stage) {
		loseRegistrations(s, "kept")
		s.erase(slices.DeleteFunc(s.Keys(commit.SecondLanesFolder), func(key string) bool {
			id, _, _ := commit.ParseKey(commit.SecondLanesFolder, key)
			return slices.Contains(s.Keys(commit.LanesFolder), id.Key())
		})...)
		defer s.Obstruct(Refuse, requests(nil, "put", commit.RegistrationsPrefix)).Lift() // as before the sweeper has come by
		if lines, exchange := bucketLines(s, s.start(querier)); exchange.OK() {
			require.Equal(t, []string{"kept"}, lines)
		}
	})
}

// writeOnStrays has a new ingester commit a line, with some hops refused. Both registrations of its lanes vanish before any node has listed them.
// Until show is called, no node can list the lanes and those hops stay refused.
func writeOnStrays(s *stage, refused func(Hop) bool) (writer *Host, show func()) {
	s.ExpectDamage()
	time.Sleep(5 * time.Second)
	others := s.Keys(commit.RegistrationsPrefix)
	unseen := s.Obstruct(Refuse, func(hop Hop) bool { return refused(hop) || requests(nil, "list", commit.RegistrationsPrefix)(hop) })
	time.Sleep(500 * time.Millisecond)
	writer = s.Start(ingester)
	s.until("a write is acknowledged", func() bool { return bucketPush(s, writer, "kept") })
	time.Sleep(1500 * time.Millisecond)
	s.erase(slices.DeleteFunc(s.Keys(commit.RegistrationsPrefix), func(key string) bool { return slices.Contains(others, key) })...)
	return writer, unseen.Lift
}

func TestStrongReadsSeeTheLaneOfALiveWriterWhoseRegistrationsBothVanished(t *testing.T) {
	playDamaged(t, func(s *stage) {
		leader := s.start(ingester)
		reader := s.start(querier)
		unannounced := func(hop Hop) bool { return calls(reader)(hop) && !calls(leader)(hop) }
		writer, show := writeOnStrays(s, unannounced)
		unregistered := s.Obstruct(Refuse, requests(nil, "put", commit.RegistrationsPrefix))
		show()
		for range 10 {
			lines, exchange := bucketLines(s, reader)
			require.Equal(t, []string{"kept"}, lines, exchange.Text)
			time.Sleep(time.Second)
		}
		unregistered.Lift()
		time.Sleep(15 * time.Second)
		writer.Kill()
		require.NoError(t, s.Fsck())
	})
}

func TestADeadWritersLaneThatTheLeaderHasHeardOfIsRegisteredAgainBeforeASweep(t *testing.T) {
	playDamaged(t, func(s *stage) {
		reader := s.start(querier)
		time.Sleep(3 * time.Minute) // so that the sweeper rests
		writer, show := writeOnStrays(s, func(Hop) bool { return false })
		writer.Kill()
		show()
		for range 30 {
			lines, exchange := bucketLines(s, reader)
			require.Equal(t, []string{"kept"}, lines, exchange.Text)
			time.Sleep(time.Second)
		}
		require.NoError(t, s.Fsck())
		lines, exchange := bucketLines(s, s.start(querier))
		require.Equal(t, []string{"kept"}, lines, exchange.Text)
	})
}

// The leader has read the registrations, so it need not tell the lanes' kind from their records.
func TestADeadWritersLaneIsRegisteredAgainThoughTheLeaderHadListedItOnce(t *testing.T) {
	playDamaged(t, func(s *stage) {
		s.ExpectDamage()
		s.start(querier)
		time.Sleep(3 * time.Minute) // so that the sweeper rests
		others := s.Keys(commit.RegistrationsPrefix)
		unstored := s.Obstruct(Refuse, requests(nil, "put", "catalog/"))
		time.Sleep(500 * time.Millisecond)
		writer := s.Start(ingester)
		s.until("a write is acknowledged", func() bool { return bucketPush(s, writer, "kept") })
		time.Sleep(5 * time.Second)
		writer.Kill()
		time.Sleep(time.Second)
		s.erase(slices.DeleteFunc(s.Keys(commit.RegistrationsPrefix), func(key string) bool { return slices.Contains(others, key) })...)
		s.until("the lane is registered again", func() bool { return len(s.Keys(commit.RegistrationsPrefix)) > len(others) })

		unstored.Lift()
		time.Sleep(30 * time.Second)
		require.NoError(t, s.Fsck())
		lines, exchange := bucketLines(s, s.start(querier))
		require.Equal(t, []string{"kept"}, lines, exchange.Text)
	})
}

// The leader sleeps through a restore and its repair, and remembers a lane of which the copy has nothing.
func TestALaneThatARestoreHasUndoneGetsNoFence(t *testing.T) {
	playDamaged(t, func(s *stage) {
		s.ExpectDamage()
		leader := s.start(querier)
		time.Sleep(20 * time.Second)
		old := s.backUp("")
		writer := s.start(ingester)
		lanes := s.lanesOf(writer)
		require.True(t, bucketPush(s, writer, "undone"))
		time.Sleep(200 * time.Millisecond)
		writer.Kill()
		paused := leader.Pause()
		time.Sleep(time.Second)
		s.erase(s.Keys("")...)
		s.putBack(old)
		s.erase(catalog.CheckpointKey)
		s.repair()
		paused.Lift()

		for range 12 {
			bucketLines(s, leader) // whose survey hears of the lane
			time.Sleep(5 * time.Second)
		}
		for _, lane := range lanes {
			require.Empty(t, s.Keys(commit.CommitsFolder+lane.String()))
		}
		require.NoError(t, s.Fsck())
	})
}
