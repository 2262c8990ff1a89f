package logs

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/logs/logql"
	"pail/internal/signal"
)

// mixture is copies of some writes as several builds left them: with origins or without, and whole or cut.
type mixture struct {
	history
	decoder *store
	lines   [][]line // by write, each of which is one group
	first   []int    // the first line that some copy has
}

func (m *mixture) newWrite() {
	rows := []int{1, 20, 1500, 1500}[m.chance.IntN(4)]
	stream := service(fmt.Sprint("s", m.chance.IntN(3)/2))
	start := epoch + m.chance.Int64N(100)*1e9
	var lines []line
	for i := range rows {
		text := fmt.Sprint(len(m.lines), " ", i, " fruit", m.chance.IntN(9))
		lines = append(lines, line{stream, map[string]string{"n": fmt.Sprint(i % 3)}, start + int64(i)*1e6, text})
	}
	m.lines = append(m.lines, lines)
	m.first = append(m.first, rows)
}

func (m *mixture) addCopy(write int) {
	lines := m.lines[write]
	whole, wholeID := m.decoder.decodeOneGroup(lines)
	chunk := whole.Chunks[0]
	first := m.chance.IntN(len(lines)) * (m.chance.IntN(4) / 3)
	if first > 0 {
		cut, cutID := m.decoder.decodeOneGroup(lines[first:])
		chunk.Data = bytes.Replace(cut.Chunks[0].Data, cutID, wholeID, 1)
	} else if m.chance.IntN(3) > 0 {
		chunk.Origin = &signal.Origin{Epoch: 1 + m.chance.Uint64N(9), Lane: m.chance.Uint64N(30)}
	}
	m.first[write] = min(m.first[write], first)
	m.waiting = append(m.waiting, chunk)
}

func (m *mixture) read(src *source, sel *logql.Selection) []line {
	found, err := readFrom(m.t.Context(), src, sel)
	require.NoError(m.t, err)
	return wanted(found, sel)
}

func (m *mixture) requireEachLineOnce() {
	var all []line
	for write, lines := range m.lines {
		all = append(all, lines[m.first[write]:]...)
	}
	start := epoch + m.chance.Int64N(100e9)
	narrow := between(start, start+m.chance.Int64N(20e9))
	narrow.Backward = m.chance.IntN(2) == 0
	filtered := always()
	filtered.Contains = []string{"fruit3"}
	free := func(int64) error { return nil }
	view := signal.View{Tenant: "t", Keys: keys.All, Charge: free, Borrow: free}
	view.Blocks = func(int64, int64) []signal.Block { return slices.Clone(m.blocks) }
	src := &source{tail: &tail{keys: keys.All}, view: view}
	requireLines(m.t, wanted(all, narrow), m.read(src, narrow))
	requireLines(m.t, wanted(all, filtered), m.read(src, filtered))
}

func TestScansFindEachLineOnceInAnyMixtureOfBuildsAndMerges(t *testing.T) {
	for seed := range uint64(4) {
		m := &mixture{history: history{t: t, chance: rand.New(rand.NewPCG(seed, 2))}, decoder: newStore(t, nil)}
		for range 5 {
			for range 8 {
				m.newWrite()
			}
			// A cut copy was never in a flush with another.
			for _, write := range m.chance.Perm(len(m.lines))[:1+m.chance.IntN(len(m.lines))] {
				m.addCopy(write)
			}
			m.flush()
			for m.chance.IntN(3) > 0 {
				m.mergeSome()
			}
			m.requireEachLineOnce()
		}
	}
}
