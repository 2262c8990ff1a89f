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

func TestACursorGoesOnOnlyInItsOwnStoreWhileThatHasItsCommits(t *testing.T) {
	first := catalog.First(1)
	first.Epoch = 7
	rebuilt := new(catalog.Remains).Rebuild(catalog.Inventory{Now: time.Unix(1000, 0)}, rand.Uint64)
	for name, c := range map[string]struct {
		store   uint64
		commits commit.Frontier
		cp      *catalog.Checkpoint
		want    error
	}{
		"its checkpoint is remembered":   {1, nil, first, nil},
		"the catalog has been rebuilt":   {1, nil, rebuilt, nil},
		"the rebuilt one lacks a commit": {1, commit.Frontier{{Lane: 3, Next: 1}}, rebuilt, signal.ErrGap},
		"the store has been restored":    {2, nil, first, errOtherStore},
	} {
		s := &session{cp: c.cp, store: c.store}
		since, err := s.open(cursor{store: 1, Snapshot: catalog.Snapshot{Epoch: 7, Floor: 5, Frontier: c.commits}, counted: first.Version()}.encode())
		if err == nil {
			since, err = s.recount(since)
		}
		require.Equal(t, c.want, err, name)
		if err == nil {
			require.Equal(t, c.cp == rebuilt, since.Epoch == since.Floor, "%s: a rebuild numbers the epochs after the floor anew", name)
		}
	}
}

func TestACursorOfAnEarlierVersionIsAGap(t *testing.T) {
	for version := range byte(cursorVersion - 1) {
		w := &wire.Writer{B: []byte{version + 1}}
		catalog.Snapshot{Epoch: 7}.Encode(w)
		_, err := decodeCursor(signal.Cursor(base64.RawURLEncoding.EncodeToString(w.B)))
		require.ErrorIs(t, err, signal.ErrGap)
	}
}
