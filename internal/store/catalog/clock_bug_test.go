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

func TestBugABlockIsNotDatedEarlyThoughASlowLeaderIsSuspendedWhileTheBucketIsFurtherBehind(t *testing.T) {
	if known.Bug(t, "BUC-15") {
		return
	}
	m := newMachine(t)
	m.bucketOff = -3 * time.Hour
	m.run(2 * time.Second)
	m.suspend(10 * time.Minute)
	m.run(4 * time.Second)
	m.right = m.right.Add(2 * time.Hour)
	m.restart()
	m.run(10 * time.Second)
	date := m.flush()
	flushed := m.right
	m.lead(-time.Hour, 10*time.Second)
	m.suspend(5 * time.Minute)
	m.run(4 * time.Second)
	m.bucketOff = 0
	m.run(10 * time.Second)
	m.lead(0, 5*time.Minute)
	require.WithinRange(t, date(), flushed.Add(-time.Minute), m.right)
}
