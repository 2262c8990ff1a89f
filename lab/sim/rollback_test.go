package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/compact"
	"pail/internal/inspect"
	"pail/internal/node"
	"pail/internal/repair"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/lab/check"
	"pail/lab/faults"
)

// playDamaged is play for a script that damages the store, so that nodes may say so. It checks its own reads.
func playDamaged(t *testing.T, script func(*stage)) {
	parallel(t)
	onStage(t, func(s *stage) {
		s.books = s.newBooks()
		script(s)
	})
}

// objects is a copy of a part of the bucket.
type objects map[string][]byte

func (s *stage) backUp(prefixes ...string) objects {
	copied := objects{}
	for _, prefix := range prefixes {
		for _, key := range s.Keys(prefix) {
			object, err := s.Store.Get(s.life, key, bucket.GetOptions{})
			require.NoError(s.t, err)
			copied[key] = object.Data
		}
	}
	return copied
}

func (s *stage) putBack(copied objects) {
	for key, data := range copied {
		_, err := s.Store.Put(s.life, key, data, bucket.Condition{})
		require.NoError(s.t, err)
	}
}

func (s *stage) erase(keys ...string) {
	for _, key := range keys {
		require.NoError(s.t, s.Store.Delete(s.life, []string{key}))
	}
}

func (s *stage) killAll() {
	for _, h := range s.Hosts() {
		h.Kill()
	}
	time.Sleep(time.Second) // for the requests that are on their way
}

func (s *stage) repairThrough(b bucket.Bucket, apply bool, seed uint64) (*repair.Plan, error) {
	client := bucket.NewClient(b, bucket.ClientOptions{NoHedging: true})
	defer client.Close()
	random := rand.New(rand.NewPCG(seed, 1))
	return repair.Run(s.life, client, repair.Options{Apply: apply, Signals: node.Signals, Random: random.Uint64})
}

// repair requires that the store is mended, through a bucket as slow as the nodes have.
func (s *stage) repair() *repair.Plan {
	plan, err := s.repairThrough(faults.Wrap(s.Store, s.Model), true, uint64(s.Client.Now()))
	require.NoError(s.t, err)
	require.Empty(s.t, plan.Unmendable)
	require.NoError(s.t, s.Fsck())
	return plan
}

// discardOldCheckpoint deletes the checkpoint if a repair says that it was put back, as an operator may who knows that no rows were.
func (s *stage) discardOldCheckpoint() {
	time.Sleep(repair.DefaultPatience) // for which the command waits
	plan, err := s.repairThrough(s.Store, false, 1)
	require.NoError(s.t, err)
	if len(plan.Unmendable) > 0 {
		require.Contains(s.t, plan.Unmendable[0].Action, "delete that object")
		s.erase(catalog.CheckpointKey)
	}
}

func TestARepairStraightAfterARestoreUnderRunningNodesAsksForASalvage(t *testing.T) {
	for _, idle := range []time.Duration{8 * time.Second, 11 * time.Second, 14 * time.Second} {
		t.Run(idle.String(), func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				s.ExpectDamage()
				usual := both
				usual.Sweep = compact.DefaultSweepTimes
				h := s.start(usual)
				require.True(t, bucketPush(s, h, "kept"))
				time.Sleep(5 * time.Second)
				old := s.backUp("")
				time.Sleep(idle)
				s.erase(s.Keys("")...)
				s.putBack(old)

				client := bucket.NewClient(s.Store, bucket.ClientOptions{})
				defer client.Close()
				if idle == 8*time.Second { // something goes on from the old checkpoint, as a new node may
					time.AfterFunc(500*time.Millisecond, func() { _, _ = inspect.SetRetention(s.life, client, "other", 1000*time.Hour, rand.Uint64) })
				}
				plan, err := repair.Run(s.life, client, repair.Options{Apply: true, Signals: node.Signals, Random: rand.Uint64, Patience: repair.DefaultPatience})
				require.NoError(t, err)
				require.NotEmpty(t, plan.Unmendable)
				require.Contains(t, plan.Unmendable[0].Action, "--salvage")
				s.salvage()
				lines, exchange := bucketLines(s, s.start(usual))
				require.Equal(t, []string{"kept"}, lines, exchange.Text)
			})
		})
	}
}

// rightOrRefused requires that no read is answered without each of the first slots.
func (s *stage) rightOrRefused(h *Host, slots int, tokens []string) {
	for _, book := range s.books {
		for _, read := range []check.Read{s.ask(h, book, check.Whole, check.Strong), s.ask(h, book, check.Whole, check.Bounded, tokens...)} {
			if read.OK() {
				s.shows(read, slots)
			} else if read.Status == http.StatusInternalServerError {
				require.Contains(s.t, read.Text, "pail repair")
			}
		}
	}
}

// recovers requires that a host soon shows each of the first slots, and never anything else.
func (s *stage) recovers(h *Host, slots int, tokens []string) {
	s.until(h.Name+" answers again", func() bool {
		s.rightOrRefused(h, slots, tokens)
		return !slices.ContainsFunc(s.books, func(book int) bool { return !s.ask(h, book, check.Whole, check.Strong).OK() })
	})
	s.sees(h, slots, check.Strong)
	s.sees(h, slots, check.Default, tokens...)
}

func TestHazard26AnOldCheckpointIsPutBack(t *testing.T) {
	for what, prefixes := range map[string][]string{"alone": {catalog.CheckpointKey}, "with its pages and witness": {"catalog/", catalog.WitnessKey}} {
		for _, nodes := range []string{"down", "running", "paused before", "paused after"} {
			for _, busy := range []bool{false, true} {
				for _, salvaged := range []bool{false, true} {
					t.Run(fmt.Sprintf("%s/%s/busy=%t/salvaged=%t", what, nodes, busy, salvaged), func(t *testing.T) {
						playDamaged(t, func(s *stage) { rollBack(s, prefixes, nodes, busy, salvaged) })
					})
				}
			}
		}
	}
}

func rollBack(s *stage, prefixes []string, nodes string, busy, salvaged bool) {
	settle := func() {
		if !busy {
			s.rest()
		}
	}
	survivor, other := s.start(both), s.start(both) // the first is the leader
	deletes := s.count(requests(survivor, "delete", ""))
	pause := func() *Obstacle {
		// Nothing can recall a deletion that was asked for before the checkpoint was put back.
		for sent := int64(-1); sent != deletes.Load(); time.Sleep(300 * time.Millisecond) {
			sent = deletes.Load()
		}
		return survivor.Pause()
	}
	tokens := s.write(other, 0)
	s.rest()
	tokens = append(tokens, s.write(survivor, 1)...)
	settle()
	var paused *Obstacle
	if nodes == "paused before" {
		paused = pause()
	}
	old := s.backUp(prefixes...)
	for slot := 2; slot < 5; slot++ {
		tokens = append(tokens, s.write(other, slot)...)
		time.Sleep(10 * time.Second)
	}
	s.merged()
	tokens = append(tokens, s.write(other, 5)...)
	if nodes != "paused before" {
		settle()
	} else if !busy {
		time.Sleep(30 * time.Second)
	}
	switch nodes {
	case "down":
		survivor.Kill()
	case "paused after":
		paused = pause()
	}
	other.Kill()
	time.Sleep(300 * time.Millisecond)
	s.putBack(old)
	time.Sleep(time.Second) // for a deletion that had begun
	before := slices.DeleteFunc(s.Keys(""), func(key string) bool { return strings.HasPrefix(key, compact.ProbesFolder) })

	newcomer := s.Start(both)
	time.Sleep(30 * time.Second)
	require.False(s.t, newcomer.Ready())
	if paused != nil {
		paused.Lift()
	}
	slots := 6
	if nodes != "down" {
		s.rightOrRefused(survivor, slots, tokens)
		time.Sleep(20 * time.Second)
		tokens = append(tokens, s.write(survivor, slots)...) // which the repair must keep
		slots++
		time.Sleep(time.Minute)
		s.rightOrRefused(survivor, slots, tokens)
	}
	require.Subset(s.t, s.Keys(""), before, "nothing is deleted")
	require.Error(s.t, s.Fsck())

	if salvaged {
		require.Empty(s.t, s.salvage().Losses())
		tokens = nil
	} else {
		s.discardOldCheckpoint()
		require.Empty(s.t, s.repair().Losses())
	}
	if nodes != "down" && !salvaged {
		s.recovers(survivor, slots, tokens)
	}
	fresh := s.start(both)
	tokens = append(tokens, s.write(fresh, slots)...)
	s.rest()
	for _, h := range s.Hosts() {
		s.recovers(h, slots+1, tokens)
	}
	s.killAll()
	s.recovers(s.start(querier), slots+1, tokens)
	require.NoError(s.t, s.Fsck())
}

// A checkpoint that is newer than anything that was swept can be put back unnoticed. Then the
// epochs are counted a second time, and a node that knew the first count must not use them.
func TestHazard26APausedNodeWakesOnAnotherBranch(t *testing.T) {
	playDamaged(t, func(s *stage) {
		slow := both
		slow.CompactInterval = 40 * time.Second // it is paused before it proposes anything
		slow.NoHedging = true                   // or it would delete a losing copy, and store a witness
		slow.Sweep = compact.SweepTimes{Every: time.Second, Grace: time.Hour, BlockGrace: time.Hour}
		sleeper := s.start(slow)
		old := s.backUp("catalog/")
		var tokens []string
		for slot := range 3 {
			tokens = append(tokens, s.write(sleeper, slot)...)
			time.Sleep(5 * time.Second)
		}
		paused := sleeper.Pause()
		time.Sleep(time.Second)
		s.putBack(old)
		require.NoError(t, s.Fsck(), "nothing in the bucket shows it: %v", s.Keys(""))

		usurper := s.start(both)
		for slot := 3; slot < 6; slot++ {
			tokens = append(tokens, s.write(usurper, slot)...)
			time.Sleep(20 * time.Second)
		}
		s.sees(usurper, 6, check.Strong, tokens...)
		paused.Lift()
		for range 20 {
			s.rightOrRefused(sleeper, 6, tokens)
			time.Sleep(time.Second)
		}
		for _, book := range s.books {
			require.Contains(t, s.ask(sleeper, book, check.Whole, check.Any).Text, catalog.ErrStale.Error())
		}
		require.ErrorContains(t, s.Fsck(), catalog.CheckpointKey)
		before := slices.Collect(maps.Keys(s.backUp("")))
		s.write(usurper, 6)
		time.Sleep(time.Minute)
		require.Subset(t, s.Keys(""), before, "nothing is deleted")

		require.Empty(t, s.salvage().Losses())
		s.recovers(s.start(both), 7, nil)
		s.rest()
		s.killAll()
		s.recovers(s.start(querier), 7, nil)
	})
}
