package rules

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/rules/bundle"
	"pail/internal/signal"
	"pail/internal/store/bucket"
)

// bundled returns the keys of all bundles' entries.
func (r *rig) bundled() (keys []string) {
	for _, key := range r.recordKeys() {
		err := bundle.Store{Client: r.client}.Prune(r.t.Context(), key, func(key string, _ []byte) bool {
			keys = append(keys, key)
			return false
		})
		require.NoError(r.t, err)
	}
	return keys
}

// neighbours returns some groups of one bundle.
func neighbours(count int) (groups []*Group) {
	for i := 0; len(groups) < count; i++ {
		if g := namedGroup(tenant, "f", fmt.Sprint("g", i)); g.id.bundle() == 7 {
			groups = append(groups, g)
		}
	}
	return groups
}

// neighboursFile gives the first group one recording rule, and each further one a rule more.
func neighboursFile(count int) string {
	var texts []string
	for i, g := range neighbours(count) {
		var rules []string
		for k := range i + 1 {
			rules = append(rules, fmt.Sprintf("{record: r, expr: vector(1), labels: {n: %s_%d}}", g.Name, k))
		}
		texts = append(texts, fmt.Sprintf("{name: %s, interval: 1m, rules: [%s]}", g.Name, strings.Join(rules, ", ")))
	}
	return "groups: [" + strings.Join(texts, ", ") + "]"
}

func TestTheGroupsOfABundleShareAPutUnlessOneIsSlow(t *testing.T) {
	for takes, c := range map[time.Duration]struct{ puts, inTime int }{10 * time.Millisecond: {1, 6}, 3 * time.Second: {3, 1}} {
		withRig(t, func(r *rig) {
			t0 := loadFile(r, neighboursFile(3))
			node := r.newRuler()
			node.store = store{reading{r, func(q signal.Query) {
				if q.Tenant == tenant {
					time.Sleep(takes)
				}
			}}}
			r.run(node)
			until(t0, 5)
			assert.Len(r.t, r.values("r"), c.inTime)
			until(t0, 30)
			before := r.client.Requests().Put
			until(t0, 630)
			assert.EqualValues(r.t, 10*c.puts, r.client.Requests().Put-before)
		})
	}
}

// Three nodes count in the records of four groups. Two of those outgrow the bundle on the way, for some nodes' passes only.
func TestOfRivalsThatReplaceOneRecordOnlyOneWins(t *testing.T) {
	withRig(t, func(r *rig) {
		const steps = 40
		groups := neighbours(4)
		var winners sync.Map
		count := func(node, place int, shared *bundle.Batcher) {
			g, random := groups[place], rand.New(rand.NewPCG(uint64(node), uint64(place)))
			s := records{r.client, bundle.Ticket{Batcher: shared}}
			for {
				found, err := s.read(r.t.Context(), g, "")
				if found.state == nil {
					found.state = &state{}
				}
				if !assert.NoError(r.t, err) || found.state.Seq == steps {
					return
				}
				found.state = &state{Seq: found.state.Seq + 1, Stamp: int64(node)}
				if place < 2 && node == 0 && found.state.Seq > uint64(place*steps/4) {
					found.state.Rules = map[string]Result{"large": {Error: strings.Repeat("x", bundle.MaxRecordBytes)}}
				}
				time.Sleep(time.Duration(random.IntN(1e6)))
				if _, err := s.replace(r.t.Context(), g, found); err != nil {
					assert.ErrorIs(r.t, err, bucket.ErrConflict)
				} else if other, twice := winners.LoadOrStore(fmt.Sprint(place, found.state.Seq), node); twice {
					r.t.Errorf("nodes %d and %d both stored record %d of group %d", node, other, found.state.Seq, place)
				}
			}
		}
		var all sync.WaitGroup
		for node := range 3 {
			shared := new(bundle.Batcher)
			for place := range groups {
				all.Go(func() { count(node, place, shared) })
			}
		}
		all.Wait()
		require.ElementsMatch(r.t, []string{bundleKey(groups[0]), recordKey(groups[0]), recordKey(groups[1])}, r.recordKeys())

		require.NoError(r.t, r.client.Delete(r.t.Context(), []string{bundleKey(groups[0])}))
		found, err := records{client: r.client}.read(r.t.Context(), groups[1], "")
		require.NoError(r.t, err)
		assert.EqualValues(r.t, steps, found.state.Seq, "a record that has left its bundle is not lost with it")
	})
}
