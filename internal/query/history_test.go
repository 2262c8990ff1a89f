package query

import (
	"encoding/base64"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/wire"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

func TestACursorWithoutAnAnchorGoesOnOnlyWhereItNeedsNone(t *testing.T) {
	first := catalog.First(1)
	first.Epoch = 7
	rebuilt := new(catalog.Remains).Rebuild(catalog.Inventory{Now: time.Unix(1000, 0)}, rand.Uint64)
	for name, c := range map[string]struct {
		version byte
		floor   uint64
		commits commit.Frontier
		cp      *catalog.Checkpoint
		want    error
	}{
		"the first version names no checkpoint": {1, 5, nil, first, nil},
		"it has a commit that is lost":          {1, 5, commit.Frontier{{Lane: 1, Next: 1}}, first, signal.ErrGap},
		"a repair may have followed a restore":  {1, 5, nil, rebuilt, signal.ErrGap},
		"its checkpoint is remembered":          {2, 5, nil, first, nil},
		"it rests on no epoch":                  {2, 0, nil, rebuilt, nil},
		"nothing shows whose its epochs are":    {2, 5, nil, rebuilt, signal.ErrGap},
	} {
		w := &wire.Writer{}
		w.Byte(c.version)
		catalog.Snapshot{Epoch: 7, Floor: c.floor, Frontier: c.commits}.Encode(w)
		if c.version == 2 {
			w.Int(1)
			w.Uint(first.Version().Generation)
			w.Fixed(first.Version().Term)
		}
		s := &session{cp: c.cp}
		since, err := s.open(signal.Cursor(base64.RawURLEncoding.EncodeToString(w.B)))
		require.NoError(t, err, name)
		_, err = s.recount(since)
		require.Equal(t, c.want, err, name)
	}
}

func TestAnAnchorDoesNotRestOnOneOfTwoWritersOfWhatARepairFound(t *testing.T) {
	note := signal.Arrivals{Epochs: signal.Epochs{First: 1, Last: 5}}.Note()
	rebuild := func(now int64, writers ...uint64) *catalog.Checkpoint {
		found := catalog.Inventory{Now: time.Unix(now, 0)}
		for _, lane := range writers {
			b := catalog.Block{}
			b.ID.Lane = lane
			b.Kind = signal.Logs
			b.Note = note
			found.Blocks = append(found.Blocks, b)
		}
		return new(catalog.Remains).Rebuild(found, rand.Uint64)
	}
	a := anchorOf(rebuild(1e9, 1, 2))
	require.False(t, a.holdsIn(rebuild(2e9)), "the first writer may have recorded nothing")
	require.True(t, a.holdsIn(rebuild(2e9, 1)), "the block is there")
	require.True(t, a.holdsIn(rebuild(1e9)), "the repair is the same")
}
