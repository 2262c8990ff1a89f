package rules

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/signal"
)

// searchCounter is a Backend that counts its searches of logs.
type searchCounter struct {
	Backend
	searches *atomic.Int64
}

func (c searchCounter) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if q.Kind == signal.Logs {
		c.searches.Add(1)
	}
	return c.Backend.Read(ctx, q, run)
}

// loadGroups stores groups of one alerting rule each, whose intervals in seconds a function gives.
func (r *rig) loadGroups(count int, interval func() int) []*Group {
	texts := make([]string, count)
	for i := range texts {
		texts[i] = groupWith(fmt.Sprint("g", i), interval(), 0, "{"+hot+"}")
	}
	r.edit(ruleFile(texts...))
	shelf, err := r.library.Shelf(r.t.Context(), tenant)
	require.NoError(r.t, err)
	return shelf.Groups()
}

func TestListingRulesTakesFarFewerSearchesThanThereAreGroups(t *testing.T) {
	withRig(t, func(r *rig) {
		groups := r.loadGroups(stateServices*(maxNamed+50), func() int { return 60 })
		node, searches := r.newRuler(), new(atomic.Int64)
		node.store = store{searchCounter{r, searches}}
		list := func(evaluated int64) {
			searches.Store(0)
			statuses, err := node.Status(r.t.Context(), tenant, func(*Group) bool { return true })
			require.NoError(r.t, err)
			require.Len(r.t, statuses, len(groups))
			for _, s := range statuses {
				require.Equal(r.t, evaluated, max(s.Evaluated.UnixMilli(), 0))
			}
			assert.LessOrEqual(r.t, searches.Load(), int64(8*stateServices))
		}
		list(0)
		time.Sleep(time.Second)
		now := time.Now().UnixMilli()
		for _, g := range groups {
			r.storeLines(signal.StatesOf(tenant), stream(g, r.linesOf(&state{Version: stateVersion, Stamp: now, At: now, Evaluated: now}, 1)))
		}
		list(now)
		time.Sleep(time.Hour) // and all groups are far behind
		list(now)
	})
}

// Groups have no lines, old ones or many, with states in several lines, torn ones, and rivals' at the same time.
func TestSearchingForManyGroupsFindsWhatSearchingForEachDoes(t *testing.T) {
	for seed := range uint64(4) {
		withRig(t, func(r *rig) {
			random := rand.New(rand.NewPCG(seed, 1))
			groups := r.loadGroups(400, func() int { return oneOf(random, 1, 10, 600) })
			if seed%2 == 0 { // more than a search can name have one service
				groups = slices.DeleteFunc(r.loadGroups(stateServices*(maxNamed+100), func() int { return oneOf(random, 1, 10, 600) }), func(g *Group) bool { return stateService(g) != "0" })
			}
			time.Sleep(time.Hour)
			var all []*sought
			for _, g := range groups {
				for range oneOf(random, 0, 1, 2, 12) {
					stamp := plus(time.Now(), -oneOf(random, 0, 1, 2, 15, 700, 3000, 4000)).UnixMilli()
					lines := r.linesOf(&state{Version: stateVersion, Stamp: stamp, Seq: 1 + random.Uint64N(1<<30)}, oneOf(random, 1, 1, 3))
					if len(lines) > 1 && random.IntN(3) == 0 {
						lines = lines[1:]
					}
					if random.IntN(20) == 0 {
						r.storeLines(oldStatesTenant, oldStream(g, lines))
					} else {
						r.storeLines(signal.StatesOf(tenant), stream(g, lines))
					}
				}
				all = append(all, &sought{Group: g, known: &state{Stamp: oneOf(random, 0, plus(time.Now(), -10).UnixMilli())}})
			}
			r.reveal()
			want := make([]*state, len(all))
			for i, g := range all {
				var err error
				want[i], err = store{r}.latest(r.t.Context(), g.Group, g.known)
				require.NoError(r.t, err)
			}
			require.NoError(r.t, store{r}.latestOfMany(r.t.Context(), all))
			for i, g := range all {
				require.Equal(r.t, want[i], g.known, "seed %d, group %s", seed, g.Name)
			}
		})
	}
}
