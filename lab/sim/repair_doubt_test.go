package sim

import (
	"bytes"
	"context"
	endian "encoding/binary"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/compact/compacttest"
	"pail/internal/node"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
	"pail/lab/check"
	"pail/lab/faults"
)

// laterSink writes blocks of spans as a later build would: intact, but with one text in place of another.
type laterSink struct {
	signal.BlockSink
	from, to string
}

type laterBlock struct {
	signal.BlockWriter
	from, to string
}

func (s laterSink) NewBlock(ctx context.Context) signal.BlockWriter {
	return laterBlock{s.BlockSink.NewBlock(ctx), s.from, s.to}
}

func (b laterBlock) Write(p []byte) (int, error) {
	return b.BlockWriter.Write(bytes.ReplaceAll(p, []byte(b.from), []byte(b.to)))
}

// "It leaves a store alone if another version of Pail wrote the objects that it cannot read." (docs/inspecting.md)
func TestRepairLeavesTheSpansOfAnotherVersionAlone(t *testing.T) {
	const tracesBook = 2
	inABlock := func(from, to string) func(*stage) {
		return func(s *stage) {
			s.send(s.start(both), s.batch(0, s.books[tracesBook]))
			s.rest()
			s.killAll()
			n := compacttest.Start(s.t, s.Store, 1)
			spans := node.Signals(keys.NewHasher(n.Catalog.Secret))[signal.Traces]
			old := n.Refresh().BlocksIn(signal.Traces, keys.All)[0]
			require.NoError(s.t, n.Proposer.Propose(s.life, signal.Traces, func(out signal.BlockSink) (catalog.Proposal, error) {
				keepAll := func(string) int64 { return math.MinInt64 }
				err := spans.Merge(s.life, []signal.Block{block.OpenUncached(n.Client, old.Meta)}, keepAll, laterSink{out, from, to})
				return catalog.Proposal{Keys: keys.All, Inputs: []block.ID{old.ID}}, err
			}))
			require.Empty(s.t, n.Checkpoint())
		}
	}
	for name, writeAsALaterBuild := range map[string]func(*stage){
		"in a block":                     inABlock(`"Version":5`, `"Version":9`),
		"in a block with another column": inABlock("trace_id", "trace_no"),
		"in a segment": func(s *stage) {
			token := s.send(s.start(ingester), s.batch(0, s.books[tracesBook]))[0]
			s.killAll()
			n := compacttest.Start(s.t, s.Store, 1)
			original, err := commit.Mint{Store: n.Catalog.ID, Secret: n.Catalog.Secret}.Parse(token)
			require.NoError(s.t, err)
			rec, err := commit.ReadSlot(s.life, n.Client, original.ID)
			require.NoError(s.t, err)
			rows, err := segment.Read(s.life, n.Client, rec, segment.Everything)
			require.NoError(s.t, err)
			for i, chunk := range rows[signal.Traces] {
				rows[signal.Traces][i].Data = append([]byte{chunk.Data[0] + 1}, chunk.Data[1:]...) // its format version
			}

			lane, err := n.Lanes.Open(s.life, commit.Ingest, nil)
			require.NoError(s.t, err)
			claim := lane.Claim()
			object, sections := segment.Build(rows)
			index := segment.Index{Number: claim.Number(), Sections: sections}
			_, err = n.Client.Put(s.life, segment.ID{Lane: lane.Lane, Number: index.Number}.Key(), object, bucket.Condition{})
			require.NoError(s.t, err)
			_, err = claim.Commit(s.life, index.Encode(), nil)
			require.NoError(s.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				writeAsALaterBuild(s)
				require.ErrorContains(t, s.Fsck(), "version")

				plan, err := s.repairThrough(s.Store, true, 1)
				require.NoError(t, err)
				var text strings.Builder
				require.NoError(t, plan.WriteText(&text))
				require.Zero(t, len(plan.Steps), text.String())
			})
		})
	}
}

// The sweeper asked for the deletion before the catalog was lost, and it lands 20 s late, as under the profile hostile.
func TestALateDeletionDoesNotDamageARebuiltCatalog(t *testing.T) {
	playDamaged(t, func(s *stage) {
		h := s.start(both)
		tokens := s.write(h, 0)
		s.rest()
		late := s.Obstruct(Hold, requests(h, "delete", block.Folder))
		tokens = append(tokens, s.write(h, 1)...)
		s.until("the inputs of a merge are being deleted", func() bool { return late.Met() > 0 })
		time.AfterFunc(20*time.Second, late.Lift)
		s.killAll()

		s.erase(append(s.Keys("catalog/"), catalog.WitnessKey)...)
		s.repair()
		time.Sleep(time.Minute)
		s.sees(s.start(querier), 2, check.Strong, tokens...)
	})
}

// garbledOnce flips a bit in the first reply that holds the end of a block. The object itself is intact.
type garbledOnce struct {
	bucket.Bucket
	done *atomic.Bool
}

func (g garbledOnce) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	object, err := g.Bucket.Get(ctx, key, opt)
	if strings.HasPrefix(key, block.Folder) && bytes.HasSuffix(object.Data, []byte("PAR1")) && !g.done.Swap(true) {
		object.Data = slices.Clone(object.Data)
		object.Data[len(object.Data)-20] ^= 1
	}
	return object, err
}

// Every other reader of blocks and segments reads a second time before it blames the object.
func TestARebuildKeepsABlockWhoseBytesWereDamagedOnTheirWay(t *testing.T) {
	playDamaged(t, func(s *stage) {
		tokens := s.write(s.start(both), 0)
		s.rest()
		s.killAll()
		s.erase(append(s.Keys("catalog/"), catalog.WitnessKey)...)

		_, err := s.repairThrough(garbledOnce{s.Store, new(atomic.Bool)}, true, 1)
		require.NoError(t, err)
		s.sees(s.start(querier), 1, check.Strong, tokens...)
	})
}

// The whole bucket is put back from a snapshot. That has the record and the segment of a line which was not in a block yet.
func TestASalvageKeepsTheCommitsOfARestoredBucket(t *testing.T) {
	for _, nodes := range []string{"stopped", "running"} {
		t.Run(nodes, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				s.ExpectDamage()
				h := s.start(both)
				require.True(t, bucketPush(s, h, "is in a block"))
				s.rest() // so the snapshot has all of the node's lanes, and repair believes the node's checkpoint
				require.True(t, bucketPush(s, h, "is in a segment"))
				snapshot := s.backUp("")
				s.rest()
				if nodes == "stopped" {
					s.killAll()
				}
				s.erase(s.Keys("")...)
				s.putBack(snapshot)
				time.Sleep(time.Minute)
				s.salvage()

				lines, exchange := bucketLines(s, s.start(querier))
				require.True(t, exchange.OK(), "%d %s", exchange.Status, exchange.Text)
				require.Equal(t, []string{"is in a block", "is in a segment"}, lines, "segments that are left: %d", len(s.Keys("segments/")))
			})
		})
	}
}

// wrongOnce spoils the nth reply to a get: it says that the object is missing, or flips a bit.
type wrongOnce struct {
	bucket.Bucket
	left    *atomic.Int64
	missing bool
}

func (w wrongOnce) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	object, err := w.Bucket.Get(ctx, key, opt)
	if err != nil || len(object.Data) == 0 || w.left.Add(-1) != 0 {
		return object, err
	}
	if w.missing {
		return bucket.Object{}, bucket.ErrNotFound
	}
	object.Data = slices.Clone(object.Data)
	object.Data[len(object.Data)/2] ^= 1
	return object, nil
}

func TestRepairGivesUpNothingOnOneWrongReply(t *testing.T) {
	for name, lost := range map[string][]string{"sound": nil, "without a catalog": {"catalog/", catalog.WitnessKey}} {
		for _, missing := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", missing), func(t *testing.T) {
				playDamaged(t, func(s *stage) {
					s.write(s.start(both), 0)
					s.rest()
					s.killAll()
					s.write(s.start(ingester), 1)
					s.killAll()
					for _, prefix := range lost {
						s.erase(s.Keys(prefix)...)
					}
					right, err := s.repairThrough(s.Store, false, 1)
					require.NoError(t, err)

					var left atomic.Int64
					for n := int64(1); left.Load() <= 0; n++ {
						left.Store(n)
						plan, err := s.repairThrough(wrongOnce{s.Store, &left, missing}, false, 1)
						require.NoError(t, err, "reply %d", n)
						require.Equal(t, right, plan, "reply %d", n)
					}
				})
			})
		}
	}
}

// spoilt damages every reply for a block after the first few, each in its own way.
type spoilt struct {
	bucket.Bucket
	left *atomic.Int64
}

func (s spoilt) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	object, err := s.Bucket.Get(ctx, key, opt)
	if err != nil || !strings.HasPrefix(key, block.Folder) {
		return object, err
	}
	if n := s.left.Add(-1); n < 0 {
		object.Data = slices.Clone(object.Data)
		object.Data[int(-n)%len(object.Data)] ^= 1
	}
	return object, nil
}

func TestRepairBlamesNoBlockOfAnySignalForALinkThatTurnsBad(t *testing.T) {
	playDamaged(t, func(s *stage) {
		s.write(s.start(both), 0)
		s.rest()
		s.killAll()
		for range 2 {
			var left atomic.Int64
			for n := int64(0); left.Load() <= 0; n++ {
				left.Store(n)
				plan, err := s.repairThrough(spoilt{s.Store, &left}, false, 1)
				require.Empty(t, plan.Losses(), "from reply %d on: %v", n, err)
			}
			s.erase(catalog.CheckpointKey, catalog.WitnessKey)
		}
	})
}

// The checkpoint is an old one, so nothing has looked at the blocks when the rebuild begins.
func TestARebuildThatMeetsABlockOfAnotherVersionChangesNothing(t *testing.T) {
	playDamaged(t, func(s *stage) {
		s.ExpectDamage()
		h := s.start(both)
		old := s.backUp(catalog.CheckpointKey)
		s.send(h, s.batch(0, s.books[logsBook]))
		s.rest()
		s.killAll()
		s.spoil(s.Keys(block.Folder), withLaterLabel)
		s.erase(catalog.WitnessKey)
		s.putBack(old)
		before := s.backUp("")

		plan, err := s.repairThrough(s.Store, true, 1)
		require.NoError(t, err)
		require.NotEmpty(t, plan.Unmendable)
		require.Equal(t, before[catalog.CheckpointKey], s.backUp(catalog.CheckpointKey)[catalog.CheckpointKey])
	})
}

// withLaterLabel gives a block's label the next format version, and a checksum that fits.
func withLaterLabel(object []byte) []byte {
	const magic = "PailLabel"
	footer := 8 + int(endian.LittleEndian.Uint32(object[len(object)-8:]))
	label := object[bytes.LastIndex(object, []byte(magic)) : len(object)-footer-4]
	label[len(magic)]++
	endian.LittleEndian.PutUint32(label[len(label)-4:], wire.Checksum(label[:len(label)-4]))
	return object
}

func TestReadsWorkAtOnceAfterASalvageOfManyCommits(t *testing.T) {
	playDamaged(t, func(s *stage) {
		s.ExpectDamage()
		writer := s.start(ingester)
		push := func(commits int) {
			for range commits {
				require.True(t, bucketPush(s, writer, "line"))
			}
		}
		push(500)
		snapshot := s.backUp("")
		s.start(querier)
		push(600)
		s.rest()
		s.reset(snapshot)
		time.Sleep(15 * time.Second)
		s.Model.SetProfile(faults.S3)
		began := time.Now()
		s.salvage()
		lines, exchange := bucketLines(s, s.start(querier))
		require.Len(t, lines, 500, exchange.Text)
		require.Less(t, time.Since(began), time.Minute)
	})
}

func TestAMissingBlockStopsNoMergeOfANodeThatStartsLater(t *testing.T) {
	playDamaged(t, func(s *stage) {
		s.sendRows(s.start(both), "unlucky", []plainRow{{at: time.Now().Add(-30 * time.Minute)}})
		s.rest()
		s.killAll()
		s.erase(s.Keys(block.Folder)...)
		h := s.start(both)
		for range 20 {
			s.sendRows(h, "default", []plainRow{{at: time.Now()}})
			time.Sleep(10 * time.Second)
		}
		require.Less(t, len(slices.Collect(s.checkpoint().Blocks())), 12)
	})
}

func TestAWriterThatSleptThroughARestoreCommitsNothingBehindItsFence(t *testing.T) {
	for undone := 1; undone <= 3; undone++ {
		t.Run(fmt.Sprint(undone), func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				sleeper := s.start(ingester)
				require.True(t, bucketPush(s, sleeper, "kept"))
				snapshot := s.backUp("")
				for range undone {
					require.True(t, bucketPush(s, sleeper, "undone"))
				}
				time.Sleep(15 * time.Second)
				paused := sleeper.Pause()
				s.Obstruct(Hold, requests(sleeper, "get", catalog.CheckpointKey))
				s.reset(snapshot)
				reader := s.start(querier)
				time.Sleep(time.Minute)
				paused.Lift()

				require.True(t, bucketPush(s, sleeper, "later"))
				lines, exchange := bucketLines(s, reader)
				require.Equal(t, []string{"kept", "later"}, lines, exchange.Text)
			})
		})
	}
}

func TestALaneIsRegisteredAgainAfterARestoreFromBetweenItsTwoRegistrations(t *testing.T) {
	playDamaged(t, func(s *stage) {
		h := s.start(both)
		time.Sleep(10 * time.Second)
		s.erase(append(s.Keys("lanes/"), catalog.CheckpointKey)...)
		time.Sleep(10 * time.Second)
		s.repair()
		require.True(t, bucketPush(s, h, "later"))
		time.Sleep(10 * time.Second)
		require.NoError(t, s.Fsck())
	})
}

// A build of format 4 merged the block from 108 lines, and a copy of 100 of them from which a deletion had taken 10.
func TestRepairRewritesABlockInWhichAnEarlierReleaseDoubledLines(t *testing.T) {
	doubled, err := os.ReadFile("testdata/doubled-block")
	require.NoError(t, err)
	playDamaged(t, func(s *stage) {
		s.start(both)
		s.killAll()
		s.putBack(objects{block.ID{Lane: 0x7f08869b89342677, N: 6}.Key(): doubled})
		s.erase(catalog.CheckpointKey)
		require.Empty(t, s.repair().Losses())
		s.start(both)
		s.rest()
		blocks := slices.Collect(s.checkpoint().Blocks())
		require.Len(t, blocks, 1)
		require.EqualValues(t, 108, blocks[0].Rows)
	})
}

func TestASalvageTakesNoSweptCommitForLostBehindThoseOfARecentBackup(t *testing.T) {
	for _, nodes := range []string{"stopped", "running"} {
		t.Run(nodes, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				s.ExpectDamage()
				writer := s.start(ingester)
				push := func(commits int) {
					for range commits {
						require.True(t, bucketPush(s, writer, "line"))
					}
				}
				push(30)
				backup := s.backUp("")
				s.start(querier)
				push(20)
				s.rest()
				if nodes == "stopped" {
					s.killAll()
				}
				s.putBack(backup)
				time.Sleep(15 * time.Second)
				require.Len(t, s.salvage().Steps, 1)
				h := s.start(querier)
				lines, exchange := bucketLines(s, h)
				require.Len(t, lines, 50, exchange.Text)
			})
		})
	}
}
