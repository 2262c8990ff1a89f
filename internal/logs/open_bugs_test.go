package logs

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/syntax"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/lab/known"
)

func TestBugARetryWithNeitherTimesNorAKeyCountsOnce(t *testing.T) {
	if known.Bug(t, "K10", `expected: \[\]string\{"paid"\} actual : \[\]string\{"paid", "paid"\}`) {
		return
	}
	s := newQueried(t)
	for range 2 {
		s.push("", line{service("s"), nil, 0, "paid"})
	}
	require.Equal(t, []string{"paid"}, s.search(ofS))
}

func TestBugLinesOfWholeMillisecondsThatAreSentAgainCountOnce(t *testing.T) {
	if known.Bug(t, "K11", `expected: \[\]string\{"one", "two"\} actual : \[\]string\{"one", "one", "two"\}`) {
		return
	}
	s, file := newQueried(t), []line{{service("s"), nil, epoch, "one"}, {service("s"), nil, epoch + 1e6, "two"}}
	s.push("", file[:1]...)
	s.push("", file...)
	require.Equal(t, []string{"one", "two"}, s.search(ofS))
}

func TestBugARealRepeatInAnotherPushIsKept(t *testing.T) {
	if known.Bug(t, "W1", `expected: 2 actual : 1`) {
		return
	}
	s, paid := newQueried(t), line{service("s"), nil, epoch + 1, "paid"}
	s.push("", paid, line{service("s"), nil, epoch + 5, "first"})
	s.push("", paid, line{service("s"), nil, epoch + 6, "second"})
	require.Equal(t, 2, s.count(ofS+` |= "paid"`))
}

func TestBugARetryThatAnOlderBuildReadDifferentlyCountsOnce(t *testing.T) {
	if known.Bug(t, "K17", `should have 1 item\(s\), but has 2`) {
		return
	}
	export := plog.NewLogs()
	resource := export.ResourceLogs().AppendEmpty()
	require.NoError(t, resource.Resource().Attributes().FromRaw(map[string]any{"service.name": "s", "pail.labels": "zone", "zone": "a"}))
	resource.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty().SetTimestamp(pcommon.Timestamp(epoch))
	pair := func(pairs []byte, name, value string) []byte {
		return group.AppendPair(pairs, []byte(name), []byte(value))
	}

	s := newStore(t, nil)
	s.commit(group.Build(sourceOf("t", "", nil), func(b *group.Builder) error { // as format 2 did, which knew no pail.labels
		require.NoError(t, b.Begin(pair(nil, "service_name", "s"), pair(pair(nil, "pail_labels", "zone"), "zone", "a")))
		return b.Add(&group.Row{Time: uint64(epoch), Pairs: pair(nil, "detected_level", "unknown")})
	}))
	s.commit(DecodeOTLP(sourceOf("t", "", nil), marshal(t, export)))
	require.Len(t, s.read("t", always()), 1)
}

func TestBugLinesOfOneTimeKeepTheirOrderThoughIngestersClocksDiffer(t *testing.T) {
	if known.Bug(t, "K21", `expected: \[\]string\{"first", "second"\} actual : \[\]string\{"second", "first"\}`) {
		return
	}
	s := newQueried(t)
	s.push("", line{service("s"), nil, epoch, "first"})
	s.arrival = s.arrival.Add(-time.Second)
	s.push("", line{service("s"), nil, epoch, "second"})
	require.Equal(t, []string{"first", "second"}, s.search(ofS))
}

func TestBugAResumedTailLeavesOutTheRetryOfALineThatHasExpired(t *testing.T) {
	if known.Bug(t, "TAI-6", `Should be empty, but was \[paid\]`) {
		return
	}
	s, sent := newQueried(t), line{service("s"), nil, epoch, "paid"}
	query := s.parse(ofS).(*syntax.LogQuery)
	s.push("", sent)
	follower := logql.Follow(query, 0, 100)
	require.Len(t, s.poll(follower), 1)
	s.flush()
	require.NoError(t, s.Merge(t.Context(), func(string) int64 { return math.MaxInt64 }))
	s.push("", sent)
	require.Empty(t, s.poll(logql.Resume(query, follower.Cursor())))
}

func TestBugAnIPFilterFindsAnIPv6AddressWhoseNeighboursCouldBePartOfIt(t *testing.T) {
	if known.Bug(t, "LOG-15", `"\[\]" should have 2 item\(s\), but has 0`) {
		return
	}
	s := newQueried(t)
	s.push("", line{service("s"), nil, epoch, "to 2001:db8::1:80"}, line{service("s"), nil, epoch, "add:2001:db8::1"})
	require.Len(t, s.search(ofS+` |= ip("2001:db8::1")`), 2)
}

func TestBugAStackTraceWithEqualFramesKeepsItsOrderWhenItIsSentAgain(t *testing.T) {
	if known.Bug(t, "shippers-9", `actual : \[\]string\{"first", "recurse", "middle", "last"`) {
		return
	}
	s, texts := newQueried(t), []string{"first", "recurse", "middle", "recurse", "last"}
	var file []line
	for _, text := range texts {
		file = append(file, line{service("s"), nil, epoch + 1, text})
	}
	for _, batch := range [][]line{file[:2], file[2:], file} {
		s.push("", batch...)
	}
	require.Equal(t, texts, s.search(ofS))
}

// purging is a signal whose merge purges its first input, as a node would.
type purging struct {
	logs
	selector string
}

func (p purging) Merge(ctx context.Context, inputs []signal.Block, _ func(string) int64, out signal.BlockSink) error {
	deletion := signal.Deletion{Tenant: "t", Kind: signal.Logs, End: math.MaxInt64, Selectors: []string{p.selector}}
	rewritten, err := p.PurgeWithCopies(ctx, inputs[0], inputs[1:], []signal.Deletion{deletion}, out)
	for i, b := range inputs[1:] {
		if sink := out.(*signaltest.Sink); !slices.Contains(rewritten, i) {
			sink.Blocks = append(sink.Blocks, b)
		}
	}
	return err
}

// withTwoCopies has a line with some metadata in a block, and its copy without that in the tail. Its merge deletes by that metadata.
func withTwoCopies(t *testing.T, name string) *queried {
	s, poorer := newQueried(t), []line{{service("s"), nil, epoch, "private"}}
	s.Store = signaltest.New(purging{selector: ofS + " | " + name + `="error"`}, nil)
	s.pushVariant("a key", poorer, []line{{service("s"), map[string]string{name: "error"}, epoch, "private"}})
	s.flush()
	s.pushVariant("a key", poorer, poorer)
	return s
}

func TestBugALineThatIsDeletedByItsLevelLeavesItsOtherCopyToo(t *testing.T) {
	if known.Bug(t, "copies-4", `Should be empty, but was \[private\]`) {
		return
	}
	s := withTwoCopies(t, "detected_level")
	s.flush()
	s.merge()
	require.Empty(t, s.search(ofS))
}
