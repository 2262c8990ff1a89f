package bench

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"pail/lab/fleet"
)

// Demo sends a fleet to one node, unchecked and untimed: first its recent past,
// as fast as the node takes it, and then in real time.
type Demo struct {
	URL                string
	Scale              float64
	Backfill, Duration time.Duration
	Rules              bool // whether to load some once the past is sent
	Progress           io.Writer
}

// Run sends until the duration has passed or the context ends.
func (d Demo) Run(ctx context.Context) error {
	now := time.Now()
	f := fleet.New(fleet.Config{Scale: d.Scale, Seed: rand.Uint64(), Start: now.Add(-d.Backfill), LinkErrors: true})
	_, _ = fmt.Fprintf(d.Progress, "sending %d services on %d hosts to %s: the last %s, then live for %s\n", f.Services(), f.Hosts(), d.URL, d.Backfill, d.Duration)
	var m meters
	c, node := newClient("", &m), newPool([]string{d.URL})
	group, sending := errgroup.WithContext(ctx)
	group.SetLimit(128)
	for second := 0; second < int((d.Backfill+d.Duration)/time.Second) && sending.Err() == nil; second++ {
		if d.Rules && second == int(d.Backfill/time.Second) {
			group.Go(func() error { return d.loadRules(sending, c) })
		}
		for i := range f.Hosts() * len(fleet.Signals) {
			w := fleet.Write{Signal: fleet.Signals[i/f.Hosts()], Host: i % f.Hosts(), Second: second}
			group.Go(func() error {
				sleepUntil(sending, f.Due(w))
				q := request{path: w.Signal.Path(), header: w.Signal.Header(), body: f.Request(w).Body, due: time.Now()}
				if r, ok := c.do(sending, node, q); !ok {
					return fmt.Errorf("%s%s took no write (last status %d %s): is a node running there?", d.URL, q.path, r.status, r.body)
				}
				return nil
			})
		}
	}
	if err := group.Wait(); !errors.Is(ctx.Err(), context.Canceled) {
		return err
	}
	return nil
}

//go:embed demo_rules.yaml
var demoRules string

func (d Demo) loadRules(ctx context.Context, c *client) error {
	put, err := http.NewRequestWithContext(ctx, http.MethodPut, d.URL+"/api/v1/rules/files/demo", strings.NewReader(demoRules))
	if err != nil {
		return err
	}
	reply, err := c.http.Do(put)
	if err != nil {
		return fmt.Errorf("load the demo's rules: %w", err)
	}
	defer func() { _ = reply.Body.Close() }()
	if reason, _ := io.ReadAll(reply.Body); reply.StatusCode != http.StatusOK {
		return fmt.Errorf("load the demo's rules: %s: %s", reply.Status, reason)
	}
	return nil
}
