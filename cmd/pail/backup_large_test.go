//go:build large

package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// It takes over a minute, since a lift waits until the deleted rows have been swept.
func TestLargeTheManualUndoesAMistakenDeletion(t *testing.T) {
	m := newManual(t)
	node := m.serve("--compact-interval", "1s")
	m.writeAll(node, "deleted by mistake")
	want := m.answers(node)
	m.follow(m.steps("Back up")[0])
	before := time.Now()
	m.pail("delete", "--url", node, "--logs", `{service_name="shop"}`, "--apply")
	require.NotEqual(t, want, m.answers(node))
	m.follow(m.steps("Back up")[0])

	steps := m.steps("Undo a mistaken deletion")
	m.names = append(m.names, "2026-01-02T15:04:05Z", before.Format(time.RFC3339Nano), "http://localhost:9400", node)
	m.follow(steps[0])
	m.names = append(m.names, "http://localhost:9500", m.serve("--bucket", m.buckets+"telemetry/before"))
	m.follow(steps[1])
	assert.Equal(t, want, m.answers(node))
}
