package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/base/wire"
	"pail/internal/signal/pack"
	"pail/internal/store/bucket"
)

// flaky takes each put, and while it is failing loses the reply.
type flaky struct {
	bucket.Bucket
	failing atomic.Bool
}

func (f *flaky) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	etag, err := f.Bucket.Put(ctx, key, data, cond)
	if f.failing.Load() {
		return "", errors.New("the reply is lost")
	}
	return etag, err
}

func clientOf(t interface{ Cleanup(func()) }, b bucket.Bucket) *bucket.Client {
	client := bucket.NewClient(b, bucket.ClientOptions{})
	t.Cleanup(client.Close)
	return client
}

// pages returns the actions of all that a search finds, through any number of answers.
func pages(t require.TestingT, client *bucket.Client, s Search) (actions []string) {
	for {
		found, err := s.Run(context.Background(), client)
		require.NoError(t, err)
		require.Empty(t, found.Damaged)
		for _, e := range found.Events {
			actions = append(actions, e.Action)
		}
		if found.NextEnd.IsZero() {
			return actions
		}
		require.True(t, s.End.IsZero() || found.NextEnd.Before(s.End), "a search gets further")
		s.End = found.NextEnd
	}
}

func TestASearchFindsWhatAPlainFilterDoes(t *testing.T) {
	epoch := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	tenants := rapid.SliceOfNDistinct(rapid.SampledFrom([]string{"a", "b", "c"}), 0, 2, rapid.ID)
	moment := rapid.Custom(func(t *rapid.T) time.Time {
		return epoch.Add(time.Duration(rapid.IntRange(0, 60).Draw(t, "minute")) * time.Minute)
	})
	rapid.Check(t, func(t *rapid.T) {
		client := clientOf(t, bucket.NewMemory())
		nodes := []*Buffer{NewBuffer(), NewBuffer(), NewBuffer()}
		var all []Event
		for i := range rapid.IntRange(0, 60).Draw(t, "events") {
			e := Event{Time: moment.Draw(t, "time").Add(time.Duration(i)), Tenants: tenants.Draw(t, "tenants"), Action: fmt.Sprint(i)}
			all = append(all, e)
			node := rapid.SampledFrom(nodes).Draw(t, "node")
			node.Add(&e)
			require.NoError(t, node.Store(t.Context(), client, rapid.IntRange(0, 3).Draw(t, "store") == 0))
		}
		for _, node := range nodes {
			require.NoError(t, node.Store(t.Context(), client, true))
		}
		s := Search{Kind: Queries, Tenants: tenants.Draw(t, "asker"), Operator: rapid.Bool().Draw(t, "operator"), Limit: rapid.IntRange(1, 20).Draw(t, "limit")}
		s.Start = moment.Draw(t, "start").Add(-30 * time.Minute)
		s.End = s.Start.Add(moment.Draw(t, "length").Sub(epoch) * 2)
		slices.SortFunc(all, func(a, b Event) int { return b.Time.Compare(a.Time) })
		var want []string
		for _, e := range all {
			allowed := len(e.Tenants) > 0
			for _, tenant := range e.Tenants {
				allowed = allowed && slices.Contains(s.Tenants, tenant)
			}
			if (allowed || s.Operator) && !e.Time.Before(s.Start) && e.Time.Before(s.End) {
				want = append(want, e.Action)
			}
		}
		assert.Equal(t, want, pages(t, client, s))
	})
}

func TestASearchThatFindsLittleEndsEarlyAndCanGoOn(t *testing.T) {
	client, b, now := clientOf(t, bucket.NewMemory()), NewBuffer(), time.Now()
	for i := range maxRequests + 100 {
		b.Add(&Event{Time: now.Add(-time.Duration(i) * time.Millisecond), Tenants: []string{"a", "b"}})
		require.NoError(t, b.Store(t.Context(), client, true))
	}
	b.Add(&Event{Time: now.Add(-time.Minute), Tenants: []string{"a"}, Action: "old"})
	require.NoError(t, b.Store(t.Context(), client, true))
	s := Search{Kind: Queries, Tenants: []string{"a"}}
	found, err := s.Run(t.Context(), client)
	require.NoError(t, err)
	assert.Empty(t, found.Events)
	assert.Equal(t, []string{"old"}, pages(t, client, s))
}

func TestQueriesCountOnceThroughLostRepliesAndTheRestAreCountedAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, b := &flaky{Bucket: bucket.NewMemory()}, NewBuffer()
		client := clientOf(t, store)
		store.failing.Store(true)
		const added = 10_000
		for i := range added {
			time.Sleep(time.Millisecond)
			b.Add(&Event{Time: time.Now(), Action: fmt.Sprint(i), Detail: strings.Repeat("é", maxText)})
			if i%1000 == 0 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				assert.Error(t, b.Store(ctx, client, true))
				cancel()
			}
		}
		store.failing.Store(false)
		require.NoError(t, b.Store(t.Context(), client, true))
		actions := pages(t, client, Search{Kind: Queries, Operator: true, Limit: MaxLimit})
		assert.Positive(t, b.Lost())
		assert.Len(t, actions, added-int(b.Lost()))
		assert.Len(t, slices.Compact(actions), len(actions))
	})
}

func TestAChangeIsRecordedFirstAndEventsExpireByTheirKind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, b := clientOf(t, bucket.NewMemory()), NewBuffer()
		find := func(kind Kind) Found {
			found, err := Search{Kind: kind, Operator: true, Start: time.Unix(0, 0)}.Run(t.Context(), client)
			require.NoError(t, err)
			return found
		}
		e := Event{Tenants: []string{"a"}, By: "person:\xff", Action: "DELETE /x"}
		change, err := Begin(t.Context(), client, e)
		require.NoError(t, err)
		assert.Equal(t, []Event{{Time: time.Now().UTC(), Tenants: e.Tenants, By: "person:\uFFFD", Action: e.Action, Outcome: Begun}}, find(Changes).Events)
		require.NoError(t, change.End(t.Context(), "204"))
		require.Len(t, find(Changes).Events, 1)
		assert.Equal(t, "204", find(Changes).Events[0].Outcome)

		b.Add(&Event{Time: time.Now()})
		require.NoError(t, b.Store(t.Context(), client, true))
		time.Sleep(Queries.Keep + time.Second)
		b.Add(&Event{Time: time.Now().Add(-2 * Queries.Keep), Action: "by a clock that is behind"})
		b.Add(&Event{Time: time.Now(), Action: "new"})
		require.NoError(t, b.Store(t.Context(), client, true))
		require.NoError(t, Expire(t.Context(), client, time.Now()))
		assert.Len(t, find(Queries).Events, 2)
		assert.Len(t, find(Changes).Events, 1)

		stored, err := client.ListAll(t.Context(), Queries.Folder, "")
		require.NoError(t, err)
		_, err = client.Put(t.Context(), stored[0].Key, []byte("torn"), bucket.Condition{})
		require.NoError(t, err)
		assert.Equal(t, []string{stored[0].Key}, find(Queries).Damaged)
		assert.Len(t, find(Queries).Events, 1)

		time.Sleep(Changes.Keep)
		require.NoError(t, Expire(t.Context(), client, time.Now()))
		stored, err = client.ListAll(t.Context(), Folder, "")
		require.NoError(t, err)
		assert.Empty(t, stored)
	})
}

func FuzzDecodeObject(f *testing.F) {
	b := newBatch(time.Now())
	b.add(&Event{Tenants: []string{"a"}, Action: "GET /"})
	f.Add(b.events.B)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		events, _ := decodeObject(format.Seal(func(w *wire.Writer) { w.Bytes(pack.Compress(nil, encoded)) }))
		assert.LessOrEqual(t, len(events), len(encoded))
	})
}

// BenchmarkQuery is all that one costs, with its share of compression and of a put to memory.
func BenchmarkQuery(b *testing.B) {
	client, buffer := clientOf(b, bucket.NewMemory()), NewBuffer()
	var texts []string
	for i := range 5000 {
		texts = append(texts, fmt.Sprintf(`sum by (status) (rate(http_requests_total{job="service-%d"}[5m]))`, i*7919%10007))
	}
	e := Event{Tenants: []string{"default"}, By: "credential:grafana", Action: "GET /api/v1/query", Outcome: "200"}
	for i := 0; b.Loop(); i++ {
		e.Time, e.Detail, e.ReplyBytes, e.Seconds = time.Now(), texts[i%len(texts)], int64(i*7919%10007), float64(i*31%9973)/1e6
		buffer.Add(&e)
		if i%1000 == 0 {
			require.NoError(b, buffer.Store(b.Context(), client, false))
		}
	}
	stored, err := client.ListAll(b.Context(), Folder, "")
	require.NoError(b, err)
	var size int64
	for _, e := range stored {
		size += e.Size
	}
	b.ReportMetric(float64(size)/float64(b.N), "stored-B/op")
}
