package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALogWriteThatCannotBeRetriedSafelyIsWarnedOfAndCounted(t *testing.T) {
	s := newSite(t)
	node, untimed := s.serve(), export("Logs", "logRecords", "shop", []string{`{"body":{"stringValue":"paid"}}`})
	require.Contains(t, s.send(node+"/v1/logs", untimed).body, "a retry of this write would count again")
	require.Equal(t, "{}", s.send(node+"/v1/logs", untimed, "Idempotency-Key", "1").body)
	require.Equal(t, "{}", s.send(node+"/v1/logs", s.logs("paid")).body)
	require.Contains(t, s.send(node+"/metrics", "").body, "\npail_untimed_writes_total 1\n")
}
