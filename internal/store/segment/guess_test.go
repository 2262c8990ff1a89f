package segment_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// guesser has a lane with one segment in each record.
type guesser struct {
	*testing.T
	client *bucket.Client
	lane   *commit.Lane
}

func newGuesser(t *testing.T) guesser {
	client := bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{NoHedging: true})
	t.Cleanup(client.Close)
	lane, err := commit.NewLanes(t.Context(), client, commit.Writer{Node: 1}, rand.Uint64).Open(t.Context(), commit.Ingest, nil)
	require.NoError(t, err)
	return guesser{t, client, lane}
}

// write commits one chunk of logs, and returns its commit and the key of its segment.
func (g guesser) write(tenant string, size int) (commit.ID, string) {
	var rows segment.Slice
	rows[signal.Logs] = []signal.Chunk{{Tenant: tenant, Keys: keys.All, Data: []byte(strings.Repeat("x", size))}}
	object, sections := segment.Build(rows)
	claim := g.lane.Claim()
	index := segment.Index{Number: claim.Number(), Sections: sections}
	key := commit.ObjectKey(segment.Folder, g.lane.Lane, index.Number)
	_, err := g.client.Put(g.Context(), key, object, bucket.Condition{})
	require.NoError(g, err)
	id, err := claim.Commit(g.Context(), index.Encode(), nil)
	require.NoError(g, err)
	return id, key
}

func (g guesser) lose(keys ...string) { require.NoError(g, g.client.Delete(g.Context(), keys)) }

// hides reports whether the holes that are guessed for a commit hide a tenant's logs.
func (g guesser) hides(id commit.ID, tenant string) bool {
	holes, err := segment.GuessHoles(g.Context(), g.client, id, segment.Missing, func(signal.Kind, signal.Chunk) bool { return true })
	require.NoError(g, err)
	for _, hole := range holes {
		if hole.Hides(signal.Logs, keys.All, signal.TenantOf(tenant)) {
			return true
		}
	}
	return false
}

func TestTheSegmentOfOneLostRecordDoesNotPassForThatOfAnother(t *testing.T) {
	for _, order := range [][]string{{"victim", "other"}, {"other", "victim"}} {
		g := newGuesser(t)
		g.write("before", 1)
		ids := map[string]commit.ID{}
		segments := map[string]string{}
		for i, tenant := range order {
			ids[tenant], segments[tenant] = g.write(tenant, 10*(i+1))
		}
		g.write("after", 100)

		g.lose(ids["victim"].Key(), ids["other"].Key())
		require.True(t, g.hides(ids["victim"], "victim"), order)
		require.False(t, g.hides(ids["victim"], "after"), order)

		g.lose(segments["victim"])
		require.True(t, g.hides(ids["victim"], "victim"), order)
	}
}

func TestALostRecordOfABusyLaneHidesNoOtherTenant(t *testing.T) {
	g := newGuesser(t)
	id, key := g.write("victim", 10)
	for range 500 {
		g.write("after", 100)
	}
	g.lose(id.Key())
	require.True(t, g.hides(id, "victim"))
	require.False(t, g.hides(id, "after"))

	g.lose(key)
	require.True(t, g.hides(id, "victim"))
}
