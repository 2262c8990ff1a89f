package doctor

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"pail/internal/base/round"
	"pail/internal/store/bucket"
)

const (
	// Each of the workers has a folder of its own, and makes one trial after another. So there are at most 1,200 puts.
	workers     = 8
	trialsEach  = 50
	smallObject = 4 << 10
	// apart is how much later than the first two a trial's third put starts.
	apart = 50 * time.Millisecond
	// requestLimit is a third of the time that a write has, which needs two puts in a row.
	requestLimit = 5 * time.Second

	largeObject = 4 << 20
	largePuts   = 3
)

// timing is one request, with no retry.
type timing struct {
	took   time.Duration
	failed bool
	// refusal is why it failed, unless that was for lack of time.
	refusal error
}

// trial is three puts, of which the last starts later, and then a get and a listing.
type trial struct {
	puts      [3]timing
	get, list timing
}

func timed(ctx context.Context, request func(context.Context) error) timing {
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	start := time.Now()
	err := request(ctx)
	t := timing{took: time.Since(start), failed: err != nil && !errors.Is(err, bucket.ErrNotFound)} // a failed put may leave nothing to get
	if t.failed && ctx.Err() == nil {
		t.refusal = err
	}
	return t
}

func timedPut(ctx context.Context, b bucket.Bucket, key string, size int) timing {
	data := make([]byte, size)
	_, _ = rand.Read(data) // so that no store can compress it; it never fails
	return timed(ctx, func(ctx context.Context) error {
		_, err := b.Put(ctx, key, data, bucket.Condition{IfAbsent: true})
		return err
	})
}

// measure makes trials until it has enough or d has passed, and at least one for each worker.
func measure(ctx context.Context, b bucket.Bucket, prefix string, d time.Duration) ([]trial, error) {
	start := time.Now()
	trials := make([][]trial, workers)
	var all round.Group
	for w := range trials {
		all.Go(func() error {
			round.Sleep(ctx, apart*time.Duration(w)/workers) // or a quick store would get all their requests in bursts
			for i := range trialsEach {
				t, err := try(ctx, b, fmt.Sprintf("%s%d/%d-", prefix, w, i))
				trials[w] = append(trials[w], t)
				if err != nil || time.Since(start) > d || ctx.Err() != nil {
					return err
				}
			}
			return nil
		})
	}
	err := all.Wait()
	return slices.Concat(trials...), err
}

func try(ctx context.Context, b bucket.Bucket, prefix string) (t trial, err error) {
	var puts round.Group
	for i, wait := range []time.Duration{0, 0, apart} {
		puts.Go(func() error {
			round.Sleep(ctx, wait)
			t.puts[i] = timedPut(ctx, b, fmt.Sprint(prefix, i), smallObject)
			return nil
		})
	}
	if err := puts.Wait(); err != nil {
		return t, err
	}
	t.get = timed(ctx, func(ctx context.Context) error {
		_, err := b.Get(ctx, prefix+"0", bucket.GetOptions{})
		return err
	})
	t.list = timed(ctx, func(ctx context.Context) error {
		_, err := b.List(ctx, prefix, "")
		return err
	})
	return t, nil
}

func timedLargeGet(ctx context.Context, b bucket.Bucket, key string) timing {
	return timed(ctx, func(ctx context.Context) error {
		object, err := b.Get(ctx, key, bucket.GetOptions{})
		if err == nil && len(object.Data) != largeObject {
			err = fmt.Errorf("a reply has only %d bytes", len(object.Data))
		}
		return err
	})
}

// uploadSpeed returns the bytes a second of the quickest of a few large puts. It fails if the store refuses each, or to give it back.
func uploadSpeed(ctx context.Context, b bucket.Bucket, prefix string) (speed float64, err error) {
	var refusals []error
	for i := range largePuts {
		if put := timedPut(ctx, b, fmt.Sprint(prefix, i), largeObject); !put.failed {
			speed = max(speed, largeObject/max(put.took, time.Microsecond).Seconds())
			if get := timedLargeGet(ctx, b, fmt.Sprint(prefix, i)); get.refusal != nil {
				refusals = append(refusals, get.refusal)
			}
		} else if put.refusal != nil {
			refusals = append(refusals, put.refusal)
		}
	}
	if len(refusals) == largePuts {
		return 0, fmt.Errorf("%w: it refuses puts or gets of %d MiB, so no block could be used. Raise any proxy's limits on the sizes of requests and replies: %w", bucket.ErrUnfit, largeObject>>20, refusals[0])
	}
	return speed, nil
}
