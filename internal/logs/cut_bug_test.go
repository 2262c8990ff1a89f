package logs

import (
	"testing"

	"pail/lab/known"
)

func TestBugACutGroupHidesNoLineOfItsWholeCopyFromAScan(t *testing.T) {
	if known.Bug(t, "WRI-6") {
		return
	}
	old, recent := lineOf("cart", epoch, "old"), lineOf("cart", epoch+1e9, "recent")
	for try := range 40 { // the copies race
		s := newStore(t, nil)
		s.pushCut(old, recent)
		s.flush()
		s.push("", old, recent)
		s.flush()
		sel := always()
		sel.Backward = try%2 == 0
		requireLines(t, []line{old, recent}, s.read("t", sel))
	}
}

func TestBugACutGroupInAFullRowGroupHidesNoLineOfItsWholeCopyFromAMerge(t *testing.T) {
	if known.Bug(t, "WRI-6") {
		return
	}
	s := newStore(t, nil)
	busy := func(n int) []line { return busyWrite(n)[:500] }
	s.pushCut(busy(0)...)
	for n := 1; n < busyWrites; n++ {
		s.push("", busy(n)...)
	}
	s.flush()
	s.push("", busy(0)...)
	s.flush()
	s.merge()
	requireLines(t, busy(0)[:1], s.read("t", between(epoch, epoch)))
}
