package logs

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"pail/internal/base/keys"
	"pail/internal/logs/group"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

// storeOneGroup returns the warning and the rows of an export, which must make one group.
func storeOneGroup(t *testing.T, export plog.Logs) (warning string, rows []line) {
	w, err := DecodeOTLP(sourceOf("t", "", nil), marshal(t, export))
	s := newStore(t, nil)
	s.commit(w, err)
	_, g := group.At(w.Chunks[0].Data, 1)
	require.Equal(t, export.LogRecordCount(), g.Rows)
	rows = s.read("t", always())
	s.requireEverywhere(always(), rows...)
	return w.Reason, rows
}

func TestALongAttributeOfTheResourceIsKeptInOneGroup(t *testing.T) {
	export, long := plog.NewLogs(), strings.Repeat("f", 100_000)
	resource := export.ResourceLogs().AppendEmpty()
	resource.Resource().Attributes().PutStr("flags", long)
	records := resource.ScopeLogs().AppendEmpty().LogRecords()
	for i := range 40 {
		record := records.AppendEmpty()
		record.SetTimestamp(pcommon.Timestamp(epoch))
		record.SetFlags(plog.LogRecordFlags(min(i, 1)))
	}
	records.At(1).Attributes().PutStr("flags_2", "its own")
	warning, rows := storeOneGroup(t, export)
	require.Empty(t, warning)
	require.True(t, rows[0].metadata["flags"] == long)
	require.True(t, rows[1].metadata["flags_2"] == "its own" && rows[1].metadata["flags_3"] == long)
	for _, row := range rows[2:] {
		require.True(t, row.metadata["flags"] == "1" && row.metadata["flags_2"] == long)
	}
}

func TestAWriteIsToldOfTheAttributesThatItsGroupCannotHold(t *testing.T) {
	export := plog.NewLogs()
	records := export.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords()
	for i := range 3 {
		record := records.AppendEmpty()
		record.SetTimestamp(pcommon.Timestamp(epoch))
		record.SetFlags(1)
		require.NoError(t, record.Attributes().FromRaw(map[string]any{"a.b": 1, "a_b": 2, "flags": strings.Repeat(fmt.Sprint(i), 1e6)}))
	}
	warning, rows := storeOneGroup(t, export)
	require.Contains(t, warning, "without their attribute flags")
	for i, want := range []int{1e6, 1e6, 0} {
		require.Equal(t, want, len(rows[i].metadata["flags_2"]))
	}
}

func TestALineThatIsDeletedByAKeptAttributeLeavesItsOlderCopyToo(t *testing.T) {
	var old, kept []line
	for i, l := range [][2]string{{"private", "x"}, {"equal", "x"}, {"equal", "y"}, {"equal", "x"}, {"public", "y"}} {
		old = append(old, line{service("s"), map[string]string{"flags_7": fmt.Sprint(i)}, epoch, l[0]})
		kept = append(kept, line{service("s"), map[string]string{"flags_7": fmt.Sprint(i), "flags_2": l[1]}, epoch, l[0]})
	}
	s := newQueried(t)
	for _, stored := range [][]line{kept, old, kept} {
		s.pushVariant("a key", old, stored)
		s.flush()
	}
	s.push("another write", old...)
	s.flush()

	deletion := signal.Deletion{Tenant: "t", Kind: signal.Logs, End: math.MaxInt64, Selectors: []string{ofS + ` | flags_2="x"`}}
	var left signaltest.Sink
	rewritten, err := logs{}.PurgeWithCopies(t.Context(), s.Blocks()[0], s.Blocks()[1:], []signal.Deletion{deletion}, &left)
	require.NoError(t, err)
	require.Equal(t, []int{0, 1}, rewritten)
	require.Len(t, left.Blocks, 3)
	free := func(int64) error { return nil }
	for i, was := range [][]line{kept, old, kept} {
		blocks := func(int64, int64) []signal.Block { return []signal.Block{left.Blocks[i]} }
		rows, err := readFrom(t.Context(), &source{tail: new(tail), view: signal.View{Tenant: "t", Keys: keys.All, Charge: free, Borrow: free, Blocks: blocks}}, always())
		require.NoError(t, err)
		requireLines(t, []line{was[2], was[4]}, rows)
	}
}

func TestAPreviewCountsTheBestCopy(t *testing.T) {
	old := []line{{service("s"), nil, epoch, "opened"}}
	kept := []line{{service("s"), map[string]string{"flags_2": "O_RDONLY"}, epoch, "opened"}}
	s := newQueried(t)
	for _, stored := range [][]line{old, kept, old} {
		s.pushVariant("a key", old, stored)
		s.flush()
	}
	free := func(int64) error { return nil }
	view := signal.View{Tenant: "t", Keys: keys.All, Charge: free, Borrow: free, Blocks: func(int64, int64) []signal.Block { return s.Blocks() }}
	deletion := signal.Deletion{Tenant: "t", Kind: signal.Logs, End: math.MaxInt64, Selectors: []string{ofS + ` | flags_2=~"O_.*"`}}
	var rows int64
	require.NoError(t, new(tail).Cover(t.Context(), view, deletion, func(c signal.Covered) error {
		rows += c.Rows
		return nil
	}))
	require.EqualValues(t, 1, rows)
}
