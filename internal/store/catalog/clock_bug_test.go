package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/lab/known"
)

func TestBugABlockIsNotDatedEarlyThoughBothClocksWereBehind(t *testing.T) {
	if known.Bug(t, "BUC-15") {
		return
	}
	m := newMachine(t)
	m.setClocks(-aYear)
	m.run(2 * time.Second)
	m.restart()
	date := m.flush()
	flushed := m.right
	m.run(time.Minute)
	m.setClocks(0)
	m.run(2 * time.Hour)
	require.WithinRange(t, date(), flushed.Add(-time.Minute), m.right)
}
