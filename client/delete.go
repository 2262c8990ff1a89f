package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// WholeTenant is the Signal of a Deletion of all of a tenant's rows. The tenant then takes no writes until that is lifted.
const WholeTenant = "whole-tenant"

// Deletion names rows to remove. It stands until it is lifted, and also removes such rows if they arrive later.
type Deletion struct {
	// Signal is "metrics", "logs", "traces" or WholeTenant.
	Signal string `json:"signal"`
	// Selectors are PromQL selectors, one LogQL query, or trace ids.
	Selectors []string `json:"selectors,omitempty"`
	// Start and End are for metrics and logs, and are both included. Without an End it ends now.
	Start time.Time `json:"start,omitzero"`
	End   time.Time `json:"end,omitzero"`

	// The rest is set in replies.
	ID     uint64    `json:"id,omitempty"`
	Tenant string    `json:"tenant"`
	Made   time.Time `json:"made,omitzero"`
}

func (d Deletion) params() url.Values {
	params := url.Values{"signal": {d.Signal}, "match[]": d.Selectors}
	if !d.Start.IsZero() {
		params.Set("start", stamp(d.Start))
	}
	if !d.End.IsZero() {
		params.Set("end", stamp(d.End))
	}
	return params
}

// Preview is what a Deletion would remove.
type Preview struct {
	// Deletion has the End that was counted to.
	Deletion Deletion  `json:"deletion"`
	Signals  []Counted `json:"signals"`
	// AfterEnd counts the rows that match and are kept, because they are dated after now. It is only counted if no End was given.
	AfterEnd Counted `json:"after_end,omitzero"`
}

// Counted is the rows of a signal or, among its Examples, of a series, a stream or a trace.
type Counted struct {
	Name string `json:"name"`
	Rows int64  `json:"rows"`
	// Oldest and Newest are Unix milliseconds.
	Oldest   int64     `json:"oldest_ms"`
	Newest   int64     `json:"newest_ms"`
	Examples []Counted `json:"examples,omitempty"`
}

// Removal says how far the bytes of a Deletion's rows have left the bucket.
type Removal struct {
	Deletion
	Gone         bool `json:"gone"`
	SegmentsLeft int  `json:"segments_left"`
	BlocksLeft   int  `json:"blocks_left"`
	// DamagedLeft has the keys of the copies of damaged blocks that may hold its rows. A repair keeps those for a week.
	DamagedLeft []string `json:"damaged_left,omitempty"`
}

const (
	deletionsPath = "/api/v1/deletions"
	// deletionTimeout is as long as a node takes to reply.
	deletionTimeout = 3 * time.Minute
	removalPoll     = 3 * time.Second
)

func callDeletions[T any](ctx context.Context, c *Client, method, path string, form url.Values) (reply T, err error) {
	r := request{method: method, path: deletionsPath + path, header: c.header(), body: []byte(form.Encode()), timeout: deletionTimeout}
	r.header.Set("Content-Type", "application/x-www-form-urlencoded")
	body, err := c.do(ctx, r)
	if err == nil {
		err = json.Unmarshal(body, &reply)
	}
	return reply, err
}

// PreviewDeletion counts the rows that d would remove, and changes nothing.
func (c *Client) PreviewDeletion(ctx context.Context, d Deletion) (Preview, error) {
	return callDeletions[Preview](ctx, c, http.MethodPost, "/preview", d.params())
}

// Delete returns once the rows are hidden. That cannot be undone. Like the other calls about deletions, it needs the right manage.
func (c *Client) Delete(ctx context.Context, d Deletion) (Deletion, error) {
	return callDeletions[Deletion](ctx, c, http.MethodPost, "", d.params())
}

type removals struct {
	Deletions []Removal `json:"deletions"`
	StoredBy  int64     `json:"stored_by"`
}

// Deletions returns those of the tenant that stand.
func (c *Client) Deletions(ctx context.Context) ([]Removal, error) {
	all, err := callDeletions[removals](ctx, c, http.MethodGet, "", nil)
	return all.Deletions, err
}

// AwaitRemoval returns once the bucket has none of a deletion's rows that were stored before the call. It tells waiting of each look that finds some.
func (c *Client) AwaitRemoval(ctx context.Context, id uint64, waiting func(Removal)) error {
	first, err := c.removal(ctx, id, 0)
	if err != nil {
		return err
	}
	return c.awaitRemoval(ctx, id, first.StoredBy, waiting)
}

func (c *Client) removal(ctx context.Context, id uint64, storedBy int64) (removals, error) {
	return callDeletions[removals](ctx, c, http.MethodGet, fmt.Sprintf("?id=%d&stored_by=%d", id, storedBy), nil)
}

func (c *Client) awaitRemoval(ctx context.Context, id uint64, storedBy int64, waiting func(Removal)) error {
	for {
		switch now, err := c.removal(ctx, id, storedBy); {
		case err != nil:
			return err
		case len(now.Deletions) == 0:
			return fmt.Errorf("the tenant has no deletion %d", id)
		case now.Deletions[0].Gone:
			return nil
		case now.Deletions[0].SegmentsLeft+now.Deletions[0].BlocksLeft == 0:
			return fmt.Errorf("the rows have left the store, but may still be in the copies of damaged blocks that a repair has kept: %s. "+
				"Delete those from the bucket, or wait until they expire within a week, and then ask again", strings.Join(now.Deletions[0].DamagedLeft, ", "))
		default:
			waiting(now.Deletions[0])
		}
		select {
		case <-time.After(removalPoll):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// LiftDeletion is AwaitRemoval, and then ends the deletion. No row that was sent before the call comes back, and those that are sent after it has returned are kept.
func (c *Client) LiftDeletion(ctx context.Context, id uint64, waiting func(Removal)) error {
	type outcome struct {
		Lifted   bool
		StoredBy int64 `json:"stored_by"`
	}
	for storedBy := int64(0); ; {
		reply, err := callDeletions[outcome](ctx, c, http.MethodDelete, fmt.Sprintf("/%d?stored_by=%d", id, storedBy), nil)
		if err != nil || reply.Lifted {
			return err
		}
		storedBy = reply.StoredBy
		if err := c.awaitRemoval(ctx, id, storedBy, waiting); err != nil {
			return err
		}
	}
}
