package check

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"pail/lab/launch"
)

const (
	alertGroups   = 8
	alertInterval = time.Second
	// alertFor is the `for` of the rules in odd groups.
	alertFor  = 2 * time.Second
	tripEvery = 200 * time.Millisecond
	// settleWithin allows for recovery, and for an end that is held back for a minute.
	settleWithin = recoverWithin + time.Minute
)

// Shape is how a Trip's series moves.
type Shape string

// The shapes.
const (
	Held  Shape = "held"  // high for long enough after its acknowledgement that it must fire
	Blip  Shape = "blip"  // high for one interval and sent late, so that it races the evaluation
	Quiet Shape = "quiet" // never high
)

// Trip is one series that an alerting rule watches. Its ID is its place in the History.
type Trip struct {
	ID    int
	Shape Shape
	// High is from the stamp of its first sample to that of its last, which is low.
	High Span
	// Acknowledged is when the first sample was, and Cleared when the last was. Zero is never.
	Acknowledged, Cleared time.Duration
	// Shown says that ALERTS had it as firing in the end.
	Shown bool
}

// wait returns the `for` of the rule that watches the trip.
func (t Trip) wait() time.Duration { return time.Duration(t.ID%alertGroups%2) * alertFor }

// Notification is one alert as Alertmanager would have received it.
type Notification struct {
	Trip                 int
	At, StartsAt, EndsAt time.Duration
	Firing               bool
	// Doubt is why Pail says that it may be false, or a repeat.
	Doubt string `json:",omitempty"`
}

// groupText has a rule that can never be evaluated, one that trips set off, and one that records each evaluation's time.
const groupText = `
- name: %[4]s
  interval: %[2]s
  rules:
  - {alert: ` + brokenRule + `, expr: 'vector(1) or label_replace(vector(1), "a", "b", "", "")', labels: {a: same}}
  - {alert: ` + trippedRule + `, expr: wire_%[1]d > 0, for: %[3]s}
  - {record: ticks, expr: vector(time()), labels: {job: "%[1]d"}}`

const (
	rulesInGroup = 3
	brokenRule   = "Broken"
	trippedRule  = "Tripped"
)

func groupName(g int) string { return fmt.Sprint("g", g) }

func loadRules(ctx context.Context, cluster *launch.Cluster, dir string) error {
	text := "groups:"
	for g := range alertGroups {
		text += fmt.Sprintf(groupText, g, alertInterval, Trip{ID: g}.wait(), groupName(g))
	}
	path := filepath.Join(dir, "rules.yaml")
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		return err
	}
	return cluster.RunPail(ctx, "rules", "load", "--bucket", cluster.BucketURL(), path)
}

// receive stands in for an Alertmanager that never restarts.
func (c *Client) receive(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodGet {
		_ = json.NewEncoder(w).Encode(map[string]time.Time{"uptime": c.history.Began}) // its sender was killed
		return
	}
	var alerts []struct {
		Labels, Annotations map[string]string
		StartsAt, EndsAt    time.Time
	}
	if json.NewDecoder(r.Body).Decode(&alerts) != nil { // its sender was killed
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, a := range alerts {
		n := Notification{jobOf(a.Labels), c.Now(), a.StartsAt.Sub(c.history.Began), a.EndsAt.Sub(c.history.Began), a.EndsAt.After(time.Now()), a.Annotations["pail_doubt"]}
		if a.Labels["alertname"] != blindAlert {
			c.history.Notifications = append(c.history.Notifications, n)
		} else if n.Firing {
			c.history.Blind = append(c.history.Blind, c.history.blindnessOf(n.At, a.Labels, a.Annotations))
		}
	}
}

func jobOf(labels map[string]string) int {
	id, err := strconv.Atoi(labels["job"])
	if err != nil {
		return -1
	}
	return id
}

// tripAlerts starts trips until settle is called, which waits for their alerts to end.
func (c *Client) tripAlerts(ctx context.Context, nodes []Node, seed uint64) (settle func()) {
	ctx, giveUp := context.WithCancel(ctx)
	starting, stop := context.WithCancel(ctx)
	var running, watching sync.WaitGroup
	watching.Go(func() { c.watchRules(ctx, nodes) })
	watching.Go(func() { c.watchNotifications(ctx, nodes) })
	running.Go(func() {
		for id := 0; sleep(starting, tripEvery); id++ {
			random := rand.New(rand.NewPCG(seed, 1<<32+uint64(id)))
			trip := Trip{ID: id, Shape: pick(random, Held, Held, Held, Blip, Blip, Quiet)}
			c.noteTrip(trip)
			running.Go(func() { c.noteTrip(c.trip(ctx, trip, nodes, random)) })
		}
	})
	return func() {
		defer watching.Wait()
		defer giveUp()
		defer time.AfterFunc(settleWithin, giveUp).Stop()
		stop()
		running.Wait()
		c.Incident(c.settle(ctx, nodes))
	}
}

func (c *Client) noteTrip(trip Trip) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if trip.ID == len(c.history.Trips) {
		c.history.Trips = append(c.history.Trips, trip)
	}
	c.history.Trips[trip.ID] = trip
}

func (c *Client) trip(ctx context.Context, trip Trip, nodes []Node, random *rand.Rand) Trip {
	point := func(at time.Duration, value int) string {
		return fmt.Sprintf(`{"timeUnixNano": "%d", "asDouble": %d}`, c.history.Began.Add(at).UnixNano(), value)
	}
	write := func(points ...string) (acknowledged time.Duration) {
		body := fmt.Appendf(nil, `{"resourceMetrics": [{"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "%d"}}]},
			"scopeMetrics": [{"metrics": [{"name": "wire_%d", "gauge": {"dataPoints": [%s]}}]}]}]}`, trip.ID, trip.ID%alertGroups, strings.Join(points, ","))
		for ok := true; ok; ok = sleep(ctx, tripEvery) {
			request := Request{Path: "/v1/metrics", Header: http.Header{"Content-Type": {"application/json"}}, Body: body}
			if e, _, _ := c.Do(ctx, pick(random, nodes...), http.MethodPost, request); e.OK() {
				return e.End
			}
		}
		return 0
	}
	trip.High.Start = c.Now()
	switch trip.Shape {
	case Quiet:
		trip.Cleared = write(point(trip.High.Start, 0))
	case Blip:
		trip.High = Span{trip.High.Start - alertInterval, trip.High.Start}
		trip.Acknowledged = write(point(trip.High.Start, 1), point(trip.High.End, 0))
		trip.Cleared = trip.Acknowledged
	case Held:
		trip.Acknowledged = write(point(trip.High.Start, 1))
		sleep(ctx, alertFor+alertInterval+between(random, alertInterval/10, alertInterval))
		trip.High.End = c.Now()
		trip.Cleared = write(point(trip.High.End, 0))
	}
	return trip
}
