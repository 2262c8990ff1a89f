package logs

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"pgregory.net/rapid"

	"pail/internal/columns"
)

// Both names become "__". The record is acknowledged whole, so both values must be somewhere in its row.
func TestAttributesWhoseNamesAreNotASCIIAreAllKept(t *testing.T) {
	export := plog.NewLogs()
	record := export.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
	record.SetTimestamp(pcommon.Timestamp(epoch))
	record.Attributes().PutStr("用户", "ann")
	record.Attributes().PutStr("订单", "order 7")
	s := newStore(t, nil)
	s.commit(DecodeOTLP(sourceOf("t", "", nil), marshal(t, export)))
	s.flush()
	row := s.read("t", always())[0].String()
	assert.Contains(t, row, "ann")
	assert.Contains(t, row, "order 7")
}

// DuckDB, like most SQL engines, ignores the case of a column's name. Of two columns that differ only in case it
// renames the later, so meta_userID gives the values of userId in one block, and those of userID in the next.
func TestSQLCanTellABlocksColumnsApart(t *testing.T) {
	s := newStore(t, nil)
	s.push("", line{service("cart"), map[string]string{"userId": "1"}, epoch, "one"})
	s.push("", line{service("shop"), map[string]string{"userID": "2"}, epoch, "two"})
	s.flush()
	for _, b := range s.Blocks() {
		f, err := columns.Open(t.Context(), b, nil)
		require.NoError(t, err)
		names := map[string]string{}
		for _, c := range f.Columns {
			assert.Empty(t, names[strings.ToLower(c.Name)], "is the same column as %s to DuckDB", c.Name)
			names[strings.ToLower(c.Name)] = c.Name
		}
	}
}

// A value is lost only to an inner attribute that was sent with the very same name.
func TestNoAttributeHidesOneThatWasSentWithAnotherName(t *testing.T) {
	names := []string{"x.y", "x_y", "x-y", "x_y_2", "x.y.2", "x_y_2_2", "用户", "订单", "__", "x{y}", "service.name", "service_name"}
	rapid.Check(t, func(r *rapid.T) {
		export := plog.NewLogs()
		resource := export.ResourceLogs().AppendEmpty()
		scope := resource.ScopeLogs().AppendEmpty()
		record := scope.LogRecords().AppendEmpty()
		record.SetTimestamp(pcommon.Timestamp(epoch))
		want := map[string]string{}
		for level, attributes := range []pcommon.Map{resource.Resource().Attributes(), scope.Scope().Attributes(), record.Attributes()} {
			for i, name := range rapid.SliceOfNDistinct(rapid.SampledFrom(names), 0, 8, rapid.ID).Draw(r, "names") {
				want[name] = fmt.Sprintf("<%d.%d>", level, i)
				if name == "x{y}" {
					attributes.PutEmptyMap("x").PutStr("y", want[name])
				} else {
					attributes.PutStr(name, want[name])
				}
			}
		}
		s := newStore(t, nil)
		s.commit(DecodeOTLP(sourceOf("t", "", nil), marshal(t, export)))
		for _, attributes := range []pcommon.Map{resource.Resource().Attributes(), scope.Scope().Attributes(), record.Attributes()} {
			require.NoError(r, attributes.FromRaw(attributes.AsRaw())) // in a random order
		}
		s.commit(DecodeOTLP(sourceOf("t", "", nil), marshal(t, export)))
		s.flush()
		rows := s.read("t", always())
		require.Len(r, rows, 1, "a retry in another order counts once")
		row := rows[0].String()
		for name, value := range want {
			require.Contains(r, row, value, name)
		}
	})
}

func TestNoFieldHidesAnAttributeOfItsName(t *testing.T) {
	names := slices.Concat(fieldNames, []string{"scope_name", "scope_version", "trace.id", "scope.name", "flags_2", "scope_name_2"})
	rapid.Check(t, func(r *rapid.T) {
		export := plog.NewLogs()
		resource := export.ResourceLogs().AppendEmpty()
		scope := resource.ScopeLogs().AppendEmpty()
		scope.Scope().SetName("<scope>")
		scope.Scope().SetVersion("<version>")
		record := scope.LogRecords().AppendEmpty()
		record.SetTimestamp(pcommon.Timestamp(epoch))
		record.SetSeverityText("<severity>")
		record.SetSeverityNumber(17)
		record.SetTraceID(pcommon.TraceID{15: 1})
		record.SetSpanID(pcommon.SpanID{7: 2})
		record.SetFlags(1)
		record.SetEventName("<event>")
		want := map[string]string{}
		for level, attributes := range []pcommon.Map{resource.Resource().Attributes(), scope.Scope().Attributes(), record.Attributes()} {
			for i, name := range rapid.SliceOfNDistinct(rapid.SampledFrom(names), 0, 4, rapid.ID).Draw(r, "names") {
				want[name] = fmt.Sprintf("<%d.%d>", level, i)
				attributes.PutStr(name, want[name])
			}
		}
		s := newStore(t, nil)
		s.commit(DecodeOTLP(sourceOf("t", "", nil), marshal(t, export)))
		for range 2 {
			stored := s.read("t", always())[0].metadata
			require.Subset(r, slices.Collect(maps.Values(stored)), slices.AppendSeq([]string{"<scope>", "<version>"}, maps.Values(want)))
			require.Subset(r, stored, map[string]string{
				"severity_text": "<severity>", "severity_number": "17", "flags": "1", "event_name": "<event>",
				"trace_id": record.TraceID().String(), "span_id": record.SpanID().String(),
			})
			s.flush()
		}
	})
}

// The other clash keeps the long attributes out of the write's id, by which its groups are measured.
func TestLongAttributesThatAFieldHidesCanBeRead(t *testing.T) {
	export := plog.NewLogs()
	records := export.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords()
	for range 9 {
		record := records.AppendEmpty()
		record.SetTimestamp(pcommon.Timestamp(epoch))
		record.SetFlags(1)
		require.NoError(t, record.Attributes().FromRaw(map[string]any{"a.b": 1, "a_b": 2, "flags": strings.Repeat("f", 1e6)}))
	}
	s := newStore(t, nil)
	s.commit(DecodeOTLP(sourceOf("t", "", nil), marshal(t, export)))
	s.flush()
	rows := s.read("t", always())
	require.Len(t, rows, 9)
	require.Equal(t, int(1e6), len(rows[8].metadata["flags_2"]))
}

func TestLinesKeepTheirOrderUnderSeveralScopes(t *testing.T) {
	for _, at := range []int64{epoch, epoch + 1, 0} {
		export := plog.NewLogs()
		resource := export.ResourceLogs().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", "s")
		sent := []string{"begin", "insert failed", "abort"}
		for i, text := range sent {
			scope := resource.ScopeLogs().AppendEmpty()
			scope.Scope().SetName(fmt.Sprint(i % 2))
			record := scope.LogRecords().AppendEmpty()
			record.SetTimestamp(pcommon.Timestamp(at))
			record.Body().SetStr(text)
		}
		s := newQueried(t)
		w, err := DecodeOTLP(sourceOf("t", "", nil), marshal(t, export))
		require.NoError(t, err)
		_, err = s.Commit(w)
		require.NoError(t, err)
		require.Equal(t, sent, s.search(ofS), at)
		s.flush()
		require.Equal(t, sent, s.search(ofS), at)
	}
}

// An earlier release rejected the clashing stream, and stored the push as if it had only the others.
func TestLabelsThatClashOnceCleanedAreKeptAndChangeNoOtherID(t *testing.T) {
	before, after := line{service("s"), nil, epoch, "before"}, line{service("s"), nil, epoch + 40e9, "after"}
	clashing := func(text string) line {
		return line{map[string]string{"service_name": "s", "app.name": "x", "app_name": "y"}, nil, epoch + 1e6, text}
	}
	s := newQueried(t)
	s.push("", before, after)
	for range 2 {
		s.push("", clashing("one"), before, after)
		s.push("", before, clashing("two"), after)
		require.ElementsMatch(t, []string{"before", "one", "two", "after"}, s.search(ofS))
		require.Equal(t, 2, s.count(`{app_name="y", app_name_2="x"}`))
		s.flush()
	}
}

func TestAnAttributeThatAFieldHidesCountsOnceTowardsTheLimitOfARow(t *testing.T) {
	export := plog.NewLogs()
	record := export.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
	record.SetTimestamp(pcommon.Timestamp(epoch))
	record.SetFlags(1)
	record.Attributes().PutStr("flags", strings.Repeat("f", 1_048_000))
	s := newStore(t, nil)
	s.commit(DecodeOTLP(sourceOf("t", "", nil), marshal(t, export)))
	s.flush()
	require.Equal(t, 1, len(s.read("t", always())))
}
