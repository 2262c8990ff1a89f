//go:build large

package main

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"pail/lab/known"
)

// The spans start together, so no window reads a part of them.
func TestBugATraceOfVeryManySpansIsReadBackFromASmallNode(t *testing.T) {
	if known.Bug(t, "LOG-7") {
		return
	}
	const spans = 260_000
	s := newSite(t)
	url := s.serve("--memory", "256MiB", "--compact-interval", "2s")
	for first := 0; first < spans; first += 10_000 {
		s.sendSpans(url, 1, first, 10_000, func(span ptrace.Span) { span.SetName("ordinary") })
	}
	require.Equal(t, spans, bytes.Count(s.readStrongly(url+"/api/traces/1"), []byte(`"spanID"`)))
}
