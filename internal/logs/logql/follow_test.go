package logql_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/base/keys"
	"pail/internal/base/recent"
	"pail/internal/base/refusal"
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

func linesOf(entries []logql.Entry) (lines []string) {
	for _, e := range entries {
		lines = append(lines, fmt.Sprint(e.Time, e.Line))
	}
	return lines
}

// drain polls until the follower has caught up.
func drain(t require.TestingT, f *logql.Follower, read logql.Read) (lines []string) {
	for behind := true; behind; behind = f.Behind() {
		entries, err := f.Poll(context.Background(), read, epoch)
		require.NoError(t, err)
		lines = append(lines, linesOf(entries)...)
	}
	return lines
}

// retry commits an earlier write of one row again.
func (s *store) retry(t require.TestingT, number int, r row) {
	writes := s.writes
	s.writes = number
	s.write(t, r)
	s.writes = writes
}

func TestFollowerReturnsEachLineOnce(t *testing.T) {
	const tick = int64(500 * time.Millisecond)
	rapid.Check(t, func(t *rapid.T) {
		cuts := func(pieces uint64) keys.Cuts { return cutsThrough([]row{followedRow(0, "")}, pieces) }
		s := newStore(cuts(3))
		follower := logql.Follow(mustParse(t, `{service_name="api"} | json`).(*syntax.LogQuery), 0, 1000)
		got := drain(t, follower, s.read)
		var want []string
		var written []row
		poll := func(*rapid.T) { got = append(got, drain(t, follower, s.read)...) }
		t.Repeat(map[string]func(*rapid.T){
			"poll": poll,
			"write": func(t *rapid.T) {
				age := rapid.Int64Range(-20_000, 20_000).Draw(t, "age")
				r := followedRow(epoch-age*tick, rapid.SampledFrom([]string{"a", "b"}).Draw(t, "line"))
				s.write(t, r)
				written = append(written, r)
				want = append(want, fmt.Sprint(r.time, r.line))
			},
			"retry": func(t *rapid.T) {
				if len(written) > 0 {
					i := rapid.IntRange(0, len(written)-1).Draw(t, "write")
					s.retry(t, i, written[i])
				}
			},
			"flush": func(t *rapid.T) { require.NoError(t, s.Flush(t.Context())) },
			"resume": func(t *rapid.T) {
				follower = logql.Resume(mustParse(t, `{service_name="api"} | json`).(*syntax.LogQuery), follower.Cursor())
			},
			"trim":  func(*rapid.T) { s.Trim() },
			"merge": func(t *rapid.T) { require.NoError(t, s.Merge(t.Context(), func(string) int64 { return 0 })) },
			"new owners": func(t *rapid.T) {
				require.NoError(t, s.Restart(t.Context(), cuts(rapid.Uint64Range(1, 4).Draw(t, "pieces")), false))
			},
			"poll that fails late": func(t *rapid.T) {
				_, err := follower.Poll(t.Context(), func(ctx context.Context, run func(context.Context, logql.Reader) error) error {
					return errors.Join(s.read(ctx, run), errors.New("overtaken"))
				}, epoch)
				require.Error(t, err)
			},
		})
		poll(t)
		require.ElementsMatch(t, want, got)
	})
}

// watchedScanner counts scans, and refuses replies of over some bytes.
type watchedScanner struct {
	signal.Scanner
	signal.History
	scans    *int
	maxBytes int
}

func (w watchedScanner) Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error) {
	*w.scans++
	replies, err := w.Scanner.Scan(ctx, r, request)
	if len(slices.Concat(replies...)) > w.maxBytes {
		return nil, refusal.OverLimit.Errorf("too much")
	}
	return replies, err
}

func (s *store) watchedRead(scans *int, maxBytes int) logql.Read {
	return func(ctx context.Context, run func(context.Context, logql.Reader) error) error {
		r := s.reader()
		r.Scanner = watchedScanner{r.Scanner, r.Scanner.(signal.History), scans, maxBytes}
		return run(ctx, r)
	}
}

func TestFollowerSkipsWhatIsBeforeItsBacklogAndThenScansOnlyForNewCommits(t *testing.T) {
	s, follower, scans := newStore(nil), followAll(t, 2), 0
	s.write(t, followedRow(epoch-3, "a"), followedRow(epoch-2, "b"), followedRow(epoch-1, "c"))
	read := s.watchedRead(&scans, 1<<20)
	require.Equal(t, []string{fmt.Sprint(epoch-2, "b"), fmt.Sprint(epoch-1, "c")}, drain(t, follower, read))
	require.Equal(t, 2, scans, "the backlog, and what is stamped ahead")
	require.Empty(t, drain(t, follower, read))
	require.Empty(t, drain(t, follower, read))
	require.Equal(t, 2, scans)
}

func TestFollowerCatchesUpWithAnHourOfSeconds(t *testing.T) {
	s, follower := newStore(nil), followAll(t, 1)
	require.Empty(t, drain(t, follower, s.read))
	rows := make([]row, 3600)
	for i := range rows {
		rows[i] = followedRow(epoch+int64(i)*int64(time.Second), "a")
	}
	s.write(t, rows...)
	entries, err := follower.Poll(t.Context(), s.read, epoch+int64(time.Hour))
	require.NoError(t, err)
	require.Len(t, entries, len(rows))
}

func TestFollowerReadsInPartsWhatOneQueryCannotHold(t *testing.T) {
	s, follower, scans := newStore(nil), followAll(t, 1), 0
	read := s.watchedRead(&scans, 10_000)
	require.Empty(t, drain(t, follower, read))
	var want []string
	for _, size := range []int{30, 1000, 30, 30, 700} {
		var rows []row
		for i := range size {
			rows = append(rows, followedRow(epoch+int64(i/7), fmt.Sprint("line", len(want))))
			want = append(want, fmt.Sprint(rows[i].time, rows[i].line))
		}
		s.write(t, rows...)
	}
	require.ElementsMatch(t, want, drain(t, follower, read))

	s.write(t, slices.Repeat([]row{followedRow(epoch, "of one time")}, 1000)...)
	var err error
	for behind := true; behind && err == nil; behind = follower.Behind() {
		_, err = follower.Poll(t.Context(), read, epoch)
	}
	require.ErrorContains(t, err, "more lines of one time")
}

func TestAResumedFollowerKnowsTheRetriesOfLinesThatItNeverSaw(t *testing.T) {
	s, first := newStore(nil), followAll(t, 1)
	flushed, unflushed := followedRow(epoch-int64(time.Hour), "flushed"), followedRow(epoch, "not flushed")
	s.write(t, flushed)
	require.NoError(t, s.Flush(t.Context()))
	s.Trim()
	s.write(t, unflushed)
	drain(t, first, s.read)

	s.retry(t, 0, flushed)
	s.retry(t, 1, unflushed)
	s.write(t, flushed)
	second := logql.Resume(mustParse(t, `{service_name="api"}`).(*syntax.LogQuery), first.Cursor())
	require.Equal(t, []string{fmt.Sprint(flushed.time, flushed.line)}, drain(t, second, s.read))
}

func TestFollowerGoesOnFromBlocksWhateverItHasSentBefore(t *testing.T) {
	const old = epoch - int64(2*time.Hour)
	for name, c := range map[string]struct {
		before []row
		missed int64
		resume bool
	}{
		"its first batch was full":   {before: []row{followedRow(epoch-2, "a"), followedRow(epoch-1, "b"), followedRow(epoch, "c")}, missed: epoch},
		"a line is before its start": {before: []row{followedRow(old, "a")}, missed: epoch},
		"and that one is new":        {missed: old},
		"it was resumed":             {missed: epoch, resume: true},
	} {
		s, follower := newStore(nil), followAll(t, 2)
		s.write(t, c.before...)
		drain(t, follower, s.read)
		if c.resume {
			follower = logql.Resume(mustParse(t, `{service_name="api"}`).(*syntax.LogQuery), follower.Cursor())
		}
		s.write(t, followedRow(c.missed, "missed"))
		require.NoError(t, s.Flush(t.Context()))
		s.Trim()
		require.Equal(t, []string{fmt.Sprint(c.missed, "missed")}, drain(t, follower, s.read), name)
	}
}

func TestFollowerReturnsStoredLinesThatAreStampedAheadBesideItsBacklog(t *testing.T) {
	s, follower := newStore(nil), followAll(t, 4)
	var want []string
	for _, lead := range []time.Duration{-1, 0, time.Minute - 1, time.Minute, time.Minute + 1, time.Hour, 8 * time.Hour} {
		r := followedRow(epoch+int64(lead), "a")
		s.write(t, r)
		want = append(want, fmt.Sprint(r.time, r.line))
	}
	require.Equal(t, want, drain(t, follower, s.read))
}

func TestFollowerGoesOnUntilALineAheadThatDidNotFitIsDue(t *testing.T) {
	s, follower, scans := newStore(nil), followAll(t, 1), 0
	read := s.watchedRead(&scans, 10_000)
	var rows []row
	for i := range 1000 {
		rows = append(rows, followedRow(epoch+int64(time.Hour)+int64(i), "ahead"))
	}
	s.write(t, rows...)
	sent := len(drain(t, follower, read))
	require.Less(t, sent, len(rows))

	resumed := logql.Resume(mustParse(t, `{service_name="api"}`).(*syntax.LogQuery), follower.Cursor())
	s.write(t, followedRow(epoch, "new"))
	for _, f := range []*logql.Follower{follower, resumed} {
		require.Equal(t, []string{fmt.Sprint(epoch, "new")}, drain(t, f, read))
		_, err := f.Poll(t.Context(), read, rows[sent].time)
		require.ErrorContains(t, err, "stamped ahead")
		require.False(t, refusal.Of(err).Retryable())
	}
}

func TestFollowerWaitsOutAnErrorWhileItReadsFromBlocks(t *testing.T) {
	s, follower := newStore(nil), followAll(t, 2)
	drain(t, follower, s.read)
	s.write(t, followedRow(epoch, "missed"))
	require.NoError(t, s.Flush(t.Context()))
	s.Trim()
	stalled := errors.New("the bucket stalls")
	_, err := follower.Poll(t.Context(), func(ctx context.Context, run func(context.Context, logql.Reader) error) error {
		return errors.Join(s.read(ctx, run), stalled)
	}, epoch)
	require.ErrorIs(t, err, stalled)
	require.Equal(t, []string{fmt.Sprint(epoch, "missed")}, drain(t, follower, s.read))
}

// The retry is flushed before the tail reads it, and the tail has forgotten the first copy.
func TestFollowerLeavesOutAFlushedRetryOfALineFromLongAgo(t *testing.T) {
	s, follower := newStore(nil), followAll(t, 1)
	drain(t, follower, s.read)
	first := followedRow(epoch, "first")
	s.write(t, first)
	require.Len(t, drain(t, follower, s.read), 1)

	rows := make([]row, 1024) // each is a group
	for write := range 2 * recent.Size / len(rows) {
		for i := range rows {
			stream := labels.FromStrings(logql.ServiceLabel, "api", "pod", fmt.Sprint(i))
			rows[i] = row{stream: stream, time: epoch + int64(write), line: "other"}
		}
		s.write(t, rows...)
		require.Len(t, drain(t, follower, s.read), len(rows))
	}

	s.retry(t, 0, first)
	require.NoError(t, s.Flush(t.Context()))
	s.Trim()
	require.Empty(t, drain(t, follower, s.read))
}

func TestFollowerDividesTheLinesOfOneTimeByTheirGroups(t *testing.T) {
	for _, flushed := range []bool{false, true} {
		s, follower, scans := newStore(nil), followAll(t, 1), 0
		read := s.watchedRead(&scans, 10_000)
		require.Empty(t, drain(t, follower, read))
		var rows []row
		var want []string
		for i := range 1000 {
			stream := labels.FromStrings(logql.ServiceLabel, "api", "pod", fmt.Sprint(i%97))
			rows = append(rows, row{stream: stream, time: epoch + int64(i%3/2), line: fmt.Sprint(i % 5)})
			want = append(want, fmt.Sprint(rows[i].time, rows[i].line))
		}
		s.write(t, rows...)
		if flushed {
			require.NoError(t, s.Flush(t.Context()))
		}
		require.ElementsMatch(t, want, drain(t, follower, read))
	}
}

func TestAResumedFollowerCatchesUpWithMoreLinesOfOneTimeThanTwoQueriesReturn(t *testing.T) {
	s, follower := newStore(nil), followAll(t, 1)
	drain(t, follower, s.read)
	const lines = 2*logql.MaxEntries + 1
	s.write(t, slices.Repeat([]row{followedRow(epoch, "a")}, lines)...)
	require.NoError(t, s.Flush(t.Context()))
	s.Trim()
	follower = logql.Resume(mustParse(t, `{service_name="api"}`).(*syntax.LogQuery), follower.Cursor())
	got := len(drain(t, follower, s.read))
	require.Equal(t, lines, got)
}

// Nobody pays for what a Follower holds between its polls, and a node may have thousands.
func TestAFollowerHoldsLittleHoweverManyLinesItHasSent(t *testing.T) {
	s := newStore(nil)
	followers := make([]*logql.Follower, 10)
	for i := range followers {
		followers[i] = followAll(t, 1)
		drain(t, followers[i], s.read)
	}
	rows := make([]row, 1024) // each is a group
	for write := range 32 {
		for i := range rows {
			stream := labels.FromStrings(logql.ServiceLabel, "api", "pod", fmt.Sprint(i))
			rows[i] = row{stream: stream, time: epoch + int64(write), line: "line"}
		}
		s.write(t, rows...)
	}
	for _, follower := range followers {
		require.Len(t, drain(t, follower, s.read), 32*len(rows))
	}
	with := liveBytes()
	clear(followers)
	require.Less(t, (with-liveBytes())/int64(len(followers)), int64(32<<10))
	runtime.KeepAlive(s)
}

func liveBytes() int64 {
	runtime.GC()
	runtime.GC() // for the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
