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
	"pail/lab/known"
)

func TestACursorWithoutAnAnchorGoesOnOnlyWhereItNeedsNone(t *testing.T) {
	first := catalog.First(1)
	first.Epoch = 7
	rebuilt := new(catalog.Remains).Rebuild(catalog.Inventory{Now: time.Unix(1000, 0)}, rand.Uint64)
	for name, c := range map[string]struct {
		floor uint64
		cp    *catalog.Checkpoint
		want  error
	}{
		"its checkpoint is remembered":       {5, first, nil},
		"it rests on no epoch":               {0, rebuilt, nil},
		"nothing shows whose its epochs are": {5, rebuilt, signal.ErrGap},
	} {
		s := &session{cp: c.cp}
		since, err := s.open(cursor{Snapshot: catalog.Snapshot{Epoch: 7, Floor: c.floor}, counted: first.Version()}.encode())
		require.NoError(t, err, name)
		_, err = s.recount(since)
		require.Equal(t, c.want, err, name)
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

// rebuild returns what a repair makes of one block of each of some writers, all with the same lines.
func rebuild(now int64, writers ...uint64) *catalog.Checkpoint {
	note := signal.Arrivals{Epochs: signal.Epochs{First: 1, Last: 5}}.Note()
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

func TestBugAnAnchorDoesNotRestOnALoneBlockThatWasNeverRecorded(t *testing.T) {
	if known.Bug(t, "TAI-9", `may have numbered its epochs again`) {
		return
	}
	require.False(t, anchorOf(rebuild(1e9, 1)).holdsIn(rebuild(2e9)), "a store without the block may have numbered its epochs again")
}

func TestBugAnAnchorHoldsAfterARepairThatLostNoLine(t *testing.T) {
	if known.Bug(t, "TAI-9", `the other writer's block has every line`) {
		return
	}
	require.True(t, anchorOf(rebuild(1e9, 1, 2)).holdsIn(rebuild(2e9, 2)), "the other writer's block has every line")
}

func TestAnAnchorDoesNotRestOnOneOfTwoWritersOfWhatARepairFound(t *testing.T) {
	a := anchorOf(rebuild(1e9, 1, 2))
	require.False(t, a.holdsIn(rebuild(2e9)), "the first writer may have recorded nothing")
	require.True(t, a.holdsIn(rebuild(2e9, 1)), "the block is there")
	require.True(t, a.holdsIn(rebuild(1e9)), "the repair is the same")
}
