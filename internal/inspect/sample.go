package inspect

import (
	"context"
	"sync"
	"time"

	"pail/internal/base/round"
	"pail/internal/cluster"
	"pail/internal/cluster/calls"
	"pail/internal/cluster/peer"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

const meterTimeout = 2 * time.Second

// Meter asks a node for its vitals.
type Meter func(context.Context, catalog.Member) (*calls.Vitals, error)

// NewMeter returns a Meter that asks nodes as they ask each other, with the
// store's secret. So it needs no credential or certificate. It works until life ends.
func NewMeter(life context.Context, client *bucket.Client) (Meter, error) {
	cat, err := catalog.Open(life, client)
	if err != nil {
		return nil, err
	}
	return meterOf(life, cat)
}

func meterOf(life context.Context, cat *catalog.Catalog) (Meter, error) {
	transport, err := peer.Dial(life, cat.Secret)
	return func(ctx context.Context, m catalog.Member) (*calls.Vitals, error) {
		return cluster.VitalsOf(ctx, transport, m)
	}, err
}

// sample is what is known at one moment of the store and its nodes.
type sample struct {
	cp     *catalog.Checkpoint
	roster *catalog.Roster
	at     time.Time
	vitals map[catalog.Member]*calls.Vitals // of the members that answered
}

func takeSample(ctx context.Context, cat *catalog.Catalog, meter Meter) sample {
	s := sample{cat.Current(), cat.Roster(), time.Now(), map[catalog.Member]*calls.Vitals{}}
	if meter == nil {
		return s
	}
	ctx, cancel := context.WithTimeout(ctx, meterTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking round.Group
	for _, m := range s.roster.Members {
		asking.Go(func() error {
			vitals, err := meter(ctx, m)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			s.vitals[m] = vitals
			return nil
		})
	}
	_ = asking.Wait() // the bill says so if a node is missing
	return s
}

// window is some samples, oldest first.
type window []sample

func (w window) last() sample { return w[len(w)-1] }

func (w window) length() time.Duration { return w.last().at.Sub(w[0].at) }

// growth is a node's earliest answer in a window, and its answer to the last sample.
type growth struct {
	then, now *calls.Vitals
	over      time.Duration // 0 if it has answered only once
}

// growthOf returns the zero growth for a member that did not answer the last time.
func (w window) growthOf(m catalog.Member) growth {
	now := w.last().vitals[m]
	for _, s := range w {
		if then := s.vitals[m]; then != nil && now != nil {
			return growth{then, now, w.last().at.Sub(s.at)}
		}
	}
	return growth{}
}

// rate returns by how much a count grew in a second.
func (g growth) rate(count func(*calls.Vitals) int64) float64 {
	if g.over <= 0 {
		return 0
	}
	return float64(count(g.now)-count(g.then)) / g.over.Seconds()
}
