package logs

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/logs/group"
	"pail/internal/signal"
)

// pushCut stores the one group of some lines as the retention of older builds left it: under its id, and without its first line.
func (s *store) pushCut(lines ...line) {
	whole, wholeID := s.decodeOneGroup(lines)
	cut, cutID := s.decodeOneGroup(lines[1:])
	whole.Chunks[0].Data = bytes.Replace(cut.Chunks[0].Data, cutID, wholeID, 1)
	s.commit(whole, nil)
}

func (s *store) decodeOneGroup(lines []line) (w signal.Write, id []byte) {
	w, err := DecodeLokiJSON(sourceOf("t", "", nil), pushJSON(s.t, lines...))
	require.NoError(s.t, err)
	require.NoError(s.t, group.Each(w.Chunks[0].Data, func(_ group.Stream, g group.Group) error {
		require.Equal(s.t, len(lines), g.Rows)
		id = binary.LittleEndian.AppendUint64(id, g.Key)
		id = binary.LittleEndian.AppendUint64(id, g.Serial)
		return nil
	}))
	return w, id
}

func TestAMergePrefersTheWholeCopyOfAGroupToACutOne(t *testing.T) {
	old, recent := lineOf("cart", epoch, "old"), lineOf("cart", epoch+1e9, "recent")
	for _, cutAt := range []int{0, 1, 2} {
		s := newStore(t, nil)
		for block := range 3 {
			if block == cutAt {
				s.pushCut(old, recent)
			} else {
				s.push("", old, recent)
			}
			s.flush()
		}
		s.merge()
		requireLines(t, []line{old, recent}, s.read("t", always()))
	}
}

func TestARetentionKeepsEveryGroupOfAFullRowGroupWhole(t *testing.T) {
	s := newStore(t, nil)
	var want []line
	spread := func(n int) []line {
		lines := busyWrite(n)[:500]
		lines[499].time += 5e9
		return lines
	}
	const horizon = epoch + 10e9
	for n := range busyWrites {
		s.push("", spread(n)...)
		if spread(n)[499].time >= horizon {
			want = append(want, spread(n)...)
		}
	}
	s.flush()
	require.NoError(t, s.Merge(t.Context(), func(string) int64 { return group.Millis(horizon) }))
	requireLines(t, want, s.read("t", always()))

	want = nil
	for n := range busyWrites {
		s.push("", spread(n)...)
		want = append(want, spread(n)...)
	}
	s.requireEverywhere(always(), want...)
}
