package health

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type meter struct {
	pings   prometheus.Counter
	changes [Dead + 1]prometheus.Counter
	hedges  *prometheus.CounterVec
	retries *prometheus.CounterVec
	denied  *prometheus.CounterVec
}

func newMeter(d *Detector, r prometheus.Registerer) meter {
	metrics := promauto.With(r)
	var m meter
	m.pings = metrics.NewCounter(prometheus.CounterOpts{
		Name: "pail_peer_pings_total", Help: "Pings that this node sent because a call had failed or was waiting in silence.",
	})
	m.hedges = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "pail_hedges_total", Help: "Calls that went to another peer too, because the last was late or suspect.",
	}, []string{"call", "reason"})
	m.retries = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "pail_retries_total", Help: "Calls that went to another peer because the last had failed.",
	}, []string{"call"})
	m.denied = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "pail_hedges_denied_total", Help: "Hedges and retries that were not made because their destination's budget was spent.",
	}, []string{"call"})
	for state := range Dead + 1 {
		labels := prometheus.Labels{"state": state.String()}
		m.changes[state] = metrics.NewCounter(prometheus.CounterOpts{
			Name: "pail_peer_state_changes_total", Help: "Times that a peer came to be in a state, as this node sees it.", ConstLabels: labels,
		})
		metrics.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "pail_peers", Help: "Peers that this node has called, by their state.", ConstLabels: labels,
		}, func() float64 { return float64(d.count(state)) })
	}
	return m
}

func (d *Detector) count(state State) (n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, p := range d.peers {
		if p.state == state && p.Node != d.self {
			n++
		}
	}
	return n
}
