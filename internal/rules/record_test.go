package rules

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/rules/bundle"
	"pail/internal/signal"
	"pail/internal/store/bucket"
)

func (r *rig) libraryOn(b bucket.Bucket) *Library {
	client := bucket.NewClient(b, bucket.ClientOptions{})
	r.t.Cleanup(client.Close)
	return NewLibrary(r.t.Context(), client, nil)
}

// latePuts is a bucket whose puts land at one time, if they were sent after another.
type latePuts struct {
	bucket.Bucket
	from, land time.Time
}

func (b latePuts) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if time.Now().Before(b.from) {
		return b.Bucket.Put(ctx, key, data, cond)
	}
	time.AfterFunc(time.Until(b.land), func() { _, _ = b.Bucket.Put(context.WithoutCancel(ctx), key, data, cond) })
	<-ctx.Done()
	return "", errDown
}

// lateCommits returns a Backend that never answers a commit after one time. The commit lands at another.
func (r *rig) lateCommits(from, land time.Time) Backend {
	return committing{r, func(ctx context.Context, writes []signal.Write) error {
		if time.Now().Before(from) {
			return r.Commit(ctx, writes...)
		}
		time.AfterFunc(time.Until(land), func() { r.accept(writes...) })
		<-ctx.Done()
		return errDown
	}}
}

// oweAsARival replaces a group's record as a node would that has made up its first rule's evaluations until one.
func (r *rig) oweAsARival(g *Group, owed time.Time, recorded ...labels.Labels) {
	r.reveal()
	found, err := records{client: r.client}.read(r.t.Context(), g, "")
	require.NoError(r.t, err)
	line, err := store{r}.latest(r.t.Context(), g, found.state)
	require.NoError(r.t, err)
	found.state = line
	found.state.Seq++
	found.state.Rules[g.Rules[0].key] = Result{Owed: owed.UnixMilli(), series: recorded}
	_, err = records{client: r.client}.replace(r.t.Context(), g, found)
	require.NoError(r.t, err)
}

func (r *rig) recordKeys() (keys []string) {
	entries, err := r.client.ListAll(r.t.Context(), bundle.Folder, "")
	require.NoError(r.t, err)
	for _, e := range entries {
		keys = append(keys, e.Key)
	}
	return keys
}

func TestOnlyAnEvaluationThatChangesOrRecordsSomethingCostsAPut(t *testing.T) {
	for rule, puts := range map[string]int64{hot: 0, "record: none, expr: heat": 0, "record: ticks, expr: vector(1)": 60, "alert: Always, expr: vector(1)": 60} {
		withRig(t, func(r *rig) {
			t0 := r.load(rule)
			r.start()
			until(t0, 15)
			before := r.client.Requests().Put
			until(t0, 615)
			assert.Equal(r.t, puts, r.client.Requests().Put-before, rule)
		})
	}
}

func TestASuccessorDoesNotRepeatQuietEvaluations(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		kill := r.start()
		until(t0, 1805)
		kill()
		node := r.newRuler()
		r.run(node)
		until(t0, 1815)
		assert.EqualValues(r.t, 1, testutil.ToFloat64(node.meters.evaluations))
	})
}

// The series of oven 2 ends just after the loss, and its alert fires through it.
func TestARecordThatIsLostOrDamagedIsBuiltAgain(t *testing.T) {
	for _, damage := range [][]byte{nil, []byte("rot")} {
		for _, replaced := range []bool{false, true} {
			withRig(t, func(r *rig) {
				t0 := r.load("record: warm, expr: heat > 5", "alert: Hot, expr: warm")
				r.heat("1", plus(t0, 5), plus(t0, 35))
				r.heat("2", plus(t0, 205), plus(t0, 405))
				kill := r.start()
				until(t0, 401)
				key := r.recordKeys()[0]
				require.NoError(r.t, r.client.Delete(r.t.Context(), []string{key}))
				if damage != nil {
					_, err := r.client.Put(r.t.Context(), key, damage, bucket.Condition{})
					require.NoError(r.t, err)
					assert.ErrorContains(r.t, Check(r.t.Context(), r.client), key)
				}
				if replaced {
					kill()
					r.start()
				}
				until(t0, 415)
				assert.Empty(r.t, r.values("warm"))
				assert.Equal(r.t, []string{key}, r.recordKeys())
				assert.NoError(r.t, Check(r.t.Context(), r.client))
				until(t0, 4500)
				assert.Equal(r.t, []string{"", ""}, doubtsOf(r.take()))
			})
		}
	}
}

func TestOnlyTheRecordsOfGroupsThatAreLongGoneAreSwept(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonStalled)
		const kept, unended = "groups: [{name: kept, rules: []}", ", {name: unended, rules: [{alert: A, expr: vector(1)}]}"
		t0 := loadFile(r, kept+unended+", {name: gone, rules: []}]")
		kill := r.start()
		until(t0, 70)
		r.edit(kept + unended + "]")
		until(t0, 140)
		kill()
		r.edit(kept + "]")
		require.NoError(r.t, r.newRuler().sweep(r.t.Context()))
		require.Len(r.t, r.bundled(), 3)
		time.Sleep(keepDeletedFor)
		r.start()
		r.noReads.Store(true)
		time.Sleep(sweepEvery + time.Minute)
		assert.ElementsMatch(r.t, []string{recordKey(namedGroup(tenant, "f", "kept")), recordKey(namedGroup(tenant, "f", "unended"))}, r.bundled())
	})
}
