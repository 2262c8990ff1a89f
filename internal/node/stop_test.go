package node_test

import (
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/compact"
	"pail/internal/node"
	"pail/internal/store/bucket"
)

// hangingBucket is a bucket whose puts can be made to hang.
type hangingBucket struct {
	bucket.Bucket
	hangs atomic.Bool
}

func (b *hangingBucket) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if b.hangs.Load() {
		<-ctx.Done()
		return "", ctx.Err()
	}
	return b.Bucket.Put(ctx, key, data, cond)
}

// stopDuring starts a node and writes a line. Then the store takes no more puts, something
// else happens, and the node gets SIGTERM. It returns the node's error.
func stopDuring(t *testing.T, happen func(network *pipes, addr string)) error {
	store := &hangingBucket{Bucket: bucket.NewMemory()}
	network := new(pipes)
	listener, _, addr := network.listen(t)
	running, sigterm := context.WithCancel(t.Context())
	defer sigterm()
	ended := make(chan error, 1)
	go func() {
		ended <- node.Serve(running, node.Config{
			Bucket: store, Addr: addr, Ingest: true, Query: true, Memory: 1 << 30, Cores: 2, Random: rand.Uint64,
			FlushInterval: 100 * time.Millisecond, CompactInterval: 30 * time.Second, Sweep: compact.DefaultSweepTimes,
			Log: slog.New(slog.DiscardHandler),
		}, listener)
	}()
	time.Sleep(10 * time.Second)
	pushLine(t, network, addr, "strict")

	store.hangs.Store(true)
	happen(network, addr)
	sigterm()
	began := time.Now()
	err := <-ended
	took := time.Since(began)
	time.Sleep(time.Minute) // for the goroutines of its connections
	require.Less(t, took, 25*time.Second)
	return err
}

func pushLine(t *testing.T, network *pipes, addr, mode string) {
	client := &http.Client{Transport: &http.Transport{DialContext: network.dial, DisableKeepAlives: true}}
	const line = `{"streams": [{"stream": {"service_name": "s"}, "values": [["946684800000000000", "x"]]}]}`
	request, err := http.NewRequest(http.MethodPost, "http://"+addr+"/loki/api/v1/push", strings.NewReader(line))
	require.NoError(t, err)
	request.Header = http.Header{"Content-Type": {"application/json"}, "X-Write-Mode": {mode}}
	reply, err := client.Do(request)
	require.NoError(t, err)
	require.NoError(t, reply.Body.Close())
	require.Equal(t, http.StatusNoContent, reply.StatusCode)
}

// It loses nothing, so it must end without an error. The checker counts any other exit as an incident.
func TestANodeWithNothingToSaveEndsCleanlyWhileTheStoreHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, stopDuring(t, func(*pipes, string) {}))
	})
}

func TestAClientThatNeverFinishesItsRequestDoesNotFailAShutdown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, stopDuring(t, func(network *pipes, addr string) {
			conn, err := network.dial(t.Context(), "tcp", addr)
			require.NoError(t, err)
			t.Cleanup(func() { _ = conn.Close() })
			_, err = io.WriteString(conn, "POST /api/v1/query HTTP/1.1\r\nHost: a\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: 100\r\n\r\nquery=")
			require.NoError(t, err)
			time.Sleep(time.Second)
		}))
	})
}

func TestANodeThatLeavesABufferedWriteSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := stopDuring(t, func(network *pipes, addr string) { pushLine(t, network, addr, "buffered") })
		require.ErrorContains(t, err, "1 buffered writes were acknowledged and may be lost")
	})
}
