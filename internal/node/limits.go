package node

import (
	"context"
	"fmt"
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pail/internal/access/quota"
	"pail/internal/activity"
	"pail/internal/base/refusal"
	"pail/internal/metrics/chunk"
	"pail/internal/sched"
	"pail/internal/signal"
)

// refusalMeter counts what tenants' limits refuse. It names only tenants that an
// operator has given a limit, so no client can add to its series.
type refusalMeter struct {
	rows, series *prometheus.CounterVec
	// rateUsed counts the rows that were let in, in seconds of the rate limit.
	rateUsed *prometheus.CounterVec
	// alwaysNew counts the writes that are stored, but that their senders cannot retry safely.
	alwaysNew prometheus.Counter
}

func newRefusalMeter(registry prometheus.Registerer) refusalMeter {
	factory := promauto.With(registry)
	return refusalMeter{
		rows: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "pail_tenant_refused_rows_total", Help: "Rows refused for a tenant's limit. Senders retry those past the rate, and lose those past the series limit.",
		}, []string{"tenant", "limit"}),
		series: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "pail_tenant_refused_series_total", Help: "New series refused for a tenant's series limit, each once for every write that has it.",
		}, []string{"tenant"}),
		rateUsed: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "pail_tenant_rate_used_seconds_total", Help: "Rows let in, divided by the tenant's rate limit. Its rate, summed over nodes, is the share of that limit in use.",
		}, []string{"tenant"}),
		alwaysNew: factory.NewCounter(prometheus.CounterOpts{
			Name: "pail_untimed_writes_total", Help: "Writes of logs with neither a timestamp nor an Idempotency-Key. A retry of one counts again.",
		}),
	}
}

// activeSeries is activity.Book's Series.
func (n *Node) activeSeries() (all []activity.Series) {
	for tenant, active := range n.ledger.Active() {
		if limit := n.guard.Limits(tenant).Series; limit > 0 {
			all = append(all, activity.Series{Tenant: tenant, Active: active, Limit: limit})
		}
	}
	return all
}

// seriesGauges shows the series of the tenants whose count this node keeps.
type seriesGauges func() []activity.Series

var (
	activeSeriesGauge = prometheus.NewDesc("pail_tenant_series", "Active series of a tenant with a limit, on the node that counts them.", []string{"tenant"}, nil)
	seriesLimitGauge  = prometheus.NewDesc("pail_tenant_series_limit", "That tenant's limit.", []string{"tenant"}, nil)
)

func (seriesGauges) Describe(out chan<- *prometheus.Desc) {
	out <- activeSeriesGauge
	out <- seriesLimitGauge
}

func (g seriesGauges) Collect(out chan<- prometheus.Metric) {
	for _, s := range g() {
		out <- prometheus.MustNewConstMetric(activeSeriesGauge, prometheus.GaugeValue, float64(s.Active), s.Tenant)
		out <- prometheus.MustNewConstMetric(seriesLimitGauge, prometheus.GaugeValue, float64(s.Limit), s.Tenant)
	}
}

// Admit implements api.Backend. It costs a tenant without limits one map lookup.
func (n *Node) Admit(ctx context.Context, src signal.Source, w signal.Write) (_ signal.Write, err error) {
	if err := n.confirmDeletions(ctx, src.Standing, w); err != nil {
		return w, err
	}
	limits := n.guard.Limits(src.Tenant)
	req := quota.Request{Tenant: src.Tenant, MaxRate: limits.RowsPerSecond, MaxSeries: limits.Series, Rows: int64(w.Rows)}
	if limits.Series > 0 && w.Kind == signal.Metrics {
		req.LimitedSince = n.guard.LimitedSince(src.Tenant)
		req.Series, req.Runs, err = chunk.Wholes(w.Chunks)
	}
	if err != nil || len(w.Chunks) == 0 || req.MaxRate == 0 && len(req.Series) == 0 {
		return w, err
	}
	if err := n.catalog.Current().CheckBacklog(w.Kind, w.Chunks); err != nil {
		return w, err // Write would refuse it, so it is not charged
	}
	// The counters begin at zero, so that a rate of them shows the first refusal.
	overRate := n.refusals.rows.WithLabelValues(src.Tenant, "rate")
	overSeries := n.refusals.rows.WithLabelValues(src.Tenant, "series")
	newSeries := n.refusals.series.WithLabelValues(src.Tenant)
	rateUsed := n.refusals.rateUsed.WithLabelValues(src.Tenant)

	verdict, err := n.cluster.Keeper.Check(ctx, req)
	if refusal.Of(err) == refusal.OverRate {
		overRate.Add(float64(w.Rows))
	}
	if err != nil {
		return w, err
	}
	if req.MaxRate > 0 {
		rateUsed.Add(float64(max(w.Rows-len(verdict.Refused), 0)) / float64(req.MaxRate))
	}
	replicas, err := n.refusedReplicas(ctx, req, w, verdict.Refused)
	if err != nil || len(verdict.Refused)+len(replicas) == 0 {
		return w, err
	}
	w, dropped, err := chunk.Without(src, w, append(replicas, verdict.Refused...))
	if err != nil {
		return w, err
	}
	if rows := req.Rows - int64(w.Rows+len(verdict.Refused)); rows > 0 && req.MaxRate > 0 {
		sched.Pause(ctx)
		n.cluster.Keeper.GiveBack(ctx, verdict, src.Tenant, rows)
	}
	overSeries.Add(float64(dropped.Rows))
	newSeries.Add(float64(dropped.Series))
	reason := fmt.Sprintf("tenant %s is at its series limit of %d, so %d new series were refused, such as %s", src.Tenant, limits.Series, dropped.Series, dropped.First)
	if len(replicas) > 0 {
		reason += fmt.Sprintf("; its series may have %d values of a replica label on average, and a further value counts as a new series", replicasPerPlace)
	}
	w.Reject(dropped.Rejected, reason)
	return w, nil
}

// querySize is query.Reader's MaxBytes. The states of rules are no tenant's query, so not even the default limit holds for them.
func (n *Node) querySize(tenant string) int64 {
	if signal.HoldsStates(tenant) {
		return 0
	}
	return n.guard.Limits(tenant).QueryBytes
}

// replicasPerPlace is enough for a pair whose servers both get new names.
const replicasPerPlace = 4

// refusedReplicas bounds what replica labels add to the series that have a place. They have an account of their own.
func (n *Node) refusedReplicas(ctx context.Context, req quota.Request, w signal.Write, refused []uint64) ([]uint64, error) {
	if len(req.Series) == 0 {
		return nil, nil
	}
	ids, runs, err := chunk.ReplicaWholes(w.Chunks, refused)
	if err != nil || len(ids) == 0 {
		return nil, err
	}
	limit := replicasPerPlace * min(req.MaxSeries, math.MaxInt64/replicasPerPlace)
	verdict, err := n.cluster.Keeper.Check(ctx, quota.Request{Tenant: req.Tenant + quota.ReplicasSuffix, MaxSeries: limit, Series: ids, Runs: runs, LimitedSince: req.LimitedSince})
	return verdict.Refused, err
}
