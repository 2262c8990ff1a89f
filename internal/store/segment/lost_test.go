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

// loggedLane has a lane with one segment in each record.
type loggedLane struct {
	*testing.T
	client *bucket.Client
	lane   *commit.Lane
}

func newLoggedLane(t *testing.T) loggedLane {
	client := bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{NoHedging: true})
	t.Cleanup(client.Close)
	lane, err := commit.NewLanes(t.Context(), client, commit.Writer{Node: 1}, rand.Uint64).Open(t.Context(), commit.Ingest, nil)
	require.NoError(t, err)
	return loggedLane{t, client, lane}
}

// upload stores one chunk of logs as a segment, and returns its claim, its entry and its key.
func (g loggedLane) upload(tenant string, size int) (*commit.Claim, []byte, string) {
	var rows segment.Slice
	rows[signal.Logs] = []signal.Chunk{{Tenant: tenant, Keys: keys.All, Data: []byte(strings.Repeat("x", size))}}
	object, sections := segment.Build(rows)
	claim := g.lane.Claim()
	index := segment.Index{Number: claim.Number(), Sections: sections}
	key := commit.ObjectKey(segment.Folder, g.lane.Lane, index.Number)
	_, err := g.client.Put(g.Context(), key, object, bucket.Condition{})
	require.NoError(g, err)
	return claim, index.Encode(), key
}

// write commits one chunk of logs, and returns its commit and the key of its segment.
func (g loggedLane) write(tenant string, size int) (commit.ID, string) {
	claim, entry, key := g.upload(tenant, size)
	id, err := claim.Commit(g.Context(), entry, nil)
	require.NoError(g, err)
	return id, key
}

func (g loggedLane) lose(keys ...string) { require.NoError(g, g.client.Delete(g.Context(), keys)) }

func (g loggedLane) holes(id commit.ID) segment.Holes {
	holes, err := segment.HolesOfLost(g.Context(), g.client, id, segment.Missing)
	require.NoError(g, err)
	return holes
}

// hides reports whether the holes of a lost record hide a tenant's logs.
func (g loggedLane) hides(id commit.ID, tenant string) bool {
	for _, hole := range g.holes(id) {
		if hole.Hides(signal.Logs, keys.All, signal.TenantOf(tenant)) {
			return true
		}
	}
	return false
}

func TestTheSegmentOfOneLostRecordDoesNotPassForThatOfAnother(t *testing.T) {
	for _, order := range [][]string{{"victim", "other"}, {"other", "victim"}} {
		g := newLoggedLane(t)
		g.write("before", 1)
		ids := map[string]commit.ID{}
		segments := map[string]string{}
		for i, tenant := range order {
			ids[tenant], segments[tenant] = g.write(tenant, 10*(i+1))
		}
		g.write("after", 100)

		g.lose(ids["victim"].Key(), ids["other"].Key())
		require.True(t, g.hides(ids["victim"], "victim"), order)

		g.lose(segments["victim"])
		require.True(t, g.hides(ids["victim"], "victim"), order)
	}
}

// What is left of the lane looks just as if the lost record had named the abandoned upload.
func TestAnAbandonedUploadDoesNotPassForTheSegmentOfALostRecord(t *testing.T) {
	g := newLoggedLane(t)
	g.write("before", 1)
	abandoned, _, _ := g.upload("other", 20)
	abandoned.Abandon()
	id, key := g.write("victim", 10)
	g.write("after", 100)

	g.lose(id.Key(), key)
	require.True(t, g.hides(id, "victim"))
}

func TestTheSegmentOfALostFirstRecordDoesNotPassForThatOfTheSecond(t *testing.T) {
	g := newLoggedLane(t)
	first, _ := g.write("other", 20)
	id, key := g.write("victim", 10)
	g.write("after", 100)

	g.lose(first.Key(), id.Key(), key)
	require.True(t, g.hides(id, "victim"))
}

func TestTheHolesOfALostRecordKeepItsSegment(t *testing.T) {
	g := newLoggedLane(t)
	g.write("before", 1)
	id, key := g.write("victim", 10)
	for range 500 {
		g.write("after", 100)
	}
	_, number, _ := commit.ParseKey(segment.Folder, key)

	g.lose(id.Key())
	require.True(t, g.hides(id, "victim"))
	for _, hole := range g.holes(id) {
		require.LessOrEqual(t, hole.First, number)
		require.GreaterOrEqual(t, hole.Last, number)
	}
}
