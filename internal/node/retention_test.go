package node_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/api"
	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/internal/inspect"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

func (r *rig) retain(rules ...inspect.Rule) {
	client := bucket.NewClient(r.bucket, bucket.ClientOptions{})
	defer client.Close()
	for _, rule := range rules {
		_, err := rule.Set(r.Context(), client, rand.Uint64)
		require.NoError(r, err)
	}
}

// The pods send through remote write, as a pair too, and through Loki's API and OTLP.
func TestRetentionBySelectorLeavesWhatAStoreOfTheKeptRowsAloneAnswers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // for the nodes' timers to run out
		const atOnce, short, usual, long = time.Second, 4 * time.Minute, 10 * time.Minute, 20 * time.Minute
		w := walk{rig: newRig(t, new(pipes), 1), timeline: timeline{time.Now().UTC().Add(-podTicks * podTick)}}
		defer w.stop()
		w.restart(atOnce, compact.DefaultTiers)
		w.retain(
			inspect.Rule{Match: `{env="dev"}`, Keep: short},
			inspect.Rule{Match: `{team="web"}`, Tenant: "acme", Keep: long},
			inspect.Rule{Match: `{k8s_pod_name="kept"}`, Kind: new(signal.Logs), Keep: long},
			inspect.Rule{Match: `{k8s_pod_name="brief"}`, Kind: new(signal.Metrics), Keep: short},
			inspect.Rule{Keep: usual},
			inspect.Rule{Kind: new(signal.Traces), Keep: 2 * long},
		)
		arrived := time.Now()
		w.write(w.rig, allPods(), 0, podTicks/2)
		w.pushInstances()
		w.awaitFlush()
		w.queries = 3 // which splits the shards
		w.restart(atOnce, compact.DefaultTiers)
		w.write(w.rig, allPods(), podTicks/2, podTicks)
		w.awaitFlush()
		w.write(w.rig, allPods(), 0, podTicks/2)
		w.awaitFlush()
		lastArrived := time.Now()
		require.Less(t, lastArrived.Sub(arrived), short/2)

		w.holdsOnly(func(pod) bool { return true }, "brief kept")
		time.Sleep(time.Until(lastArrived.Add(short * 3 / 2)))
		w.holdsOnly(func(p pod) bool { return p.env != "dev" || p.tenant == "acme" && p.team == "web" }, "brief kept")
		w.restart(atOnce, compact.DefaultTiers)
		time.Sleep(time.Until(lastArrived.Add(usual * 3 / 2)))
		w.holdsOnly(func(p pod) bool { return p.tenant == "acme" && p.team == "web" }, "kept")

		rewritten := slices.Collect(w.checkpoint().Blocks())
		time.Sleep(time.Minute)
		assert.Len(t, slices.DeleteFunc(rewritten, func(b *catalog.Block) bool { return w.checkpoint().Block(b.ID) != nil }), 0, "no block is rewritten again")
		time.Sleep(time.Until(lastArrived.Add(long * 5 / 4)))
		rows := rowsInBlocks(w.checkpoint())
		assert.Zero(t, rows[signal.Metrics]+rows[signal.Logs])
		assert.GreaterOrEqual(t, rows[signal.Traces], int64(len(allPods())*podTicks), "no selector takes spans")
		require.Zero(t, round.Panics())
	})
}

// pushInstances sends two streams that a block stores as one.
func (w walk) pushInstances() {
	w.tenant = "third"
	for _, name := range []string{"brief", "kept"} {
		body := fmt.Sprintf(`{"streams":[{"stream":{"service_name":"s","k8s_pod_name":%q},"values":[["%d","a line"]]}]}`, name, w.start.UnixNano())
		w.must(http.MethodPost, loki+"push", api.JSON, []byte(body))
	}
}

// holdsOnly compares the metrics and logs with those of a new store that is sent only some pods' rows.
func (w walk) holdsOnly(kept func(pod) bool, instances string) {
	oracle := newRig(w.T, new(pipes), 1)
	defer oracle.stop()
	oracle.restart(24*time.Hour, compact.DefaultTiers)
	pods := (&reader{sees: kept}).pods()
	w.write(oracle, pods, 0, podTicks/2)
	w.write(oracle, pods, podTicks/2, podTicks)
	oracle.tenant, w.tenant = "acme|zeta", "acme|zeta"
	for _, q := range w.questions() {
		ofRows := strings.HasPrefix(q.target, prom) && !strings.Contains(q.target, "metadata") || strings.HasPrefix(q.target, loki)
		if ofRows && q.method == http.MethodGet {
			assert.Equal(w, q.answer(oracle), q.answer(w.rig), q.target)
		}
	}
	w.tenant = "third"
	assert.Equal(w, strings.Fields(instances), get[data[[]string]](w.rig, loki+"label/k8s_pod_name/values", timeParam("start", w.start)).Data)
}
