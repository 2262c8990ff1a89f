package admin

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/deletion"
	"pail/internal/signal"
)

const (
	lokiPath = "/loki/api/v1/delete"
	// cleanTombstones looks every cleanPoll, for as long as a query may take.
	cleanPoll    = 5 * time.Second
	cleanTimeout = 2 * time.Minute
)

// deleteUpToNow deletes no row with a later time, since neither Prometheus nor Loki deletes what is yet to be sent.
func (c *call) deleteUpToNow(kind signal.Kind, selectors []string) error {
	d, err := c.deletion(kind, selectors)
	if err != nil {
		return err
	}
	if now, behind := c.deleter.Now(); d.End > now {
		if d.End = now; behind != nil {
			return behind
		}
	}
	_, err = c.deleter.Delete(c.Context(), d, api.Payer(c.Request))
	return err
}

func (c *call) deleteSeries() (any, error) {
	if err := c.only(matchParam, "start", "end"); err != nil {
		return nil, err
	}
	return nil, c.deleteUpToNow(signal.Metrics, c.Form[matchParam])
}

// cleanTombstones only waits, since the bytes are removed unasked.
func (c *call) cleanTombstones() (any, error) {
	for began := time.Now(); ; {
		report, err := c.deleter.Survey(c.Context(), c.tenant, 0, of(signal.Metrics))
		if err != nil || len(slices.DeleteFunc(report.Deletions, deletion.Progress.Gone)) == 0 {
			return nil, err
		}
		if time.Since(began) > cleanTimeout || !round.Sleep(c.Context(), cleanPoll) {
			return nil, refusal.Unavailable.Errorf("the deleted series are hidden, and their bytes are still being removed: ask again")
		}
	}
}

// deleteLines passes over max_interval, which only says how Loki divides its work.
func (c *call) deleteLines() (any, error) {
	if err := c.only("query", "start", "end", "max_interval"); err != nil {
		return nil, err
	}
	if !c.Form.Has("start") {
		return nil, refusal.Invalid.Errorf("the parameter start is missing, so nothing is deleted")
	}
	return nil, c.deleteUpToNow(signal.Logs, c.Form["query"])
}

func (c *call) listForLoki() (any, error) {
	type request struct {
		ID      string  `json:"request_id"`
		Start   float64 `json:"start_time"`
		End     float64 `json:"end_time"`
		Query   string  `json:"query"`
		Status  string  `json:"status"`
		Created int64   `json:"created_at"`
	}
	report, err := c.deleter.Survey(c.Context(), c.tenant, 0, of(signal.Logs))
	all := []request{}
	for _, p := range report.Deletions {
		start, end := time.Unix(0, max(p.Start, 0)), time.Unix(0, p.End)
		r := request{
			ID: strconv.FormatUint(p.ID, 10), Start: float64(start.UnixMilli()) / 1000, End: float64(end.UnixMilli()) / 1000,
			Query: cmp.Or(strings.Join(p.Selectors, ""), "{}"), Status: "received", Created: p.Since,
		}
		if p.Gone() {
			r.Status = "processed"
		}
		all = append(all, r)
	}
	return all, err
}

func (c *call) cancel() (any, error) {
	return nil, refusal.Invalid.Errorf("a deletion begins at once, and cannot be cancelled")
}
