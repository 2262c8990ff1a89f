package sched

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	waits, waitSeconds *prometheus.CounterVec
	refusals           *prometheus.CounterVec
	overruns           *prometheus.CounterVec
	lengthened         prometheus.Counter
	cpu                [priorities]prometheus.Counter
	forCore            [priorities]waitCounter
}

type waitCounter struct{ count, seconds prometheus.Counter }

func (c waitCounter) observe(d time.Duration) {
	c.count.Inc()
	c.seconds.Add(d.Seconds())
}

func newMetrics(s *Scheduler, registry prometheus.Registerer) metrics {
	factory := promauto.With(registry)
	counters := func(name, label, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	m := metrics{
		waits:       counters("pail_waits_total", "reason", "Times that work was made to wait."),
		waitSeconds: counters("pail_wait_seconds_total", "reason", "How long work was made to wait."),
		refusals:    counters("pail_refusals_total", "reason", "Requests refused because the node or the cluster was short of something."),
		overruns:    counters("pail_core_overruns_total", "class", "Times that a core was taken from work which had not given way in time."),
		lengthened:  factory.NewCounter(prometheus.CounterOpts{Name: "pail_long_reads_total", Help: "Reads and scans that became long ones."}),
	}
	cpu := counters("pail_core_seconds_total", "class", "How long each class of work has had cores.")
	for p := range priorities {
		m.cpu[p] = cpu.WithLabelValues(p.String())
		m.forCore[p] = m.wait("core_" + p.String())
	}
	// These begin at zero, so that a rate of them shows the first refusal.
	for _, reason := range []string{"overload", "replica_full", "memory", "room", "tail_full", "backlog", "connections"} {
		m.refusals.WithLabelValues(reason)
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "pail_capacity_cores", Help: "The cores that this node gets when it wants them all. One that gets too few for its share is given fewer shards.",
	}, s.Capacity)
	if registry != nil {
		registry.MustRegister(memoryCollector{s})
	}
	return m
}

func (m *metrics) wait(reason string) waitCounter {
	return waitCounter{m.waits.WithLabelValues(reason), m.waitSeconds.WithLabelValues(reason)}
}

// Waited counts a wait in pail_waits_total and pail_wait_seconds_total. reason is one of a few fixed words.
func (s *Scheduler) Waited(reason string, d time.Duration) {
	if s != nil {
		s.metrics.wait(reason).observe(d)
	}
}

// Refused counts a refusal in pail_refusals_total. reason is one of a few fixed words.
func (s *Scheduler) Refused(reason string) {
	if s != nil {
		s.metrics.refusals.WithLabelValues(reason).Inc()
	}
}

var (
	budgetDesc = prometheus.NewDesc("pail_memory_budget_bytes", "Memory that tails, work and caches share.", nil, nil)
	heldDesc   = prometheus.NewDesc("pail_memory_held_bytes", "The budget's memory that is in use, caches aside.", []string{"use"}, nil)
	cacheDesc  = prometheus.NewDesc("pail_memory_cache_limit_bytes", "The most that each cache may hold now.", nil, nil)
)

type memoryCollector struct{ s *Scheduler }

func (c memoryCollector) Describe(out chan<- *prometheus.Desc) {
	out <- budgetDesc
	out <- heldDesc
	out <- cacheDesc
}

func (c memoryCollector) Collect(out chan<- prometheus.Metric) {
	m := &c.s.memory
	c.s.mu.Lock()
	gauges := []prometheus.Metric{
		prometheus.MustNewConstMetric(budgetDesc, prometheus.GaugeValue, float64(m.limit)),
		prometheus.MustNewConstMetric(cacheDesc, prometheus.GaugeValue, float64(m.cacheSize)),
	}
	for use, held := range m.uses {
		gauges = append(gauges, prometheus.MustNewConstMetric(heldDesc, prometheus.GaugeValue, float64(*held), use))
	}
	c.s.mu.Unlock()
	for _, gauge := range gauges {
		out <- gauge
	}
}
