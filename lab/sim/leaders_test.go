package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/cluster/placement"
	"pail/internal/query"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/lab/check"
)

// narrowly starts eleven nodes, and divides them six to five.
func (s *stage) narrowly() (six, five []*Host) {
	var hosts []*Host
	for range 11 {
		hosts = append(hosts, s.start(both))
	}
	s.until("all are members", func() bool { return len(s.roster().Members) == len(hosts) })
	slices.SortFunc(hosts, func(a, b *Host) int { return cmp.Compare(a.ID(), b.ID()) })
	for i, h := range hosts {
		if i < 9 && i%3 < 2 {
			six = append(six, h)
		} else {
			five = append(five, h)
		}
	}
	return six, five
}

// barred keeps some hosts from writing the checkpoint.
func (s *stage) barred(hosts ...*Host) *Obstacle {
	return s.Obstruct(Refuse, func(hop Hop) bool {
		return slices.ContainsFunc(hosts, func(h *Host) bool { return requests(h, "put", "catalog/")(hop) })
	})
}

func TestTheCheckpointGoesOnWhenJustOverHalfAreDead(t *testing.T) {
	play(t, func(s *stage) {
		six, five := s.narrowly()
		for _, h := range six {
			h.Kill()
		}
		defer s.barred(five[3:]...).Lift()
		time.Sleep(25 * time.Second)
		require.Len(s.t, s.roster().Members, 5)
		tokens := s.write(five[0], 0)
		s.rest()
		s.sees(five[1], 1, check.Default, tokens...)
	})
}

func TestTheFirstOfAMinorityToClaimLeavesTheCheckpointToTheRest(t *testing.T) {
	play(t, func(s *stage) {
		six, five := s.narrowly()
		leader := s.checkpoint().Leader
		claimant := five[slices.IndexFunc(five, func(h *Host) bool { return h.ID() != leader })]
		inMinority := func(name string) bool {
			return slices.ContainsFunc(five, func(h *Host) bool { return h.Name == name })
		}
		time.Sleep(10 * time.Second)
		defer s.barred(slices.DeleteFunc(slices.Clone(five), func(h *Host) bool { return h == claimant })...).Lift()
		slower := s.barred(six...)
		defer s.Obstruct(Refuse, func(hop Hop) bool { return hop.Op == "call" && inMinority(hop.Caller) != inMinority(hop.Callee) }).Lift()
		s.until("it has claimed", func() bool { return s.checkpoint().Leader == claimant.ID() })
		slower.Lift()
		time.Sleep(25 * time.Second)
		for _, h := range six {
			_, member := s.roster().Member(h.ID())
			require.True(s.t, member)
		}
	})
}

// team starts six ingesters and six query nodes in three zones, and returns once they have shared out the shards.
func (s *stage) team() (ingesters, queriers []*Host) {
	for i := range 12 {
		spec, hosts := ingester, &ingesters
		if i >= 6 {
			spec, hosts = querier, &queriers
		}
		spec.Zone = fmt.Sprint(i % 3)
		*hosts = append(*hosts, s.Start(spec))
	}
	s.until("all are ready", func() bool { return !slices.ContainsFunc(s.Hosts(), func(h *Host) bool { return !h.Ready() }) })
	s.calm()
	return ingesters, queriers
}

// calm waits until placement has come to rest.
func (s *stage) calm() {
	for was := new(catalog.Roster); !was.Same(s.roster()); time.Sleep(70 * time.Second) {
		was = s.roster()
	}
}

// leaders returns the hosts that take themselves for the leader.
func (s *stage) leaders() []*Host {
	return slices.DeleteFunc(s.Hosts(), func(h *Host) bool { return h.Node() == nil || h.Node().Roster().Leader != h.ID() })
}

// agreed reports whether some hosts all follow one of themselves.
func agreed(hosts []*Host) bool {
	if slices.ContainsFunc(hosts, func(h *Host) bool { return h.Node() == nil }) {
		return false
	}
	leader := hosts[0].Node().Roster().Leader
	return slices.ContainsFunc(hosts, func(h *Host) bool { return h.ID() == leader }) &&
		!slices.ContainsFunc(hosts, func(h *Host) bool { return h.Node().Roster().Leader != leader })
}

func without(hosts []*Host, gone ...*Host) []*Host {
	return slices.DeleteFunc(slices.Clone(hosts), func(h *Host) bool { return slices.Contains(gone, h) })
}

// within requires that something comes true in time.
func (s *stage) within(limit time.Duration, what string, holds func() bool) {
	s.t.Helper()
	began := time.Now()
	s.until(what, holds)
	require.LessOrEqual(s.t, time.Since(began), limit, what)
}

// readsGoOn requires that a host answers bounded reads for a while, each within a limit.
func (s *stage) readsGoOn(h *Host, slots int, span, limit time.Duration) {
	s.t.Helper()
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
		began := time.Now()
		s.shows(s.ask(h, s.books[1], check.Summed, check.Bounded), slots)
		require.Less(s.t, time.Since(began), limit, "%s into the reads", span-time.Until(end))
	}
}

func TestAStandbyReplacesTheLeader(t *testing.T) {
	for name, c := range map[string]struct {
		fail  func(s *stage, leader *Host) (undo func())
		limit time.Duration
	}{
		"that has died": {limit: time.Second, fail: func(_ *stage, h *Host) func() {
			h.Kill()
			return func() {}
		}},
		"that has drained": {limit: 200 * time.Millisecond, fail: func(_ *stage, h *Host) func() {
			h.Drain()
			return func() {}
		}},
		"that is paused": {limit: 5 * time.Second, fail: func(_ *stage, h *Host) func() { return h.Pause().Lift }},
		"that is cut off from the others": {limit: 5 * time.Second, fail: func(s *stage, h *Host) func() {
			return s.Obstruct(Lose, calls(h)).Lift
		}},
		"whose connections are refused": {limit: 2 * time.Second, fail: func(s *stage, h *Host) func() {
			return s.Obstruct(Refuse, calls(h)).Lift
		}},
		"that is cut off from the bucket": {limit: 10 * time.Second, fail: func(s *stage, h *Host) func() {
			return s.Obstruct(Lose, requests(h, "", "")).Lift
		}},
		"that cannot list the lanes": {limit: 10 * time.Second, fail: func(s *stage, h *Host) func() {
			return s.Obstruct(Refuse, requests(h, "list", commit.LanesFolder)).Lift
		}},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				ingesters, queriers := s.team()
				s.write(ingesters[0], 0)
				s.rest()
				s.calm()
				s.readsGoOn(queriers[0], 1, 5*time.Second, time.Second) // so that no later read waits for a block
				before, old := s.roster(), s.leaders()[0]
				rest := without(s.Hosts(), old)
				require.Contains(s.t, ingesters, old)

				undo := c.fail(s, old)
				replaced := meanwhile(func() error {
					return Await(c.limit, 10*time.Millisecond, func() error {
						if !agreed(rest) {
							return errors.New("the rest have no new leader")
						}
						return nil
					})
				})
				s.readsGoOn(queriers[0], 1, time.Minute, 100*time.Millisecond)
				require.NoError(s.t, replaced())
				undo()
				time.Sleep(30 * time.Second)

				after := s.roster()
				require.True(s.t, agreed(s.Hosts()))
				require.Equal(s.t, before.Standbys[0].Node, after.Leader)
				require.Equal(s.t, before.Term+1, after.Term, "the lead has flapped")
				require.Equal(s.t, before.Shards, after.Shards)
				require.Len(s.t, after.Members, len(s.Hosts()))
			})
		})
	}
}

func TestANewcomerThatIsCutOffDoesNotKeepTheLead(t *testing.T) {
	play(t, func(s *stage) {
		s.team()
		before, team := s.roster(), s.Hosts()
		lonely := s.Start(both)
		defer s.Obstruct(Refuse, calls(lonely)).Lift()
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			require.True(s.t, agreed(team))
		}
		after := s.roster()
		require.True(s.t, after.Same(before))
		require.Equal(s.t, before.Leader, after.Leader)
		require.LessOrEqual(s.t, after.Term, before.Term+2)
	})
}

func TestAStoreThatIsSlowForAllDoesNotPassTheLeadAround(t *testing.T) {
	play(t, func(s *stage) {
		s.team()
		before := s.roster()
		for range 5 {
			slow := s.Obstruct(Hold, requests(nil, "put", catalog.CheckpointKey))
			time.Sleep(12 * time.Second)
			slow.Lift()
			time.Sleep(time.Second)
		}
		require.Equal(s.t, before.Term, s.roster().Term)
		require.Equal(s.t, before.Shards, s.roster().Shards)
	})
}

func TestOwnershipChangesWhileTheStoreIsDown(t *testing.T) {
	play(t, func(s *stage) {
		_, queriers := s.team()
		victims := s.roster().Shards[0][0].Owners
		down := s.Obstruct(Hold, requests(nil, "", ""))
		s.leaders()[0].Kill()
		for _, h := range queriers {
			if slices.Contains(victims, h.ID()) {
				h.Kill()
			}
		}
		s.within(2*time.Second, "all know who loads the shard", func() bool {
			return !slices.ContainsFunc(s.Hosts(), func(h *Host) bool {
				shard := h.Node().Roster().Shards[0][0]
				holders := slices.Concat(shard.Serving, shard.Loading)
				return len(holders) != 1 || slices.Contains(victims, holders[0])
			})
		})
		down.Lift()
	})
}

func TestWhenAllAreReplacedOneLeadsAndTheRestInherit(t *testing.T) {
	for name, limit := range map[string]time.Duration{"refused": 2 * time.Second, "silent": 9 * time.Second} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				ingesters, _ := s.team()
				tokens := s.write(ingesters[0], 0)
				before, old := s.roster(), s.Hosts()
				for _, h := range old {
					h.Kill()
					if name == "silent" {
						s.Obstruct(Lose, calls(h))
					}
				}
				for _, h := range old {
					spec := h.Spec
					spec.Addr = ""
					s.Start(spec)
				}
				s.within(limit, "the old places are taken", func() bool {
					return agreed(s.Hosts()) && !slices.ContainsFunc(old, func(h *Host) bool {
						return h.Query && slices.Contains(s.roster().Shards[0][0].Owners, h.ID())
					})
				})
				s.sees(s.Hosts()[0], 1, check.Default, tokens...)
				time.Sleep(20 * time.Second)

				after := s.roster()
				require.Equal(s.t, before.Term+1, after.Term)
				heirs := map[commit.NodeID]commit.NodeID{}
				for kind, shards := range after.Shards {
					require.Len(s.t, shards, len(before.Shards[kind]))
					for i, shard := range shards {
						require.Equal(s.t, shard.Owners, shard.Serving)
						for rank, was := range before.Shards[kind][i].Owners {
							heirs[was] = cmp.Or(heirs[was], shard.Owners[rank])
							require.Equal(s.t, heirs[was], shard.Owners[rank])
						}
					}
				}
			})
		})
	}
}

func TestANodeThatWasAwayLoadsNothingAgain(t *testing.T) {
	for name, away := range map[string]func(*stage, *Host) *Obstacle{
		"paused":  func(_ *stage, h *Host) *Obstacle { return h.Pause() },
		"cut off": func(s *stage, h *Host) *Obstacle { return s.Obstruct(Lose, calls(h)) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				ingesters, queriers := s.team()
				s.write(ingesters[0], 0)
				s.rest()
				before, h := s.roster(), queriers[0]
				obstacle := away(s, h)
				time.Sleep(30 * time.Second)
				require.True(s.t, s.roster().IsAbsent(h.ID()))
				obstacle.Lift()
				for range 1000 {
					time.Sleep(10 * time.Millisecond)
					for _, shards := range ingesters[0].Node().Roster().Shards {
						require.False(s.t, slices.ContainsFunc(shards, func(r catalog.Replicas) bool { return len(r.Loading) > 0 }))
					}
				}
				require.True(s.t, s.roster().Same(before))
			})
		})
	}
}

func TestARollingRestartMovesNothingAndDelaysNoRead(t *testing.T) {
	play(t, func(s *stage) {
		ingesters, _ := s.team()
		s.write(ingesters[0], 0)
		time.Sleep(query.Staleness)
		before, door := s.roster(), s.start(ingester)
		for _, h := range without(s.Hosts(), door) {
			h.Drain()
			s.readsGoOn(door, 1, time.Second, 500*time.Millisecond) // a replica may have to read a block
			spec := h.Spec
			spec.Addr = ""
			heir := s.startIn(h.Zone, spec)
			for kind, shards := range heir.Node().Roster().Shards {
				for i, shard := range shards {
					require.Equal(s.t, slices.Index(before.Shards[kind][i].Owners, h.ID()), slices.Index(shard.Owners, heir.ID()))
				}
			}
		}
		require.Empty(s.t, door.Node().Roster().Absent)
	})
}

func TestNodesThatDrainTogetherHandOnTheirLastReplicas(t *testing.T) {
	play(t, func(s *stage) {
		ingesters, queriers := s.team()
		s.write(ingesters[0], 0)
		time.Sleep(query.Staleness)
		var drains sync.WaitGroup
		for _, h := range queriers[2:] {
			drains.Go(h.Drain)
		}
		drains.Wait()
		for _, shards := range ingesters[0].Node().Roster().Shards {
			for _, shard := range shards {
				require.NotEmpty(s.t, shard.Serving)
			}
		}
		s.sees(ingesters[0], 1, check.Bounded)
		time.Sleep(placement.AbsentFor + 10*time.Second)
		for _, shards := range s.roster().Shards {
			for _, shard := range shards {
				require.ElementsMatch(s.t, []commit.NodeID{queriers[0].ID(), queriers[1].ID()}, shard.Serving)
			}
		}
	})
}

// A node may come to think that the checkpoint stands still while it is reading the roster.
func TestANodeThatIsCutOffReadsTheCheckpointBeforeItTakesTheLead(t *testing.T) {
	play(t, func(s *stage) {
		ingesters, _ := s.team()
		before := s.roster()
		lonely := without(ingesters, s.leaders()...)
		for _, h := range lonely[:2] {
			defer s.Obstruct(Refuse, calls(h)).Lift()
			defer s.Obstruct(Crawl, requests(h, "get", catalog.RosterKey)).Lift()
		}
		time.Sleep(2 * time.Minute)
		require.Equal(s.t, before.Term, s.roster().Term)
	})
}
