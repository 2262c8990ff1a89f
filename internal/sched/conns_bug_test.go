package sched

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/lab/known"
)

func TestBugAFloodOfStrangersClosesNoConnectionThatIsSlowToSendItsFirstRequest(t *testing.T) {
	if known.Bug(t, "K37", `Should be empty, but was \[0\]`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		l := limiterOf(1000, 50, 10)
		slow := arrive(t, l, 1)
		for range 20 {
			time.Sleep(100 * time.Millisecond)
			arrive(t, l, 100)
		}
		assert.Empty(t, closedOf(slow))
	})
}
