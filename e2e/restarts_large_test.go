//go:build large

package e2e

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/lab/check"
	"pail/lab/launch"
)

var restarts = flag.Int("restarts", 24, "how many nodes the test of rolling restarts stops and starts")

// Each node is stopped while it has buffered writes that wait for a turn, and while all take strict ones.
func TestLargeRollingRestartsLoseNothing(t *testing.T) {
	for _, zones := range []int{1, 3} {
		t.Run(fmt.Sprint(zones, " zones"), func(t *testing.T) {
			t.Parallel()
			r := start(t, launch.Config{Ingesters: 6, Queriers: 2, Zones: zones, Profile: "s3"})
			stop := r.load()
			nodes := r.Nodes()
			var buffered []check.Write
			for i := range *restarts {
				p := nodes[i%len(nodes)]
				for range 3 {
					time.Sleep(30 * time.Millisecond)
					writes := r.newWrites(1, true)
					r.store(p, writes)
					buffered = append(buffered, writes...)
				}
				require.NoError(t, p.Terminate(r.patiently()))
				require.NoError(t, p.Restart(r.patiently()))
			}
			stop()
			time.Sleep(time.Second) // for what a query node had passed on to an ingester
			for _, w := range buffered {
				r.find(nodes[0], w, "")
			}
			r.audit()
		})
	}
}
