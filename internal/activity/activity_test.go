package activity

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"pail/internal/audit"
	"pail/internal/base/refusal"
	"pail/internal/cluster/calls"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// fleet is the books of some nodes. A nil one never answers.
type fleet []*Book

func newFleet(t *testing.T, nodes int) (f fleet) {
	client := bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{})
	t.Cleanup(client.Close)
	for i := range nodes {
		f = append(f, &Book{Self: commit.Writer{Node: commit.NodeID(i)}, Client: client, Queries: audit.NewBuffer()})
	}
	return f
}

// inspector returns the operator's if there are no tenants.
func (f fleet) inspector(tenants ...string) Inspector {
	i := Inspector{Client: f[0].Client, Tenants: tenants, operator: tenants == nil}
	for node := range f {
		i.Members = append(i.Members, catalog.Member{Writer: commit.Writer{Node: commit.NodeID(node), Addr: fmt.Sprint("node", node)}})
	}
	i.Ask = func(ctx context.Context, m catalog.Member, inquiry *calls.Inquiry) (*calls.Activity, error) {
		if f[m.Node] == nil {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		answer := f[m.Node].Answer(inquiry)
		_, err := proto.Marshal(answer)
		return answer, err
	}
	return i
}

// begin starts a query that runs until it is stopped, and lets a second pass.
func begin(ctx context.Context, b *Book, text string, tenants ...string) <-chan error {
	q := signal.Query{Tenant: tenants[0], Asked: &signal.Asked{Text: text}}
	for _, tenant := range tenants {
		q.Across = append(q.Across, signal.Scope{Tenant: tenant})
	}
	ended := make(chan error, 1)
	go func() {
		ended <- b.Track(ctx, q, func(ctx context.Context, _ signal.Query) error {
			<-ctx.Done()
			return ctx.Err()
		})
	}()
	time.Sleep(time.Second)
	return ended
}

func listed(t *testing.T, i Inspector) (all Queries, texts []string) {
	all, err := i.Queries(t.Context())
	require.NoError(t, err)
	for _, q := range all.Queries {
		texts = append(texts, q.Query)
	}
	return all, texts
}

func TestAQueryIsSeenAndStoppedOnlyByWhoeverHasAllItsTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := append(newFleet(t, 2), nil)
		ofBoth := begin(t.Context(), f[1], "both", "apple", "birch")
		begin(t.Context(), f[0], "apple's \xff", "apple")
		begin(t.Context(), f[1], "birch's", "birch")
		all, texts := listed(t, f.inspector())
		require.Equal(t, []string{"both", "apple's \uFFFD", "birch's"}, texts)
		assert.Equal(t, []string{"node2"}, all.Silent)
		_, texts = listed(t, f.inspector("birch"))
		assert.Equal(t, []string{"birch's"}, texts)

		for _, id := range []string{all.Queries[0].Id, all.Queries[1].Id, "", "nonsense"} {
			_, err := f.inspector("birch").Stop(t.Context(), id)
			assert.ErrorIs(t, err, ErrNotRunning)
		}
		_, err := f.inspector("apple", "birch").Stop(t.Context(), all.Queries[0].Id)
		require.NoError(t, err)
		assert.False(t, refusal.Of(<-ofBoth).Retryable())
		_, texts = listed(t, f.inspector())
		assert.Equal(t, []string{"apple's \uFFFD", "birch's"}, texts)

		_, err = f.inspector().Stop(t.Context(), commit.NodeID(2).String()+"-1")
		assert.ErrorContains(t, err, "node2, does not answer")
	})
}

func TestAListingIsBoundedAndPaidFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		for i := range 3 * maxListed {
			begin(t.Context(), f[i%2], fmt.Sprint(i, strings.Repeat(" é", maxTextBytes)), "apple")
		}
		all, texts := listed(t, f.inspector())
		require.Len(t, texts, maxListed)
		assert.EqualValues(t, 2*maxListed, all.Unlisted)
		assert.True(t, strings.HasPrefix(texts[maxListed-1], fmt.Sprint(maxListed-1, " ")))
		assert.Less(t, len(texts[0]), maxTextBytes+10)

		poor, left := f.inspector(), int64(1<<20)
		poor.Charge = func(bytes int64) error {
			if left -= bytes; left < 0 {
				return errors.New("no memory")
			}
			return nil
		}
		_, err := poor.Queries(t.Context())
		assert.ErrorContains(t, err, "no memory")
	})
}

func TestOnlyAClientsSlowQueriesAreLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		b := &Book{Log: slog.New(slog.NewTextHandler(&log, nil)), Slow: 10 * time.Second}
		for took, asked := range map[time.Duration]*signal.Asked{9: {Text: "quick"}, 11: {Text: "two\nlines"}, 12: nil} {
			require.NoError(t, b.Track(t.Context(), signal.Query{Tenant: "apple", Asked: asked}, func(context.Context, signal.Query) error {
				time.Sleep(took * time.Second)
				return nil
			}))
		}
		assert.Regexp(t, `^.*"slow query".* tenant=apple seconds=11 .* query="two\\nlines".*\n$`, log.String())
	})
}

func linesOf(service string, rows int) signal.Write {
	return signal.Write{Kind: signal.Logs, Rows: rows, Services: signal.Services{{Name: service, Rows: rows}}}
}

func usageOf(t *testing.T, i Inspector) []*calls.TenantUsage { return usageIn(t, i, "") }

func usageIn(t *testing.T, i Inspector, month string) []*calls.TenantUsage {
	usage, err := i.Usage(t.Context(), month)
	require.NoError(t, err)
	require.Empty(t, usage.Silent)
	return usage.Tenants
}

func TestUsageCoversTwoPeriodsOnEveryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		f[0].Wrote("apple", linesOf("shop", 1), nil)
		time.Sleep(periodLength)
		f[0].Wrote("apple", linesOf("shop", 10), nil)
		f[1].Wrote("apple", linesOf("shop", 100), nil)
		f[1].Wrote("apple", linesOf("shop", 7), context.Canceled)
		usage := usageOf(t, f.inspector("apple"))[0]
		assert.Equal(t, []int64{111, 111, 0}, []int64{usage.Rows, usage.Services[0].Rows, usage.RefusedRows})
		time.Sleep(periodLength)
		assert.EqualValues(t, 110, usageOf(t, f.inspector("apple"))[0].Rows)
		time.Sleep(periodLength)
		assert.Empty(t, usageOf(t, f.inspector()))
	})
}

func TestAFloodOfNamesIsCountedInBoundedRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 1)
		for i := range maxServices {
			f[0].Wrote("flood", linesOf(fmt.Sprint("\xff", i), 1), nil)
		}
		f[0].Wrote("apple", linesOf("shop", 1), nil)
		services := usageOf(t, f.inspector("flood"))[0].Services
		require.Len(t, services, maxAccountServices+1)
		assert.Equal(t, others, services[0].Service)
		assert.EqualValues(t, maxServices-maxAccountServices, services[0].Rows)
		assert.Equal(t, "shop", usageOf(t, f.inspector("apple"))[0].Services[0].Service)

		for i := range 2 * maxAccounts {
			f[0].Wrote(fmt.Sprint(i), linesOf("shop", 1), nil)
		}
		assert.Len(t, usageOf(t, f.inspector()), maxAccounts+1)
	})
}

func BenchmarkTrack(b *testing.B) {
	book := &Book{Slow: time.Minute}
	q := signal.Query{Tenant: "apple", Asked: new(signal.Asked)}
	for b.Loop() {
		_ = book.Track(b.Context(), q, func(context.Context, signal.Query) error { return nil })
	}
}

func BenchmarkWrote(b *testing.B) {
	book, w := new(Book), linesOf("shop", 100)
	for b.Loop() {
		book.Wrote("apple", w, nil)
	}
}
