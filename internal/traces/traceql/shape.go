package traceql

// What the text of a metric says about its series.

// By returns the texts of the fields that it groups by. Each series begins with a label for each.
func (m *Metric) By() (texts []string) {
	for _, g := range m.by {
		texts = append(texts, g.label)
	}
	return texts
}

// Counts reports whether its series have a zero for a step without spans.
func (m *Metric) Counts() bool {
	return m.function == rate || m.function == countOverTime || m.IsHistogram() || m.Compares()
}

// Adds reports whether the value for two sets of spans is the sum of their values.
func (m *Metric) Adds() bool { return m.Counts() || m.function == sumOverTime }

// IsHistogram reports whether the last label of each series is the upper bound of a bucket.
func (m *Metric) IsHistogram() bool { return m.function == histogramOverTime }

// IsQuantile reports whether the last label of each series is a quantile.
func (m *Metric) IsQuantile() bool { return m.function == quantileOverTime }

// IsOfDurations reports whether the function's argument is a duration.
func (m *Metric) IsOfDurations() bool { return m.of.yields() == Duration }

// Selects reports whether a comparison, topk or bottomk follows the function.
func (m *Metric) Selects() bool { return len(m.then) > 0 }

// Ranks reports whether topk or bottomk does.
func (m *Metric) Ranks() bool { return m.ranks }
