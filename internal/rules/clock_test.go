package rules

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// dated is the view of a node whose clock is ahead of the bucket's by so much.
type dated struct {
	Members
	ahead *atomic.Int64
}

func (d dated) Current() *catalog.Checkpoint {
	cp := d.Members.Current()
	cp.Stored = time.Now().Add(-time.Duration(d.ahead.Load())).Truncate(2 * time.Second)
	return cp
}

func TestAFastClockDoesNotEvaluateTheFuture(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("record: ticks, expr: vector(1)")
		ruler, ahead := r.newRuler(), new(atomic.Int64)
		ruler.Members = dated{ruler.Members, ahead}
		ahead.Store(int64(time.Hour))
		until(t0, 3600+15) // by the bucket's clock, it is 15 s after t0
		r.run(ruler)
		until(t0, 3600+16)
		assert.Equal(r.t, []float64{2}, r.values("count_over_time(ticks[2h])"), "those up to 10 s after t0")
	})
}

func TestAGroupDoesNotSleepThroughAClockBeingSet(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("record: ticks, expr: vector(1)")
		ruler, ahead := r.newRuler(), new(atomic.Int64)
		ruler.Members = dated{ruler.Members, ahead}
		r.run(ruler)
		until(t0, 5)
		ahead.Store(int64(time.Hour)) // so the next evaluation seems an hour away
		until(t0, 25)
		assert.Equal(r.t, []float64{1}, r.values("count_over_time(ticks[1h])"))
		ahead.Store(0)
		until(t0, 35)
		assert.Equal(r.t, []float64{4}, r.values("count_over_time(ticks[1h])"))
	})
}

// "pail rules load" runs on a machine whose clock is 8 hours ahead. The nodes' clocks are right.
func TestAGroupLoadedFromAFastClockIsEvaluated(t *testing.T) {
	withRig(t, func(r *rig) {
		f, err := parseFile(tenant, "f", []byte(`groups: [{name: g, interval: 10s, rules: [{alert: Hot, expr: vector(1)}]}]`))
		require.NoError(r.t, err)
		shelf, _ := new(Shelf).with([]File{f}, time.Now().Add(8*time.Hour))
		_, won, err := r.library.replace(r.t.Context(), index{}, tenant, shelf)
		require.True(r.t, won, err)
		r.start()
		time.Sleep(time.Hour)
		if r.results()[0].Error == "" {
			assert.Equal(r.t, []string{"Hot true"}, slices.Compact(r.story()), "after an hour the rule must have fired, or show an error")
		}
	})
}

// startWithWrongClock starts a node whose clock is so far ahead of the right one, which the bucket has.
func startWithWrongClock(r *rig, ahead time.Duration) {
	node, by := r.newRuler(), new(atomic.Int64)
	by.Store(int64(ahead))
	node.Members = dated{node.Members, by}
	r.run(node)
}

func TestASlowClockSendsNoAlertThatHasExpired(t *testing.T) {
	withRig(t, func(r *rig) {
		const behind = 20 * time.Minute
		t0 := r.load("alert: Hot, expr: vector(1)")
		startWithWrongClock(r, -behind)
		until(t0, 5)
		got := r.take()
		require.NotEmpty(r.t, got)
		assert.Positive(r.t, got[0].EndsAt.Sub(got[0].at.Add(behind)), "how long it has left to fire when it arrives")
	})
}

// The line is stamped and acknowledged at once, 15 s before an evaluation is due by the right clock.
func TestAFastClockMissesNoLine(t *testing.T) {
	for _, ahead := range []time.Duration{0, 25 * time.Second} {
		t.Run(fmt.Sprint("ahead=", ahead), func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := loadFile(r, `groups: [{name: g, interval: 1m, rules: [
					{alert: Oops, expr: 'count_over_time({service_name="shop"} |= "oops" [1m])'}]}]`)
				startWithWrongClock(r, ahead)
				until(t0.Add(ahead), 45)
				r.log(plus(t0, 45), "oops")
				until(t0, 300)
				assert.Equal(r.t, []string{"Oops true", "Oops false"}, slices.Compact(r.story()))
			})
		})
	}
}

// The line is sent 2 s before an evaluation. Its ingester dies or the bucket stalls, and it is acknowledged 4 s later.
func TestALineThatIsAcknowledgedSecondsLateTripsItsAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, `groups: [{name: g, interval: 1m, rules: [
			{alert: Oops, expr: 'count_over_time({service_name="shop"} |= "oops" [1m])'}]}]`)
		r.start()
		until(t0, 62)
		r.log(plus(t0, 58), "oops")
		until(t0, 600)
		assert.Equal(r.t, []string{"Oops true", "Oops false"}, slices.Compact(r.story()))
	})
}

// slowClock is an Alertmanager whose clock is 3 s behind.
type slowClock struct{ http.RoundTripper }

func (c slowClock) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := c.RoundTripper.RoundTrip(request)
	response.Header = http.Header{"Date": {time.Now().Add(-3 * time.Second).UTC().Format(http.TimeFormat)}}
	return response, err
}

func TestAnEndDoesNotLieInAlertmanagersFuture(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.heatFor(t0, 20)
		node := r.newRuler()
		node.Alertmanagers[0].Through(slowClock{r})
		r.run(node)
		until(t0, 35)
		got := r.take()
		assert.Equal(r.t, plus(t0, 27), got[len(got)-1].EndsAt)
	})
}

// The record is as a node would have left it whose clock was an hour ahead, in its wait after an outage.
func TestAClockThatIsSetBackHoldsNeitherRulesNorEnds(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.heatFor(t0, 40)
		kill := r.start()
		until(t0, 25)
		kill()
		node, g := r.newRuler(), r.statuses()[0].Group
		left, err := node.records().read(r.t.Context(), g, "")
		require.NoError(r.t, err)
		left.state.Seq++
		left.state.SenderAt += time.Hour.Milliseconds()
		left.state.Rules[g.Rules[0].key].Alerts[0].ToldAt = left.state.SenderAt
		_, err = node.records().replace(r.t.Context(), g, left)
		require.NoError(r.t, err)
		r.run(node)
		until(t0, 100)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))

		waiting := r.newRuler().newRunner(g, destination{})
		waiting.RetryWait, waiting.restored = SendersRetry, []respite{{1, left.state.SenderAt}}
		assert.Equal(r.t, plus(t0, 150).UnixMilli(), waiting.respites()[0].Until)
	})
}

// The node that is asked has a clock a minute behind, by which the next evaluation is not due.
func TestASlowClockShowsNoOldState(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		kill := r.start()
		until(t0, 45)
		kill()
		node, ahead := r.newRuler(), new(atomic.Int64)
		ahead.Store(int64(-time.Minute))
		node.Members = dated{node.Members, ahead}
		show := func() Status {
			all, err := node.Status(r.t.Context(), tenant, func(*Group) bool { return true })
			require.NoError(r.t, err)
			return all[0]
		}
		next := plus(t0, 100).UnixMilli()
		line, err := store{r}.stateWrite(show().Group, &state{Version: stateVersion, Stamp: next, At: next, Evaluated: next})
		require.NoError(r.t, err)
		r.accept(line)
		assert.Equal(r.t, plus(t0, 100), show().Evaluated)
	})
}

// fastBucket dates its objects a minute ahead of the test's clock.
type fastBucket struct{ bucket.Bucket }

func (b fastBucket) Get(ctx context.Context, key string, how bucket.GetOptions) (bucket.Object, error) {
	object, err := b.Bucket.Get(ctx, key, how)
	object.Modified = object.Modified.Add(time.Minute)
	return object, err
}

func TestAnEditFromASlowClockIsDatedByTheStores(t *testing.T) {
	withRig(t, func(r *rig) {
		client := bucket.NewClient(fastBucket{r.bucket}, bucket.ClientOptions{})
		r.t.Cleanup(client.Close)
		r.library = NewLibrary(r.t.Context(), client, func() uint64 { return 1 })
		r.library.Behind = func(context.Context) (time.Duration, bool) { return time.Minute, true }
		edited := time.Now().Add(time.Minute)
		assert.WithinRange(r.t, r.load(hot), edited, plus(edited, 10))
	})
}

// The cause ended 30 s ago by the bucket's clock, and is still to come by the editor's.
func TestAnEditFromASlowClockIsRefusedIfNoNodeTellsTheTime(t *testing.T) {
	withRig(t, func(r *rig) {
		client := bucket.NewClient(fastBucket{r.bucket}, bucket.ClientOptions{})
		r.t.Cleanup(client.Close)
		r.library = NewLibrary(r.t.Context(), client, rand.Uint64)
		r.library.Behind = func(context.Context) (time.Duration, bool) { return 0, false }
		r.heat("1", plus(time.Now(), 15), plus(time.Now(), 30))
		err := change(r, r.library, "f", withOffset(0, "{"+hot+"}"))
		require.ErrorContains(r.t, err, "1m0s behind the bucket's")
		assert.Equal(r.t, refusal.Invalid, refusal.Of(err))
		shelves, err := r.client.ListAll(r.t.Context(), shelvesFolder, "")
		require.NoError(r.t, err)
		assert.Empty(r.t, shelves)
		r.start()
		time.Sleep(2 * time.Minute)
		assert.Empty(r.t, r.story())

		r.library.Behind = func(context.Context) (time.Duration, bool) { return 0, true } // so it is the bucket that is wrong
		edited := time.Now()
		assert.WithinRange(r.t, r.load(hot), edited, plus(edited, 11))
	})
}
