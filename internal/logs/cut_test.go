package logs

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/signal"
)

// pushCut stores the one group of some lines as the retention of older builds left it: under its id, and without its first line.
func (s *store) pushCut(lines ...line) { s.pushCutAt(1, lines) }

func (s *store) pushCutAt(first int, lines []line) {
	whole, wholeID := s.decodeOneGroup(lines)
	cut, cutID := s.decodeOneGroup(lines[first:])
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

func TestACutGroupHidesNoLineOfItsWholeCopyFromAScan(t *testing.T) {
	old, recent := lineOf("cart", epoch, "old"), lineOf("cart", epoch+1e9, "recent")
	for try := range 40 { // the copies race
		s := newStore(t, nil)
		s.pushCut(old, recent)
		s.flush()
		s.push("", old, recent)
		s.flush()
		sel := always()
		sel.Backward = try%2 == 0
		requireLines(t, []line{old, recent}, s.read("t", sel))
	}
}

func TestACutGroupInAFullRowGroupHidesNoLineOfItsWholeCopyFromAMerge(t *testing.T) {
	s := newStore(t, nil)
	busy := func(n int) []line { return busyWrite(n)[:500] }
	s.pushCut(busy(0)...)
	for n := 1; n < busyWrites; n++ {
		s.push("", busy(n)...)
	}
	s.flush()
	s.push("", busy(0)...)
	s.flush()
	s.merge()
	requireLines(t, busy(0)[:1], s.read("t", between(epoch, epoch)))
}

func TestCopiesThatWereCutAnywhereAddUpToTheLongest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var lines []line
		for i := range 12 { // two in each millisecond, since the cuts were between those
			l := lineOf("cart", epoch+int64(i/2)*7e6+int64(i), rapid.SampledFrom([]string{"apple", "pear"}).Draw(t, "text"))
			l.metadata = map[string]string{"n": fmt.Sprint(i % 3)}
			lines = append(lines, l)
		}
		s := newStore(t, nil)
		longest := len(lines)
		t.Repeat(map[string]func(*rapid.T){
			"copy": func(t *rapid.T) {
				first := 2 * rapid.IntRange(0, 5).Draw(t, "cut")
				longest = min(longest, first)
				s.flush() // a cut copy was never in a flush with another
				s.pushCutAt(first, lines)
			},
			"merge": func(*rapid.T) { s.merge() },
			"": func(t *rapid.T) {
				sel := between(epoch+rapid.Int64Range(0, 20e6).Draw(t, "start"), epoch+1e9)
				sel.Backward = rapid.Bool().Draw(t, "backward")
				sel.Lines = rapid.Bool().Draw(t, "lines")
				if sel.Lines && rapid.Bool().Draw(t, "filter") {
					sel.Contains = []string{"pear"}
				}
				requireLines(t, wanted(lines[longest:], sel), s.read("t", sel))
			},
		})
	})
}

// Each line passes its filter without having the filter's text.
func TestACutGroupHidesNoLineThatPassesAFilterInAnotherSpelling(t *testing.T) {
	for _, c := range []struct {
		text, stages string
		metadata     map[string]string
	}{
		{`{"user":"\u0061nn"}`, `| json | user="ann"`, nil},
		{`{"ms":1}`, `| json | user="ann"`, map[string]string{"user": "ann"}},
		{`ms=1`, `| logfmt | service_name="cart"`, nil},
		{"di\u017fk", `|~ "(?i)disk"`, nil},
	} {
		lines := []line{{service("cart"), c.metadata, epoch + 1e9, c.text}, {service("cart"), c.metadata, epoch + 2e9, c.text}}
		rows := `{service_name="cart"} ` + c.stages
		for try := range 10 { // the copies race
			s := newQueried(t)
			s.pushVariant("", lines, lines[1:])
			s.flush()
			s.push("", lines...)
			if try%2 == 0 {
				s.flush()
			}
			assert.Len(t, s.found(rows, logql.Search{Start: epoch, End: epoch + 90e9, Limit: 10}), 2, rows)
			assert.Contains(t, s.answer(`sum(count_over_time(`+rows+` [100s]))`), "\n2 @", rows)
		}
	}
}
