package inspect

import (
	"context"
	"slices"
	"time"

	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// ClockBehind returns how far this machine's clock is behind those of most query nodes, and whether any has answered.
func ClockBehind(ctx context.Context, cat *catalog.Catalog, meter Meter) (by time.Duration, answered bool) {
	return takeSample(ctx, cat, meter).clockBehind()
}

// ClockBehindStore is ClockBehind for a program that is no member.
func ClockBehindStore(ctx context.Context, client *bucket.Client) (by time.Duration, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, 3*meterTimeout)
	defer cancel()
	cat, err := catalog.Open(ctx, client)
	if err != nil {
		return 0, false
	}
	meter, err := meterOf(ctx, cat)
	if err != nil {
		return 0, false
	}
	return ClockBehind(ctx, cat, meter)
}

// clockBehind errs towards too little, since a rule that begins too late misses alerts.
func (s sample) clockBehind() (by time.Duration, answered bool) {
	var ahead []time.Duration
	for m, v := range s.vitals {
		if m.Query && v.Now != 0 {
			ahead = append(ahead, time.Until(time.UnixMilli(v.Now)))
		}
	}
	if len(ahead) == 0 {
		return 0, false
	}
	slices.Sort(ahead)
	return max(ahead[(len(ahead)-1)/2], 0), true
}
