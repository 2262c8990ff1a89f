// Package doctor says whether Pail can run on a store, how slow that store is, and which
// settings suit it. It writes only under the prefix that it is given, and deletes that again.
package doctor

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"pail/internal/store/bucket"
)

// cleanWithin bounds the last deletions after an interruption.
const cleanWithin = 5 * time.Second

// Report is what was found of a store that has all that Pail relies on.
type Report struct {
	// Notes says what the store lacks that Pail can do without.
	Notes []string `json:"notes"`
	Put   Delays   `json:"put"`
	Get   Delays   `json:"get"`
	List  Delays   `json:"list"`
	// AtOnce is about two puts that start together, as a commit's copies do. In Apart the second starts later, as a hedge does.
	AtOnce Dependence `json:"puts_at_once"`
	Apart  Dependence `json:"puts_apart"`
	// Upload is the speed of one large put, or 0 if none ended in time.
	Upload float64  `json:"upload_bytes_per_second"`
	Advice []string `json:"advice"`
}

// Err says why Pail cannot run on a store that is as slow as this, or is nil.
func (r *Report) Err() error {
	for _, d := range []Delays{r.Put, r.Get, r.List} {
		if d.Failed*2 > d.Requests {
			return fmt.Errorf("%w: most requests of one kind fail, or take over %s", bucket.ErrUnfit, requestLimit)
		}
	}
	return nil
}

// Examine tests a store as a starting node does, and then times requests to it for at most
// about d. Those go to b itself, since c, which is its client, would hide the slow ones.
func Examine(ctx context.Context, b bucket.Bucket, c *bucket.Client, prefix string, d time.Duration) (_ *Report, err error) {
	defer func() { err = cmp.Or(err, clean(ctx, c, prefix)) }()
	if err := bucket.Examine(ctx, c, prefix); err != nil {
		return nil, err
	}
	r := &Report{Notes: append([]string{}, c.Workarounds()...)}
	if takes, err := bucket.TakesDamagedUploads(ctx, c, prefix+"damaged"); err != nil {
		return nil, err
	} else if takes {
		r.Notes = append(r.Notes, "the store does not verify checksums, so an upload that is damaged on its way is found only when it is read")
	}
	if hides, err := bucket.HidesDeletions(ctx, c, prefix+"deleted"); err != nil {
		return nil, err
	} else if hides {
		r.Notes = append(r.Notes, "versioning is off, or this store does not show its delete markers, so a write can be lost unnoticed if another program "+
			"deletes its record: turn versioning on, and deny deletions to all but Pail")
	}
	trials, err := measure(ctx, b, prefix, d)
	if err != nil {
		return nil, err
	}
	r.summarize(trials)
	if r.Upload, err = uploadSpeed(ctx, b, prefix+"large/"); err != nil {
		return nil, err
	}
	r.advise()
	return r, ctx.Err()
}

func clean(ctx context.Context, c *bucket.Client, prefix string) error {
	if ctx.Err() != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), cleanWithin)
		defer cancel()
	}
	entries, err := c.ListTwice(ctx, prefix)
	var keys []string
	for _, e := range entries {
		keys = append(keys, e.Key)
	}
	if err := cmp.Or(err, c.Delete(ctx, keys)); err != nil {
		return fmt.Errorf("delete the test's objects under %s: %w", prefix, err)
	}
	return nil
}
