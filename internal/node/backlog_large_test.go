//go:build large

package node_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
)

// No flush succeeded while there was no query node, so one that comes finds several times the backlog that it has room for.
func TestLargeWritesGoOnWhileAQueryNodeWorksOffABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &noBlocksYet{Bucket: bucket.NewMemory()}
		network := new(pipes)
		writer := door{t, startSmallNode(t, store, network, true, false), "steady", "strict"}
		lines := 0
		write := func(d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Second) {
				reply := writer.push(100_000)
				require.Equal(t, http.StatusNoContent, reply.Code, "after %d lines: %s", lines, reply.Body)
				lines++
			}
		}
		write(10 * time.Minute)
		reader := door{t, startSmallNode(t, store, network, false, true), "steady", "strict"}
		write(20 * time.Second)
		store.mended.Store(true)
		write(2 * time.Minute)
		reply := reader.ask("GET", "/loki/api/v1/query?"+form(`query=sum(count_over_time({service_name="s"}[1h]))`), "")
		require.Contains(t, reply.Body.String(), fmt.Sprintf(`,"%d"]`, lines))
	})
}
