package catalog

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

func TestARosterSurvivesItsEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := listOf(rapid.Make[commit.NodeID](), 2)
		roster := &Roster{
			RosterVersion: rapid.Make[RosterVersion]().Draw(t, "version"),
			Standbys:      listOf(rapid.Make[commit.Writer](), 3).Draw(t, "standbys"),
			Members:       listOf(rapid.Make[Member](), 3).Draw(t, "members"),
			Absent:        listOf(rapid.Make[Absence](), 3).Draw(t, "absent"),
		}
		roster.Shards[signal.Logs] = []Replicas{{keys.All, nodes.Draw(t, "owners"), nodes.Draw(t, "serving"), nodes.Draw(t, "loading")}}
		decoded, err := DecodeRoster(roster.Encode())
		require.NoError(t, err)
		require.Equal(t, roster.RosterVersion, decoded.RosterVersion)
		require.True(t, decoded.Same(roster))
	})
}

func TestOnlyALaterRosterIsAdopted(t *testing.T) {
	client := bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{})
	require.NoError(t, Create(t.Context(), client, rand.Uint64))
	c, err := Open(t.Context(), client)
	require.NoError(t, err)
	ascending := []RosterVersion{{1, 5, 0}, {1, 5, 9}, {1, 6, 0}, {2, 1, 0}}
	for i, version := range ascending {
		changed := c.Changed()
		require.True(t, c.Adopt(&Roster{RosterVersion: version}))
		<-changed
		for _, earlier := range ascending[:i+1] {
			require.False(t, c.Adopt(&Roster{RosterVersion: earlier}))
		}
	}
}

func TestACorruptRosterIsReplacedByOnlyOneNode(t *testing.T) {
	ctx := t.Context()
	client := bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{})
	require.NoError(t, Create(ctx, client, rand.Uint64))
	_, err := client.Put(ctx, RosterKey, []byte("nonsense"), bucket.Condition{})
	require.NoError(t, err)
	c, err := Open(ctx, client)
	require.NoError(t, err)
	stored, err := c.ReadRoster(ctx, StoredRoster{})
	require.NoError(t, err)
	require.Zero(t, stored.RosterVersion)

	_, err = c.ReplaceRoster(ctx, stored, &Roster{RosterVersion: RosterVersion{Term: 1, Leader: 1}})
	require.NoError(t, err)
	_, err = c.ReplaceRoster(ctx, stored, &Roster{RosterVersion: RosterVersion{Term: 1, Leader: 2}})
	require.ErrorIs(t, err, bucket.ErrConflict)
	roster, err := c.RefreshRoster(ctx)
	require.NoError(t, err)
	require.EqualValues(t, 1, roster.Leader)
}
