package logql_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/base/keys"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/syntax"
	"pail/internal/signal"
)

func (s *store) read(ctx context.Context, run func(context.Context, logql.Reader) error) error {
	return run(ctx, s.reader())
}

func followedRow(time int64, line string) row {
	return row{stream: labels.FromStrings(logql.ServiceLabel, "api"), time: time, line: line}
}

// The json stage fails on every line, which must not hide it.
func followAll(t require.TestingT, backlog int) *logql.Follower {
	return logql.Follow(mustParse(t, `{service_name="api"} | json`).(*syntax.LogQuery), epoch-int64(time.Hour), backlog)
}

func TestFollowerReturnsEachLineOnce(t *testing.T) {
	const tick = int64(500 * time.Millisecond)
	rapid.Check(t, func(t *rapid.T) {
		s, follower, now := newStore(cutsThrough([]row{followedRow(0, "")}, 3)), followAll(t, 1000), epoch
		var want, got []string
		poll := func(*rapid.T) {
			entries, err := follower.Poll(t.Context(), s.read, now)
			require.NoError(t, err)
			for _, e := range entries {
				got = append(got, fmt.Sprint(e.Time, e.Line))
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"poll": poll,
			"wait": func(t *rapid.T) { now += tick * rapid.Int64Range(1, 400).Draw(t, "ticks") },
			"write": func(t *rapid.T) {
				age := rapid.Int64Range(-4, int64(logql.MaxLateness)/tick).Draw(t, "age")
				r := followedRow(now-age*tick, rapid.SampledFrom([]string{"a", "b"}).Draw(t, "line"))
				s.write(t, r)
				want = append(want, fmt.Sprint(r.time, r.line))
			},
			"poll that fails late": func(t *rapid.T) {
				_, err := follower.Poll(t.Context(), func(ctx context.Context, run func(context.Context, logql.Reader) error) error {
					return errors.Join(s.read(ctx, run), errors.New("overtaken"))
				}, now)
				require.Error(t, err)
			},
		})
		now += 4 * tick
		poll(t)
		require.ElementsMatch(t, want, got)
	})
}

type countingScanner struct {
	signal.Scanner
	scans *int
}

func (c countingScanner) Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error) {
	*c.scans++
	return c.Scanner.Scan(ctx, r, request)
}

func TestFollowerSkipsWhatIsBeforeItsBacklogAndThenOnlyCounts(t *testing.T) {
	s, follower, scans := newStore(nil), followAll(t, 2), 0
	s.write(t, followedRow(epoch-3, "a"), followedRow(epoch-2, "b"), followedRow(epoch-1, "c"))
	poll := func() (lines string) {
		scans = 0
		entries, err := follower.Poll(t.Context(), func(ctx context.Context, run func(context.Context, logql.Reader) error) error {
			r := s.reader()
			r.Scanner = countingScanner{r.Scanner, &scans}
			return run(ctx, r)
		}, epoch)
		require.NoError(t, err)
		for _, e := range entries {
			lines += e.Line
		}
		return lines
	}
	require.Equal(t, "bc", poll())
	require.Empty(t, poll())
	require.Empty(t, poll())
	require.Equal(t, 1, scans)
}

// Each second that has rows takes memory, and a poll after an outage counts very many.
func TestFollowerCatchesUpWithAnHourOfSeconds(t *testing.T) {
	s, follower := newStore(nil), followAll(t, 1)
	_, err := follower.Poll(t.Context(), s.read, epoch)
	require.NoError(t, err)
	rows := make([]row, 3600)
	for i := range rows {
		rows[i] = followedRow(epoch+int64(i)*int64(time.Second), "a")
	}
	s.write(t, rows...)
	entries, err := follower.Poll(t.Context(), s.read, epoch+int64(time.Hour))
	require.NoError(t, err)
	require.Len(t, entries, len(rows))
}
