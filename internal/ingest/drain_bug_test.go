package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"pail/lab/known"
)

func TestBugBufferedWritesAreDrainedOverAVeryNarrowLinkToASlowStore(t *testing.T) {
	if known.Bug(t, "WRI-18") {
		return
	}
	synctest.Test(t, drainCase{ingesters: 1, speed: 2e5, delay: 6 * time.Second}.run)
}
