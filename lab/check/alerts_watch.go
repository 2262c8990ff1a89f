package check

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"
)

// Probe is a strong read of ALERTS, begun just after a trip's first notification came.
type Probe struct {
	Exchange
	Trip  int
	Shown bool
}

// Look is one answer of /api/v1/rules.
type Look struct {
	Exchange
	Rules []RuleStatus
}

// RuleStatus is what a Look showed of one rule.
type RuleStatus struct {
	Name, Health, State string
	LastEvaluation      time.Time
}

// Tick is a recorded sample whose value is the time of its evaluation. Both are in Unix seconds.
type Tick struct{ Stamp, Value float64 }

// promSeries is a series in the answer to an instant query.
type promSeries struct {
	Metric map[string]string
	Values [][2]json.Number
}

// getStrong makes a strong read. If the reply is not JSON, there was none.
func (c *Client) getStrong(ctx context.Context, node Node, path string, data any) Exchange {
	e, _, body := c.Do(ctx, node, http.MethodGet, Request{Path: path, Header: http.Header{"X-Read-Consistency": {string(Strong)}}})
	if err := json.Unmarshal(body, &struct{ Data any }{data}); e.OK() && err != nil {
		e.Status, e.Text = 0, err.Error()
		c.Incident(fmt.Errorf("%s answers %s with %w", node.Name, path, err))
	}
	return e
}

func (c *Client) instant(ctx context.Context, node Node, text string) (Exchange, []promSeries) {
	var data struct{ Result []promSeries }
	// The time is ahead, since a stamp is rounded.
	e := c.getStrong(ctx, node, fmt.Sprintf("/api/v1/query?time=%d&query=%s", time.Now().Unix()+2, url.QueryEscape(text)), &data)
	return e, data.Result
}

func (c *Client) look(ctx context.Context, node Node) (look Look) {
	var data struct {
		Groups []struct{ Rules []RuleStatus }
	}
	if look.Exchange = c.getStrong(ctx, node, "/api/v1/rules", &data); !look.OK() {
		return look
	}
	for _, g := range data.Groups {
		look.Rules = append(look.Rules, g.Rules...)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.history.Looks = append(c.history.Looks, look)
	return look
}

// watchRules asks the nodes in turn for the rules' state, until ctx ends.
func (c *Client) watchRules(ctx context.Context, nodes []Node) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for i := 0; sleep(ctx, alertInterval/2); i++ {
		asking.Go(func() { c.look(ctx, nodes[i%len(nodes)]) })
	}
}

// watchNotifications probes for each trip as soon as it has been notified, until ctx ends.
func (c *Client) watchNotifications(ctx context.Context, nodes []Node) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for seen, probed := 0, map[int]bool{}; sleep(ctx, 2*time.Millisecond); {
		c.mu.Lock()
		fresh := c.history.Notifications[seen:]
		c.mu.Unlock()
		seen += len(fresh)
		for _, n := range fresh {
			if node := nodes[len(probed)%len(nodes)]; !probed[n.Trip] {
				probed[n.Trip] = true
				asking.Go(func() { c.probe(ctx, node, n.Trip) })
			}
		}
	}
}

func (c *Client) probe(ctx context.Context, node Node, trip int) {
	if e, found := c.instant(ctx, node, fmt.Sprintf(`count_over_time(ALERTS{alertstate="firing", job="%d"}[1d])`, trip)); e.OK() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.history.Probes = append(c.history.Probes, Probe{e, trip, len(found) > 0})
	}
}

// settle waits until every group has been evaluated on all trips, and no notification is still owed.
func (c *Client) settle(ctx context.Context, nodes []Node) error {
	written, err := time.Now(), errors.New("the trips were never all acknowledged")
	for i := 0; err != nil && sleep(ctx, alertInterval/2); i++ {
		if err = c.rulesAtRest(ctx, nodes[i%len(nodes)], written); err == nil {
			err = c.readShown(ctx, nodes[i%len(nodes)])
		}
	}
	if err != nil {
		return err
	}
	return c.awaitNotifications(ctx)
}

// awaitNotifications waits until every alert that has fired has been sent, and its end too.
func (c *Client) awaitNotifications(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, settleWithin)
	defer cancel()
	for {
		broken := VerifyAlerts(c.History()).Broken()
		owed := broken[AlertLost] + broken[AlertStuck]
		if owed == 0 {
			return nil
		}
		if !sleep(ctx, alertInterval/2) {
			return fmt.Errorf("%d alerts were not sent or ended in time", owed)
		}
	}
}

// rulesAtRest fails unless all rules that can be are well, quiet, and evaluated after a time.
func (c *Client) rulesAtRest(ctx context.Context, node Node, after time.Time) error {
	look := c.look(ctx, node)
	if !look.OK() {
		return fmt.Errorf("%s does not show the rules: %d %s", node.Name, look.Status, look.Text)
	}
	if i := slices.IndexFunc(look.Rules, func(r RuleStatus) bool {
		return r.Name != brokenRule && (r.Health != "ok" || r.State != "" && r.State != "inactive" || r.LastEvaluation.Before(after))
	}); i >= 0 {
		return fmt.Errorf("a rule has not recovered: %+v", look.Rules[i])
	}
	return nil
}

// auditRules reads what the rules have written, again and again until every group has been evaluated on all trips or ctx ends.
func (c *Client) auditRules(ctx context.Context, nodes []Node) {
	for i := 0; len(c.History().Trips) > 0; i++ {
		node := nodes[i%len(nodes)]
		if c.readTicks(ctx, node) && c.History().isEvaluated() && c.readShown(ctx, node) == nil {
			return
		}
		if !sleep(ctx, alertInterval) {
			return // the history shows what is missing
		}
	}
}

// readShown notes the trips that are in ALERTS.
func (c *Client) readShown(ctx context.Context, node Node) error {
	e, alerts := c.instant(ctx, node, `count_over_time(ALERTS{alertstate="firing"}[1d])`)
	if !e.OK() {
		return fmt.Errorf("%s does not show what the rules wrote: %d %s", node.Name, e.Status, e.Text)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, series := range alerts {
		if id := jobOf(series.Metric); id >= 0 && id < len(c.history.Trips) {
			c.history.Trips[id].Shown = true
		}
	}
	return nil
}

// readTicks notes the ticks in place of any that were read before, and reports whether it got an answer.
func (c *Client) readTicks(ctx context.Context, node Node) bool {
	e, found := c.instant(ctx, node, `ticks[1d]`)
	if !e.OK() {
		return false
	}
	var ticks [alertGroups][]Tick
	for _, series := range found {
		g := jobOf(series.Metric)
		if g < 0 || g >= alertGroups {
			c.Incident(fmt.Errorf("no rule records %v", series.Metric))
			continue
		}
		for _, pair := range series.Values {
			stamp, _ := strconv.ParseFloat(string(pair[0]), 64) // the decoder has seen that they are numbers
			value, _ := strconv.ParseFloat(string(pair[1]), 64)
			ticks[g] = append(ticks[g], Tick{stamp, value})
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.history.Ticks = ticks
	c.history.TicksRead = true
	return true
}
