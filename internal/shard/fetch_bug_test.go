package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pail/lab/known"
)

func TestBugACommitThatIsLargerThanTheTailsIsNotHeldWhole(t *testing.T) {
	if known.Bug(t, "audit-2", `is not less than or equal to "1000000"`) {
		return
	}
	play(t, func(t *testing.T, g *rig) {
		g.config.TailBytes = 1000 * rowBytes
		var held int64
		g.signal.meet = func(method string) error {
			if method == "Add" {
				held = max(held, g.fetcher.arrived.Load())
			}
			return nil
		}
		g.start()
		var rows []row
		for i := range int64(2000) {
			rows = append(rows, row{Tenant: string(make([]byte, rowBytes)), Key: 1, Time: i})
		}
		id := g.writer.Write(rows...)
		<-g.Announced(id, source{g.bringing(id), silence})
		require.LessOrEqual(t, held, g.config.TailBytes)
	})
}
