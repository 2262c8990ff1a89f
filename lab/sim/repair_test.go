package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/compact"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
	"pail/lab/check"
	"pail/lab/faults"
)

// ruin is a store with one or more of everything, whose nodes are dead. Slots 0 to 3 are in
// blocks, 4 to 6 in the checkpoint's epochs, and 7 in records that no checkpoint has counted.
type ruin struct {
	*stage
	tokens []string
	cp     *catalog.Checkpoint
	old    objects // the catalog and the witness, from before slot 2
	// commits are those of the slots of logs.
	commits [check.Slots]commit.ID
}

const logsBook = 1

func newRuin(s *stage) *ruin {
	r := &ruin{stage: s}
	first := s.start(both)
	for slot := range 2 {
		r.write(first, slot)
		s.rest()
	}
	r.old = s.backUp("catalog/", catalog.WitnessKey)
	first.Drain()
	writer, compactor := s.start(ingester), s.start(querier)
	for slot := 2; slot < 4; slot++ {
		r.write(writer, slot)
		s.rest()
	}
	s.merged()
	s.until("a lane is retired", func() bool { return len(slices.Collect(s.checkpoint().RetiredLanes())) > 2 })
	s.rest()
	compactor.Kill()
	r.write(writer, 4)
	r.write(writer, 5)
	for retried := s.batch(6, s.books...); len(s.checkpoint().Pages()) == 0; retried = retried[:1] {
		r.tokens = append(r.tokens, s.send(writer, retried)...)
		time.Sleep(compact.CheckpointInterval)
	}
	time.Sleep(5 * time.Second)
	frozen := s.Obstruct(Refuse, requests(nil, "put", "catalog/"))
	time.Sleep(time.Second)
	r.write(writer, 7)
	s.killAll()
	frozen.Lift()
	r.cp = s.checkpoint()
	return r
}

func (r *ruin) write(h *Host, slot int) {
	tokens := r.stage.write(h, slot)
	store, err := catalog.ReadStore(r.life, bucket.NewClient(r.Store, bucket.ClientOptions{}))
	require.NoError(r.t, err)
	token, err := commit.Mint{Store: store.ID, Secret: store.Secret}.Parse(tokens[logsBook])
	require.NoError(r.t, err)
	r.commits[slot] = token.ID
	r.tokens = append(r.tokens, tokens...)
}

func (r *ruin) flip(key string, at func(size int) int) {
	data := slices.Clone(r.backUp(key)[key])
	data[at(len(data))] ^= 1
	r.putBack(objects{key: data})
}

func (r *ruin) corrupt(key string) { r.flip(key, func(size int) int { return size / 2 }) }

func (r *ruin) lose(key string) { r.erase(key) }

func (r *ruin) segmentOf(slot int) string {
	id := r.commits[slot]
	rec, err := commit.DecodeRecord(id, r.backUp(id.Key())[id.Key()])
	require.NoError(r.t, err)
	index, err := segment.DecodeIndex(rec.Entries[0])
	require.NoError(r.t, err)
	return segment.ID{Lane: id.Lane, Number: index.Number}.Key()
}

// loseCopiesOf erases the segment of a slot, and its losing copies.
func (r *ruin) loseCopiesOf(slot int) {
	segments := r.backUp(segment.Folder)
	lost := segments[r.segmentOf(slot)]
	for key, object := range segments {
		if slices.Equal(object, lost) {
			r.erase(key)
		}
	}
}

func (r *ruin) logBlocks() (keys []string) {
	for b := range r.cp.Blocks() {
		if b.Kind == signal.Logs {
			keys = append(keys, b.ID.Key())
		}
	}
	return keys
}

func (r *ruin) fence() commit.ID { return slices.Collect(r.cp.RetiredLanes())[0] }

// damage is one way to damage a ruin, and the slots of logs that it costs.
type damage struct {
	do   func(*ruin)
	lost []int
	// putBack means that a repair may refuse the store until its checkpoint is deleted.
	putBack bool
}

func damages() map[string]damage {
	all := map[string]damage{
		"an old checkpoint":        {putBack: true, do: func(r *ruin) { r.putBack(objects{catalog.CheckpointKey: r.old[catalog.CheckpointKey]}) }},
		"an old catalog":           {putBack: true, do: func(r *ruin) { r.putBack(r.old) }},
		"no catalog":               {do: func(r *ruin) { r.erase(r.Keys("catalog/")...) }},
		"no catalog or witness":    {do: func(r *ruin) { r.erase(append(r.Keys("catalog/"), catalog.WitnessKey)...) }},
		"a corrupt witness":        {do: func(r *ruin) { r.corrupt(catalog.WitnessKey) }},
		"a segment's header":       {do: func(r *ruin) { r.flip(r.segmentOf(4), func(int) int { return 0 }) }},
		"a record in a fence slot": {do: func(r *ruin) { r.putBack(objects{r.fence().Key(): commit.Record{ID: r.fence()}.Encode()}) }},
		"a fence in a record's slot": {do: func(r *ruin) {
			r.putBack(objects{r.commits[5].Key(): commit.Record{ID: r.commits[5], Fence: true}.Encode()})
		}},
		"a segment cut short": {lost: []int{4}, do: func(r *ruin) {
			key := r.segmentOf(4)
			r.putBack(objects{key: r.backUp(key)[key][:20]})
		}},
		"everything at once": {lost: []int{0, 1, 2, 3, 5}, do: func(r *ruin) {
			r.corrupt(r.segmentOf(5))
			for _, key := range r.logBlocks() {
				r.flip(key, func(int) int { return 10 })
			}
			r.erase(slices.Concat(r.Keys("catalog/"), r.Keys(commit.LanesFolder), []string{catalog.StoreKey})...)
		}},
	}
	for how, spoil := range map[string]func(*ruin, string){"missing": (*ruin).lose, "corrupt": (*ruin).corrupt} {
		maps.Copy(all, map[string]damage{
			how + " identity":         {do: func(r *ruin) { spoil(r, catalog.StoreKey) }},
			how + " checkpoint":       {do: func(r *ruin) { spoil(r, catalog.CheckpointKey) }},
			how + " page":             {do: func(r *ruin) { spoil(r, r.cp.Pages()[0].Key()) }},
			how + " registration":     {do: func(r *ruin) { spoil(r, r.commits[4].Lane.Key()) }},
			how + " fence":            {do: func(r *ruin) { spoil(r, r.fence().Key()) }},
			how + " record":           {do: func(r *ruin) { spoil(r, r.commits[4].Key()) }},
			how + " uncounted record": {do: func(r *ruin) { spoil(r, r.commits[7].Key()) }},
			how + " segment":          {lost: []int{5}, do: func(r *ruin) { spoil(r, r.segmentOf(5)) }},
			how + " record without its segment": {lost: []int{4}, do: func(r *ruin) {
				r.loseCopiesOf(4)
				spoil(r, r.commits[4].Key())
			}},
			how + " uncounted record without its segment": {lost: []int{7}, do: func(r *ruin) {
				r.loseCopiesOf(7)
				spoil(r, r.commits[7].Key())
			}},
			how + " blocks": {lost: []int{0, 1, 2, 3}, do: func(r *ruin) {
				for _, key := range r.logBlocks() {
					spoil(r, key)
				}
			}},
		})
	}
	return all
}

// survives requires that a host shows every row once, with every token ever given, but for some slots of logs.
func (r *ruin) survives(h *Host, lost []int) {
	for i, book := range r.books {
		var want [check.Slots]check.Copies
		for slot := range want {
			if i != logsBook || !slices.Contains(lost, slot) {
				want[slot] = check.Copies{Least: 1, Most: 1}
			}
		}
		for _, view := range []check.View{check.Whole, check.Summed} {
			var read check.Read
			r.until("the read is answered", func() bool {
				read = r.ask(h, book, view, check.Default, r.tokens...)
				return read.OK()
			})
			require.Equal(r.t, want, read.Seen, read.Path)
		}
	}
}

// mortal is the bucket of a process that is killed once it has made some requests.
type mortal struct {
	bucket.Bucket
	left, puts atomic.Int64
}

func (m *mortal) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	if m.left.Add(-1) < 0 {
		return bucket.Object{}, bucket.ErrDenied
	}
	return m.Bucket.Get(ctx, key, opt)
}

func (m *mortal) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if m.left.Add(-1) < 0 {
		return "", bucket.ErrDenied
	}
	m.puts.Add(1)
	return m.Bucket.Put(ctx, key, data, cond)
}

func (m *mortal) List(ctx context.Context, prefix, after string) (bucket.Page, error) {
	if m.left.Add(-1) < 0 {
		return bucket.Page{}, bucket.ErrDenied
	}
	return m.Bucket.List(ctx, prefix, after)
}

func (m *mortal) Delete(context.Context, []string) error { panic("a repair deletes nothing") }

func (s *stage) reset(to objects) {
	s.erase(s.Keys("")...)
	s.putBack(to)
}

// killedRepairs kills a repair at each of its requests, and returns the different stores that it leaves.
func (r *ruin) killedRepairs(damaged objects) (left []objects, requests int64) {
	for puts := int64(-1); ; requests++ {
		r.reset(damaged)
		b := &mortal{Bucket: r.Store}
		b.left.Store(requests)
		_, err := r.repairThrough(b, true, 1)
		if b.puts.Load() > puts {
			puts = b.puts.Load()
			left = append(left, r.backUp(""))
		}
		if err == nil {
			return left, requests
		}
		require.ErrorIs(r.t, err, bucket.ErrDenied)
	}
}

func TestRepairKilledAtEveryRequest(t *testing.T) {
	for name, d := range damages() {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				r := newRuin(s)
				require.NoError(t, s.Fsck())
				d.do(r)
				require.Error(t, s.Fsck())
				if d.putBack {
					s.discardOldCheckpoint()
				}
				damaged := s.backUp("")

				plan, err := s.repairThrough(s.Store, false, 1)
				require.NoError(t, err)
				require.Equal(t, damaged, s.backUp(""), "nothing changes without Apply")
				require.NotEmpty(t, plan.Steps)
				var text strings.Builder
				require.NoError(t, plan.WriteText(&text))
				require.Equal(t, len(d.lost) > 0, len(plan.Losses()) > 0, text.String())

				left, requests := r.killedRepairs(damaged)
				t.Logf("%d requests leave %d different stores\n%s", requests, len(left), &text)
				for i, store := range left {
					s.reset(store)
					s.repair()
					h := s.start(querier)
					r.survives(h, d.lost)
					if i == len(left)-1 {
						s.rest()
						s.killAll()
						r.survives(s.start(querier), d.lost)
						require.NoError(t, s.Fsck(), "once all is compacted and swept")
					}
					s.killAll()
				}
			})
		})
	}
}

func TestASalvageLosesNoMoreThanARepair(t *testing.T) {
	for name, d := range damages() {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				r := newRuin(s)
				d.do(r)
				require.Equal(t, len(d.lost) > 0, len(s.salvage().Losses()) > 0)
				r.tokens = nil
				r.survives(s.start(querier), d.lost)
				s.rest()
				s.killAll()
				r.survives(s.start(querier), d.lost)
				require.NoError(t, s.Fsck())
			})
		})
	}
}

// The nodes start before the damage, or else as soon as they can, and are never restarted.
func TestRepairBesideRunningNodes(t *testing.T) {
	for name, d := range damages() {
		for _, wait := range []time.Duration{0, time.Minute} {
			t.Run(fmt.Sprintf("%s/after %s", name, wait), func(t *testing.T) {
				playDamaged(t, func(s *stage) {
					r := newRuin(s)
					// It has opened the store, and has yet to read a lane or a block.
					early := s.Obstruct(Hold, func(hop Hop) bool {
						return requests(nil, "put", "catalog/")(hop) || requests(nil, "get", commit.CommitsFolder)(hop) || requests(nil, "get", "blocks/")(hop)
					})
					hosts := []*Host{s.Start(both), s.Start(both)}
					s.until("the nodes run", func() bool { return hosts[0].Node() != nil && hosts[1].Node() != nil })
					d.do(r)
					early.Lift()
					time.Sleep(wait)
					if d.putBack {
						s.discardOldCheckpoint()
					}
					s.repair()
					for _, h := range hosts {
						r.survives(h, d.lost)
					}
					s.rest()
					s.killAll()
					r.survives(s.start(querier), d.lost)
					require.NoError(t, s.Fsck())
				})
			})
		}
	}
}

func TestANodeThatSleptThroughARebuildMissesNoRow(t *testing.T) {
	playDamaged(t, func(s *stage) {
		sleeper := s.start(querier)
		time.Sleep(5 * time.Second)
		paused := sleeper.Pause()
		writer := s.start(both)
		tokens := s.write(writer, 0)
		s.rest()
		writer.Drain()
		s.start(querier)
		s.rest()
		s.erase(catalog.CheckpointKey)
		s.repair()
		for _, h := range s.Hosts()[1:] {
			h.Kill()
		}
		paused.Lift()
		s.recovers(sleeper, 1, tokens)
	})
}

// Writes go on throughout, on a store that stalls, while the catalog is lost, half repaired, and repaired.
func TestNoWriteIsLostToARepair(t *testing.T) {
	for round := range 8 {
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				hosts := []*Host{s.start(both), s.start(both), s.start(ingester)}
				s.Model.SetProfile(faults.Stalls)
				var books []int
				written := meanwhile(func() bool {
					for range 12 {
						next := s.newBooks()
						books = append(books, next...)
						for slot := range check.Slots {
							for _, w := range s.batch(slot, next...) {
								for !s.Client.Send(s.life, hosts[slot%len(hosts)].Door(), w, check.Encoding{}).OK() {
									time.Sleep(time.Second)
								}
							}
							time.Sleep(300 * time.Millisecond)
						}
					}
					return true
				})
				time.Sleep(8 * time.Second)
				old := s.backUp("catalog/", catalog.WitnessKey)
				time.Sleep(time.Duration(6+round) * time.Second)
				if round%2 == 0 {
					s.putBack(old)
				} else {
					s.erase(slices.Collect(maps.Keys(old))...)
				}
				time.Sleep(time.Duration(round) * 400 * time.Millisecond)
				if round%2 == 0 {
					s.erase(catalog.CheckpointKey) // as a repair allows, if no rows were put back
				}
				killed := &mortal{Bucket: faults.Wrap(s.Store, s.Model)}
				killed.left.Store(int64(10 + 6*round))
				_, err := s.repairThrough(killed, true, 1)
				require.ErrorIs(t, err, bucket.ErrDenied)
				require.Empty(t, s.repair().Losses())
				written()

				s.Model.SetProfile(faults.S3)
				s.books = books
				s.recovers(hosts[0], check.Slots, nil)
				s.rest()
				s.killAll()
				s.recovers(s.start(querier), check.Slots, nil)
				require.NoError(t, s.Fsck())
			})
		})
	}
}

func TestRepairMendsAStoreThatHasLostBothCopiesOfItsIdentity(t *testing.T) {
	playDamaged(t, func(s *stage) {
		require.True(t, bucketPush(s, s.start(both), "kept"))
		s.killAll()
		s.erase(catalog.StoreKey, catalog.WitnessKey)
		s.repair()
		s.hasLines("kept")
	})
}
