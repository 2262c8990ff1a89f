package logs

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/columns"
	"pail/internal/logs/logql"
	"pail/internal/sched/regex"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

// busyWrites is how many writes fill two row groups.
const busyWrites = 66

// busyWrite returns write n of a busy service, a second after the one before. One in twenty is late.
// Its pod and the names of its metadata change from flush to flush.
func busyWrite(n int) (lines []line) {
	stream := map[string]string{"service_name": "busy", "k8s_pod_name": fmt.Sprint("pod", n/busyWrites+n%2)}
	at := epoch + int64(n)*int64(time.Second)
	if n%20 == 19 {
		at -= int64(75 * time.Second)
	}
	for i := range 500 {
		metadata := map[string]string{fmt.Sprint("name", n/busyWrites): fmt.Sprint(i % 3)}
		lines = append(lines, line{stream, metadata, at + int64(i), fmt.Sprintf("request %012d done", n*1000+i)})
	}
	return append(lines, line{service("quiet"), map[string]string{}, at, "still here"})
}

// storedLines returns the line column of each row group of some blocks.
func storedLines(t *testing.T, blocks []signal.Block) map[string]bool {
	const lineColumn = 5
	stored := map[string]bool{}
	for _, b := range blocks {
		f, err := columns.Open(t.Context(), b, nil)
		require.NoError(t, err)
		for _, g := range f.Groups {
			span := g.Span(lineColumn, lineColumn+1)
			stored[string(b.(*signaltest.Block).Data[span.Offset:][:span.Length])] = true
		}
	}
	return stored
}

func (s *store) requireOneBlockOf(t *testing.T, want []line) {
	require.Len(t, s.Blocks(), 1)
	b := s.Blocks()[0].(*signaltest.Block)
	found, err := New().Verify(t.Context(), b)
	require.NoError(t, err)
	require.Equal(t, b.Contents(), found)
	require.EqualValues(t, len(want), found.Rows, "a block holds each group once")
	requireLines(t, wanted(want, always()), s.read("t", always()))

	needle := always()
	needle.Contains = []string{fmt.Sprintf("%012d done", 100_007)}
	onePod := always()
	onePod.Matchers = []*regex.Matcher{matcher(labels.MatchEqual, "k8s_pod_name", "pod2")}
	onePod.Equals = []labels.Label{{Name: "name1", Value: "2"}}
	for _, sel := range []*logql.Selection{needle, onePod} {
		require.NotEmpty(t, wanted(want, sel))
		requireLines(t, wanted(want, sel), s.read("t", sel))
	}

	type row struct {
		Line string `parquet:"line"`
	}
	rows, err := parquet.Read[row](bytes.NewReader(b.Data), b.Size())
	require.NoError(t, err)
	require.Len(t, rows, len(want))
}

func TestAMergeCopiesFullRowGroupsAndStillDropsRepeats(t *testing.T) {
	s := newStore(t, nil)
	var sent []line
	for flush := range 3 {
		for n := flush * busyWrites; n < (flush+1)*busyWrites; n++ {
			s.push("", busyWrite(n)...)
			sent = append(sent, busyWrite(n)...)
		}
		if flush == 1 { // a retry in one full row group of a write in another
			s.push("", busyWrite(40)...)
		}
		s.flush()
		if flush == 0 {
			continue
		}
		s.push("", busyWrite(3)...) // and one in a small row group
		s.flush()
		before := storedLines(t, s.Blocks())
		s.merge()
		s.requireOneBlockOf(t, sent)
		copied := 0
		for stored := range storedLines(t, s.Blocks()) {
			if before[stored] {
				copied++
			}
		}
		require.GreaterOrEqual(t, copied, flush+1)
	}

	horizon := epoch + int64(80*time.Second) + 250
	require.NoError(t, s.Merge(t.Context(), func(string) int64 { return horizon / 1e6 }))
	s.requireOneBlockOf(t, wanted(sent, between(horizon/1e6*1e6, math.MaxInt64)))
	s.scan("t", keys.All, func(ctx context.Context, src *source) error {
		return src.Streams(ctx, always(), func(l labels.Labels) error {
			require.NotEqual(t, "pod0", l.Get("k8s_pod_name"), "all its lines have expired")
			return nil
		})
	})
}

func TestASearchRemembersItsFewHitsAndStillCountsARetryOnce(t *testing.T) {
	s := newStore(t, nil)
	var sent []line
	for n := range 4 * busyWrites {
		s.push("", busyWrite(n)...)
		sent = append(sent, busyWrite(n)...)
	}
	s.flush()
	b := s.Blocks()[0].(*signaltest.Block)
	search := func(sel *logql.Selection, text string) (read int64) {
		sel.Contains = []string{text}
		b.BytesRead.Store(0)
		requireLines(t, wanted(sent, sel), s.read("t", sel))
		return b.BytesRead.Load()
	}
	const text = "9007 d"
	require.Positive(t, search(between(epoch+int64(100*time.Second), math.MaxInt64), text))
	require.Positive(t, search(always(), text), "the older row groups")
	require.Zero(t, search(always(), text))
	require.Zero(t, search(between(0, epoch+int64(50*time.Second)), text), "another window")
	require.Positive(t, search(always(), "9008 d"), "another text")

	onePod := always()
	onePod.Matchers = []*regex.Matcher{matcher(labels.MatchEqual, "k8s_pod_name", "pod2")}
	search(onePod, "9006 d")
	search(always(), "9006 d")
	noMetadata := always()
	noMetadata.AllMetadata = false
	search(noMetadata, "9009 d")
	search(always(), "9009 d")

	s.push("", busyWrite(9)...)
	require.Zero(t, search(always(), text), "a retry in the tail")
	s.flush()
	search(always(), text)
	require.Zero(t, search(always(), text), "a retry in another block")
}
