package rules

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"pail/internal/base/wire"
	"pail/internal/logs"
	"pail/internal/metrics/chunk"
	"pail/internal/rules/alertmanager"
	"pail/internal/signal"
	"pail/internal/store/bucket"
)

// With this name, a group in the file f of the tenant evil has the id of the group api in acme's alerts.yaml.
const twinName = "xzwptzxxqcxjjaxxjxcqqzxxdekkjaxxwvppqzxxjtzlkaxxqgaopzxxsybccaxxhbyxxzxxmzzobaxxnaalyzxxqimbaaxxjrnyzzxxbrpkaaxxyikpzzxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx"

// storeAsFirstVersion stores a file of one group, and a state in which its alert fires, as the first version did.
func (r *rig) storeAsFirstVersion(tenant, file, text string, pairs ...string) (firedAt time.Time) {
	groups, err := Parse(tenant, file, []byte(text))
	require.NoError(r.t, err)
	g, created := groups[0], time.Now().UnixMilli()
	shelf := firstShelfFormat.Seal(func(w *wire.Writer) {
		w.Text(tenant)
		w.Uint(1)
		w.Text(file)
		w.Bytes([]byte(text))
		w.Uint(1)
		w.Int(created)
	})
	in := index{generation: 1, shelves: map[string]string{tenant: shelvesFolder + "1"}}
	for key, data := range map[string][]byte{IndexKey: in.encode(), in.shelves[tenant]: shelf} {
		_, err := r.client.Put(r.t.Context(), key, data, bucket.Condition{})
		require.NoError(r.t, err)
	}
	at := g.after(created)
	time.Sleep(time.Until(time.UnixMilli(at)))
	alert := Alert{Labels: labels.FromStrings(append(pairs, "alertname", g.Rules[0].Name)...), ActiveAt: at - 3_600_000, FiredAt: at, ToldAt: at}
	line, err := json.Marshal(map[string]any{"version": 1, "at": at, "listened_at": at, "rules": map[string]Result{g.Rules[0].key: {Alerts: []Alert{alert}}}})
	require.NoError(r.t, err)
	push := fmt.Sprintf(`{"streams": [{"stream": {"service_name": "%x"}, "values": [["%s", %q]]}]}`, g.id, nanos(at), fmt.Sprintf(lineHeader, 1, 0)+string(line))
	w, err := logs.DecodeLokiJSON(store{r}.source(oldStatesTenant, signal.Logs), []byte(push))
	require.NoError(r.t, err)
	shown := chunk.NewBuilder(store{r}.source(tenant, signal.Metrics))
	shown.Series(alert.series())
	shown.Float(at, 1)
	samples, err := shown.Finish()
	require.NoError(r.t, err)
	r.accept(w, samples)
	return time.UnixMilli(at).UTC()
}

func TestAnAlertOutlastsAnUpgradeAndAnotherTenantsGroupWithItsID(t *testing.T) {
	withRig(t, func(r *rig) {
		firedAt := r.storeAsFirstVersion("acme", "alerts.yaml", "groups: [{name: api, interval: 10s, rules: [{alert: Down, expr: vector(1), for: 1h}]}]")
		time.Sleep(time.Second)
		twin := "groups: [{name: " + twinName + ", interval: 10s, rules: [{alert: Down, expr: nothing}]}]"
		require.NoError(r.t, r.library.Change(r.t.Context(), "evil", map[string][]byte{"f": []byte(twin)}))
		shown := func(tenant string) Status {
			statuses, err := r.newRuler().Status(r.t.Context(), tenant, func(*Group) bool { return true })
			require.NoError(r.t, err)
			return statuses[0]
		}
		require.Equal(r.t, shown("acme").id, shown("evil").id)
		for range 5 {
			assert.Empty(r.t, shown("evil").Results[0].Alerts)
			assert.Len(r.t, shown("acme").Results[0].Alerts, 1)
			kill := r.start()
			time.Sleep(25 * time.Second)
			kill()
		}
		assert.False(r.t, shown("evil").Evaluated.IsZero())
		got := r.take()
		require.NotEmpty(r.t, got)
		assert.False(r.t, slices.ContainsFunc(got, func(s sent) bool {
			return !s.firing() || s.Labels.Get(alertmanager.TenantLabel) != "acme" || !s.StartsAt.Equal(firedAt)
		}), got)
	})
}

func (r *rig) storeLines(name string, stream any) {
	push, err := json.Marshal(map[string]any{"streams": []any{stream}})
	require.NoError(r.t, err)
	w, err := logs.DecodeLokiJSON(store{r}.source(name, signal.Logs), push)
	require.NoError(r.t, err)
	r.accept(w)
}

// oldStream is stream as formats 2 to 4 had it.
func oldStream(g *Group, values [][]string) any {
	return map[string]any{"stream": map[string]string{"service_name": fmt.Sprintf("%x", g.id), ownerLabel: fmt.Sprintf("%x", g.key)}, "values": values}
}

// linesOf returns a state in so many lines.
func (r *rig) linesOf(s *state, count int) (values [][]string) {
	text, err := json.Marshal(s)
	require.NoError(r.t, err)
	for part := range slices.Chunk(text, len(text)/count+1) {
		values = append(values, []string{nanos(s.Stamp), fmt.Sprintf(lineHeader, xxh3.Hash(text), len(values)) + string(part)})
	}
	return values
}

// A flush may end a block between two lines of a state, and a repair may give up one of the blocks.
func TestAStateThatHasLostALineDoesNotStopItsGroup(t *testing.T) {
	for _, kept := range [][]int{{0}, {2}, {0, 1}, {1, 2}, {0, 2}} {
		withRig(t, func(r *rig) {
			t0 := r.load(hot)
			r.write(plus(t0, 20), 9, "heat")
			r.write(plus(t0, 40), 0, "heat")
			kill := r.start()
			until(t0, 5)
			kill()
			g := namedGroup(tenant, "f", "g")
			at := plus(t0, 50).UnixMilli()
			lines := []string{`{"version": 1, "rules": {"a": {"error": "`, "long", `"}}}`}
			var values [][]string
			for _, i := range kept {
				values = append(values, []string{nanos(at), fmt.Sprintf(lineHeader, 1, i) + lines[i]})
			}
			r.storeLines(signal.StatesOf(tenant), stream(g, values))
			r.storeLines(oldStatesTenant, oldStream(g, values))
			until(t0, 55)
			r.start()
			until(t0, 205)
			require.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()), "with the lines %v", kept)
			assert.Empty(r.t, r.results()[0].Error)
		})
	}
}

func TestAStoredRuleThatIsNowRefusedFailsAlone(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonFailed)
		const text = "groups: [{name: g, interval: 10s, rules: [{alert: Bad, expr: 'up +'}, {alert: Hot, expr: vector(1)}]}]"
		f, err := parseRules(tenant, "f", []byte(text), 1<<20)
		require.NoError(r.t, err)
		whole := File{Name: "g", Text: []byte("groups: &g [*g]"), unread: []storedAge{}}
		shelf, _ := new(Shelf).with([]File{f, whole}, time.Now())
		_, won, err := r.library.replace(r.t.Context(), index{}, tenant, shelf)
		require.True(r.t, won, err)
		r.start()
		time.Sleep(25 * time.Second)
		assert.Equal(r.t, []string{"Hot true"}, r.story())
		statuses, err := r.newRuler().Status(r.t.Context(), tenant, func(*Group) bool { return true })
		require.NoError(r.t, err)
		assert.Contains(r.t, statuses[0].Results[0].Error, "neither PromQL")
		assert.Empty(r.t, statuses[0].Results[1].Error)
		assert.Contains(r.t, statuses[1].Results[0].Error, "contains itself")
		assert.NoError(r.t, Check(r.t.Context(), r.client))
		assert.NoError(r.t, r.library.Change(r.t.Context(), tenant, map[string][]byte{"g": nil}))
	})
}
