package e2e

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/lab/check"
	"pail/lab/launch"
)

// A lie stands between the checker and a sound node, and breaks a promise.
type lie func(w http.ResponseWriter, r *http.Request, node http.Handler)

func TestCheckerCatchesPlantedFaults(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lie     lie
		signals []check.Signal
		rules   []check.Rule
	}{
		"loss":       {loseSomeWrites, check.Signals, []check.Rule{check.Lost}},
		"duplicates": {forgetRetries, []check.Signal{check.Logs}, []check.Rule{check.Duplicate}},
		"staleness":  {repeatAnswers(), check.Signals, []check.Rule{check.StaleToken, check.StaleStrong, check.StaleBounded}},
		"half":       {dropLastResult, check.Signals, []check.Rule{check.HalfVisible}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := start(t, launch.Config{})
			p := r.add(launch.Both)
			honest := proxy(t, p.URL)
			liar := check.Node{Name: "liar", URL: serve(t, func(w http.ResponseWriter, r *http.Request) { c.lie(w, r, honest) })}
			caught := func() bool {
				h := r.client.History()
				for _, signal := range c.signals {
					broken := check.Verify(only(h, signal)).Broken()
					for _, rule := range c.rules {
						if broken[rule] == 0 {
							return false
						}
					}
				}
				return true
			}
			ctx, cancel := context.WithCancel(t.Context())
			var load sync.WaitGroup
			defer load.Wait()
			defer cancel()
			load.Go(func() { r.client.Run(ctx, check.Load{Nodes: []check.Node{liar}, Seed: 1, Rate: 20, HTTPOnly: true}) })
			if c.rules[0] == check.Lost {
				r.await("a write of each signal was lost", func() bool { return eachSignalLost(r.client.History()) })
				cancel()
				load.Wait()
				require.NoError(t, r.client.AuditAnew(t.Context(), r.Cluster))
			}
			r.await("the lie was caught", caught)
		})
	}
}

// only keeps the reads of one signal.
func only(h check.History, signal check.Signal) check.History {
	all := h.Reads
	h.Reads = nil
	for _, r := range all {
		if h.Books[r.Book].Signal == signal {
			h.Reads = append(h.Reads, r)
		}
	}
	return h
}

// loseSomeWrites acknowledges one tenant's writes, and stores them where it will not find them.
func loseSomeWrites(w http.ResponseWriter, r *http.Request, node http.Handler) {
	if r.Method == http.MethodPost && r.Header.Get("X-Scope-OrgID") != "" {
		r.Header.Set("X-Scope-OrgID", "void")
	}
	node.ServeHTTP(w, r)
}

// eachSignalLost reports whether loseSomeWrites has given a token for a write of every signal.
func eachSignalLost(h check.History) bool {
	lost := map[check.Signal]bool{}
	for _, w := range h.Writes {
		acknowledged := slices.ContainsFunc(w.Attempts, func(a check.Attempt) bool { return a.Token != "" })
		if acknowledged && w.Tenant != "default" {
			lost[h.Books[w.Book].Signal] = true
		}
	}
	return len(lost) == len(check.Signals)
}

func forgetRetries(w http.ResponseWriter, r *http.Request, node http.Handler) {
	r.Header.Set("Idempotency-Key", rand.Text())
	node.ServeHTTP(w, r)
}

// repeatAnswers answers each query as it did the first time.
func repeatAnswers() lie {
	var answers sync.Map
	varying := regexp.MustCompile(`(time|end|commit_token)=[^&]*&?|%5B\d+s`)
	return func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.Method != http.MethodGet {
			node.ServeHTTP(w, r)
			return
		}
		reply := httptest.NewRecorder()
		node.ServeHTTP(reply, r)
		question := r.Header.Get("X-Scope-OrgID") + strings.TrimSuffix(varying.ReplaceAllString(r.URL.String(), ""), "&")
		first, _ := answers.LoadOrStore(question, reply)
		w.WriteHeader(first.(*httptest.ResponseRecorder).Code)
		_, _ = w.Write(first.(*httptest.ResponseRecorder).Body.Bytes())
	}
}

// dropLastResult leaves out a series, a stream or a trace, as if its shard lagged.
func dropLastResult(w http.ResponseWriter, r *http.Request, node http.Handler) {
	if r.Method != http.MethodGet {
		node.ServeHTTP(w, r)
		return
	}
	reply := httptest.NewRecorder()
	node.ServeHTTP(reply, r)
	var body map[string]any
	_ = json.Unmarshal(reply.Body.Bytes(), &body) // what is not JSON has nothing to drop
	holder, key := body, "data"
	if data, ok := body["data"].(map[string]any); ok {
		holder, key = data, "result"
	}
	if results, _ := holder[key].([]any); len(results) > 1 {
		holder[key] = results[:len(results)-1]
	}
	w.WriteHeader(reply.Code)
	_ = json.NewEncoder(w).Encode(body)
}
