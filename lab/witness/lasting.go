package main

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"time"
)

// A parcel is one request that writes for the probes' tenant.
type parcel struct {
	path, kind, coding string
	body               []byte
}

func jsonParcel(path string, body any) parcel {
	data, _ := json.Marshal(body)
	return parcel{path, "application/json", "", data}
}

func remoteWrite(body []byte) parcel {
	return parcel{"/api/v1/write", "application/x-protobuf", "snappy", snappy(body)}
}

// deliver returns the parcel's token, or nothing if ctx ends. Some attempts give up while their commit is on its way.
func (p parcel) deliver(ctx context.Context, d dice) string { return p.deliverAs(ctx, d, probeTenant) }

func (p parcel) deliverAs(ctx context.Context, d dice, tenant string) string {
	return retried(ctx, func() string {
		e, h, reply := p.attempt(d, tenant)
		if answered(e, "a write to "+p.path) {
			hold("P29", !strings.Contains(string(reply), "rejected"), "valid rows for %s got %s", p.path, reply)
		}
		return h.Get("X-Commit-Token")
	})
}

func (p parcel) attempt(d dice, tenant string) (Exchange, http.Header, []byte) {
	patience := pick(d, 20*time.Second, 20*time.Second, 20*time.Second, d.between(10*time.Millisecond, 300*time.Millisecond))
	return call(anyNode(d), patience, "POST", p.path, p.body, "Content-Type", p.kind, "Content-Encoding", p.coding, "X-Scope-OrgID", tenant)
}

// scatter delivers parcels in no order, over several flushes, and some of them twice. It returns no tokens if ctx ends.
func scatter(ctx context.Context, d dice, parcels []parcel) []string {
	tokens := make([]string, len(parcels))
	var wg sync.WaitGroup
	for i, p := range parcels {
		d := d.fork()
		wg.Go(func() {
			for range pick(d, 1, 1, 2) {
				sleep(ctx, d.between(0, 8*time.Second))
				tokens[i] = p.deliver(ctx, d)
			}
		})
	}
	if wg.Wait(); ctx.Err() != nil {
		return nil
	}
	return tokens
}

// lasting makes a check at once, again when its rows are in blocks, and again through the new nodes of the audit.
// Rows that an early build has stored are first checked after the upgrade.
func lasting(ctx context.Context, d dice, check func(dice) (answered bool)) {
	locked(func() { atAudit = append(atAudit, check) })
	for early.Load() {
		time.Sleep(100 * time.Millisecond)
	}
	if check(d); sleep(ctx, 15*time.Second) {
		check(d)
	}
}

// pastTime is a whole second at least 25 minutes ago: in the nodes' caches, at their edge, or long before.
func pastTime(d dice) int64 {
	return (now() - pick[int64](d, 25, 25, 80, 300)*60_000) / 1000 * 1000
}

// attributes takes keys and values by turns. A value is a string, or OTLP's form of another.
func attributes(kv ...any) (list []m) {
	for ; len(kv) > 0; kv = kv[2:] {
		value := kv[1]
		if s, ok := value.(string); ok {
			value = m{"stringValue": s}
		}
		list = append(list, m{"key": kv[0], "value": value})
	}
	return list
}
