package cluster

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/cluster/calls"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// The nodes that a leader has dropped may be dead, or on several sides of a partition, and their health is not kept.
func TestAnIngesterBorrowsFromTheOneQueryNodeThatItReachesAmongTheDropped(t *testing.T) {
	for _, silent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newCrowd(t)
			c.silent = silent
			ingester, _ := c.agree(c.start(1))
			snapshot := message(ingester.Catalog.Current().Snapshot().Encode)
			lend := func(_ context.Context, _ []byte, reply func([]byte) error) error {
				return reply(appendFrame(nil, &calls.Proof{Snapshot: snapshot}, nil))
			}
			const unreachable = 2 * spareLenders
			roster := &catalog.Roster{RosterVersion: catalog.RosterVersion{Term: 9, Leader: 99}}
			for i := range unreachable + 1 {
				m := &member{crowd: c, id: commit.NodeID(i + 1)}
				m.life, m.kill = context.WithCancel(t.Context())
				_, _ = m.Join(m.life, m.id, nil, lend)
				if i < unreachable {
					m.kill()
				}
				roster.Absent = append(roster.Absent, catalog.Absence{Member: catalog.Member{Writer: commit.Writer{Node: m.id}, Query: true}})
			}
			roster.Absent = append(roster.Absent, catalog.Absence{Member: ingester.Self})
			require.True(t, ingester.Catalog.Adopt(roster))

			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			_, err := ingester.borrowFromQueryNode(ctx)
			require.NoError(t, err, "silent: %t", silent)
		})
	}
}
