package sim

import (
	"bytes"
	"context"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/compact/compacttest"
	"pail/internal/node"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// laterSink writes blocks of spans as a later build would: intact, but with the next version in their manifest.
type laterSink struct{ signal.BlockSink }

type laterBlock struct{ signal.BlockWriter }

func (s laterSink) NewBlock(ctx context.Context) signal.BlockWriter {
	return laterBlock{s.BlockSink.NewBlock(ctx)}
}

func (b laterBlock) Write(p []byte) (int, error) {
	return b.BlockWriter.Write(bytes.Replace(p, []byte(`"Version":5`), []byte(`"Version":9`), 1))
}

// "It leaves a store alone if another version of Pail wrote the objects that it cannot read." (docs/inspecting.md)
func TestRepairLeavesTheSpansOfAnotherVersionAlone(t *testing.T) {
	const tracesBook = 2
	for name, writeAsALaterBuild := range map[string]func(*stage){
		"in a block": func(s *stage) {
			s.send(s.start(both), s.batch(0, s.books[tracesBook]))
			s.rest()
			s.killAll()
			n := compacttest.Start(s.t, s.Store, 1)
			spans := node.Signals(keys.NewHasher(n.Catalog.Secret))[signal.Traces]
			old := n.Refresh().BlocksIn(signal.Traces, keys.All)[0]
			require.NoError(s.t, n.Proposer.Propose(s.life, signal.Traces, func(out signal.BlockSink) (catalog.Proposal, error) {
				keepAll := func(string) int64 { return math.MinInt64 }
				err := spans.Merge(s.life, []signal.Block{block.OpenUncached(n.Client, old.Meta)}, keepAll, laterSink{out})
				return catalog.Proposal{Keys: keys.All, Inputs: []block.ID{old.ID}}, err
			}))
			require.Empty(s.t, n.Checkpoint())
		},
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
