package main

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"time"
)

// These two tenants reach their limits.
const (
	ratedTenant  = "rated"
	rateLimit    = 200
	cappedTenant = "capped"
	seriesLimit  = 100
)

// probeRate sends five times a tenant's rate, through all nodes at once.
func probeRate(ctx context.Context, d dice) {
	const rows = 100
	began := now()
	taken := 0
	var wg sync.WaitGroup
	for i := 0; i < 150 && sleep(ctx, 100*time.Millisecond); i++ {
		n := anyNode(d)
		wg.Go(func() {
			if push(n, ratedTenant, m{"service_name": "rated"}, now(), strings.Fields(list(rows, "line#", " "))...) != "" {
				locked(func() { taken += rows })
			}
		})
	}
	wg.Wait()
	all := Exchange{Sent: began, Done: now()}
	allowed := rateLimit*int(all.Done-all.Sent+5000)/1000 + rows
	holdIfCalm("P96", all, taken <= allowed, "%d rows were taken in %d ms, at a rate of %d", taken, all.Done-all.Sent, rateLimit)
	sleep(ctx, 20*time.Second)
}

// established is whether cappedTenant's first series have been stored.
var established bool

// probeSeriesLimit writes a tenant's first 60 series, and then those with 60 new ones. The first must keep their places.
func probeSeriesLimit(ctx context.Context, d dice) {
	at := now()
	var body []byte
	for i := range 60 {
		if established {
			body = append(body, series(sample(1, at), "__name__", "new", "n", fmt.Sprint(d.Uint64()))...)
		}
		body = append(body, series(sample(1, at), "__name__", "old", "n", fmt.Sprint(i))...)
	}
	e, h, _ := call(anyNode(d), 20*time.Second, "POST", "/api/v1/write", snappy(body),
		"Content-Type", "application/x-protobuf", "Content-Encoding", "snappy", "X-Scope-OrgID", cappedTenant)
	token := h.Get("X-Commit-Token")
	if token == "" {
		return
	}
	established = true
	form := url.Values{"query": {`count(last_over_time(old[1ms]))`}, "time": {sec(at)}, "commit_token": {token}}
	read, found := post(anyNode(d), 20*time.Second, cappedTenant, "/api/v1/query", form)
	if read.Status != 200 {
		return
	}
	all := found.Data.Result
	holdIfCalm("P97", e, len(all) == 1 && number(all[0].Value[1]) == 60, "after %+v, the 60 established series count as %+v", e, all)
	form.Set("query", `count(last_over_time(new[1ms])) or vector(0)`)
	if read, found = post(anyNode(d), 20*time.Second, cappedTenant, "/api/v1/query", form); read.Status == 200 {
		stored := int(number(found.Data.Result[0].Value[1]))
		holdIfCalm("P97", e, stored <= seriesLimit-60, "%d new series were stored beside 60, with a limit of %d: %+v", stored, seriesLimit, e)
	}
}
