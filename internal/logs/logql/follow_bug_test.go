package logql_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"pail/internal/base/recent"
	"pail/internal/logs/logql"
	"pail/lab/known"
)

// The retry is flushed before the tail reads it, and the tail has forgotten the first copy.
func TestBugFollowerLeavesOutAFlushedRetryOfALineFromLongAgo(t *testing.T) {
	if known.Bug(t, "TAI-3") {
		return
	}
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
