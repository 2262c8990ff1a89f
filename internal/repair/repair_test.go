package repair_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/access"
	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/compact"
	"pail/internal/compact/compacttest"
	"pail/internal/inspect"
	"pail/internal/repair"
	"pail/internal/rules"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const day = 24 * time.Hour

func withNode(t *testing.T, test func(*testing.T, *compacttest.Node)) {
	synctest.Test(t, func(t *testing.T) { test(t, compacttest.Start(t, bucket.NewMemory(), 1)) })
}

func tryRepair(t *testing.T, n *compacttest.Node) *repair.Plan {
	plan, err := repair.Run(t.Context(), n.Client, repair.Options{Apply: true, Signals: signals, Random: n.Random})
	require.NoError(t, err)
	_, err = json.Marshal(plan)
	require.NoError(t, err)
	return plan
}

func mend(t *testing.T, n *compacttest.Node) *repair.Plan {
	require.NotEmpty(t, damaged(t, n))
	plan := tryRepair(t, n)
	require.Empty(t, plan.Unmendable)
	require.Empty(t, damaged(t, n))
	return plan
}

func flip(n *compacttest.Node, key string) {
	object := n.Object(key)
	object[len(object)/2] ^= 1
	n.Plant(key, object)
}

func erase(t *testing.T, n *compacttest.Node, keys ...string) {
	require.NoError(t, n.Client.Delete(t.Context(), keys))
}

func TestRepairMendsEachObjectThatFsckNames(t *testing.T) {
	var all []string
	synctest.Test(t, func(t *testing.T) { all = variedStore(t).Keys("") })
	for _, key := range all {
		synctest.Test(t, func(t *testing.T) {
			n := variedStore(t)
			flip(n, key)
			if len(damaged(t, n)) > 0 {
				mend(t, n)
				n = compacttest.Start(t, n.Bucket, 9)
				n.Checkpoint()
				n.Compact()
				n.Sweep()
				assert.GreaterOrEqual(t, len(slices.Compact(n.Rows())), 59, key)
				assert.Empty(t, damaged(t, n), key)
			}
		})
	}
}

func TestARepairTellsOfEachLossBeforeItGivesThatUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := variedStore(t)
		live := slices.Collect(n.Refresh().Blocks())[0].ID
		erase(t, n, live.Key())
		var told []repair.Step
		plan, err := repair.Run(t.Context(), n.Client, repair.Options{Apply: true, Signals: signals, Random: n.Random, Taking: func(step repair.Step) {
			assert.NotNil(t, n.Refresh().Block(live))
			told = append(told, step)
		}})
		require.NoError(t, err)
		require.NotEmpty(t, plan.Losses())
		require.Equal(t, plan.Steps, told)
	})
}

// Alerting rules go by it, and replay no evaluation that may have seen the rows.
func TestARepairThatGivesRowsUpRaisesTheVersionOfTheRetention(t *testing.T) {
	for _, folder := range []string{segment.Folder, block.Folder} {
		withNode(t, func(t *testing.T, n *compacttest.Node) {
			n.Write(compacttest.Row{Tenant: "a", Key: 1, Time: time.Now().UnixMilli()})
			n.Checkpoint()
			if folder == block.Folder {
				n.Compact()
			}
			before := n.Catalog.Current().Retention
			erase(t, n, n.Keys(folder)...)

			require.NotEmpty(t, mend(t, n).Losses())
			after, err := n.Catalog.Refresh(t.Context())
			require.NoError(t, err)
			assert.Greater(t, after.Retention.Version, before.Version, folder)
			assert.Equal(t, before.Default, after.Retention.Default)
		})
	}
}

func TestRepairSavesTheIntactSectionsOfASegment(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		var rows []compacttest.Row
		for key := range uint64(3000) {
			rows = append(rows, compacttest.Row{Tenant: fmt.Sprint("tenant", key/300), Key: key, Time: 1})
		}
		n.Write(rows...)
		n.Checkpoint()
		flip(n, n.Keys(segment.Folder)[0])

		losses := mend(t, n).Losses()
		require.Len(t, losses, 1)
		n.Sweep()
		kept := n.Rows()
		lost := slices.DeleteFunc(rows, func(r compacttest.Row) bool { return slices.Contains(kept, r) })
		assert.Less(t, len(lost), 1000)
		assert.Equal(t, keys.Range{Lo: lost[0].Key, Hi: lost[len(lost)-1].Key}.String(), losses[0].Keys)
		assert.Subset(t, losses[0].Tenants, []string{lost[0].Tenant, lost[len(lost)-1].Tenant})
		assert.NotContains(t, losses[0].Tenants, "tenant0")

		n.Compact()
		n.Sweep()
		assert.Empty(t, n.Keys(segment.Folder))
		assert.Equal(t, kept, n.Rows())
	})
}

func TestRepairWithdrawsAProposalWhoseBlockIsDamaged(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		n.Write(row(1))
		n.Checkpoint()
		n.Flush()
		flip(n, n.Keys("blocks/")[0])
		assert.Empty(t, mend(t, n).Losses())
		n.Compact()
		assert.Len(t, n.Rows(), 1)
	})
}

func TestRepairCorrectsAWrongCountAndKeepsTheRows(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		for key := range uint64(300) { // enough for a page
			n.Write(row(key))
			n.Compact()
		}
		wrong := *slices.Collect(n.Refresh().Blocks())[0]
		wrong.Rows++
		n.Checkpoint(func(next *catalog.Checkpoint) { next.Correct(wrong.ID, wrong.Meta) })
		assert.Empty(t, mend(t, n).Losses())
		n.Sweep()
		assert.Len(t, n.Rows(), 300)
	})
}

// Old records lie among swept ones if a flush had to leave their rows out.
func TestARebuiltCatalogKeepsTheRowsOfHoles(t *testing.T) {
	for _, lost := range [][]string{{catalog.CheckpointKey}, {catalog.CheckpointKey, catalog.WitnessKey}} {
		withNode(t, func(t *testing.T, n *compacttest.Node) {
			rec, err := commit.ReadSlot(t.Context(), n.Client, n.Write(row(1)))
			require.NoError(t, err)
			n.Checkpoint()
			n.Propose(catalog.Proposal{Keys: keys.All, To: 1, Holes: segment.HolesOf(rec, "it was damaged then")})
			for key := range uint64(20) {
				n.Write(row(2 + key))
			}
			n.Compact()
			n.Sweep()
			n.Write(row(30))
			erase(t, n, lost...)

			assert.Empty(t, mend(t, n).Losses())
			n.Refresh()
			mender := compact.Mender{Proposer: n.Proposer, Mine: func(signal.Kind, catalog.Shard) bool { return true }, Log: slog.New(slog.DiscardHandler)}
			require.Equal(t, 1, mender.Pass(t.Context()))
			n.Compact()
			assert.Len(t, n.Rows(), 22)
		})
	}
}

func TestARebuiltCatalogExpiresNothingThatTheLostOneWouldHaveKept(t *testing.T) {
	for name, c := range map[string]struct {
		damage func(t *testing.T, n *compacttest.Node, old map[string][]byte)
		want   time.Duration
	}{
		"lost": {want: 400 * day, damage: func(t *testing.T, n *compacttest.Node, _ map[string][]byte) { erase(t, n, n.Keys("catalog/")...) }},
		"old": {want: 400 * day, damage: func(_ *testing.T, n *compacttest.Node, old map[string][]byte) {
			n.Plant(catalog.CheckpointKey, old[catalog.CheckpointKey])
		}},
		"lost with the witness": {want: 36500 * day, damage: func(t *testing.T, n *compacttest.Node, _ map[string][]byte) {
			erase(t, n, catalog.CheckpointKey, catalog.WitnessKey)
		}},
		"old with the witness": {want: 36500 * day, damage: func(_ *testing.T, n *compacttest.Node, old map[string][]byte) {
			for key, object := range old {
				n.Plant(key, object)
			}
		}},
	} {
		withNode(t, func(t *testing.T, n *compacttest.Node) {
			n.Write(row(1))
			n.Compact()
			n.Sweep()
			old := map[string][]byte{catalog.CheckpointKey: n.Object(catalog.CheckpointKey), catalog.WitnessKey: n.Object(catalog.WitnessKey)}
			n.Write(compacttest.Row{Tenant: "default", Key: 2, Time: time.Now().Add(-100 * day).UnixMilli()})
			n.Compact()
			n.Sweep()
			_, err := inspect.SetRetention(t.Context(), n.Client, "default", 400*day, n.Random)
			require.NoError(t, err)

			c.damage(t, n, old)
			if strings.HasPrefix(name, "old") {
				salvage(t, n)
			} else {
				mend(t, n)
			}
			assert.Equal(t, c.want, n.Refresh().Retention.Of("default", compacttest.Kind), name)
			time.Sleep(day)
			n.Checkpoint()
			n.Merge()
			n.Checkpoint()
			assert.Len(t, n.Rows(), 2, name)
		})
	}
}

func TestNoWriteIsAcknowledgedInASlotThatARepairGaveUp(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		id := n.Write(row(1))
		id.Seq++
		n.Plant(id.Key(), []byte("this was a fence"))
		mend(t, n)
		_, err := n.Ingest.Claim().Commit(t.Context(), []byte("rows"), nil)
		assert.ErrorIs(t, err, commit.ErrLaneOver)
	})
}

func TestRepairKeepsWhatAWriterCommittedPastALostFence(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		fence := n.Write(row(1))
		fence.Seq++
		_, err := commit.Fence(t.Context(), n.Client, fence)
		require.NoError(t, err)
		n.Compact()
		erase(t, n, fence.Key())
		n.Write(row(2))
		n.Write(row(3))
		mend(t, n)
		assert.Len(t, slices.Compact(n.Rows()), 3)
	})
}

func TestRepairRegistersALaneThatNoCheckpointKnows(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		n.Write(row(1))
		n.Checkpoint()
		n.Flush()
		other := compacttest.Start(t, n.Bucket, 2)
		other.Write(row(2))
		unused, err := other.Lanes.Open(t.Context(), commit.Compaction, nil)
		require.NoError(t, err)
		for _, key := range n.Keys(commit.LanesFolder) {
			flip(n, key)
		}
		mend(t, n)
		n.Compact()
		assert.Len(t, n.Rows(), 2)
		_, err = unused.Claim().Commit(t.Context(), []byte("a proposal"), nil)
		assert.ErrorIs(t, err, commit.ErrLaneOver, "nothing showed its kind")
	})
}

func TestRepairNeverTurnsAuthenticationOff(t *testing.T) {
	for _, lose := range []bool{false, true} {
		withNode(t, func(t *testing.T, n *compacttest.Node) {
			_, err := access.Change(t.Context(), n.Client, func(p *access.Policy) error { return p.Add("a", "acme", 1, access.NewSecret()) })
			require.NoError(t, err)
			if flip(n, access.Key); lose {
				erase(t, n, access.Key)
			}
			assert.Len(t, mend(t, n).Losses(), 1)
			policy, err := access.Load(t.Context(), n.Client)
			require.NoError(t, err)
			assert.True(t, policy.Authentication)
			assert.Empty(t, policy.Credentials)
		})
	}
}

func TestRepairKeepsTheRulesThatCanBeRead(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		library := rules.NewLibrary(t.Context(), n.Client, n.Random)
		file := map[string][]byte{"file": []byte("groups: [{name: g, rules: [{record: r, expr: up}]}]")}
		files := func(tenant string) int {
			shelf, err := library.Shelf(t.Context(), tenant)
			require.NoError(t, err)
			return len(shelf.Files)
		}
		require.NoError(t, library.Change(t.Context(), "a", file))
		shelfOfA := n.Keys("rules/shelves/")[0]
		require.NoError(t, library.Change(t.Context(), "b", file))

		flip(n, rules.IndexKey)
		assert.Empty(t, mend(t, n).Losses())
		assert.Equal(t, []int{1, 1}, []int{files("a"), files("b")})

		flip(n, shelfOfA)
		assert.Equal(t, []string{"a"}, mend(t, n).Losses()[0].Tenants)
		assert.Equal(t, []int{0, 1}, []int{files("a"), files("b")})
	})
}

// TestARecordThatIsLostOrDamagedIsBuiltAgain, in the package rules, shows that the group then goes on.
func TestRepairDeletesADamagedRecordOfARuleGroup(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		file := map[string][]byte{"file": []byte("groups: [{name: g, rules: [{record: r, expr: up}]}]")}
		require.NoError(t, rules.NewLibrary(t.Context(), n.Client, n.Random).Change(t.Context(), "a", file))
		before := n.Keys("rules/")
		n.Plant("rules/records/0123", []byte("rot"))

		assert.Empty(t, mend(t, n).Losses())
		assert.Equal(t, before, n.Keys("rules/"))
	})
}

// That is what a restore leaves, if its snapshot is from before the first rule file.
func TestARebuildTellsRunningNodesThatThereAreNoRules(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		library := rules.NewLibrary(t.Context(), n.Client, n.Random)
		file := map[string][]byte{"file": []byte("groups: [{name: g, rules: [{record: r, expr: up}]}]")}
		require.NoError(t, library.Change(t.Context(), "a", file))
		n.Write(row(1))
		n.Checkpoint()
		erase(t, n, append(n.Keys("rules/"), catalog.CheckpointKey)...)

		mend(t, n)
		shelf, err := library.Shelf(t.Context(), "a")
		require.NoError(t, err)
		assert.Empty(t, shelf.Files)
		assert.NoError(t, library.Change(t.Context(), "a", file))
	})
}

func TestRepairSaysWhatItCannotMend(t *testing.T) {
	for key, object := range map[string][]byte{
		catalog.StoreKey:      []byte("and there is no witness"),
		catalog.CheckpointKey: wire.Format{Magic: "PailCat", Version: 1}.Seal(func(*wire.Writer) {}),
	} {
		withNode(t, func(t *testing.T, n *compacttest.Node) {
			n.Write(row(1))
			erase(t, n, catalog.WitnessKey, catalog.SpareStoreKey)
			n.Plant(key, object)
			puts := n.Client.Requests().Put
			plan := tryRepair(t, n)
			require.Len(t, plan.Unmendable, 1)
			assert.Equal(t, key, plan.Unmendable[0].Key)
			assert.Equal(t, puts, n.Client.Requests().Put)
		})
	}
}

func TestABlockIsFoundByItsLabel(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		var rows []compacttest.Row
		for key := range uint64(50_000) {
			rows = append(rows, row(key))
		}
		n.Write(rows...)
		n.Compact()
		n.Sweep()
		was := n.Refresh().BlocksIn(signal.Logs, keys.All)[0].Meta
		erase(t, n, catalog.CheckpointKey, catalog.WitnessKey)
		mend(t, n)
		assert.Equal(t, was, n.Refresh().BlocksIn(signal.Logs, keys.All)[0].Meta)
	})
}

func TestASweeperForgetsWhatWasGarbageBeforeARebuild(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		sweeper := compact.NewSweeper(n.Client, n.Catalog, compact.SweeperOptions{SweepTimes: compact.DefaultSweepTimes})
		for key := range uint64(2) {
			n.Write(row(key))
			n.Compact()
		}
		time.Sleep(time.Minute)
		n.Checkpoint()
		require.Equal(t, 1, n.Merge())
		n.Checkpoint()
		require.NoError(t, sweeper.Pass(t.Context()))
		erase(t, n, n.Blocks()[0].Key(), catalog.CheckpointKey)

		mend(t, n)
		time.Sleep(time.Minute)
		require.NoError(t, sweeper.Pass(t.Context()))
		assert.Len(t, slices.Compact(n.Rows()), 2, "in the blocks that the lost one was merged from")
	})
}

func TestNoSnapshotFromBeforeARebuildHoldsItsBlocks(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		before := n.Refresh().Snapshot()
		n.Write(row(1))
		require.NoError(t, n.Lanes.Close(t.Context()))
		n.Compact()
		n.Sweep()
		erase(t, n, catalog.CheckpointKey)
		mend(t, n)
		cp := n.Refresh()
		require.Empty(t, cp.Frontier(cp.Epoch), "the lane is retired")
		assert.False(t, cp.Inside(cp.Epoch, before))
	})
}

func TestFsckNamesAMissingSecondRegistration(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		key := n.Write(row(1)).Lane.KeyIn(commit.SecondLanesFolder)
		erase(t, n, key)
		assert.Equal(t, []string{key}, damaged(t, n))
		assert.Empty(t, mend(t, n).Losses())
	})
}

func TestASegmentIsOfAnotherVersionOnlyIfTheStoresFormatSaysSo(t *testing.T) {
	for _, raised := range []bool{false, true} {
		withNode(t, func(t *testing.T, n *compacttest.Node) {
			n.Write(row(1))
			key := n.Keys(commit.SegmentsFolder)[0]
			n.Plant(key, slices.Insert(slices.Clone(n.Object(key)), len("PailSeg"), 2, 0))
			if !raised {
				assert.NotEmpty(t, mend(t, n).Losses())
				return
			}
			n.Plant(catalog.StoreKey, wire.Format{Magic: "PailStore", Version: 4}.Seal(func(w *wire.Writer) { w.Uint(uint64(catalog.Newest() + 1)) }))
			puts := n.Client.Requests().Put
			_, err := repair.Run(t.Context(), n.Client, repair.Options{Apply: true, Signals: signals, Random: n.Random})
			assert.ErrorIs(t, err, catalog.ErrNewer)
			assert.Equal(t, puts, n.Client.Requests().Put)
		})
	}
}

func TestASegmentWhoseVersionAloneIsDamagedLosesNothing(t *testing.T) {
	withNode(t, func(t *testing.T, n *compacttest.Node) {
		n.Write(row(1))
		key := n.Keys(commit.SegmentsFolder)[0]
		object := n.Object(key)
		object[len("PailSeg")]++
		n.Plant(key, object)
		assert.Empty(t, mend(t, n).Losses())
		n.Compact()
		assert.Len(t, n.Rows(), 1)
	})
}
