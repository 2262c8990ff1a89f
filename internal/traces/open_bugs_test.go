package traces

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/lab/known"
)

func TestBugTraceQLSeesATraceOfTwoTenantsWhole(t *testing.T) {
	if known.Bug(t, "K22") {
		return
	}
	s := newStore()
	for tenant, span := range map[string][]byte{"a": spanOf(1, 1), "b": spanOf(1, 2, nest(spanParent, []byte{7: 1}))} {
		w, err := DecodeOTLP(signal.Source{Tenant: tenant, Hasher: signaltest.Hasher}, requestOf(span))
		require.NoError(t, err)
		_, err = s.Commit(w)
		require.NoError(t, err)
	}
	both := signal.Federate([]signal.Scope{{Tenant: "a", Keys: keys.All}, {Tenant: "b", Keys: keys.All}}, s.Scanner)
	found, err := MatchTraces(t.Context(), both, parsed(t, "{} > {}"), AllTime, 20, 3)
	require.NoError(t, err)
	require.Len(t, found, 1)
}

func TestBugAHugeTraceCanBeReadWhileManyOfItsSpansArrive(t *testing.T) {
	if known.Bug(t, "LOG-7") {
		return
	}
	s := newStore()
	send := func(odd int) {
		commitSpans(t, s, repeated(1, 30_000, func(i int) []byte { return numbered(1, 2*i+odd) }))
	}
	send(0)
	surveys, err := FindSurveys(t.Context(), s.Scanner("a"), keys.All, []ID{idOf(1)}, AllTime)
	require.NoError(t, err)
	send(1)
	commitSpans(t, s, repeated(1, 30_000, func(i int) []byte { return numbered(1, 2*i, nest(spanName, []byte("late"))) }))
	_, err = spansOfSurvey(t, s, surveys[0])
	require.NoError(t, err)
}
