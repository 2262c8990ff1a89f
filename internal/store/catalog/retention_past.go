package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"pail/internal/base/wire"
	"pail/internal/signal"
	"pail/internal/store/bucket"
)

// pastKey holds how far logs had expired whenever their retention was raised. A checkpoint knows only today's retention.
const pastKey = "retention-past"

var pastFormat = wire.Format{Magic: "PailRetentionPast", Version: 1}

// horizons has, by tenant, the time since 1970 before which lines may have expired. The empty name stands for all others.
type horizons map[string]time.Duration

func (h horizons) of(tenant string) time.Duration { return cmp.Or(h[tenant], h[""]) }

func (h horizons) encode() []byte {
	return pastFormat.Seal(func(w *wire.Writer) { encodeRules(w, h) })
}

// readHorizons returns none if the object is missing or corrupt, since it then shows nothing.
func readHorizons(ctx context.Context, client *bucket.Client) (h horizons, etag string, err error) {
	object, err := client.GetSound(ctx, pastKey, bucket.GetOptions{}, wire.Sealed)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, "", nil
	} else if err != nil {
		return nil, "", fmt.Errorf("read the earlier retentions: %w", err)
	}
	if pastFormat.Open(object.Data, func(r *wire.Reader) { h = decodeRules(r) }) != nil {
		h = nil
	}
	return h, object.ETag, nil
}

// NoteHorizons must come before a candidate is stored that changes base's retention.
func NoteHorizons(ctx context.Context, client *bucket.Client, base, next *Checkpoint) error {
	for next.Retention.Lengthens(base.Retention, signal.Logs) {
		known, etag, err := readHorizons(ctx, client)
		if err != nil {
			return err
		}
		now, raised := time.Duration(base.Steady().UnixNano()), horizons{}
		for _, tenant := range tenantsIn(signal.Logs, base.Retention, Retention{Tenants: known}) {
			raised[tenant] = max(known.of(tenant), now-base.Retention.Least(tenant, signal.Logs), 1)
		}
		if maps.Equal(raised, known) {
			break
		}
		if _, err = client.Put(ctx, pastKey, raised.encode(), replacing(etag)); !errors.Is(err, bucket.ErrConflict) {
			return err
		}
	}
	return nil
}

// PastHorizon returns the Unix second before which a tenant's lines may have expired under an earlier retention.
func (c *Catalog) PastHorizon(ctx context.Context, tenant string) (int64, error) {
	known, _, err := readHorizons(ctx, c.client)
	return int64(known.of(tenant) / time.Second), err
}
