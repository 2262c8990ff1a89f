//go:build large

package traces

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/traces/block"
	"pail/internal/traces/proto"
)

func checkExtremes(t *testing.T, names ...string) {
	for _, name := range names {
		i := slices.IndexFunc(extremes, func(e extreme) bool { return e.name == name })
		t.Run(name, func(t *testing.T) { checkExtreme(t, extremes[i], 1) })
	}
}

func TestLargeCountsOfSpanNames(t *testing.T) {
	checkExtremes(t, "services", "span names", "attribute keys")
}

func TestLargeCountsOfTenantsWithSpans(t *testing.T) { checkExtremes(t, "tenants") }

func TestLargeCountsOfTraces(t *testing.T) { checkExtremes(t, "one trace", "traces", "times") }

func TestLargeSpans(t *testing.T) {
	checkExtremes(t, "largest spans that compress", "largest names that do not")
}

func TestLargeOriginsOfSpans(t *testing.T) {
	checkExtremes(t, "longest service", "largest resources with many spans", "largest resource with many scopes")
}

// Spans of a megabyte with long keys make a row group each, and each group takes 13 KB of the footer.
func TestLargeMergeOfSpansEndsABlockAtItsFooter(t *testing.T) {
	const spans = 1000
	n := newSmallNode(t, 128<<20)
	fields := repeated(0, block.MaxAttributeColumns, func(n int) []byte {
		return textPair(proto.SpanAttributes, fmt.Sprintf("%0*d", block.MaxColumnKeyBytes, n), strings.Repeat("x", 16<<10))
	})
	for i := 1; i <= spans; i++ {
		n.write(heavyTenant, requestOf(numbered(i, i, fields)))
	}
	n.flush()
	sink := diskSink{T: t}
	require.NoError(t, n.Merge(t.Context(), n.blocks, keepAll, &sink))
	rows := int64(0)
	for _, b := range sink.blocks {
		data := b.(*signaltest.Block).Data
		require.Less(t, binary.LittleEndian.Uint32(data[len(data)-8:]), uint32(signal.MaxFooterBytes+64<<10))
		found, err := n.Verify(t.Context(), b)
		require.NoError(t, err)
		rows += found.Rows
	}
	require.EqualValues(t, spans, rows)
}
