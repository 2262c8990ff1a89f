package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/lab/known"
)

func TestBugClocksThatAreAllAheadForHoursExpireNothing(t *testing.T) {
	if known.Bug(t, "WRI-4", `difference was -8760h`) {
		return
	}
	m := newMachine(t)
	m.setClocks(aYear)
	m.run(2 * time.Hour)
	require.WithinDuration(t, m.right, m.known.Passed(), time.Hour)
}

func TestBugABlockIsNotDatedEarlyThoughItsRowsAgreeWithClocksThatAreBehind(t *testing.T) {
	if known.Bug(t, "BUC-15", `difference was 8760h`) {
		return
	}
	m := newMachine(t)
	m.setClocks(-aYear)
	m.run(2 * time.Second)
	m.restart()
	date := m.flushRowsOf(m.right.Add(-aYear))
	flushed := m.right
	m.setClocks(0)
	m.run(2 * time.Hour)
	require.WithinDuration(t, flushed, date(), time.Hour)
}
