package traces

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/base/keys"
	"pail/internal/traces/proto"
	"pail/internal/traces/query"
	"pail/internal/traces/span"
	"pail/lab/known"
)

func TestBugAHugeTraceCanBeReadWhileManyOfItsSpansArrive(t *testing.T) {
	if known.Bug(t, "LOG-7", `too many spans of a trace arrived`) {
		return
	}
	s := newStore()
	send := func(odd int) {
		commitSpans(t, s, repeated(1, 30_000, func(i int) []byte { return numbered(1, 2*i+odd) }))
	}
	send(0)
	surveys, err := query.FindSurveys(t.Context(), s.Scanner("a"), keys.All, []span.ID{idOf(1)}, span.AllTime)
	require.NoError(t, err)
	send(1)
	commitSpans(t, s, repeated(1, 30_000, func(i int) []byte { return numbered(1, 2*i, nest(proto.SpanName, []byte("late"))) }))
	_, err = spansOfSurvey(t, s, surveys[0])
	require.NoError(t, err)
}

func TestBugASpanWithoutAStatusComesBackWithoutOne(t *testing.T) {
	if known.Bug(t, "K23", `Should be empty, but was \[\[18 0 24 0\]\]`) {
		return
	}
	s := newStore()
	commitSpans(t, s, numbered(1, 1))
	spans := findSpans(t, s, 1)
	require.Len(t, spans, 1)
	found := (&span.Trace{Spans: spans}).OTLP()
	for _, field := range []protowire.Number{1, 2, 2} { // down to the span
		found = slices.Collect(proto.Each(found, field))[0]
	}
	require.Empty(t, slices.Collect(proto.Each(found, proto.SpanStatus)))
}
