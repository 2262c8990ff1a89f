package logs

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/logs/derive"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/pipeline"
	"pail/internal/sched/regex"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

// line is a row as the tests send it and expect it back.
type line struct {
	stream, metadata map[string]string
	time             int64
	text             string
}

func (l line) String() string {
	return fmt.Sprintf("%d %v %q %q", l.time, l.stream, l.text, l.metadata)
}

func sourceOf(tenant, key string, cuts keys.Cuts) signal.Source {
	return signal.Source{Tenant: tenant, IdempotencyKey: key, Hasher: signaltest.Hasher, Cuts: cuts}
}

func pushJSON(t require.TestingT, lines ...line) []byte {
	var streams []any
	for _, l := range lines {
		streams = append(streams, map[string]any{"stream": l.stream, "values": [][]any{{strconv.FormatInt(l.time, 10), l.text, l.metadata}}})
	}
	body, err := json.Marshal(map[string]any{"streams": streams})
	require.NoError(t, err)
	return body
}

func service(name string) map[string]string { return map[string]string{logql.ServiceLabel: name} }

// store is a signaltest.Store whose scans call use in place of logql.Answer.
type store struct {
	*signaltest.Store
	t   require.TestingT
	use func(context.Context, *source) error
}

type hookedSignal struct {
	logs
	store *store
}

type hookedTail struct {
	*tail
	store *store
}

func (s hookedSignal) NewTail(r keys.Range, blocks []signal.Block) signal.Tail {
	return hookedTail{s.logs.NewTail(r, blocks).(*tail), s.store}
}

func (t hookedTail) Scan(ctx context.Context, v signal.View, _ []byte) ([]byte, error) {
	return nil, t.store.use(ctx, &source{tail: t.tail, view: v})
}

func newStore(t require.TestingT, cuts keys.Cuts) *store {
	s := &store{t: t}
	s.Store = signaltest.New(hookedSignal{store: s}, cuts)
	return s
}

func (s *store) commit(w signal.Write, err error) signal.Ref {
	require.NoError(s.t, err)
	ref, err := s.Commit(w)
	require.NoError(s.t, err)
	return ref
}

func (s *store) push(key string, lines ...line) signal.Ref {
	return s.commit(DecodeLokiJSON(sourceOf("t", key, nil), pushJSON(s.t, lines...)))
}

func (s *store) flush() {
	require.NoError(s.t, s.Flush(context.Background()))
	s.Trim()
}

func (s *store) merge() {
	require.NoError(s.t, s.Merge(context.Background(), func(string) int64 { return math.MinInt64 }))
}

func (s *store) scan(tenant string, r keys.Range, use func(context.Context, *source) error) {
	s.use = use
	_, err := s.Scanner(tenant).Scan(context.Background(), r, nil)
	require.NoError(s.t, err)
}

func between(minTime, maxTime int64) *logql.Selection {
	sel := &logql.Selection{Lines: true, AllMetadata: true}
	sel.Window.Set(minTime, maxTime)
	return sel
}

func always() *logql.Selection { return between(math.MinInt64, math.MaxInt64) }

// read returns the rows that sel wants, in no order. It leaves out an unknown
// level, which most tests' rows have.
func (s *store) read(tenant string, sel *logql.Selection) (found []line) {
	var mu sync.Mutex
	s.scan(tenant, keys.All, func(ctx context.Context, src *source) error {
		some, err := readFrom(ctx, src, sel)
		mu.Lock()
		defer mu.Unlock()
		found = append(found, some...)
		return err
	})
	return wanted(found, sel)
}

func readFrom(ctx context.Context, src *source, sel *logql.Selection) (found []line, err error) {
	var mu sync.Mutex
	consume := func(_ context.Context, b *logql.Batch) error {
		mu.Lock()
		defer mu.Unlock()
		for i, time := range b.Times {
			l := line{stream: b.Stream.Map(), time: time, metadata: map[string]string{}}
			if sel.Lines {
				l.text = string(b.Lines[i])
			}
			for _, p := range slices.Concat(b.Shared, b.Metadata(i)) {
				l.metadata[string(p.Name)] = string(p.Value)
			}
			if l.metadata[derive.LevelName] == derive.Unknown.String() {
				delete(l.metadata, derive.LevelName)
			}
			delete(l.metadata, pipeline.PlaceName)
			delete(l.metadata, pipeline.DelayName)
			found = append(found, l)
		}
		return nil
	}
	err = src.settle(func() error {
		found = nil
		return src.Scan(ctx, sel, func() logql.Consumer { return consume })
	})
	return found, err
}

// wanted is what a selection means: it filters lines, and leaves out of each what is not needed.
func wanted(lines []line, sel *logql.Selection) (kept []line) {
	for _, l := range lines {
		lacks := func(s string) bool { return !strings.Contains(l.text, s) }
		differs := func(e labels.Label) bool { return l.stream[e.Name] != e.Value && l.metadata[e.Name] != e.Value }
		if !selects(sel, labels.FromMap(l.stream)) || !sel.Window.Overlaps(l.time, l.time) ||
			slices.ContainsFunc(sel.Contains, lacks) || slices.ContainsFunc(sel.Equals, differs) {
			continue
		}
		if !sel.Lines {
			l.text = ""
		}
		l.metadata = maps.Clone(l.metadata)
		maps.DeleteFunc(l.metadata, func(name, _ string) bool { return !sel.Needs(name) })
		kept = append(kept, l)
	}
	return kept
}

func requireLines(t require.TestingT, want, got []line) {
	texts := func(lines []line) (out []string) {
		for _, l := range lines {
			out = append(out, l.String())
		}
		slices.Sort(out)
		return out
	}
	require.Equal(t, texts(want), texts(got))
}

// requireEverywhere checks a selection against the tail, then blocks, then one merged block.
func (s *store) requireEverywhere(sel *logql.Selection, want ...line) {
	for _, step := range []func(){func() {}, s.flush, s.merge} {
		step()
		requireLines(s.t, want, s.read("t", sel))
	}
}

func matcher(kind labels.MatchType, name, value string) *regex.Matcher {
	m, err := new(regex.Budget).Matcher(kind, name, value)
	if err != nil {
		panic(err)
	}
	return m
}

// selects uses Prometheus's matchers, so as to share no code with the scan.
func selects(sel *logql.Selection, stream labels.Labels) bool {
	return !slices.ContainsFunc(sel.Matchers, func(m *regex.Matcher) bool {
		return !labels.MustNewMatcher(m.Type, m.Name, m.Value).Matches(stream.Get(m.Name))
	})
}
