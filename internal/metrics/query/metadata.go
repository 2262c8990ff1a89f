package query

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/metrics/chunk"
	"pail/internal/metrics/series"
)

// familySuffixes end the names of the series of each type, whose metadata may be sent under the name without them.
var familySuffixes = map[model.MetricType][]string{
	model.MetricTypeCounter:        {"_total", "_created"},
	model.MetricTypeHistogram:      {"_bucket", "_sum", "_count", "_created"},
	model.MetricTypeGaugeHistogram: {"_bucket", "_sum", "_count", "_gsum", "_gcount"},
	model.MetricTypeSummary:        {"_sum", "_count", "_created"},
	model.MetricTypeUnknown:        {"_bucket"}, // as a histogram of OTLP deltas is described
	model.MetricTypeInfo:           {"_info"},
}

// Metadata returns, in order, each distinct description of matching metrics: a
// name with the labels that package chunk gives to metadata.
func (c Client) Metadata(ctx context.Context, m Match) ([]labels.Labels, error) {
	if len(c.Only) == 0 {
		return labelSets(c.list(ctx, m, series.Metadata, listMetadata, ""))
	}
	f, ok := c.federation()
	if !ok {
		return c.narrowedMetadata(ctx, m)
	}
	found, err := gather(ctx, f, func(ctx context.Context, member Client) ([]labels.Labels, error) {
		if c.Only[member.Tenant] == nil {
			return member.Metadata(ctx, m)
		}
		return member.narrowedMetadata(ctx, m)
	})
	return distinct(found), err
}

// narrowedMetadata describes only the metrics of which the reader can see a series. A description that names a job needs one in that job.
func (c Client) narrowedMetadata(ctx context.Context, m Match) ([]labels.Labels, error) {
	described, err := labelSets(c.list(ctx, m, series.Metadata, listSeries, ""))
	if err != nil || len(described) == 0 {
		return nil, err
	}
	families, err := c.listed(ctx, Match{MinTime: m.MinTime, MaxTime: m.MaxTime}, series.Samples, listFamilies, "")
	return describing(described, families), err
}

// describing returns, without their jobs, those descriptions that are of some families.
func describing(described []labels.Labels, families map[string]struct{}) (shown []labels.Labels) {
	for _, set := range described {
		isSeen := func(suffix string) bool {
			_, seen := families[string(series.AppendFamily(nil, set.Get(model.MetricNameLabel)+suffix, set.Get(model.JobLabel)))]
			return seen
		}
		if isSeen("") || slices.ContainsFunc(familySuffixes[model.MetricType(set.Get(chunk.TypeLabel))], isSeen) {
			shown = append(shown, labels.NewBuilder(set).Del(model.JobLabel).Labels())
		}
	}
	return distinct(shown)
}

func distinct(sets []labels.Labels) []labels.Labels {
	slices.SortFunc(sets, labels.Compare)
	return slices.CompactFunc(sets, labels.Equal)
}
