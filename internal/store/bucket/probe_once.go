package bucket

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"sync/atomic"
	"time"

	"pail/internal/base/round"
	"pail/internal/base/wire"
)

// Nodes that start together share one Probe, by an object in the bucket: its record.
//
//  1. The record's key names the route to the store, since an endpoint or a proxy may be unfit where another is fit.
//  2. A node that finds no recent record puts a claim there, probes, and replaces its claim with what it has found.
//     If a check failed, or was too late to show anything, it deletes the claim.
//  3. A node that finds a claim waits for the record, and after awaitProbe probes by itself.
//  4. A node that finds the record takes the order of listings, multipart uploads and deletions on trust. It still
//     tries all that a commit relies on, since the same address may lead to another server by now.
//
// So a record that is lost or damaged only costs requests. See journal/one-tick.md.

const (
	// ProbeRecordLife is how long the record of a probe holds, and when the sweeper takes any probe's objects for leftovers.
	ProbeRecordLife = 10 * time.Minute
	// awaitProbe is twice what a probe takes if one of its unhedged requests stalls.
	awaitProbe = 2 * unhedgedWithin
)

var probeRecordFormat = wire.Format{Magic: "PailProbe", Version: 1}

// findings is what a Probe has learnt of a fit store.
type findings struct{ deletesSingly bool }

// ProbeOnce is Probe, unless another Client has lately made one by the same route. All must name the same folder, and each its own prefix in that.
func ProbeOnce(ctx context.Context, c *Client, folder, prefix string) error {
	address := addressOf(c.bucket)
	if address == nil {
		return Probe(ctx, c, prefix)
	}
	key := fmt.Sprintf("%spassed/%x", folder, sha256.Sum256([]byte(routeTo(address))))
	found, err := awaitFindings(ctx, c, key)
	if found != nil {
		c.adopt(*found)
		if err = probeCommits(ctx, c, prefix); err == nil {
			return nil
		}
	}
	if err != nil && !errors.Is(err, ErrUnfit) { // whether it is unfit is for the whole probe to say
		return fmt.Errorf("probe the bucket: %w", err)
	}
	return probeAndRecord(ctx, c, key, prefix)
}

// addressOf returns the URL of a server's bucket, with its prefix, or nil.
func addressOf(b Bucket) *url.URL {
	switch b := b.(type) {
	case *s3Bucket:
		return b.objects.base.JoinPath(b.prefix)
	case *cloudBucket:
		return b.address
	}
	return nil
}

// routeTo names the way to an address. On loopback each machine has a server of its own.
func routeTo(address *url.URL) string {
	route := address.String()
	first := address
	if proxy, _ := http.ProxyFromEnvironment(&http.Request{URL: address}); proxy != nil { // one that is invalid fails every request
		route += " by " + proxy.String()
		first = proxy
	}
	if first.Hostname() == "localhost" || net.ParseIP(first.Hostname()).IsLoopback() {
		machine, _ := os.Hostname()
		route += " on " + machine
	}
	return route
}

// awaitFindings returns those in the record, or nil if the caller should probe.
func awaitFindings(ctx context.Context, c *Client, key string) (*findings, error) {
	claim := []byte(probeText + rand.Text())
	until := time.Now().Add(awaitProbe)
	for pause := awaitProbe / 16; time.Now().Before(until); pause *= 2 {
		object, err := c.getOnce(ctx, key, GetOptions{})
		vacant := Condition{IfAbsent: true}
		switch {
		case errors.Is(err, ErrNotFound):
		case err != nil:
			return nil, err
		case string(object.Data) == string(claim): // a copy of its put has won
			return nil, nil
		case time.Since(object.Modified).Abs() > ProbeRecordLife:
			vacant = Condition{IfMatch: object.ETag}
		default:
			if found, err := decodeFindings(object.Data); err == nil {
				return &found, nil
			}
			vacant = Condition{}
		}
		if vacant != (Condition{}) {
			if _, err := (probe{client: c, key: key}).put(ctx, claim, vacant); !errors.Is(err, ErrConflict) {
				return nil, err
			}
		}
		if !round.Sleep(ctx, min(pause, time.Until(until))) {
			return nil, context.Cause(ctx)
		}
	}
	return nil, nil
}

// probeAndRecord leaves a record only if no check has failed or been late.
func probeAndRecord(ctx context.Context, c *Client, key, prefix string) error {
	var incomplete atomic.Bool
	err := probeWith(ctx, c, prefix, func(ctx context.Context, check func(context.Context) error) error {
		return unlessLate(ctx, func(ctx context.Context) error {
			err := check(ctx)
			if ctx.Err() != nil {
				incomplete.Store(true)
			}
			return err
		})
	})
	if err != nil || incomplete.Load() {
		c.discard(ctx, key)
		return err
	}
	record := c.findings().encode()
	go func() { _, _ = c.Put(context.WithoutCancel(ctx), key, record, Condition{}) }() // or else the others probe too
	return nil
}

func (c *Client) findings() findings {
	b, ok := c.bucket.(*s3Bucket)
	return findings{deletesSingly: ok && b.deletesSingly.Load()}
}

func (c *Client) adopt(f findings) {
	if b, ok := c.bucket.(*s3Bucket); ok {
		b.deletesSingly.Store(f.deletesSingly)
	}
}

func (f findings) encode() []byte {
	return probeRecordFormat.Seal(func(w *wire.Writer) { w.Bool(f.deletesSingly) })
}

func decodeFindings(object []byte) (f findings, err error) {
	err = probeRecordFormat.Open(object, func(r *wire.Reader) { f.deletesSingly = r.Bool() })
	return f, err
}
