package metrics

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/chunk"
	"pail/internal/metrics/query"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

const tenant = "default"

var hasher = signaltest.Hasher

// newAt returns the signal with a clock that stands at *now.
func newAt(now *int64) signal.Signal {
	return newMetrics(hasher, func() int64 { return *now })
}

func forever(string) int64 { return math.MinInt64 }

// cutsWithin divides the keys of some jobs into equal parts.
func cutsWithin(parts uint64, jobs ...string) (cuts keys.Cuts) {
	for _, job := range jobs {
		for part := range parts {
			cuts = append(cuts, hasher.Service(tenant, job).Lo+part<<32/parts)
		}
	}
	slices.Sort(cuts)
	return cuts
}

// leftOut lists the files of Prometheus's suite that test features which
// Prometheus keeps behind flags, and Pail does not have.
var leftOut = map[string]string{
	"name_label_dropping.test": "promql-delayed-name-removal",
	"start_timestamps.test":    "storing and using start timestamps",
}

// TestPromQLSuite runs Prometheus's own acceptance tests.
func TestPromQLSuite(t *testing.T) {
	files := suite(t)
	for name, layout := range map[string]suiteStore{
		"tail":   {},
		"cache":  {flush: true},
		"blocks": {flush: true, now: time.Now().UnixMilli()},
		"pieces": {cuts: cutsWithin(4, "", "api-server", "app-server")},
	} {
		for file, text := range files {
			t.Run(name+"/"+file, func(t *testing.T) {
				t.Parallel()
				promqltest.RunTestWithStorage(t, text, suiteEngine{}, func(testing.TB) storage.Storage {
					s := layout
					s.store = signaltest.New(newAt(&s.now), s.cuts)
					return &s
				})
			})
		}
	}
}

// nameInNote finds where the suite expects a metric's name in an annotation that
// has one only with promql-delayed-name-removal. The rest of it is still checked.
var nameInNote = regexp.MustCompile(`(?m)((?:classic and native histograms|malformed value of .*|NaN observations, .*|monotonicity \(see .*)) for metric name "[^"]*"`)

// hintFromBefore finds the evaluations that expect the first histogram of a
// range to be marked "no reset" because of a sample before the range, which
// Prometheus has in the same chunk and Pail does not read.
var hintFromBefore = regexp.MustCompile(`(?m)^eval instant at (5m (sum|avg)\(metric\)|3m (sum|avg)_over_time\(mixed\[3m]\)|` +
	`11m histogram_count\((sum|avg)_over_time\(mixed\[2m]\)\)|2m some_metric\[2m])\n(.+\n)+`)

// suite returns the files of Prometheus's suite, from its module.
func suite(t *testing.T) map[string]string {
	module, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/prometheus/prometheus").Output()
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(strings.TrimSpace(string(module)), "promql/promqltest/testdata/*.test"))
	require.NoError(t, err)
	require.Greater(t, len(paths), 20)
	files := map[string]string{}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		if name := filepath.Base(path); leftOut[name] == "" {
			files[name] = nameInNote.ReplaceAllString(hintFromBefore.ReplaceAllString(string(text), ""), "$1")
		}
	}
	return files
}

// suiteStore takes the suite's samples. Only suiteEngine reads it.
type suiteStore struct {
	storage.Storage
	cuts  keys.Cuts
	flush bool
	now   int64

	store   *signaltest.Store
	builder *chunk.Builder
}

func (s *suiteStore) Close() error { return nil }

func (s *suiteStore) AppenderV2(context.Context) storage.AppenderV2 {
	s.builder = chunk.NewBuilder(signal.Source{Tenant: tenant, Hasher: hasher})
	return s
}

func (s *suiteStore) Append(_ storage.SeriesRef, set labels.Labels, _, t int64, f float64, _ *histogram.Histogram, h *histogram.FloatHistogram, _ storage.AOptions) (storage.SeriesRef, error) {
	if s.builder.Series(set); h != nil {
		s.builder.Histogram(t, h.Copy())
	} else {
		s.builder.Float(t, f)
	}
	return 0, nil
}

func (s *suiteStore) Rollback() error { return nil }

func (s *suiteStore) Commit() error {
	w, err := s.builder.Finish()
	if err != nil || w.Rejected > 0 {
		return fmt.Errorf("load: %v %s", err, w.Reason)
	}
	if _, err := s.store.Commit(w); err != nil || !s.flush {
		return err
	}
	if err := s.store.Flush(context.Background()); err != nil {
		return err
	}
	s.store.Trim()
	return s.store.Merge(context.Background(), forever)
}

type suiteEngine struct{}

func (suiteEngine) NewInstantQuery(_ context.Context, s storage.Queryable, _ promql.QueryOpts, text string, at time.Time) (promql.Query, error) {
	statement, err := query.Parse(query.Instant(text, at))
	return suiteQuery{store: s.(*suiteStore).store, statement: statement}, errors.Unwrap(errors.Unwrap(err))
}

func (suiteEngine) NewRangeQuery(_ context.Context, s storage.Queryable, _ promql.QueryOpts, text string, start, end time.Time, step time.Duration) (promql.Query, error) {
	statement, err := query.Parse(query.Query{Text: text, Start: start.UnixMilli(), End: end.UnixMilli(), Step: step.Milliseconds()})
	return suiteQuery{store: s.(*suiteStore).store, statement: statement}, errors.Unwrap(errors.Unwrap(err))
}

type suiteQuery struct {
	promql.Query
	store     *signaltest.Store
	statement *query.Statement
}

func (suiteQuery) Close() {}

func (q suiteQuery) Exec(ctx context.Context) *promql.Result {
	result, err := clientOf(q.store, tenant).Evaluate(ctx, q.statement)
	out := &promql.Result{Value: result.Value, Err: err}
	for _, text := range result.Warnings {
		out.Warnings.Add(note{text, annotations.PromQLWarning})
	}
	for _, text := range result.Infos {
		out.Warnings.Add(note{text, annotations.PromQLInfo})
	}
	return out
}

func clientOf(s *signaltest.Store, tenant string) query.Client {
	return query.Client{Scanner: s.Scanner(tenant), Hasher: hasher, Tenant: tenant}
}

// note is an annotation that has been through a scan.
type note struct {
	text string
	kind error
}

func (n note) Error() string { return n.text }

func (n note) Unwrap() error { return n.kind }
