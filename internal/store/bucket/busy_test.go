package bucket_test

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
)

func TestA409IsNoProofOfAnObject(t *testing.T) {
	for _, cond := range []bucket.Condition{ifAbsent, {IfMatch: `"1"`}} {
		var puts atomic.Int64
		c := newClient(t, served(t, func(w http.ResponseWriter, _ *http.Request) {
			if puts.Add(1) <= 2 {
				w.WriteHeader(http.StatusConflict)
				_, _ = fmt.Fprint(w, "<Error><Code>ConditionalRequestConflict</Code></Error>")
			}
		}), bucket.ClientOptions{NoHedging: true})
		_, err := c.Put(t.Context(), "key", []byte("x"), cond)
		require.NoError(t, err)
		assert.EqualValues(t, 3, puts.Load())
	}
}

func TestAKeyThatIsBusyForLongIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const busyFor = 30 * time.Second
		memory, free := bucket.NewMemory(), time.Now().Add(busyFor)
		etag, err := memory.Put(t.Context(), "key", []byte("old"), always)
		require.NoError(t, err)
		c := newClient(t, putFunc{memory, func(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
			if time.Now().Before(free) {
				return "", bucket.ErrBusy
			}
			return memory.Put(ctx, key, data, cond)
		}}, bucket.ClientOptions{})
		_, err = c.Put(t.Context(), "key", []byte("new"), bucket.Condition{IfMatch: etag})
		require.NoError(t, err)
		assert.Less(t, time.Since(free), 5*time.Second)
		assert.Less(t, c.Requests().Put, int64(3*busyFor/time.Second), "it backs off")
	})
}

func TestGooglesAddedReadIsMetered(t *testing.T) {
	var gets atomic.Int64
	c := newClient(t, servedAs(t, google, func(w http.ResponseWriter, r *http.Request) {
		gets.Add(1)
		if r.URL.Query().Has("ifGenerationNotMatch") {
			w.WriteHeader(http.StatusNotModified)
		}
	}), bucket.ClientOptions{NoHedging: true})
	_, err := c.Get(t.Context(), "key", bucket.GetOptions{IfNoneMatch: "7"})
	require.ErrorIs(t, err, bucket.ErrNotModified)
	assert.EqualValues(t, 2, gets.Load())
	assert.EqualValues(t, 2, c.Requests().Get)
}

func TestProbeDoesNotCallABusyStoreUnfit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, free := bucket.NewMemory(), time.Now().Add(10*time.Second)
		c := newClient(t, putFunc{memory, func(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
			if time.Now().Before(free) {
				return "", bucket.ErrBusy
			}
			return memory.Put(ctx, key, data, cond)
		}}, bucket.ClientOptions{})
		require.NoError(t, bucket.Probe(t.Context(), c, "probes/"))
	})
}
