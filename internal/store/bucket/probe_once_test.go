package bucket_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
	"pail/internal/store/bucket"
	"pail/lab/s3"
)

// endpoint is one way to a store, whose flaw may change.
type endpoint struct {
	url     string
	flaw    atomic.Pointer[flaw]
	uploads atomic.Int64 // begun, which only a whole probe does
}

func newEndpoint(t *testing.T, store http.Handler) *endpoint {
	e := new(endpoint)
	e.flaw.Store(new(flaw(func(r *http.Request, ask asker) *httptest.ResponseRecorder { return ask(r) })))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if with("uploads")(r) {
			e.uploads.Add(1)
		}
		reply := (*e.flaw.Load())(r, func(r *http.Request) *httptest.ResponseRecorder {
			reply := httptest.NewRecorder()
			store.ServeHTTP(reply, r)
			return reply
		})
		maps.Copy(w.Header(), reply.Header())
		w.WriteHeader(reply.Code)
		_, _ = w.Write(reply.Body.Bytes())
	}))
	t.Cleanup(server.Close)
	e.url = "s3://pail?endpoint=" + server.URL
	return e
}

func newStore(t *testing.T) http.Handler {
	store, err := s3.New(s3.Options{})
	require.NoError(t, err)
	return store
}

// backwards is a flaw that only a whole probe finds.
var backwards = listing(func(entries [][]byte) [][]byte {
	slices.Reverse(entries)
	return entries
})

var starts atomic.Int64

// start probes as a new node does.
func (e *endpoint) start(t *testing.T) (*bucket.Client, error) {
	c := newClient(t, open(t, e.url), bucket.ClientOptions{NoHedging: true})
	return c, bucket.ProbeOnce(t.Context(), c, "probes/", fmt.Sprintf("probes/%d/", starts.Add(1)))
}

// record starts nodes until one has left a record, which it does not if a busy machine has made a check late. It returns its key.
func (e *endpoint) record(t *testing.T) (key string) {
	for key == "" {
		c, err := e.start(t)
		require.NoError(t, err)
		for wait := 0; wait < 100 && key == ""; wait++ {
			time.Sleep(10 * time.Millisecond)
			entries, err := c.ListAll(t.Context(), "probes/passed/", "")
			require.NoError(t, err)
			for _, entry := range entries {
				if object, _ := c.Get(t.Context(), entry.Key, whole); bytes.HasPrefix(object.Data, []byte("PailProbe")) {
					key = entry.Key
				}
			}
		}
	}
	return key
}

func TestANodeThatFindsARecordProbesOnlyBrieflyAndAdoptsItsWorkarounds(t *testing.T) {
	e := newEndpoint(t, newStore(t))
	e.flaw.Store(new(answering(http.StatusNotImplemented, "<Error><Code>NotImplemented</Code></Error>", with("delete"))))
	e.record(t)
	uploads := e.uploads.Load()
	c, err := e.start(t)
	require.NoError(t, err)
	sent := c.Requests()
	assert.LessOrEqual(t, sent.Put+sent.Get+sent.List, int64(20))
	assert.Equal(t, uploads, e.uploads.Load())
	assert.Contains(t, strings.Join(c.Workarounds(), ""), "one by one")
}

func TestNodesThatStartTogetherShareOneProbe(t *testing.T) {
	const nodes = 8
	for shared := false; !shared; {
		e := newEndpoint(t, newStore(t))
		took := timed(func() {
			var all sync.WaitGroup
			for range nodes {
				all.Go(func() {
					_, err := e.start(t)
					assert.NoError(t, err)
				})
			}
			all.Wait()
		})
		if shared = took < 1750*time.Millisecond || t.Failed(); shared { // or else a busy machine may have made the first probe late
			assert.EqualValues(t, 1, e.uploads.Load())
		}
	}
}

func TestARecordDoesNotVouchForAnotherEndpoint(t *testing.T) {
	store := newStore(t)
	newEndpoint(t, store).record(t)
	other := newEndpoint(t, store)
	other.flaw.Store(&backwards)
	for range 2 { // nor does a probe that has failed
		_, err := other.start(t)
		require.ErrorIs(t, err, bucket.ErrUnfit)
	}
}

// checkingFirst tests If-None-Match and then writes, in two steps. Between them a put waits for a rival, if it may have one.
func checkingFirst() flaw {
	var mu sync.Mutex
	rivalCame := map[string]chan struct{}{}
	return func(r *http.Request, ask asker) *httptest.ResponseRecorder {
		if r.Method != http.MethodPut || r.Header.Get("If-None-Match") == "" {
			return ask(r)
		}
		if ask(httptest.NewRequestWithContext(r.Context(), http.MethodGet, r.URL.Path, nil)).Code != http.StatusNotFound {
			return ask(r)
		}
		r.Header.Del("If-None-Match")
		mu.Lock()
		came, second := rivalCame[r.URL.Path]
		if !second {
			came = make(chan struct{}, 100)
			rivalCame[r.URL.Path] = came
		}
		mu.Unlock()
		if second {
			came <- struct{}{}
		} else {
			round.Wait(r.Context(), came, 5*time.Second)
		}
		return ask(r)
	}
}

func TestAnEndpointThatWouldNowLoseDataIsRefusedDespiteItsRecord(t *testing.T) {
	dropping := func(header string) flaw {
		return func(r *http.Request, ask asker) *httptest.ResponseRecorder {
			if r.Method == http.MethodPut {
				r.Header.Del(header)
			}
			return ask(r)
		}
	}
	caching := func(status int) flaw {
		var kept sync.Map
		return func(r *http.Request, ask asker) *httptest.ResponseRecorder {
			reply := ask(r)
			if r.Method != http.MethodGet || r.URL.RawQuery != "" || r.Header.Get("Range") != "" {
				return reply
			}
			if reply.Code == status {
				kept.LoadOrStore(r.URL.Path, reply)
			}
			if first, found := kept.Load(r.URL.Path); found {
				return first.(*httptest.ResponseRecorder)
			}
			return reply
		}
	}
	for name, f := range map[string]flaw{
		"ignores If-None-Match":  dropping("If-None-Match"),
		"ignores If-Match":       dropping("If-Match"),
		"caches objects":         caching(http.StatusOK),
		"caches absences":        caching(http.StatusNotFound),
		"checks and then writes": checkingFirst(),
		"lists late":             listing(func([][]byte) [][]byte { return nil }),
	} {
		t.Run(name, func(t *testing.T) {
			e := newEndpoint(t, newStore(t))
			e.record(t)
			e.flaw.Store(&f)
			_, err := e.start(t)
			require.ErrorIs(t, err, bucket.ErrUnfit)
		})
	}
}

func TestARecordDoesNotVouchForTheChecksumsOfAnotherServer(t *testing.T) {
	e := newEndpoint(t, newStore(t))
	e.record(t)
	var damaged atomic.Bool
	e.flaw.Store(new(flaw(func(r *http.Request, ask asker) *httptest.ResponseRecorder {
		r.Header.Del("X-Amz-Checksum-Crc32c")
		if strings.HasSuffix(r.URL.Path, "/rows") && !damaged.Swap(true) {
			r.Body = io.NopCloser(strings.NewReader("sounD"))
		}
		return ask(r)
	})))
	c, err := e.start(t)
	require.NoError(t, err)
	_, err = c.Put(t.Context(), "rows", []byte("sound"), always)
	require.NoError(t, err)
	object, err := c.Get(t.Context(), "rows", whole)
	require.NoError(t, err)
	assert.Equal(t, "sound", string(object.Data))
}

func TestARecordDoesNotVouchForHowAnotherServerTreatsAnAbsentKey(t *testing.T) {
	e := newEndpoint(t, newStore(t))
	e.record(t)
	e.flaw.Store(new(flaw(func(r *http.Request, ask asker) *httptest.ResponseRecorder {
		if r.Method == http.MethodPut && ask(httptest.NewRequestWithContext(r.Context(), http.MethodGet, r.URL.Path, nil)).Code == http.StatusNotFound {
			r.Header.Del("If-Match")
		}
		return ask(r)
	})))
	c, err := e.start(t)
	require.NoError(t, err)
	_, err = c.Put(t.Context(), "absent", []byte("x"), bucket.Condition{IfMatch: `"1"`})
	assert.ErrorIs(t, err, bucket.ErrConflict)
}

func TestARecordThatIsOldOrDamagedCountsForNothing(t *testing.T) {
	for name, spoil := range map[string]func(*httptest.ResponseRecorder){
		"old": func(w *httptest.ResponseRecorder) {
			w.Header().Set("Last-Modified", time.Now().Add(-bucket.ProbeRecordLife-time.Minute).UTC().Format(http.TimeFormat))
		},
		"dated ahead": func(w *httptest.ResponseRecorder) {
			w.Header().Set("Last-Modified", time.Now().Add(bucket.ProbeRecordLife+time.Minute).UTC().Format(http.TimeFormat))
		},
		"damaged, or a dead node's claim": func(w *httptest.ResponseRecorder) { w.Body.Bytes()[w.Body.Len()-5] ^= 1 },
	} {
		t.Run(name, func(t *testing.T) {
			e := newEndpoint(t, newStore(t))
			key := e.record(t)
			e.flaw.Store(new(flaw(func(r *http.Request, ask asker) *httptest.ResponseRecorder {
				reply := backwards(r, ask)
				if r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, key) && reply.Code == http.StatusOK {
					spoil(reply)
				}
				return reply
			})))
			_, err := e.start(t)
			require.ErrorIs(t, err, bucket.ErrUnfit)
		})
	}
}
