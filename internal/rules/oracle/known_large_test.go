//go:build large

package oracle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/lab/known"
)

func TestBugNoNotificationsOfRivalsCross(t *testing.T) {
	if known.Flaky(t, "ALE-58", `a second page|a page is too short`) {
		return
	}
	for _, seed := range []uint64{386, 877, 1056, 1125, 1350} {
		demand(t, drawCrossing(seed))
	}
}

// A pause holds up the first notification until the alert has ended.
func TestBugAPausedNodeRevivesNoAlert(t *testing.T) {
	if known.Bug(t, "K27", `should have 1 item\(s\), but has 2`) {
		return
	}
	w := edited(cause("1", 63, 125), file{groupOf("a", 10, 0, isHot)})
	w.nodes = 3
	sent := play(t, w).pagesOf(hotOven)[0]
	w.faults = []fault{{kind: paused, from: sent.from - time.Millisecond/2, until: 600 * second, node: sent.begunBy.slot}}
	assert.Len(t, play(t, w).pagesOf(hotOven), 1)
}

func TestBugRareBakeriesAgreeWithTheReference(t *testing.T) {
	if known.Flaky(t, "reference-7", `a (second|false) page|a page is (too short|marked)|is never ended|is not repeated`) {
		return
	}
	for _, seed := range []uint64{9642, 20096, 30716, 31786, 31825, 34055} {
		report(t, judgeByReference(t, drawBakery(seed)))
	}
}

func TestBugTwoRunsAgreeOnARemovedRulesLastSample(t *testing.T) {
	if known.Flaky(t, "routing-7", `samples differ from the calm run: r95`) {
		return
	}
	demand(t, draw(94000143))
}

func TestBugEditsThatRaceOverwriteNoSample(t *testing.T) {
	if known.Flaky(t, "routing-8", `an evaluation took effect twice: at \S+ r01`) {
		return
	}
	w := drawLeaps(92000118)
	w.racing = true
	demand(t, w)
}
