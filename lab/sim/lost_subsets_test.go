package sim

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/repair"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
	"pail/lab/check"
)

// tenantLines has the lines that each of some tenants has had acknowledged.
type tenantLines [][]string

// writeAsTenants has each tenant write at a pace of its own, so that uploads overlap in many ways.
func writeAsTenants(s *stage, h *Host, seed uint64) tenantLines {
	written := make(tenantLines, 6)
	var clients sync.WaitGroup
	for tenant := range written {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(seed, uint64(tenant)))
			for i := range 3 {
				time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
				line := fmt.Sprint("line ", i)
				exchange, _ := writePush(s, h, "shop", line, time.Now(), "X-Scope-OrgID", fmt.Sprint("t", tenant))
				require.True(s.t, exchange.OK(), exchange.Text)
				written[tenant] = append(written[tenant], line)
			}
		})
	}
	clients.Wait()
	return written
}

func linesOfTenant(s *stage, h *Host, tenant int) (lines []string, answered bool) {
	query := url.Values{"query": {`{service_name="shop"}`}, "direction": {"forward"}, "since": {"2h"}}
	exchange, _, body := s.Client.Do(s.life, h.Door(), http.MethodGet, check.Request{
		Path:   "/loki/api/v1/query_range?" + query.Encode(),
		Header: http.Header{"X-Read-Consistency": {"strong"}, "X-Scope-Orgid": {fmt.Sprint("t", tenant)}},
	})
	if !exchange.OK() {
		return nil, false
	}
	var reply struct {
		Data struct{ Result []struct{ Values [][]any } }
	}
	require.NoError(s.t, json.Unmarshal(body, &reply))
	for _, stream := range reply.Data.Result {
		for _, value := range stream.Values {
			lines = append(lines, value[1].(string))
		}
	}
	return lines, true
}

// wholeOrRefused reports whether every tenant is answered.
func (written tenantLines) wholeOrRefused(s *stage, h *Host) (all bool) {
	all = true
	for tenant, want := range written {
		lines, answered := linesOfTenant(s, h, tenant)
		if answered {
			require.Equal(s.t, want, lines, "tenant %d", tenant)
		}
		all = all && answered
	}
	return all
}

// spoilSome removes or empties some records and some of the segments and corrections, and returns how to put each back.
func spoilSome(s *stage, random *rand.Rand) (restores []func()) {
	odds := map[string]int{commit.CommitsFolder: 2 + random.IntN(6), segment.Folder: 2 + random.IntN(12)}
	for _, folder := range []string{commit.CommitsFolder, segment.Folder} {
		for _, key := range s.Keys(folder) {
			if random.IntN(odds[folder]) > 0 {
				continue
			}
			changes := []func([]byte) []byte{nil, nil, func([]byte) []byte { return []byte{} }}
			restores = append(restores, s.spoil([]string{key}, changes[random.IntN(len(changes))]))
		}
	}
	random.Shuffle(len(restores), func(i, j int) { restores[i], restores[j] = restores[j], restores[i] })
	return restores
}

func eachSpoiledLane(t *testing.T, then func(s *stage, written tenantLines, reader *Host, restores []func())) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				written := writeAsTenants(s, s.start(ingester), seed)
				time.Sleep(10 * time.Second)
				s.killAll()
				restores := spoilSome(s, rand.New(rand.NewPCG(seed, 100)))
				reader := s.Start(querier)
				for range 4 {
					time.Sleep(30 * time.Second)
					written.wholeOrRefused(s, reader)
				}
				then(s, written, reader, restores)
			})
		})
	}
}

func TestNoReadLacksARowWhicheverObjectsOfALaneAreLostAndPutBack(t *testing.T) {
	eachSpoiledLane(t, func(s *stage, written tenantLines, reader *Host, restores []func()) {
		for _, restore := range restores {
			restore()
			time.Sleep(15 * time.Second)
			written.wholeOrRefused(s, reader)
		}
		s.until("every tenant is answered", func() bool { return written.wholeOrRefused(s, reader) })
	})
}

func TestARepairDoublesNoRowAndLosesNoneUnsaidWhicheverObjectsOfALaneAreLost(t *testing.T) {
	eachSpoiledLane(t, func(s *stage, written tenantLines, reader *Host, _ []func()) {
		lossy := slices.ContainsFunc(s.repair().Steps, func(step repair.Step) bool { return len(step.Losses) > 0 })
		time.Sleep(2 * time.Minute)
		for tenant, want := range written {
			lines, answered := linesOfTenant(s, reader, tenant)
			require.True(s.t, answered)
			if lossy {
				want = slices.DeleteFunc(want, func(line string) bool { return !slices.Contains(lines, line) })
			}
			require.ElementsMatch(s.t, want, lines, "tenant %d", tenant)
		}
	})
}
