package query

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/metrics/series"
)

// familySuffixes end the names of series whose metadata may be sent under the name without them.
var familySuffixes = []string{"", "_total", "_bucket", "_sum", "_count", "_created", "_info", "_gsum", "_gcount"}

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
func (c Client) narrowedMetadata(ctx context.Context, m Match) (shown []labels.Labels, err error) {
	described, err := labelSets(c.list(ctx, m, series.Metadata, listSeries, ""))
	if err != nil || len(described) == 0 {
		return nil, err
	}
	families, err := c.listed(ctx, Match{MinTime: m.MinTime, MaxTime: m.MaxTime}, series.Samples, listFamilies, "")
	for _, set := range described {
		isSeen := func(suffix string) bool {
			_, seen := families[string(series.AppendFamily(nil, set.Get(model.MetricNameLabel)+suffix, set.Get(model.JobLabel)))]
			return seen
		}
		if slices.ContainsFunc(familySuffixes, isSeen) {
			shown = append(shown, labels.NewBuilder(set).Del(model.JobLabel).Labels())
		}
	}
	return distinct(shown), err
}

func distinct(sets []labels.Labels) []labels.Labels {
	slices.SortFunc(sets, labels.Compare)
	return slices.CompactFunc(sets, labels.Equal)
}
