package traces

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/traces/block"
	"pail/internal/traces/proto"
	"pail/internal/traces/query"
	"pail/internal/traces/span"
)

func TestMoreNamesOriginsAndKeysThanABlockHoldsAtOnce(t *testing.T) {
	const count = 900
	long := func(i int) string { return fmt.Sprint(i, strings.Repeat(" ", 20<<10)) }
	s := newStore()
	for i := 1; i <= count; i++ {
		span := spanOf(i, 1, nest(proto.SpanName, []byte(long(i))), textPair(proto.SpanAttributes, fmt.Sprint("key", i%(2*block.MaxAttributeColumns)), "v"))
		w, err := DecodeOTLP(source, nest(proto.DataResources, nest(proto.HeadField, textPair(proto.ResourceAttributes, "pod", long(i))), nest(proto.ListField, span)))
		require.NoError(t, err)
		_, err = s.Commit(w)
		require.NoError(t, err)
	}
	everything := func() (all [][]byte) {
		found, err := query.Search(t.Context(), s.Scanner("a"), span.Filter{Window: span.AllTime}, count)
		require.NoError(t, err)
		for _, trace := range found {
			all = append(all, trace.OTLP())
		}
		operations, err := query.Operations(t.Context(), s.Scanner("a"), "unknown_service", span.AllTime)
		require.NoError(t, err)
		require.Equal(t, []int{count, count}, []int{len(found), len(operations)})
		return all
	}
	want := everything()
	require.NoError(t, s.Flush(t.Context()))
	s.Trim()
	require.NoError(t, s.Merge(t.Context(), keepAll))
	b, err := block.Open(t.Context(), s.Blocks()[0])
	require.NoError(t, err)
	require.Greater(t, min(len(b.Origins), len(b.Operations)), 1)
	_, err = New(signaltest.Hasher).Verify(t.Context(), b.Block)
	require.NoError(t, err)
	require.Len(t, b.Attributes, block.MaxAttributeColumns)
	require.True(t, slices.EqualFunc(want, everything(), slices.Equal))
}

func TestDamageIsReported(t *testing.T) {
	s := newStore()
	commitSpans(t, s, spanOf(1, 1))
	require.NoError(t, s.Flush(t.Context()))
	good := s.Blocks()[0].(*signaltest.Block)
	b, err := block.Open(t.Context(), good)
	require.NoError(t, err)
	n, err := block.ReadNote(good)
	require.NoError(t, err)
	for name, span := range map[string]signal.Span{
		"trace index": n.Own.Span(0, 1), "term index": b.Terms, "origins": b.Origins[0].Span,
		"operations": b.Operations[0].Span, "column": b.Groups[0].Span(block.KindColumn, block.KindColumn+1),
	} {
		bad := &signaltest.Block{Data: slices.Clone(good.Data), Holds: good.Holds}
		clear(bad.Data[span.Offset+span.Length/2:][:(span.Length+1)/2])
		_, err := New(signaltest.Hasher).Verify(t.Context(), bad)
		require.Equal(t, refusal.Damaged, refusal.Of(err), name)
	}
}

func TestAddTrimAndScanTogether(t *testing.T) {
	const commits = 3000
	tail := New(signaltest.Hasher).NewTail(keys.All, nil).(*scannedTail)
	w, err := DecodeOTLP(source, requestOf(spanOf(1, 1)))
	require.NoError(t, err)
	var added, trimmedBelow, askedOfTrimmed atomic.Uint32
	odd := func(below uint32) func(signal.Ref) signal.Fate {
		return func(ref signal.Ref) signal.Fate {
			if uint32(ref) >= below {
				return signal.Live
			}
			return [...]signal.Fate{signal.Live, signal.Compacted, signal.Live, signal.Void}[ref%4]
		}
	}
	view := signal.View{Visible: func(ref signal.Ref) bool {
		if odd(trimmedBelow.Load())(ref) != signal.Live {
			askedOfTrimmed.Add(1)
		}
		return true
	}}
	var others sync.WaitGroup
	others.Go(func() {
		for trimmedBelow.Load() < commits {
			below := added.Load()
			tail.Trim(t.Context(), odd(below))
			trimmedBelow.Store(below)
		}
	})
	others.Go(func() {
		for trimmedBelow.Load() < commits {
			tail.Visible(view)
		}
	})
	for ref := range signal.Ref(commits) {
		require.NoError(t, tail.Add(ref, w.Chunks))
		added.Add(1)
	}
	others.Wait()
	require.Len(t, tail.Visible(view), commits/2)
	require.Zero(t, askedOfTrimmed.Load())
	tail.Trim(t.Context(), func(signal.Ref) signal.Fate { return signal.Compacted })
	require.Zero(t, tail.Bytes())
}
