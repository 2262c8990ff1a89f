package catalog_test

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"pail/internal/store/bucket"
	"pail/internal/store/commit"
	"pail/lab/known"
)

func TestAnOldListingHidesNoNewLane(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.lanes.Enrol = r.catalog.Enrol
		var first sync.Map
		reader := r.openWithListings(func(prefix, after string, entries []bucket.Entry) []bucket.Entry {
			old, _ := first.LoadOrStore(prefix+after, entries)
			return old.([]bucket.Entry)
		})
		requireExactSurvey(t, reader, nil)
		lane := r.lane(commit.Ingest)
		r.write(lane, 3)
		requireExactSurvey(t, reader, []*commit.Lane{lane})
	})
}

func TestBugAListingWithoutItsRegistrationsHidesNoLaneThatMissedTheRoll(t *testing.T) {
	if known.Bug(t, "listings-1", `actual : map\[commit.LaneID\]uint64\{\}`) {
		return
	}
	withRig(t, func(t *testing.T, r *rig) {
		lane := r.lane(commit.Ingest)
		reader := r.openWithListings(func(_, _ string, entries []bucket.Entry) []bucket.Entry {
			return slices.DeleteFunc(entries, func(e bucket.Entry) bool { return strings.HasSuffix(e.Key, lane.Lane.String()) })
		})
		r.write(lane, 3)
		requireExactSurvey(t, reader, []*commit.Lane{lane})
	})
}
