package history

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/timestamp"
)

// Pail gives the series of an OTLP sender without a service.instance.id a hash of its resource: as the instance
// or, if they have one of their own, as otel_resource_id. Other systems store the same samples without it.
// Pail's series is then the twin of the source's, and the two must not both be in an answer.

const (
	resourceLabel = "otel_resource_id"
	// lookback is how long a sample is in answers, in milliseconds.
	lookback = 5 * 60 * 1000
)

var hashed = [...]*labels.Matcher{matching(model.InstanceLabel, "[0-9a-f]{16}"), matching(resourceLabel, "[0-9a-f]{16}")}

// Read asks Pail's Prometheus API, and returns the reply's body.
// It sees the import's own writes, and all that was acknowledged before the import began.
type Read func(ctx context.Context, path string, params url.Values) ([]byte, error)

// twins is what Pail has of those of one series.
type twins struct {
	// times has, in order, those of their samples in the finder's span.
	times []int64
	// earlier says that they have samples before that.
	earlier bool
}

// twinFinder looks for twins in a span of time, and before it. It asks least if it gets the series of a name together.
type twinFinder struct {
	read     Read
	from, to int64
	names    []string // that have twins, sorted

	name            string
	within, earlier byOrigin // the twins with that name
}

// byOrigin has twins by their labels in the source.
type byOrigin map[string][]labels.Labels

func findTwins(ctx context.Context, read Read, from, to int64) (*twinFinder, error) {
	f := &twinFinder{read: read, from: from - lookback, to: to + lookback}
	err := f.list(ctx, "label/__name__/values", anyName, url.Values{"end": {stamp(f.to)}}, &f.names)
	slices.Sort(f.names)
	return f, err
}

// of returns the twins of a series of the source.
func (f *twinFinder) of(ctx context.Context, series labels.Labels) (twins, error) {
	name := series.Get(model.MetricNameLabel)
	if _, found := slices.BinarySearch(f.names, name); !found {
		return twins{}, nil
	}
	if err := f.turnTo(ctx, name); err != nil {
		return twins{}, err
	}
	found := twins{earlier: len(f.earlier[series.String()]) > 0}
	for _, t := range f.within[series.String()] {
		times, err := f.times(ctx, t)
		if err != nil {
			return twins{}, err
		}
		found.times = append(found.times, times...)
	}
	slices.Sort(found.times)
	return found, nil
}

func (f *twinFinder) turnTo(ctx context.Context, name string) (err error) {
	if name == f.name {
		return nil
	}
	if f.within, err = f.named(ctx, name, url.Values{"start": {stamp(f.from)}, "end": {stamp(f.to)}}); err != nil {
		return err
	}
	if f.earlier, err = f.named(ctx, name, url.Values{"end": {stamp(f.from)}}); err != nil {
		return err
	}
	f.name = name
	return nil
}

// named returns the twins with a name that have samples in a span.
func (f *twinFinder) named(ctx context.Context, name string, span url.Values) (byOrigin, error) {
	var listed []labels.Labels
	if err := f.list(ctx, "series", labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, name), span, &listed); err != nil {
		return nil, err
	}
	found := byOrigin{}
	for _, series := range listed {
		series = asStored(series)
		hash := model.InstanceLabel
		if series.Has(resourceLabel) {
			hash = resourceLabel
		}
		origin := labels.NewBuilder(series).Del(hash).Labels().String()
		found[origin] = append(found[origin], series)
	}
	return found, nil
}

// asStored takes off the labels by which an answer tells senders apart that collide.
func asStored(series labels.Labels) labels.Labels {
	return labels.NewBuilder(series).Del("otel_scope_name", "otel_sender_id").Labels()
}

func (f *twinFinder) times(ctx context.Context, series labels.Labels) (times []int64, err error) {
	var matchers []string
	series.Range(func(l labels.Label) { matchers = append(matchers, fmt.Sprintf("%q=%q", l.Name, l.Value)) })
	query := fmt.Sprintf("{%s}[%dms]", strings.Join(matchers, ","), f.to-f.from)
	var answer struct {
		Result []struct {
			Metric     labels.Labels
			Values     []model.SamplePair
			Histograms []model.SampleHistogramPair
		}
	}
	err = f.ask(ctx, "query", url.Values{"query": {query}, "time": {stamp(f.to)}}, &answer)
	for _, found := range answer.Result {
		if !labels.Equal(asStored(found.Metric), series) {
			continue
		}
		for _, p := range found.Values {
			times = append(times, int64(p.Timestamp))
		}
		for _, p := range found.Histograms {
			times = append(times, int64(p.Timestamp))
		}
	}
	return times, err
}

func (f *twinFinder) list(ctx context.Context, path string, name *labels.Matcher, params url.Values, data any) error {
	for _, hash := range hashed {
		params.Add("match[]", fmt.Sprintf("{%s,%s}", name, hash))
	}
	return f.ask(ctx, path, params, data)
}

func (f *twinFinder) ask(ctx context.Context, path string, params url.Values, data any) error {
	body, err := f.read(ctx, "/api/v1/"+path, params)
	if err == nil {
		err = json.Unmarshal(body, &struct{ Data any }{data})
	}
	if err != nil {
		return fmt.Errorf("ask Pail what OTLP senders have written: %w", err)
	}
	return nil
}

func stamp(at int64) string { return timestamp.Time(at).Format(time.RFC3339Nano) }
