package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// writeUncounted has an ingester commit some lines on one lane and die, before any other node has learned of them.
func writeUncounted(s *stage, lines ...string) (tokens []string, commits []commit.ID) {
	s.ExpectDamage()
	writer := s.start(ingester)
	s.lanesOf(writer)
	store, err := catalog.ReadStore(s.life, bucket.NewClient(s.Store, bucket.ClientOptions{}))
	require.NoError(s.t, err)
	defer s.Obstruct(Refuse, func(hop Hop) bool {
		return calls(nil)(hop) || requests(nil, "put", "catalog/")(hop) || requests(nil, "get", commit.CommitsFolder)(hop) && hop.Caller != writer.Name
	}).Lift()
	time.Sleep(time.Second)
	for _, line := range lines {
		exchange, text := writePush(s, writer, "shop", line, time.Now())
		require.True(s.t, exchange.OK(), exchange.Text)
		token, err := commit.Mint{Store: store.ID, Secret: store.Secret}.Parse(text)
		require.NoError(s.t, err)
		tokens, commits = append(tokens, text), append(commits, token.ID)
		require.Equal(s.t, commits[0].Lane, token.Lane)
	}
	writer.Kill()
	return tokens, commits
}

// The second and third records are intact. A read may fail, but must not leave them out.
func TestAStrongReadDoesNotMissTheRecordsAfterOneThatVanished(t *testing.T) {
	playDamaged(t, func(s *stage) {
		reader := s.start(querier) // a node that starts later checks the slots, and sees the gap
		_, commits := writeUncounted(s, "vanishes", "second", "third")
		s.erase(commits[0].Key())

		var wrong []time.Duration
		for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(time.Second) {
			lines, exchange := writeLines(s, reader, "shop", began.Add(-time.Hour), began.Add(time.Hour))
			if exchange.OK() && !slices.Contains(lines, "third") {
				wrong = append(wrong, time.Since(began).Round(time.Second))
			}
		}
		require.Empty(t, wrong, "the times at which a strong read got 200 without the third line")
	})
}

// The token is signed, so it proves that the commit happened. The catalog says that the lane ended before it.
func TestATokenForALostLastRecordIsNeverAnsweredWithoutIt(t *testing.T) {
	playDamaged(t, func(s *stage) {
		tokens, commits := writeUncounted(s, "first", "last")
		s.erase(commits[1].Key())
		reader := s.start(querier)
		time.Sleep(2 * time.Minute)
		lines, exchange := writeLines(s, reader, "shop", time.Now().Add(-time.Hour), time.Now(), tokens[1])
		if exchange.OK() {
			require.Equal(t, []string{"first", "last"}, lines)
		}
	})
}

// The registrations go in the 2 s before a checkpoint lists their lanes. Every record and segment is intact.
func TestALaneWhoseRegistrationVanishedIsNotLeftOutOfReads(t *testing.T) {
	playDamaged(t, func(s *stage) {
		s.ExpectDamage()
		reader := s.start(querier)
		time.Sleep(5 * time.Second)
		others := s.Keys(commit.LanesFolder)
		unseen := s.Obstruct(Refuse, requests(nil, "list", commit.LanesFolder)) // so that no survey is quicker
		time.Sleep(500 * time.Millisecond)
		writer := s.Start(ingester)
		s.until("its lanes are registered", func() bool { return len(s.Keys(commit.LanesFolder)) == len(others)+2 })
		time.Sleep(500 * time.Millisecond)
		s.erase(slices.DeleteFunc(s.Keys(commit.LanesFolder), func(key string) bool { return slices.Contains(others, key) })...)
		unseen.Lift()
		s.repair() // it finds nothing, since the lanes have no commits yet

		var acknowledged []string
		for _, line := range []string{"a minute later", "two minutes later", "three minutes later"} {
			time.Sleep(time.Minute)
			if bucketPush(s, writer, line) {
				acknowledged = append(acknowledged, line)
			}
		}
		time.Sleep(time.Minute)
		reader.Drain()
		if lines, exchange := bucketLines(s, s.start(querier)); exchange.OK() {
			require.Equal(t, acknowledged, lines, "a strong read through a new query node, while the writer is alive")
		}
	})
}

// loseRegistrations has an ingester commit a line and die. Its registrations vanish before any node has seen them.
func loseRegistrations(s *stage, line string) {
	s.ExpectDamage()
	reader := s.start(querier)
	time.Sleep(5 * time.Second)
	others := s.Keys(commit.LanesFolder)
	unseen := s.Obstruct(Refuse, func(hop Hop) bool { return calls(nil)(hop) || requests(nil, "list", commit.LanesFolder)(hop) })
	time.Sleep(500 * time.Millisecond)
	writer := s.Start(ingester)
	s.until("a write is acknowledged", func() bool { return bucketPush(s, writer, line) })
	writer.Kill()
	reader.Kill()
	time.Sleep(time.Second)
	s.erase(slices.DeleteFunc(s.Keys(commit.LanesFolder), func(key string) bool { return slices.Contains(others, key) })...)
	unseen.Lift()
}

func TestALaneWhoseRegistrationVanishedIsFoundAfterItsWriterDied(t *testing.T) {
	playDamaged(t, func(s *stage) {
		loseRegistrations(s, "kept")
		reader := s.start(querier)
		time.Sleep(time.Minute)
		lines, exchange := bucketLines(s, reader)
		require.Equal(t, []string{"kept"}, lines, exchange.Text)
		require.NoError(t, s.Fsck())
	})
}

func TestATokenForALanesOnlyRecordIsNeverAnsweredWithoutIt(t *testing.T) {
	playDamaged(t, func(s *stage) {
		tokens, commits := writeUncounted(s, "only")
		s.erase(commits[0].Key())
		reader, door := s.start(querier), s.start(ingester)
		for range 60 {
			for _, h := range []*Host{reader, door} {
				lines, exchange := writeLines(s, h, "shop", time.Now().Add(-time.Hour), time.Now(), tokens...)
				require.False(t, exchange.OK(), lines)
			}
			time.Sleep(2 * time.Second)
		}
		require.Empty(t, writeLinesAround(s, door, "shop", time.Now()), "reads without the token are answered")
	})
}

func TestAStrongReadAtOnceSeesALaneWhoseRegistrationVanished(t *testing.T) {
	playDamaged(t, func(s *stage) {
		loseRegistrations(s, "kept")
		defer s.Obstruct(Refuse, requests(nil, "put", commit.LanesFolder)).Lift() // as before the sweeper has come by
		reader := s.start(querier)
		if lines, exchange := bucketLines(s, reader); exchange.OK() {
			require.Equal(t, []string{"kept"}, lines)
		}
	})
}

// With them go the registrations of all lanes that a checkpoint lists.
func TestReadsAreAnsweredInFullWithoutEitherFolderOfRegistrations(t *testing.T) {
	for _, folder := range commit.RegistrationFolders {
		t.Run(folder, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				s.start(querier)
				defer s.Obstruct(Refuse, requests(nil, "put", "catalog/")).Lift()
				writer := s.start(ingester)
				require.True(t, bucketPush(s, writer, "kept"))
				s.killAll()
				s.erase(s.Keys(folder)...)
				defer s.Obstruct(Refuse, requests(nil, "put", folder)).Lift()
				lines, exchange := bucketLines(s, s.start(querier))
				require.Equal(t, []string{"kept"}, lines, exchange.Text)
			})
		})
	}
}

func TestALaneIsFoundByItsFirstSlotIfBothRegistrationsVanished(t *testing.T) {
	playDamaged(t, func(s *stage) {
		loseRegistrations(s, "kept")
		s.erase(slices.DeleteFunc(s.Keys(commit.SecondLanesFolder), func(key string) bool {
			id, _, _ := commit.ParseKey(commit.SecondLanesFolder, key)
			return slices.Contains(s.Keys(commit.LanesFolder), id.Key())
		})...)
		reader := s.start(querier)
		time.Sleep(time.Minute)
		lines, exchange := bucketLines(s, reader)
		require.Equal(t, []string{"kept"}, lines, exchange.Text)
	})
}
