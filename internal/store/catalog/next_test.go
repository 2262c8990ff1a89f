package catalog_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

var (
	lowKeys  = keys.Range{Hi: 99}
	highKeys = keys.Range{Lo: 100, Hi: keys.All.Hi}
)

func splitLogs(c *catalog.Checkpoint) { c.Split(signal.Logs, highKeys.Lo) }

func TestABadProposalChangesNothing(t *testing.T) {
	type change func(r *rig, p *catalog.Proposal, live block.Meta)
	merging := func(more change) change {
		return func(r *rig, p *catalog.Proposal, live block.Meta) {
			p.Inputs = []block.ID{live.ID}
			more(r, p, live)
		}
	}
	for name, c := range map[string]struct {
		why   string
		spoil change
	}{
		"an earlier start": {"does not start at the watermark", func(_ *rig, p *catalog.Proposal, _ block.Meta) { p.From-- }},
		"no progress":      {"does not end at a later epoch", func(_ *rig, p *catalog.Proposal, _ block.Meta) { p.To = p.From }},
		"a future end":     {"does not end at a later epoch", func(_ *rig, p *catalog.Proposal, _ block.Meta) { p.To++ }},
		"part of a shard":  {"covers part of a shard", func(_ *rig, p *catalog.Proposal, _ block.Meta) { p.Keys = lowKeys }},
		"another history": {"does not follow from", func(r *rig, p *catalog.Proposal, _ block.Meta) {
			p.Basis = r.current().Version()
			p.Basis.Term++
		}},
		"another lane's block": {"not the proposal's own", func(_ *rig, p *catalog.Proposal, _ block.Meta) { p.Outputs[0].ID.Lane++ }},
		"another signal":       {"not the proposal's own", func(_ *rig, p *catalog.Proposal, _ block.Meta) { p.Outputs[0].Kind = signal.Traces }},
		"one block twice": {"not the proposal's own", func(_ *rig, p *catalog.Proposal, _ block.Meta) {
			p.Outputs = append(p.Outputs, p.Outputs[0])
		}},
		"a block that may be swept": {"not the proposal's own", func(r *rig, _ *catalog.Proposal, _ block.Meta) {
			r.write(r.compaction, 1) // its record is done with the block's number
		}},
		"an input that is gone": {"is not live", merging(func(_ *rig, p *catalog.Proposal, _ block.Meta) { p.Inputs[0].N = 999 })},
		"one input twice":       {"is not live", merging(func(_ *rig, p *catalog.Proposal, b block.Meta) { p.Inputs = append(p.Inputs, b.ID) })},
		"part of an input":      {"covers part of its input", merging(func(_ *rig, p *catalog.Proposal, _ block.Meta) { p.Keys = lowKeys })},
		"rows for nothing":      {"has not expired", merging(func(_ *rig, p *catalog.Proposal, _ block.Meta) { p.Outputs = nil })},
		"a clock that is ahead": {"another clock or rule", merging(func(_ *rig, p *catalog.Proposal, _ block.Meta) {
			p.Expired = time.Now().Add(time.Hour).Unix()
		})},
		"another retention": {"another clock or rule", merging(func(r *rig, p *catalog.Proposal, _ block.Meta) {
			p.Expired = r.current().Stored.Unix()
			p.Retention++
		})},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(t *testing.T, r *rig) {
				live := r.flushBlocks(1)[0]
				r.write(r.lane(commit.Ingest), 1)
				r.checkpoint()
				before := r.current()
				p := r.flush(signal.Logs, r.newBlock(lowKeys, 0))
				c.spoil(r, &p, live)
				r.propose(p)
				rejected := r.checkpoint()
				require.NotEmpty(t, rejected)
				assert.ErrorContains(t, rejected[len(rejected)-1], c.why)
				assert.Equal(t, slices.Collect(before.Blocks()), slices.Collect(r.current().Blocks()))
				assert.Equal(t, before.Shards[signal.Logs][0].Watermark, r.current().Shards[signal.Logs][0].Watermark)
				assert.Empty(t, r.checkpoint(), "a proposal is judged once")
			})
		})
	}
}

func TestOfTwoRacingMergesOneIsTaken(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		inputs := r.flushBlocks(3)
		before := r.current()
		var outputs []block.Meta
		for _, pair := range [][]block.ID{{inputs[0].ID, inputs[1].ID}, {inputs[1].ID, inputs[2].ID}} {
			out := r.newBlock(keys.All, 1)
			outputs = append(outputs, out)
			r.propose(catalog.Proposal{Kind: signal.Logs, Keys: keys.All, Inputs: pair, Outputs: []block.Meta{out}})
		}
		require.Len(t, r.checkpoint(), 1)

		live := r.current().BlocksIn(signal.Logs, lowKeys)
		require.Len(t, live, 2)
		assert.Equal(t, inputs[2], live[0].Meta, "the newest comes first")
		assert.Equal(t, outputs[0], live[1].Meta)
		assert.Equal(t, 1, live[1].Level)
		assert.Len(t, slices.Collect(r.current().BlocksGoneSince(before)), 2)
		assert.Len(t, before.BlocksIn(signal.Logs, keys.All), 3, "a checkpoint is never changed")
	})
}

func TestABlockIsDroppedOnlyOnceItHasExpiredForOneOfItsTenants(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.write(r.lane(commit.Ingest), 1)
		r.checkpoint()
		b := r.newBlock(keys.All, time.Now().Add(-2*time.Hour).UnixMilli())
		r.accepts(r.flush(signal.Logs, b))
		dropUnder := func(tenant string) []error {
			r.checkpoint(func(c *catalog.Checkpoint) { c.Retention.Tenants = map[string]time.Duration{tenant: time.Hour} })
			require.Equal(t, time.Hour, r.current().Retention.Of(tenant, signal.Logs))
			require.Equal(t, catalog.DefaultRetention, r.current().Retention.Of("nobody", signal.Logs))
			r.propose(catalog.Proposal{Kind: signal.Logs, Keys: keys.All, Inputs: []block.ID{b.ID}, Expired: r.current().Stored.Unix()})
			return r.checkpoint()
		}
		assert.Len(t, dropUnder("other"), 1)
		assert.Empty(t, dropUnder("default"))
		assert.Nil(t, r.current().Block(b.ID))
	})
}

func TestAHoleIsKeptUntilEveryShardHasPassedItAndItIsMended(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		id := r.write(r.lane(commit.Ingest), 1)
		r.checkpoint(splitLogs)
		hole := segment.Hole{Commit: id, Kind: signal.Logs, Keys: keys.All, Tenants: signal.AnyTenant}
		flushAround := func(part keys.Range) {
			r.accepts(catalog.Proposal{Kind: signal.Logs, Keys: part, To: 1, Holes: segment.Holes{hole}})
		}
		mend := func(part keys.Range) []error {
			r.propose(catalog.Proposal{Kind: signal.Logs, Keys: part, Mends: &id, Outputs: []block.Meta{r.newBlock(part, 0)}})
			return r.checkpoint()
		}
		flushAround(lowKeys)
		assert.Len(t, mend(keys.All), 1, "the other shard may yet flush those rows")
		flushAround(highKeys)
		assert.Len(t, mend(lowKeys), 1, "it mends only a part")
		assert.True(t, r.current().KeepsRecord(id))
		assert.True(t, r.current().KeepsSegment(segment.ID{Lane: id.Lane}))
		assert.False(t, r.current().KeepsSegment(segment.ID{Lane: id.Lane, Number: 1}))

		assert.Empty(t, mend(keys.All))
		assert.False(t, r.current().KeepsRecord(id))
		assert.Len(t, mend(keys.All), 1, "its rows would be stored again")
	})
}

func TestAClosedLaneRetiresOnceItIsInBlocksAndNeverComesBack(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		lane := r.lane(commit.Ingest)
		last := r.write(lane, 3)
		require.NoError(t, lane.Close(r.ctx))
		for range 20 {
			r.checkpoint()
		}
		early := r.current().Snapshot()
		require.True(t, early.Frontier.Holds(last))
		require.False(t, r.current().Retired(lane.Lane))
		require.False(t, r.current().Compacted(last))

		r.compact()
		for range 20 {
			r.checkpoint()
		}
		cp := r.current()
		require.True(t, cp.Retired(lane.Lane))
		assert.True(t, cp.Compacted(last))
		assert.Equal(t, []commit.ID{{Lane: lane.Lane, Seq: 3}}, slices.Collect(cp.RetiredLanes()))
		assert.Equal(t, catalog.Snapshot{Epoch: 1, Floor: 1, Frontier: commit.Frontier{}}, cp.Tidy(early))

		late := catalog.Sighting{Registration: lane.Registration, Position: commit.Position{Lane: lane.Lane, Next: 9}}
		next, _ := catalog.Next(cp, self, []catalog.Sighting{late}, rand.Uint64)
		assert.True(t, next.Retired(lane.Lane))
		assert.Equal(t, cp.Epoch, next.Epoch)
	})
}

func TestAFenceInASweptSlotClosesNothing(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		lane := r.lane(commit.Ingest)
		r.write(lane, 3)
		r.checkpoint()
		late := catalog.Sighting{Registration: lane.Registration, Position: commit.Position{Lane: lane.Lane, Next: 1}, Fenced: true}
		next, _ := catalog.Next(r.current(), self, []catalog.Sighting{late}, rand.Uint64)
		known, _ := next.Lane(lane.Lane)
		assert.False(t, known.Closed)
		assert.EqualValues(t, 3, known.Next)
	})
}

func TestASnapshotHoldsAnEpochByItsNumberOrByItsCommits(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		lane := r.lane(commit.Ingest)
		r.write(lane, 1)
		r.checkpoint()
		first := r.current()
		r.write(lane, 1)
		ahead := first.Snapshot(catalog.Sighting{Registration: lane.Registration, Position: lane.Position()})
		r.checkpoint()
		assert.True(t, r.current().Inside(1, first.Snapshot()))
		assert.False(t, r.current().Inside(2, first.Snapshot()))
		assert.True(t, r.current().Inside(2, ahead))

		var w wire.Writer
		ahead.Encode(&w)
		assert.Equal(t, ahead, catalog.DecodeSnapshot(wire.NewReader(w.B)))
	})
}

func TestOnlyWritesToAShardThatIsFarBehindAreRefused(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		lane := r.lane(commit.Ingest)
		cp := r.current()
		for i := range uint64(3) {
			busy := catalog.Sighting{Registration: lane.Registration, Position: commit.Position{Lane: lane.Lane, Next: (i + 1) * 1_000_000}}
			cp, _ = catalog.Next(cp, self, []catalog.Sighting{busy}, rand.Uint64)
		}
		splitLogs(cp)
		cp.Shards[signal.Logs][0].Watermark = cp.Epoch
		assert.NoError(t, cp.CheckBacklog(signal.Logs, []signal.Chunk{{Keys: lowKeys}}))
		err := cp.CheckBacklog(signal.Logs, []signal.Chunk{{Keys: lowKeys}, {Keys: highKeys}})
		require.Error(t, err)
		assert.Equal(t, refusal.Busy, refusal.Of(err))
	})
}

func TestABacklogOfQuickCommitsGrowsByAboutOneEpochForEachCheckpoint(t *testing.T) {
	const checkpoints = 100
	withRig(t, func(t *testing.T, r *rig) {
		lane := r.lane(commit.Ingest)
		for range checkpoints {
			r.write(lane, 200)
			r.checkpoint()
		}
		assert.Less(t, r.current().Epoch, uint64(150+checkpoints))
	})
}
