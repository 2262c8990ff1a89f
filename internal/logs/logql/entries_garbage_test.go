package logql

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReplyOfManyEntriesLeavesNoGarbage(t *testing.T) {
	entries := slices.Repeat([]packedEntry{{time: 1 << 62, line: make([]byte, 20_000), labels: make([]byte, 20_000)}, {}}, 100)
	q := &request{question: askFollowed}
	require.LessOrEqual(t, testing.AllocsPerRun(3, func() { q.encodeEntries(entries) }), 3.0)
}
