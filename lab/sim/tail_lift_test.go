package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/lab/known"
)

// tailAcrossALift returns what a tail sends of a write whose last line is deleted, and which is sent again after the lift.
// The tail opens before the write, or once the line is gone.
func tailAcrossALift(s *stage, key string, opensEarly bool) []string {
	h := s.start(withGrace(both))
	at := time.Now().Add(-time.Minute).UnixNano() + 1
	push := pushOf(key, time.Now())
	push.Body = fmt.Appendf(nil, `{"streams":[{"stream":{"service_name":"shop","kind":"tailed"},"values":[["%d","kept"],["%d","mistake"]]}]}`,
		at, at+int64(20*time.Second))
	tail := s.openTail(h)
	s.push(h, push)
	tail.catchUp(h)
	s.awaitLift(h, s.deleteLines(h, "mistake"))
	if !opensEarly {
		tail = s.openTail(h)
	}
	tail.catchUp(h)
	tail.resume()
	s.push(h, push)
	tail.catchUp(h)
	s.rest()
	tail.catchUp(h)
	return tail.lines
}

// The purged copy ends earlier than the retry, and no standing deletion says so.
func TestALiveTailRepeatsNoLineOfAWriteThatIsSentAgainAfterALift(t *testing.T) {
	for name, key := range keysOfPushes {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) { require.ElementsMatch(t, []string{"kept", "mistake"}, tailAcrossALift(s, key, true)) })
		})
	}
}

func TestBugALiveTailSendsALineThatIsBackAfterALift(t *testing.T) {
	if known.Bug(t, "fifth-3", `extra elements in list A: .{0,60}\(len=7\) "mistake" \} listA`) {
		return
	}
	play(t, func(s *stage) {
		require.ElementsMatch(t, []string{"kept", "mistake"}, tailAcrossALift(s, "key", false))
	})
}
