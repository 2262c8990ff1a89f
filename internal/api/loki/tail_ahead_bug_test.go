package loki_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/lab/known"
)

// A sender's clock is ten minutes fast. Its lines are sent whether they were stored before the tail opened or after.
func TestBugATailSendsAStoredLineThatIsStampedAhead(t *testing.T) {
	if known.Bug(t, "CHK-1") {
		return
	}
	l := liveTail{readFixture: newReadFixture(), t: t}
	l.write("fast", -10*time.Minute, "before")
	l.write("one", 0, "first")
	l.open("")
	lines := l.until("first")
	l.write("fast", -10*time.Minute, "after")
	lines = append(lines, l.until("after")...)
	assert.ElementsMatch(t, []string{"before", "first", "after"}, lines)
}
