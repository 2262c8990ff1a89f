package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"pail/lab/faults"
	"pail/lab/known"
)

func TestBugBufferedWritesAreDrainedThoughTwoPutsOutlastTheDrain(t *testing.T) {
	if known.Bug(t, "WRI-20", `buffered writes were acknowledged and may be lost`) {
		return
	}
	synctest.Test(t, drainCase{ingesters: 3, speed: faults.DefaultUplink, delay: 13 * time.Second, bytes: 12_000}.run)
}
