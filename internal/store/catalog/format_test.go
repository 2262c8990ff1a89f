package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/base/keys"
	"pail/internal/base/wire"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// listOf gives nil for an empty list, as the decoders do.
func listOf[T any](item *rapid.Generator[T], most int) *rapid.Generator[[]T] {
	return rapid.Map(rapid.SliceOfN(item, 0, most), func(items []T) []T { return append([]T(nil), items...) })
}

var (
	anyKind  = rapid.SampledFrom([]signal.Kind{signal.Metrics, signal.Logs, signal.Traces})
	anyRange = rapid.Map(rapid.Make[keys.Range](), func(r keys.Range) keys.Range { return keys.One(r.Lo).Hull(keys.One(r.Hi)) })
	anyMeta  = rapid.Custom(func(t *rapid.T) block.Meta {
		m := rapid.Make[block.Meta]().Draw(t, "meta")
		m.Kind, m.Keys, m.Rows = anyKind.Draw(t, "kind"), anyRange.Draw(t, "keys"), rapid.Int64Min(0).Draw(t, "rows")
		m.Size = rapid.Int64Min(0).Draw(t, "size")
		m.TrailerOffset = rapid.Int64Range(0, m.Size).Draw(t, "trailer")
		return m
	})
	anyHoles = rapid.Map(listOf(rapid.Custom(func(t *rapid.T) segment.Hole {
		h := rapid.Make[segment.Hole]().Draw(t, "hole")
		h.Kind = anyKind.Draw(t, "kind")
		h.Keys = anyRange.Draw(t, "keys")
		return h
	}), 3), func(holes []segment.Hole) segment.Holes { return holes })
	anyProposal = rapid.Custom(func(t *rapid.T) Proposal {
		p := rapid.Make[Proposal]().Draw(t, "proposal")
		p.Kind, p.Keys = anyKind.Draw(t, "kind"), anyRange.Draw(t, "keys")
		p.Inputs, p.Outputs = listOf(rapid.Make[block.ID](), 4).Draw(t, "inputs"), listOf(anyMeta, 4).Draw(t, "outputs")
		p.Holes = anyHoles.Draw(t, "holes")
		p.outdated = false
		return p
	})
	anyCheckpoint = rapid.Custom(func(t *rapid.T) *Checkpoint {
		c := First(rapid.Uint64().Draw(t, "nonce"))
		c.Leader, c.Floor = rapid.Make[commit.NodeID]().Draw(t, "leader"), rapid.Uint64().Draw(t, "floor")
		c.Retention = rapid.Make[Retention]().Draw(t, "retention")
		for kind, rules := range c.Retention.Signals {
			if len(rules) == 0 {
				c.Retention.Signals[kind] = nil
			}
		}
		c.Retention.Matches = listOf(rapid.Map(rapid.Make[Match](), func(m Match) Match {
			m.Kind %= BothSignals + 1
			m.Keep = max(m.Keep, 1)
			return m
		}), 3).Draw(t, "matches")
		for _, d := range listOf(rapid.Make[signal.Deletion](), 3).Draw(t, "deletions") {
			d.Kind %= signal.WholeTenant + 1
			d.Keys = anyRange.Draw(t, "keys")
			d.Selectors = append(d.Selectors, "up")
			c.Deletions.Add(d)
		}
		if c.Deletions.Version > 1 {
			c.Deletions.Lift(1)
		}
		c.Holes = anyHoles.Draw(t, "holes")
		c.surveyed = rapid.Int64().Draw(t, "surveyed")
		positions := listOf(rapid.Make[commit.Position](), 4).Draw(t, "positions")
		for i, p := range commit.NewFrontier(positions...) {
			p.Next %= 100 // many more would make hundreds of epochs
			c.Lanes = append(c.Lanes, Lane{p, commit.Kind(i % 2), commit.NodeID(p.Done), i%3 == 0, p.Next / 2, p.Next / 3})
			c.retired.add(retiredLane{^p.Lane, p.Next})
		}
		c.endEpochs()
		for _, key := range listOf(rapid.Uint64(), 4).Draw(t, "cuts") {
			c.Split(signal.Logs, key)
		}
		for i, m := range listOf(anyMeta, 4).Draw(t, "blocks") {
			m.ID.N = uint64(i)
			c.blocks.add(Block{m, i, m.Size, m.Rows, uint64(i), i%2 == 1})
		}
		return c
	})
)

func TestProposalRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := anyProposal.Draw(t, "proposal")
		read, err := DecodeProposal(p.Encode())
		require.NoError(t, err)
		require.Equal(t, p, read)
	})
}

func TestCheckpointRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := anyCheckpoint.Draw(t, "checkpoint")
		object := c.Encode()
		read, err := decodeCheckpoint(object)
		require.NoError(t, err)
		require.NoError(t, read.validate())
		require.Equal(t, c, read)

		object[rapid.IntRange(0, len(object)-1).Draw(t, "at")] ^= rapid.ByteMin(1).Draw(t, "bits")
		_, err = decodeCheckpoint(object)
		require.Error(t, err)
	})
}

// bodyOf and sealed let a fuzzer work inside the checksum.
func bodyOf(f wire.Format, object []byte) []byte { return object[len(f.Magic)+1 : len(object)-4] }

func sealed(f wire.Format, body []byte) []byte {
	return f.Seal(func(w *wire.Writer) { w.B = append(w.B, body...) })
}

// FuzzCheckpoint holds that whatever passes for a checkpoint and its page can be used.
func FuzzCheckpoint(f *testing.F) {
	for seed := range 8 {
		c := anyCheckpoint.Example(seed)
		c.blocks.repage(0, 16, func() PageName { return PageName{} })
		c.blocks.remove(sortKey{})
		var page []byte
		for _, io := range c.pageIOs(c) {
			page = bodyOf(pageFormat, io.encode())
		}
		f.Add(bodyOf(checkpointFormat, c.Encode()), page)
	}
	f.Fuzz(func(t *testing.T, body, page []byte) {
		c, err := decodeCheckpoint(sealed(checkpointFormat, body))
		if err != nil {
			return
		}
		for _, io := range c.pageIOs(new(Checkpoint)) {
			if io.decode(sealed(pageFormat, page)) != nil {
				return
			}
		}
		if c.validate() != nil {
			return
		}
		c.Compacted(commit.ID{})
		c.BlocksIn(signal.Logs, keys.All)
		next, _ := Next(c, 0, nil, func() uint64 { return 1 })
		_, err = decodeCheckpoint(next.Encode())
		require.NoError(t, err)
	})
}

// FuzzProposal holds that no entry can spoil a checkpoint, and that one that is rejected changes nothing.
func FuzzProposal(f *testing.F) {
	const lane = 5
	output := func(n uint64) []block.Meta {
		return []block.Meta{{ID: block.ID{Lane: lane, N: n}, Kind: signal.Logs, Contents: signal.Contents{Rows: 1, Tenants: 1}}}
	}
	base := First(0)
	base.Stored, base.Lanes = time.Unix(1e9, 0), []Lane{{Position: commit.Position{Lane: 1, Next: 1}}}
	base.endEpochs()
	base.Split(signal.Logs, 1<<63)
	base.blocks.add(Block{Meta: output(0)[0]})
	f.Add(Proposal{Kind: signal.Logs, Keys: keys.All, To: 1, Outputs: output(1)}.Encode())
	f.Add(Proposal{Kind: signal.Logs, Keys: keys.All, Inputs: []block.ID{{Lane: lane}}, Outputs: output(1)}.Encode())
	f.Add(Proposal{Kind: signal.Logs, Keys: keys.All, Inputs: []block.ID{{Lane: lane}}, Expired: 1e9}.Encode())
	f.Add(Proposal{Kind: signal.Logs, Keys: keys.All, To: 1, Outputs: slices.Concat(output(1), output(1))}.Encode())
	f.Fuzz(func(t *testing.T, entry []byte) {
		next, rejected := Next(base, 0, []Sighting{{
			Registration: commit.Registration{Lane: lane, Kind: commit.Compaction},
			Records:      []commit.Record{{ID: commit.ID{Lane: lane}, Entries: [][]byte{entry}}},
		}}, func() uint64 { return 1 })
		require.NoError(t, next.validate())
		for b := range next.Blocks() {
			require.Same(t, b, next.Block(b.ID), "a block is listed twice")
		}
		if len(rejected) > 0 {
			require.Equal(t, base.Shards, next.Shards)
			require.Equal(t, base.blocks, next.blocks)
		}
	})
}
