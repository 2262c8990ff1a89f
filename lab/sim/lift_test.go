package sim

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/lab/check"
)

// pushOf returns a push of some lines, which is the same write each time that it is sent.
func pushOf(key string, at time.Time, lines ...string) check.Request {
	var values []string
	for i, line := range lines {
		values = append(values, fmt.Sprintf(`["%d",%q]`, at.UnixNano()+int64(i)+1, line))
	}
	header := http.Header{"Content-Type": {"application/json"}}
	if key != "" {
		header.Set("Idempotency-Key", key)
	}
	body := fmt.Appendf(nil, `{"streams":[{"stream":{"service_name":"shop"},"values":[%s]}]}`, strings.Join(values, ","))
	return check.Request{Path: "/loki/api/v1/push", Header: header, Body: body}
}

func (s *stage) push(h *Host, push check.Request) {
	exchange, _, _ := s.insist(h, "default", http.MethodPost, push)
	require.True(s.t, exchange.OK(), exchange.Text)
}

// deleteLines returns the ID of a deletion of the lines that have a word.
func (s *stage) deleteLines(h *Host, word string) uint64 {
	s.must(h, "default", http.MethodPost, deletionsPath, "signal=logs", fmt.Sprintf(`match[]={service_name="shop"} |= %q`, word))
	return s.checkpoint().Deletions.Version
}

func (s *stage) awaitLift(h *Host, id uint64) {
	var storedBy int64
	s.until("the deletion is lifted", func() bool { return s.lift(h, id, &storedBy) })
}

// requireLines asks for the lines, and for their count, which takes other paths.
func (s *stage) requireLines(h *Host, want []string, when string) {
	s.t.Helper()
	lines, exchange := bucketLines(s, h)
	require.True(s.t, exchange.OK(), exchange.Text)
	require.ElementsMatch(s.t, want, lines, when)
	var reply struct {
		Data struct{ Result []struct{ Value [2]any } }
	}
	body := s.must(h, "default", http.MethodGet, "/loki/api/v1/query", `query=sum(count_over_time({service_name="shop"}[2h]))`)
	require.NoError(s.t, json.Unmarshal(body, &reply))
	var count any = "0"
	for _, result := range reply.Data.Result {
		count = result.Value[1]
	}
	require.Equal(s.t, fmt.Sprint(len(want)), count, when)
}

var keysOfPushes = map[string]string{"from a shipper": "", "with a key": "key"}

func TestLinesThatWereDeletedByMistakeAreBackWhenSentAgainAfterALift(t *testing.T) {
	for name, key := range keysOfPushes {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				h := s.start(both)
				lines := []string{"first mistake", "kept", "last mistake"}
				push := pushOf(key, time.Now(), lines...)
				s.push(h, push)
				s.awaitLift(h, s.deleteLines(h, "mistake"))
				s.requireLines(h, []string{"kept"}, "after the lift")
				s.push(h, push)
				s.requireLines(h, lines, "in the tail")
				s.rest()
				s.killAll()
				s.requireLines(s.start(both), lines, "in blocks")
			})
		})
	}
}

func TestADeletedPasswordIsInNoObjectOnceItsDeletionIsLifted(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		s.push(h, pushOf("", time.Now(), "password hunter2", "kept"))
		s.awaitLift(h, s.deleteLines(h, "hunter2"))
		for key, object := range s.backUp("") {
			require.False(t, bytes.Contains(object, []byte("hunter2")), key)
		}
	})
}

// A purge cuts a write's stored copy, and a retry after the lift is whole. So copies with different lines meet in scans and merges.
func TestDeletionsLiftsAndRetriesOfLinesAgreeWithANaiveModel(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			play(t, func(s *stage) { playLifts(s, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func playLifts(s *stage, chance *rand.Rand) {
	h := s.start(both)
	words := []string{"red", "green", "blue"}
	var pushes []check.Request
	var linesOf [][]string
	for p, key := range []string{"", "key"} {
		var lines []string
		for i := range 12 {
			lines = append(lines, fmt.Sprint(words[chance.IntN(len(words))], " ", p, " ", i))
		}
		pushes = append(pushes, pushOf(key, time.Now().Add(-time.Minute), lines...))
		linesOf = append(linesOf, lines)
	}
	standing := map[string]uint64{}
	covered := func(line string) bool { return standing[strings.Fields(line)[0]] != 0 }
	var shown []string
	for step := range 30 {
		word := words[chance.IntN(len(words))]
		switch action := chance.IntN(5); {
		case action < 2:
			s.insist(h, "default", http.MethodPost, pushes[action]) // the lines that a deletion covers may be rejected
			shown = append(shown, linesOf[action]...)
		case action == 2:
			time.Sleep(time.Duration(chance.IntN(20)) * time.Second)
		case standing[word] == 0:
			standing[word] = s.deleteLines(h, word)
		default:
			s.awaitLift(h, standing[word])
			delete(standing, word)
		}
		slices.Sort(shown)
		shown = slices.DeleteFunc(slices.Compact(shown), covered)
		s.requireLines(h, shown, fmt.Sprint("step ", step))
	}
}

// The retry loses more lines to the second deletion than the first copy has lost to the first. Its block is purged first, and is then the smaller copy.
func TestLinesThatWereSentAgainAfterALiftStayWhileAnotherDeletionIsPurged(t *testing.T) {
	for name, key := range keysOfPushes {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				h := s.start(both)
				push := pushOf(key, time.Now(), "mistake", "kept", "secret 1", "secret 2")
				s.push(h, push)
				s.awaitLift(h, s.deleteLines(h, "mistake"))
				cut := slices.Collect(s.checkpoint().Blocks())[0].ID
				s.killAll()

				h = s.start(both)
				unreadable := s.Obstruct(Refuse, requests(h, "get", cut.Key()))
				s.push(h, push)
				s.deleteLines(h, "secret")
				time.Sleep(time.Minute)
				unreadable.Lift()
				require.NotNil(t, s.checkpoint().Block(cut), "the first copy has yet to be purged")
				for range 100 {
					s.requireLines(h, []string{"mistake", "kept"}, "until it is")
					time.Sleep(time.Second)
				}
				require.Nil(t, s.checkpoint().Block(cut))
			})
		})
	}
}
