package rules

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

func fileWith(expr string) []byte {
	return fmt.Appendf(nil, "groups: [{name: g, rules: [{alert: A, expr: %q}]}]", expr)
}

func TestEachExpressionFindsItsLanguage(t *testing.T) {
	for expr, language := range map[string]string{
		`up == 0`: "promql", `1`: "promql", `{job="a"} > 1`: "promql", `rate({__name__="a"}[1m])`: "promql", `rate(a{b="c"}[1m])`: "promql",
		`rate({service_name="a"} |= "" [1m]) > 1`: "logql", `sum(count_over_time({service_name="a"} |= "x" [1m]))`: "logql",
	} {
		groups, err := Parse(tenant, "f", fileWith(expr))
		require.NoError(t, err, expr)
		assert.Equal(t, language, groups[0].Rules[0].Language(), expr)
	}
}

func TestABadFileIsRefused(t *testing.T) {
	for text, complaint := range map[string]string{
		string(fileWith(`up +`)):                                                "neither PromQL",
		string(fileWith(`up[5m]`)):                                              "range vector",
		string(fileWith(`{a="b"} |= "c"`)):                                      "log lines",
		string(fileWith(`up`)) + "\n---\ngroups: []":                            "several YAML documents",
		`groups: [{name: g, interval: 10ms}]`:                                   "at least 1s",
		`groups: [{name: g}, {name: g}]`:                                        "repeated",
		`groups: [{name: g, rulez: []}]`:                                        "rulez",
		`groups: [{name: g, rules: [{alert: A, expr: up, labels: {a: "{{"}}]}]`: "template",
	} {
		_, err := Parse(tenant, "f", []byte(text))
		assert.ErrorContains(t, err, complaint)
		assert.Equal(t, refusal.Invalid, refusal.Of(err))
	}
}

func FuzzParse(f *testing.F) {
	f.Add(fileWith(`up`))
	f.Add(fileWith(`rate({a="b"} | json [1m])`))
	f.Add([]byte("x: &a {name: g, rules: [~]}\ngroups: [*a, ~]"))
	f.Add([]byte("groups: [&a {name: g, rules: [~, {record: a, expr: b}]}, {<<: *a, name: h}, ~]"))
	f.Fuzz(func(t *testing.T, text []byte) {
		groups, _ := Parse(tenant, "f", text)
		for _, g := range groups {
			require.Equal(t, g.Interval.Milliseconds(), g.after(g.after(0))-g.after(0))
		}
		_, _ = decodeIndex(bucket.Object{Data: text})
		_, _ = decodeShelf(tenant, "", text, &Shelf{})
	})
}

// forgetful loses the reply to half of its puts.
type forgetful struct{ bucket.Bucket }

func (f forgetful) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	etag, err := f.Bucket.Put(ctx, key, data, cond)
	if time.Sleep(rand.N(time.Second)); rand.N(2) == 0 {
		return "", errDown
	}
	return etag, err
}

func TestRacingChangesAreAllKeptAndLeaveNoGarbage(t *testing.T) {
	withRig(t, func(r *rig) {
		r.client.Close()
		r.client = bucket.NewClient(forgetful{r.bucket}, bucket.ClientOptions{})
		var changes sync.WaitGroup
		for i := range 20 {
			changes.Go(func() {
				assert.NoError(r.t, r.newLibrary().Change(r.t.Context(), fmt.Sprint(i%2), map[string][]byte{fmt.Sprint(i): fileWith("up")}))
			})
		}
		changes.Wait()
		for tenant, files := range map[string]int{"0": 10, "1": 10, "2": 0} {
			shelf, err := r.newLibrary().Shelf(r.t.Context(), tenant)
			require.NoError(r.t, err)
			assert.Len(r.t, shelf.Files, files)
		}
		left, err := r.client.ListAll(r.t.Context(), shelvesFolder, "")
		require.NoError(r.t, err)
		assert.Len(r.t, left, 2)
	})
}

func TestDamageIsNamedAndNeverTakenForNoRules(t *testing.T) {
	withRig(t, func(r *rig) {
		ctx := r.t.Context()
		require.NoError(r.t, Check(ctx, r.client))
		r.load(hot)
		require.NoError(r.t, Check(ctx, r.client))
		damaged := func(key string) {
			flaw, _ := errors.AsType[commit.Flaw](Check(ctx, r.client))
			assert.Equal(r.t, key, flaw.Key)
			_, err := r.newLibrary().Shelf(ctx, tenant)
			assert.Equal(r.t, refusal.Damaged, refusal.Of(err))
		}
		shelf := r.library.index.shelves[tenant]
		require.NoError(r.t, r.client.Delete(ctx, []string{shelf}))
		damaged(shelf)
		for _, key := range []string{shelf, IndexKey} {
			_, err := r.client.Put(ctx, key, []byte("rot"), bucket.Condition{})
			require.NoError(r.t, err)
			damaged(key)
		}
	})
}

func TestALostIndexIsNotTakenForNoRules(t *testing.T) {
	withRig(t, func(r *rig) {
		r.load(hot)
		require.NoError(r.t, r.client.Delete(r.t.Context(), []string{IndexKey}))
		assert.Error(r.t, Check(r.t.Context(), r.client), "pail fsck")
		shelf, err := r.newLibrary().Shelf(r.t.Context(), tenant)
		if err == nil {
			assert.NotEmpty(r.t, shelf.Files, "a node that starts now has no rules, and no error")
		}
	})
}

func TestAnEmptyFileKeepsItsName(t *testing.T) {
	withRig(t, func(r *rig) {
		if r.library.Change(r.t.Context(), tenant, map[string][]byte{"f": {}}) != nil {
			return // to refuse it is right too
		}
		shelf, err := r.newLibrary().Shelf(r.t.Context(), tenant)
		require.NoError(r.t, err)
		require.Len(r.t, shelf.Files, 1)
		assert.Equal(r.t, "f", shelf.Files[0].Name)
	})
}

func TestALostIndexIsRebuilt(t *testing.T) {
	withRig(t, func(r *rig) {
		ctx := r.t.Context()
		r.load(hot)
		require.NoError(r.t, r.client.Delete(ctx, []string{IndexKey}))
		require.Error(r.t, r.newLibrary().Change(ctx, "blue", map[string][]byte{"f": fileWith("up")}), "a new index would hide the loss")
		mending, err := PlanMending(ctx, r.client)
		require.NoError(r.t, err)
		require.NoError(r.t, mending.Apply(ctx, r.client))
		assert.NoError(r.t, Check(ctx, r.client))
		assert.Len(r.t, r.results(), 1)
	})
}

// What is kept of each deleted group has its file's name, and so is larger than the group was.
func TestATenantAtItsLimitCanDeleteAnyFile(t *testing.T) {
	withRig(t, func(r *rig) {
		name, text := strings.Repeat("n", 200), "groups:\n"
		for i := range 100 {
			text += fmt.Sprintf("- name: g%d\n", i)
		}
		require.NoError(r.t, r.library.Change(r.t.Context(), tenant, map[string][]byte{name: []byte(text)}))
		in, err := r.library.refresh.Join(r.t.Context())
		require.NoError(r.t, err)
		shelf, err := r.library.Shelf(r.t.Context(), tenant)
		require.NoError(r.t, err)
		shelf.Files = append(shelf.Files, File{Name: "other", growth: maxTenantBytes - 10_000})
		next, _ := shelf.with([]File{{Name: name}}, time.Now())
		_, won, err := r.library.replace(r.t.Context(), in, tenant, next)
		assert.True(r.t, won, err)
	})
}
