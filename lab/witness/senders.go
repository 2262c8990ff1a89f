package main

import (
	"context"
	"fmt"
	"math"
	"net/url"
	"strings"
	"time"
)

// A bound says that a query gives one series, with a value from low to high at each step.
type bound struct {
	query     string
	low, high float64
}

func exactly(query string, v float64) bound { return bound{query, v, v} }

// holdBounds asks each query, with SEL for the job's selector, at every step from one time to another.
func holdBounds(d dice, promise, story, job string, tokens []string, from, to, step int64, bounds ...bound) bool {
	for _, b := range bounds {
		query := strings.ReplaceAll(b.query, "SEL", fmt.Sprintf(`{job=%q}`, job))
		form := url.Values{"query": {query}, "start": {sec(from)}, "end": {sec(to)}, "step": {sec(step)}, "commit_token": tokens}
		e, found := post(anyNode(d), patient, probeTenant, "/api/v1/query_range", form)
		if !answered(e, query) {
			return false
		}
		all := found.Data.Result
		ok := len(all) == 1 && len(all[0].Values) == int((to-from)/step)+1
		for i := 0; ok && i < len(all[0].Values); i++ {
			v := number(all[0].Values[i][1])
			ok = v >= b.low-1e-12*math.Abs(b.low) && v <= b.high+1e-12*math.Abs(b.high)
		}
		hold(promise, ok, "%s. From %s to %s, %s should be from %v to %v, and node %d gave %.1500s", story, sec(from), sec(to), query, b.low, b.high, e.Node, fmt.Sprint(all))
	}
	return true
}

// probePair has two Prometheus servers scrape the same targets for 20 minutes. Each is away for a while, and they are never both.
func probePair(ctx context.Context, d dice) {
	const scrapes, interval, targets, perSecond = 80, 15_000, 6, 10
	job, base, label := fmt.Sprint("pair", d.Uint64()), pastTime(d), pick(d, "__replica__", "prometheus_replica")
	offsets, away, length := [2]int64{d.Int64N(interval), d.Int64N(interval)}, [2]int{10 + d.IntN(15), 45 + d.IntN(15)}, 1+d.IntN(12)
	if d.oneIn(2) {
		away[0], away[1] = away[1], away[0]
	}
	var parcels []parcel
	for server := range 2 {
		for first := 0; first < scrapes; first += 16 {
			var body []byte
			for i := first; i < first+16; i++ {
				for target := 0; target < targets && (i < away[server] || i >= away[server]+length); target++ {
					since := int64(i)*interval + offsets[server]
					labels := []string{"instance", fmt.Sprint(target), "job", job, label, fmt.Sprint("prom-", server)}
					body = append(body, series(sample(1, base+since), append([]string{"__name__", "up"}, labels...)...)...)
					body = append(body, series(sample(float64(5000+since*perSecond/1000), base+since), append([]string{"__name__", "served_total"}, labels...)...)...)
				}
			}
			parcels = append(parcels, remoteWrite(body))
		}
	}
	tokens := scatter(ctx, d, parcels)
	if tokens == nil {
		return
	}
	story := fmt.Sprintf("a pair with %s began at %s, scraped %v ms later, and missed %d scrapes from %v on", label, sec(base), offsets, length, away)
	end := base + scrapes*interval
	lasting(ctx, d, func(d dice) bool {
		return holdBounds(d, "P116", story, job, tokens, base+150_000+d.Int64N(interval), end, 13_000,
			exactly(`sum(upSEL)`, targets),
			exactly(`count(last_over_time(upSEL[40s]))`, targets),
			exactly(`sum(resets(served_totalSEL[2m]))`, 0),
			bound{`sum(rate(served_totalSEL[2m]))`, 0.85 * targets * perSecond, 1.15 * targets * perSecond},
		) && holdBounds(d, "P116", story, job, tokens, end, end, 1000,
			bound{`sum(count_over_time(upSEL[21m]))`, targets * (scrapes - 2), targets * (scrapes + 2)},
			exactly(`sum(sum by (`+label+`) (count_over_time(upSEL[21m])))`, float64(2*targets*(scrapes-length))))
	})
}

func otlpSum(resource []m, scope, name string, temporality int, points []m) parcel {
	metric := m{"name": name, "sum": m{"aggregationTemporality": temporality, "isMonotonic": true, "dataPoints": points}}
	return jsonParcel("/v1/metrics", m{"resourceMetrics": []m{{"resource": m{"attributes": resource}, "scopeMetrics": []m{{"scope": m{"name": scope}, "metrics": []m{metric}}}}}})
}

// probeDeltas sends 40 deltas, each a power of two, so that a sum says which were counted. Some are never sent, and some come in two batches.
func probeDeltas(ctx context.Context, d dice) {
	const interval = 10_000
	job, base := fmt.Sprint("deltas", d.Uint64()), pastTime(d)
	batches, total := make([][]m, 8), 0.0
	for k, i := range d.Perm(40)[:36] {
		point := m{"startTimeUnixNano": nano(base + int64(i)*interval), "timeUnixNano": nano(base + int64(i+1)*interval), "asInt": fmt.Sprint(1 << i)}
		total += float64(int64(1) << i)
		for _, b := range pick(d, []int{k % 8}, []int{k % 8}, []int{k % 8, (k + 1 + d.IntN(7)) % 8}) {
			batches[b] = append(batches[b], point)
		}
	}
	var parcels []parcel
	for _, points := range batches {
		parcels = append(parcels, otlpSum(attributes("service.name", job, "service.instance.id", "one"), "app", "jobs_total", 1, points))
	}
	tokens := scatter(ctx, d, parcels)
	if tokens == nil {
		return
	}
	lasting(ctx, d, func(d dice) bool {
		return holdBounds(d, "P117", "deltas began at "+sec(base), job, tokens, base+450_000, base+550_000, 50_000,
			exactly(`increase(jobs_totalSEL[10m])`, total), exactly(`sum(rate(jobs_totalSEL[10m]))`, total/600),
			exactly(`sum(sum_over_time(jobs_totalSEL[10m]))`, total), exactly(`resets(jobs_totalSEL[10m])`, 0))
	})
}

// probeColliding has two senders count at different rates under the same labels. They differ in their scope, or in their resource.
func probeColliding(ctx context.Context, d dice) {
	const interval = 10_000
	job, base, byScope, offset := fmt.Sprint("twins", d.Uint64()), pastTime(d), d.oneIn(2), pick(d, 0, d.Int64N(interval))
	var parcels []parcel
	for sender, perSecond := range []int64{3, 100} {
		scope, pod := "app", fmt.Sprint("pod", sender)
		if byScope {
			scope, pod = pod, scope
		}
		for first := int64(1); first <= 40; first += 10 {
			var points []m
			for i := first; i < first+10; i++ {
				points = append(points, m{"startTimeUnixNano": nano(base), "timeUnixNano": nano(base + i*interval + int64(sender)*offset), "asInt": fmt.Sprint(i * perSecond * interval / 1000)})
			}
			parcels = append(parcels, otlpSum(attributes("service.name", job, "service.instance.id", "same", "k8s.pod.name", pod), scope, "calls_total", 2, points))
		}
	}
	// An early build stores the two as one series. Once all has been sent again after the upgrade, each point must count once, with its sender.
	if early.Load() {
		scatter(ctx, d, parcels)
		for early.Load() && sleep(ctx, 100*time.Millisecond) {
		}
	}
	tokens := scatter(ctx, d, parcels)
	if tokens == nil {
		return
	}
	story := fmt.Sprintf("two senders began at %s, %d ms apart, and differ in their scope: %v", sec(base), offset, byScope)
	lasting(ctx, d, func(d dice) bool {
		return holdBounds(d, "P118", story, job, tokens, base+100_000+d.Int64N(interval), base+400_000, 17_000,
			exactly(`count(calls_totalSEL)`, 2), exactly(`sum(resets(calls_totalSEL[1m]))`, 0), exactly(`sum(rate(calls_totalSEL[1m]))`, 103))
	})
}
