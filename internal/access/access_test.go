package access

import (
	"context"
	"encoding/base64"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/store/bucket"
)

const secret = "pail_0123456789abcdefghij"

var quiet = slog.New(slog.DiscardHandler)

func newClient(t testing.TB) *bucket.Client {
	client := bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{})
	t.Cleanup(client.Close)
	return client
}

func change(t testing.TB, client *bucket.Client, f func(*Policy) error) {
	_, err := Change(t.Context(), client, f)
	assert.NoError(t, err)
}

func addAgent(p *Policy) error { return p.Add("agent", "acme", Write, secret) }

func guardWithAgent(t testing.TB) (*Guard, *bucket.Client) {
	client := newClient(t)
	change(t, client, addAgent)
	g, err := Open(t.Context(), client, true, quiet)
	require.NoError(t, err)
	return g, client
}

func basic(pair string) string { return "Basic " + base64.StdEncoding.EncodeToString([]byte(pair)) }

func TestIdentify(t *testing.T) {
	g, client := guardWithAgent(t)
	for _, header := range []string{"Bearer " + secret, "bearer  " + secret, basic("agent:" + secret)} {
		caller, err := g.Identify(header)
		require.NoError(t, err, header)
		assert.Equal(t, "acme", caller.Tenant)
		assert.Zero(t, testing.AllocsPerRun(10, func() { _, _ = g.Identify(header) }))
	}
	for _, header := range []string{
		"", "Bearer", "Bearer ", secret, "Digest " + secret, "Bearer " + secret + "x", "Bearer " + secret[1:], "Basic " + secret,
		basic("other:" + secret), basic(":" + secret), basic(secret), basic("agent:"), "Bearer " + strings.Repeat("x", 5000), basic("agent:" + strings.Repeat("x", 340)),
	} {
		caller, err := g.Identify(header)
		assert.Nil(t, caller, header)
		assert.Equal(t, refusal.Unauthenticated, refusal.Of(err), header)
	}
	stored, err := client.Get(t.Context(), Key, bucket.GetOptions{})
	require.NoError(t, err)
	assert.NotContains(t, string(stored.Data), secret)
}

func TestRivalChangesAreAllKept(t *testing.T) {
	client := newClient(t)
	var rivals sync.WaitGroup
	for i := range 20 {
		rivals.Go(func() {
			change(t, client, func(p *Policy) error { return p.Add(fmt.Sprint("c", i), "acme", Read, fmt.Sprint(secret, i)) })
		})
	}
	rivals.Wait()
	g, err := Open(t.Context(), client, true, quiet)
	require.NoError(t, err)
	for i := range 20 {
		_, err := g.Identify(basic(fmt.Sprintf("c%d:%s%d", i, secret, i)))
		assert.NoError(t, err)
	}
}

func TestBadChangesAreRefused(t *testing.T) {
	_, client := guardWithAgent(t)
	for want, f := range map[string]func(*Policy) error{
		"already":         func(p *Policy) error { return p.Add("agent", "acme", Admin, NewSecret()) },
		"has that secret": func(p *Policy) error { return p.Add("second", "other", Read, secret) },
		"20 to 200":       func(p *Policy) error { return p.Add("weak", "acme", Read, "hunter2") },
		"a tenant must":   func(p *Policy) error { return p.Add("blank", "", Read, NewSecret()) },
		"name must":       func(p *Policy) error { return p.Add("a:b", "acme", Read, NewSecret()) },
		"negative":        func(p *Policy) error { p.SetLimits("acme", Limits{Series: -1}); return nil },
	} {
		_, err := Change(t.Context(), client, f)
		assert.ErrorContains(t, err, want)
	}
}

// following runs a test in fake time, beside a guard that follows the policy.
func following(t *testing.T, test func(t *testing.T, client *bucket.Client, try func() error)) {
	synctest.Test(t, func(t *testing.T) {
		g, client := guardWithAgent(t)
		go g.Run(t.Context())
		time.Sleep(time.Millisecond)
		test(t, client, func() error { _, err := g.Identify("Bearer " + secret); return err })
	})
}

func TestChangesArriveWithoutARestart(t *testing.T) {
	following(t, func(t *testing.T, client *bucket.Client, try func() error) {
		change(t, client, func(p *Policy) error { p.Remove("agent"); return nil })
		time.Sleep(PollInterval)
		assert.Equal(t, errUnknown, try(), "removing the last credential must not open the store")
		change(t, client, addAgent)
		time.Sleep(minPoll)
		assert.NoError(t, try())
		change(t, client, func(p *Policy) error { p.Authentication = false; return nil })
		time.Sleep(PollInterval)
		assert.Equal(t, ErrExposed, try())
		_, err := Open(t.Context(), client, true, quiet)
		assert.Equal(t, ErrExposed, err)
	})
}

func TestPollingIsCheap(t *testing.T) {
	following(t, func(t *testing.T, client *bucket.Client, try func() error) {
		change(t, client, func(p *Policy) error { p.Remove("agent"); return nil })
		before := client.Requests().Get
		time.Sleep(100 * time.Second)
		assert.EqualValues(t, 10, client.Requests().Get-before)
		for range 1000 {
			assert.Error(t, try())
			time.Sleep(10 * time.Millisecond)
		}
		assert.LessOrEqual(t, client.Requests().Get-before, int64(10+10))
	})
}

func TestALostPolicyNeverOpensTheStore(t *testing.T) {
	for name, lose := range map[string]func(context.Context, *bucket.Client) error{
		"deleted": func(ctx context.Context, c *bucket.Client) error { return c.Delete(ctx, []string{Key}) },
		"damaged": func(ctx context.Context, c *bucket.Client) error {
			_, err := c.Put(ctx, Key, []byte("{}"), bucket.Condition{})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			following(t, func(t *testing.T, client *bucket.Client, try func() error) {
				good, err := client.Get(t.Context(), Key, bucket.GetOptions{})
				require.NoError(t, err)
				require.NoError(t, lose(t.Context(), client))
				_, err = Open(t.Context(), client, true, quiet)
				assert.Error(t, err)
				time.Sleep(trustFor - time.Second)
				assert.NoError(t, try())
				time.Sleep(2 * PollInterval)
				assert.Equal(t, errStale, try())
				_, err = client.Put(t.Context(), Key, good.Data, bucket.Condition{})
				require.NoError(t, err)
				time.Sleep(PollInterval)
				assert.NoError(t, try())
			})
		})
	}
}

func FuzzIdentify(f *testing.F) {
	g, _ := guardWithAgent(f)
	f.Add(basic("agent:" + secret[1:]))
	f.Add("Bearer x")
	f.Fuzz(func(t *testing.T, header string) {
		if caller, err := g.Identify(header); (caller == nil) == (err == nil) {
			t.Fatalf("got %v and %v", caller, err)
		}
	})
}

func FuzzPolicy(f *testing.F) {
	f.Add([]byte(`{"salt":"AAAAAAAAAAAAAAAAAAAAAA==","credentials":[{"name":"a","tenant":"b","rights":"read","hash":"` + strings.Repeat("A", 43) + `="}],"limits":{"b":{"series":1}}}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		client := newClient(t)
		_, err := client.Put(t.Context(), Key, format.Seal(func(w *wire.Writer) { w.Bytes(body) }), bucket.Condition{})
		require.NoError(t, err)
		if g, err := Open(t.Context(), client, false, quiet); err == nil {
			_, _ = g.Identify("Bearer " + secret)
		} else {
			assert.Equal(t, refusal.Damaged, refusal.Of(err))
		}
	})
}

func BenchmarkIdentify(b *testing.B) {
	g, _ := guardWithAgent(b)
	for name, header := range map[string]string{"bearer": "Bearer " + secret, "basic": basic("agent:" + secret)} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, _ = g.Identify(header)
			}
		})
	}
}

func TestTheLimitsOfStarHoldWhereverATenantHasNoneOfItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newClient(t)
		set := func(tenant string, l Limits) *Guard {
			change(t, client, func(p *Policy) error {
				p.SetLimits(tenant, l)
				return nil
			})
			return running(t, client)
		}
		first := set(AnyTenant, Limits{Series: 10, QueryBytes: 20}).LimitedSince("other")
		g := set("acme", Limits{RowsPerSecond: 1, Series: 100})
		assert.Equal(t, Limits{Series: 10, QueryBytes: 20}, g.Limits("other"))
		assert.Equal(t, Limits{RowsPerSecond: 1, Series: 100, QueryBytes: 20}, g.Limits("acme"))
		assert.Equal(t, first, g.LimitedSince("other"), "another tenant's limit starts no new census")

		assert.Zero(t, set(AnyTenant, Limits{}).Limits("other"))
		assert.Greater(t, set(AnyTenant, Limits{Series: 10}).LimitedSince("other"), first)
	})
}
