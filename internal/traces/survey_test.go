package traces

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal/signaltest"
	"pail/internal/traces/proto"
	"pail/internal/traces/protocol"
	"pail/internal/traces/query"
	"pail/internal/traces/scan"
	"pail/internal/traces/span"
)

func spansOfSurvey(t *testing.T, s *signaltest.Store, survey query.Survey) (spans []protocol.OutlinedSpan, err error) {
	for _, section := range survey.Sections {
		outline, err := section.Outline(t.Context(), s.Scanner("a"), keys.All, survey.ID)
		if err != nil {
			return nil, err
		}
		require.LessOrEqual(t, len(outline.Spans), scan.SectionSpans)
		spans = append(spans, outline.Spans...)
	}
	return spans, nil
}

func TestTheSectionsOfASurveyAreTheOutlineOfItsSnapshot(t *testing.T) {
	s := newStore()
	// Spans share starts and ids, and are sent in no order, many of them twice.
	random := rand.New(rand.NewPCG(3, 4))
	send := func(trace, count int, name string) {
		commitSpans(t, s, repeated(0, count, func(int) []byte {
			n := random.IntN(400_000)
			return numbered(trace, 1+n/3, startAt(epoch+uint64(n%7)), nest(proto.SpanName, []byte(name)), textPair(proto.SpanAttributes, "k", "abc"[n%3:]))
		}))
	}
	ids := []span.ID{idOf(1), idOf(2), idOf(3), idOf(4)}
	for round := range 2 {
		for trace, count := range []int{3, 90_000, 20_000} {
			send(trace+1, count, "first")
		}
		if round == 0 {
			require.NoError(t, s.Flush(t.Context()))
		}
	}
	want, err := query.FindOutlines(t.Context(), s.Scanner("a"), keys.All, ids, span.AllTime)
	require.NoError(t, err)
	surveys, err := query.FindSurveys(t.Context(), s.Scanner("a"), keys.All, ids, span.AllTime)
	require.NoError(t, err)
	require.Len(t, surveys, 3)
	require.Greater(t, len(surveys[1].Sections), scan.SectionsAtOnce)

	for i, survey := range surveys {
		send(i+1, 5000, "late")
		spans, err := spansOfSurvey(t, s, survey)
		require.NoError(t, err)
		require.Equal(t, want[i].Spans, spans)
	}
	send(3, 40_000, "later")
	_, err = spansOfSurvey(t, s, surveys[2])
	require.ErrorIs(t, err, query.ErrTraceChanged)
}
