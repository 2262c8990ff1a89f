package node_test

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"pail/internal/api"
	"pail/internal/compact"
	"pail/internal/node"
	"pail/internal/store/bucket"
)

// noBlocks is a bucket to which no flush succeeds, so that tails only grow.
type noBlocks struct{ bucket.Bucket }

func (b noBlocks) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if strings.HasPrefix(key, "blocks/") {
		return "", errors.New("it takes no blocks")
	}
	return b.Bucket.Put(ctx, key, data, cond)
}

// door asks one node on behalf of a tenant.
type door struct {
	t      *testing.T
	routes http.Handler
	tenant string
	mode   string
}

func (d door) ask(method, target, body string) *httptest.ResponseRecorder {
	request := httptest.NewRequestWithContext(d.t.Context(), method, target, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("X-Scope-OrgID", d.tenant)
	request.Header.Set(api.HeaderWriteMode, d.mode)
	request.Header.Set(api.HeaderConsistency, "strong")
	reply := httptest.NewRecorder()
	d.routes.ServeHTTP(reply, request)
	return reply
}

func (d door) push(bytes int) *httptest.ResponseRecorder {
	noise := make([]byte, bytes)
	_, _ = rand.Read(noise) // it never fails
	const format = `{"streams": [{"stream": {"service_name": "s"}, "values": [["%d", "%s"]]}]}`
	return d.ask("POST", "/loki/api/v1/push", fmt.Sprintf(format, time.Now().UnixNano(), base64.StdEncoding.EncodeToString(noise)))
}

// Buffered writes, sent while no time passes, fill the buffer. Strict ones wait for their commits, and fill the tails.
func TestAFloodOfWritesGetsOnlyItsOwnTenantRefused(t *testing.T) {
	for _, mode := range []string{"buffered", "strict"} {
		t.Run(mode, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				routes := startSmallNode(t, noBlocks{bucket.NewMemory()}, new(pipes), true, true)
				modest := door{t, routes, "modest", mode}
				flood := door{t, routes, "flood", mode}
				refused := 0
				for range 80 {
					reply := modest.push(10)
					require.Equal(t, http.StatusNoContent, reply.Code, reply.Body)
					if reply := flood.push(600_000); reply.Code != http.StatusNoContent {
						require.Equal(t, http.StatusServiceUnavailable, reply.Code)
						require.Regexp(t, "writes faster|not keeping up", reply.Body.String())
						refused++
					}
				}
				reply := modest.ask("GET", "/loki/api/v1/query_range?"+form(`query={service_name="s"}`), "")
				require.Equal(t, http.StatusOK, reply.Code, reply.Body)
				require.Positive(t, refused)
			})
		})
	}
}

// The flood is the only writer, so once it is refused no commit brings news of the query node.
func TestAFloodThroughIngestersIsRefusedUntilCompactionCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &noBlocksYet{Bucket: bucket.NewMemory()}
		network := new(pipes)
		reader := door{t, startSmallNode(t, store, network, false, true), "modest", "strict"}
		var floods []door
		for range 3 {
			floods = append(floods, door{t, startSmallNode(t, store, network, true, false), "flood", "strict"})
		}
		for i := range 150 {
			floods[i%len(floods)].push(600_000)
			time.Sleep(200 * time.Millisecond)
		}
		for _, flood := range floods {
			reply := flood.push(10)
			require.Equal(t, http.StatusServiceUnavailable, reply.Code)
			require.Contains(t, reply.Body.String(), "tenant flood writes faster")
			require.Equal(t, http.StatusNoContent, door{t, flood.routes, "modest", "strict"}.push(10).Code)
		}
		reply := reader.ask("GET", "/loki/api/v1/query_range?"+form(`query={service_name="s"}`), "")
		require.Equal(t, http.StatusOK, reply.Code, reply.Body)

		store.mended.Store(true)
		time.Sleep(3 * time.Minute)
		for _, flood := range floods {
			require.Equal(t, http.StatusNoContent, flood.push(10).Code)
		}
	})
}

// noBlocksYet is noBlocks until it is mended.
type noBlocksYet struct {
	bucket.Bucket
	mended atomic.Bool
}

func (b *noBlocksYet) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if b.mended.Load() {
		return b.Bucket.Put(ctx, key, data, cond)
	}
	return noBlocks{b.Bucket}.Put(ctx, key, data, cond)
}

func TestManyTenantsWithMoreRulesThanFitDoNotHoldUpAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		routes := startSmallNode(t, bucket.NewMemory(), new(pipes), true, true)
		load := func(tenant string, groups int) door {
			d := door{t, routes, tenant, "strict"}
			text := "groups:\n"
			for i := range groups {
				text += fmt.Sprintf("- {name: g%d, interval: 1s, rules: [{record: beat%d, expr: vector(1)}]}\n", i, i)
			}
			reply := d.ask("PUT", "/api/v1/rules/files/f", text)
			require.Equal(t, http.StatusOK, reply.Code, reply.Body)
			return d
		}
		for i := range 12 {
			load(fmt.Sprint("heavy", i), 200)
		}
		modest := load("modest", 1)
		time.Sleep(20 * time.Second)
		reply := modest.ask("GET", "/api/v1/query?"+form("query=time() - timestamp(beat0) < 3"), "")
		require.Contains(t, reply.Body.String(), `"value"`)
	})
}

func startSmallNode(t *testing.T, store bucket.Bucket, network *pipes, ingest, query bool) http.Handler {
	registry := prometheus.NewRegistry()
	cfg := node.Config{
		Bucket: store, Ingest: ingest, Query: query, Memory: 64 << 20, Cores: 4,
		FlushInterval: 200 * time.Millisecond, CompactInterval: time.Minute, Sweep: compact.DefaultSweepTimes,
		Random: mathrand.Uint64, Log: slog.New(slog.DiscardHandler), Registerer: registry,
	}
	_, cfg.Network, cfg.Addr = network.listen(t)
	n, err := node.Start(t.Context(), cfg)
	require.NoError(t, err)
	t.Cleanup(func() {
		n.Kill()
		time.Sleep(time.Minute)
	})
	time.Sleep(30 * time.Second)
	return n.Routes(t.Context(), registry)
}
