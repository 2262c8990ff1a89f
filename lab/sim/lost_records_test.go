package sim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/lab/check"
)

// The record holds one tenant's log line. Another tenant's metrics cannot need it.
func TestADamagedRecordStopsNoOtherTenantOrSignal(t *testing.T) {
	flipped := func(b []byte) []byte {
		b[len(b)/2] ^= 1
		return b
	}
	for name, change := range map[string]func([]byte) []byte{"corrupt": flipped, "missing": nil} {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				writer := s.start(ingester)
				exchange, _ := writePush(s, writer, "shop", "lost", time.Now(), "X-Scope-OrgID", "victim")
				require.True(t, exchange.OK(), exchange.Text)
				s.until("the record is counted", func() bool { return s.checkpoint().Epoch > 0 })
				s.spoil(slices.Clone(s.Keys(commit.CommitsFolder)), change)

				metrics := s.books[0]
				tokens := s.send(writer, s.batch(0, metrics))
				reader := s.Start(querier)
				time.Sleep(2 * time.Minute)
				s.shows(s.ask(reader, metrics, check.Whole, check.Default, tokens...), 1)
			})
		})
	}
}

func TestRepairKeepsTheIntactSegmentOfADamagedRecord(t *testing.T) {
	playDamaged(t, func(s *stage) {
		require.True(t, bucketPush(s, s.start(ingester), "intact"))
		s.until("the record is counted", func() bool { return s.checkpoint().Epoch > 0 })
		s.killAll()
		s.spoil(s.Keys(commit.CommitsFolder), nil)
		s.repair()
		lines, exchange := bucketLines(s, s.start(querier))
		require.Equal(t, []string{"intact"}, lines, exchange.Text)
	})
}

func TestARecordThatIsDamagedBeforeItIsCountedStopsNoOtherTenantAndLosesNothing(t *testing.T) {
	lines := []string{"first", "second", "third", "fourth"}
	emptied := func([]byte) []byte { return []byte{} }
	for name, c := range map[string]struct {
		slot   int
		change func([]byte) []byte
	}{
		"the first is corrupt": {0, emptied}, "the second is corrupt": {1, emptied}, "the third is corrupt": {2, emptied},
		"the first is missing": {0, nil}, "the second is missing": {1, nil}, "the third is missing": {2, nil},
	} {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				tokens, commits := writeUncounted(s, lines...)
				s.spoil([]string{commits[c.slot].Key()}, c.change)
				reader := s.start(both)
				others := s.send(reader, s.batch(0, s.books[0]))
				for range 20 {
					s.shows(s.ask(reader, s.books[0], check.Whole, check.Strong, others...), 1)
					_, exchange := writeLines(s, reader, "shop", time.Now().Add(-time.Hour), time.Now())
					require.False(t, exchange.OK())
					time.Sleep(5 * time.Second)
				}
				requireNoLoss(s)
				s.until("the holes are mended", func() bool { return len(s.checkpoint().Holes) == 0 })
				require.ElementsMatch(t, lines, writeLinesAround(s, reader, "shop", time.Now(), tokens...))
			})
		})
	}
}

// The bucket would look the same if the record had named another tenant's segment too, and that was lost with the correction.
func TestADeadWritersLastRecordThatIsCorruptBeforeItIsCountedFailsEveryReadUntilItIsRepaired(t *testing.T) {
	playDamaged(t, func(s *stage) {
		lines := []string{"first", "second", "third", "fourth"}
		tokens, commits := writeUncounted(s, lines...)
		s.spoil([]string{commits[3].Key()}, func([]byte) []byte { return []byte{} })
		reader := s.start(both)
		others := s.send(reader, s.batch(0, s.books[0]))
		for range 20 {
			require.False(t, s.ask(reader, s.books[0], check.Whole, check.Strong, others...).OK())
			time.Sleep(5 * time.Second)
		}
		s.repair()
		s.until("the holes are mended", func() bool { return len(s.checkpoint().Holes) == 0 })
		require.ElementsMatch(t, lines, writeLinesAround(s, reader, "shop", time.Now(), tokens...))
		s.shows(s.ask(reader, s.books[0], check.Whole, check.Strong, others...), 1)
	})
}

func TestRepairKeepsTheRowsOfARecordThatVanishedBeforeItWasCounted(t *testing.T) {
	for name, with := range map[string][]string{"alone": nil, "with the checkpoint": {catalog.CheckpointKey}} {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				lines := []string{"vanishes", "second", "third"}
				tokens, commits := writeUncounted(s, lines...)
				s.erase(append(with, commits[0].Key())...)
				requireNoLoss(s)
				require.ElementsMatch(t, lines, writeLinesAround(s, s.start(querier), "shop", time.Now(), tokens...))
			})
		})
	}
}

func requireNoLoss(s *stage) {
	for _, step := range s.repair().Steps {
		require.Empty(s.t, step.Losses, step.Key)
	}
}

// writeBusily returns the lines that many clients had acknowledged, once a checkpoint has counted them.
func writeBusily(s *stage, h *Host) []string {
	var clients sync.WaitGroup
	lines := make([]string, 8*20)
	for client := range 8 {
		clients.Go(func() {
			for i := client; i < len(lines); i += 8 {
				lines[i] = fmt.Sprint("line ", i)
				for !bucketPush(s, h, lines[i]) {
					time.Sleep(time.Second)
				}
			}
		})
	}
	clients.Wait()
	time.Sleep(10 * time.Second)
	return lines
}

func TestEveryRecordOfABusyLaneIsLostAndNoRow(t *testing.T) {
	for _, flushed := range []bool{false, true} {
		t.Run(fmt.Sprint("flushed around: ", flushed), func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				writer := s.start(ingester)
				lines := writeBusily(s, writer)
				s.erase(s.Keys(commit.CommitsFolder)...)
				if flushed {
					reader := s.start(querier)
					tokens := s.send(writer, s.batch(0, s.books[0]))
					s.shows(s.ask(reader, s.books[0], check.Whole, check.Strong, tokens...), 1)
					time.Sleep(5 * time.Minute)
					require.NotEmpty(t, s.checkpoint().Holes)
				}
				s.killAll()
				requireNoLoss(s)
				reader := s.start(querier)
				s.until("the holes are mended", func() bool { return len(s.checkpoint().Holes) == 0 })
				s.rest()
				found, exchange := bucketLines(s, reader)
				require.ElementsMatch(t, lines, found, exchange.Text)
			})
		})
	}
}
