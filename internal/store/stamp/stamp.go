// Package stamp fixes the time of a write that has rows without one, and whose retries can be
// told from new writes, before any copy of it is stored. All copies get the same time, on any
// node and in whatever order they commit, so they are equal row for row and count once as other retries do.
//
// A stamp is put once and never changed. It is kept until its rows have expired, and no clock decides anything else.
package stamp

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"path"
	"strings"
	"sync"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/signal"
	"pail/internal/store/bucket"
)

// Folder holds the stamps.
const Folder = "stamps/"

// grace is how long a stamp outlasts the retention, which may be very short.
const grace = 2 * time.Hour

var (
	format  = wire.Format{Magic: "stmp", Version: 2}
	errBusy = refusal.Busy.Errorf("too many writes without timestamps are waiting for the bucket: try again")
)

func keyOf(id [16]byte) string { return fmt.Sprintf(Folder+"%x", id) }

// IsKey reports whether a key is that of a stamp.
func IsKey(key string) bool {
	id, err := hex.DecodeString(path.Base(key))
	return strings.HasPrefix(key, Folder) && err == nil && len(id) == 16
}

// Expired reports whether an entry is a stamp whose rows have passed the
// longest retention, given a time that the bucket's clock has reached.
func Expired(e bucket.Entry, reached time.Time, retention time.Duration) bool {
	return IsKey(e.Key) && reached.Sub(e.Modified.Add(grace)) > retention
}

// Skew is how far from its date a stamp's time may lie, if its node's clock was wrong.
const Skew = 2 * grace

// MayDate reports whether the stamp of an entry may have given its time to some rows of a block.
func MayDate(e bucket.Entry, c *signal.Contents) bool {
	return c.MinTime <= e.Modified.Add(Skew).UnixMilli() && e.Modified.Add(-Skew).UnixMilli() <= c.MaxTime
}

func encode(nanos int64) []byte { return format.Seal(func(w *wire.Writer) { w.Int(nanos) }) }

// Mend replaces a stamp that is corrupt by one of the time at which it was stored.
func Mend(ctx context.Context, client *bucket.Client, key string) error {
	object, err := client.Get(ctx, key, bucket.GetOptions{})
	if err != nil || wire.Sealed(object.Data) {
		return err
	}
	_, err = client.Put(ctx, key, encode(object.Modified.UnixNano()), bucket.Condition{IfMatch: object.ETag})
	return err
}

// Stamper fixes the times of one node's writes.
type Stamper struct {
	client   *bucket.Client
	maxBytes int64

	mu       sync.Mutex
	waiting  int64 // bytes
	byTenant map[string]int64
}

// NewStamper returns a Stamper that lets about maxBytes of writes wait for the bucket.
func NewStamper(client *bucket.Client, maxBytes int64) *Stamper {
	return &Stamper{client: client, maxBytes: maxBytes, byTenant: map[string]int64{}}
}

// Fix gives the rows of w the time that its other copies have, or will have. It does nothing
// unless w has a Stamp, and waits for the bucket until ctx ends. After an error w must not be stored.
func (s *Stamper) Fix(ctx context.Context, w signal.Write) error {
	if w.Stamp == nil || len(w.Chunks) == 0 {
		return nil
	}
	var bytes int64
	for _, c := range w.Chunks {
		bytes += int64(len(c.Data))
	}
	tenant := w.Chunks[0].Tenant
	if !s.enter(tenant, bytes) {
		return errBusy
	}
	defer s.leave(tenant, bytes)
	agreed, err := s.agree(ctx, w.Stamp)
	if err != nil {
		return fmt.Errorf("fix the time of a write without timestamps: %w", err)
	}
	w.Stamp.Move(agreed)
	return nil
}

// enter lets a tenant have about as many bytes waiting as it leaves free for the others.
func (s *Stamper) enter(tenant string, bytes int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byTenant[tenant] >= s.maxBytes-s.waiting {
		return false
	}
	s.waiting += bytes
	s.byTenant[tenant] += bytes
	return true
}

func (s *Stamper) leave(tenant string, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting -= bytes
	s.byTenant[tenant] -= bytes
	if s.byTenant[tenant] == 0 {
		delete(s.byTenant, tenant)
	}
}

// agree proposes a copy's time, and returns that of the first proposal to reach the bucket.
func (s *Stamper) agree(ctx context.Context, stamp *signal.Stamp) (agreed int64, err error) {
	key := keyOf(stamp.ID)
	proposal := encode(stamp.Time)
	for {
		_, err := s.client.Put(ctx, key, proposal, bucket.Condition{IfAbsent: true})
		if !errors.Is(err, bucket.ErrConflict) {
			return stamp.Time, err
		}
		object, err := s.client.Get(ctx, key, bucket.GetOptions{})
		if errors.Is(err, bucket.ErrNotFound) { // two puts collided
			continue
		}
		if err != nil {
			return 0, err
		}
		if err := format.Open(object.Data, func(r *wire.Reader) { agreed = r.Int() }); err != nil {
			return 0, refusal.Damaged.Errorf("%s is damaged: delete it, or send the write with another key: %w", key, err)
		}
		return agreed, nil
	}
}
