package sim

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/signal"
	"pail/lab/check"
)

// tailedPush returns a push of some lines that a liveTail follows. They span 20 s, so a purge may move a group's end.
// An empty one is left out.
func tailedPush(key string, lines ...string) check.Request {
	first := time.Now().Add(-time.Minute).UnixNano() + 1
	var values []string
	for i, line := range lines {
		if line != "" {
			values = append(values, fmt.Sprintf(`["%d",%q]`, first+int64(i)*int64(20*time.Second)/int64(len(lines)-1), line))
		}
	}
	push := pushOf(key, time.Now())
	push.Body = fmt.Appendf(nil, `{"streams":[{"stream":{"service_name":"shop","kind":"tailed"},"values":[%s]}]}`, strings.Join(values, ","))
	return push
}

// next returns the lines that the tail sends as it catches up, and whether it has closed instead because some lines are back.
func (l *liveTail) next(h *Host) (lines []string, closed bool) {
	l.lines = nil
	l.until("the tail has caught up", func() bool {
		err := l.poll(h, signal.Strong)
		if !refusal.Of(err).Retryable() {
			require.ErrorContains(l.t, err, "deleted lines were sent again, and the tail cannot go on without a gap")
			closed = true
		}
		return closed || err == nil && !l.follower.Behind()
	})
	return l.lines, closed
}

func (l *liveTail) requireNext(h *Host, want ...string) {
	l.t.Helper()
	lines, closed := l.next(h)
	require.False(l.t, closed)
	require.ElementsMatch(l.t, want, lines)
}

func forEachKey(t *testing.T, script func(s *stage, key string)) {
	for name, key := range keysOfPushes {
		t.Run(name, func(t *testing.T) { play(t, func(s *stage) { script(s, key) }) })
	}
}

// The purged copy ends earlier than the retry, and no standing deletion says so.
func TestALiveTailSendsOnlyTheLinesThatAreBackWhenAWriteIsSentAgainAfterALift(t *testing.T) {
	forEachKey(t, func(s *stage, key string) {
		h := s.start(withGrace(both))
		push := tailedPush(key, "kept", "mistake")
		early, resumed := s.openTail(h), s.openTail(h)
		s.push(h, push)
		early.requireNext(h, "kept", "mistake")
		resumed.requireNext(h, "kept", "mistake")
		s.awaitLift(h, s.deleteLines(h, "mistake"))
		late := s.openTail(h)
		require.Equal(s.t, []string{"kept"}, late.lines)

		for _, want := range [][]string{nil, {"mistake"}, nil, nil} {
			resumed.resume()
			for _, tail := range []*liveTail{early, resumed, late} {
				tail.requireNext(h, want...)
			}
			s.push(h, push)
			if want != nil {
				s.rest()
			}
		}
	})
}

// The tail remembers the group, of which nothing is stored any more.
func TestALiveTailSendsAWriteThatIsBackAfterItLostAllItsLines(t *testing.T) {
	forEachKey(t, func(s *stage, key string) {
		h := s.start(withGrace(both))
		push := tailedPush(key, "first", "second")
		s.push(h, push)
		s.awaitLift(h, s.deleteLines(h, "second"))
		tail := s.openTail(h)
		id := s.deleteLines(h, "first")
		s.until("the group is purged", func() bool { return len(s.checkpoint().BlocksIn(signal.Logs, keys.All)) == 0 })
		s.insist(h, "default", http.MethodPost, push)
		tail.requireNext(h, "second")
		s.awaitLift(h, id)
		s.push(h, push)
		tail.requireNext(h, "first")
	})
}

func TestALiveTailThatIsBehindAMergeClosesOnlyIfLinesAreBack(t *testing.T) {
	for _, lines := range [][]string{{"kept", "mistake"}, {"mistake", "kept"}, {"kept", "also kept"}} {
		t.Run(fmt.Sprint(lines), func(t *testing.T) {
			forEachKey(t, func(s *stage, key string) {
				h := s.start(withGrace(both))
				push := tailedPush(key, lines...)
				fromTheStart := s.openTail(h)
				s.push(h, push)
				s.awaitLift(h, s.deleteLines(h, "mistake"))
				behind := s.openTail(h)
				s.push(h, push)
				s.rest()
				after := s.openTail(h)
				s.push(h, push)
				s.rest()
				s.sendUntilMerged(h, 0, time.Now())

				_, closed := behind.next(h)
				require.Equal(s.t, slices.Contains(lines, "mistake"), closed)
				numbers, closed := after.next(h)
				require.False(s.t, closed, "a later retry brings nothing back")
				require.NotContains(s.t, numbers, "kept")
				fromTheStart.requireNext(h, slices.Concat(lines, numbers)...)
			})
		})
	}
}

func TestLiveTailsAgreeWithANaiveModelOfDeletionsLiftsAndRetries(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, 3, 231, 367, 9029} {
		for nodes := 1; nodes <= 2; nodes++ {
			t.Run(fmt.Sprint("seed ", seed, " nodes ", nodes), func(t *testing.T) {
				play(t, func(s *stage) { playTailedLifts(s, rand.New(rand.NewPCG(seed, 1)), nodes) })
			})
		}
	}
}

// playTailedLifts has a tail that catches up after each action, and others that do so now and then. Only those may close.
// Each time, a tail must send the lines that have become visible since the last, and still are.
func playTailedLifts(s *stage, chance *rand.Rand, nodes int) {
	var hosts []*Host
	for range nodes {
		hosts = append(hosts, s.start(withGrace(both)))
	}
	h := hosts[0]
	words := []string{"red", "green", "blue"}
	var pushes []check.Request
	var linesOf [][]string
	for p, key := range []string{"", "key"} {
		var lines []string
		for i := range 6 {
			lines = append(lines, fmt.Sprint(words[chance.IntN(len(words))], " ", p, " ", i))
		}
		pushes = append(pushes, tailedPush(key, lines...))
		linesOf = append(linesOf, lines)
	}
	// A shipper that restarts sends its last lines again in another write.
	pushes = append(pushes, tailedPush("", slices.Concat([]string{"", ""}, linesOf[0][2:])...))
	linesOf = append(linesOf, linesOf[0][2:])
	tails := []*liveTail{s.openTail(h), s.openTail(h), s.openTail(h), s.openTail(h)}
	caughtUp := make([]int, len(tails))
	standing := map[string]uint64{}
	visibleSince := map[string]int{}
	for step := 1; step <= 40; step++ {
		h = hosts[step%nodes]
		word := words[chance.IntN(len(words))]
		switch action := chance.IntN(7); {
		case action < len(pushes):
			s.insist(h, "default", http.MethodPost, pushes[action]) // the lines that a deletion covers may be rejected
			for _, line := range linesOf[action] {
				if visibleSince[line] == 0 {
					visibleSince[line] = step
				}
			}
		case action == len(pushes):
			time.Sleep(time.Duration(chance.IntN(20)) * time.Second)
		case standing[word] == 0:
			standing[word] = s.deleteLines(h, word)
		default:
			s.awaitLift(h, standing[word])
			delete(standing, word)
		}
		for line := range visibleSince {
			if standing[strings.Fields(line)[0]] != 0 {
				delete(visibleSince, line)
			}
		}
		for i, tail := range tails {
			if chance.IntN(2*i+1) != 0 {
				continue
			}
			var want []string
			for line, since := range visibleSince {
				if since > caughtUp[i] {
					want = append(want, line)
				}
			}
			lines, closed := tail.next(h)
			if closed {
				require.NotZero(s.t, i, "step %d", step)
				s.t.Logf("tail %d closed at step %d, and was owed %d lines", i, step, len(want)-len(lines))
				tails[i] = s.openTail(h)
			} else {
				require.ElementsMatch(s.t, want, lines, "tail %d at step %d", i, step)
			}
			caughtUp[i] = step
		}
	}
}
