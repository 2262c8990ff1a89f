package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"pail/lab/faults"
	"pail/lab/known"
)

func TestBugBufferedWritesAreDrainedThoughTwoPutsOutlastTheDrain(t *testing.T) {
	if known.Bug(t, "WRI-20") {
		return
	}
	for _, delay := range []time.Duration{13 * time.Second, time.Hour} {
		c := drainCase{ingesters: 3, speed: faults.DefaultUplink, delay: delay, bytes: 12_000}
		t.Run(delay.String(), func(t *testing.T) { synctest.Test(t, c.run) })
	}
}
