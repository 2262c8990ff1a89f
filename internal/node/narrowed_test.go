package node_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/access"
	"pail/internal/api"
	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/internal/export/exporttest"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// reader is a way to be narrowed. What it may see is worked out without Pail, and is all that its oracle holds.
type reader struct {
	name, tenants string
	match         []string
	policy        []string // pairs of a tenant and a selector
	sees          func(pod) bool
	oracle        *rig
}

func narrowedReaders() []*reader {
	return []*reader{
		{name: "one-selector", tenants: "acme", match: []string{`{team="web"}`}, sees: func(p pod) bool { return p.team == "web" }},
		{
			name: "a-union", tenants: "acme", match: []string{`{team="web", env="prod"}`, `{team="", env=~"d.*"}`},
			sees: func(p pod) bool { return p.team == "web" && p.env == "prod" || p.team == "" && p.env == "dev" },
		},
		{
			name: "a-header-that-asks-for-more", tenants: "acme", match: []string{`{team!="pay"}`, `{team="web", env="prod"}`}, policy: []string{"acme", `{env="dev"}`, "acme", `{team=~"pay|web", env!~"d.+"}`},
			sees: func(p pod) bool { return p.team != "pay" && (p.env == "dev" || p.team == "web") },
		},
		{
			name: "two-tenants", tenants: "acme|zeta", policy: []string{"acme", `{team="web"}`, "acme", `{team=~"no|none"}`, "zeta", `{team="pay"}`, "zeta", `{env="dev"}`},
			sees: func(p pod) bool {
				return p.tenant == "acme" && p.team == "web" || p.tenant == "zeta" && (p.team == "pay" || p.env == "dev")
			},
		},
	}
}

func secretOf(name string) string { return "the-secret-that-is-known-to-" + name }

func bearer(name string) http.Header {
	return http.Header{"Authorization": {"Bearer " + secretOf(name)}}
}

// on makes a rig's next requests the reader's.
func (c *reader) on(r *rig) *rig {
	r.tenant, r.header = c.tenants, bearer(c.name)
	for pair := range slices.Chunk(c.policy, 2) {
		r.header.Add(api.HeaderLabelPolicy, pair[0]+":"+url.QueryEscape(pair[1]))
	}
	return r
}

func (c *reader) pods() []pod {
	return slices.DeleteFunc(allPods(), func(p pod) bool { return !c.sees(p) })
}

func changeAccess(r *rig, change func(*access.Policy) error) {
	client := bucket.NewClient(r.bucket, bucket.ClientOptions{})
	defer client.Close()
	_, err := access.Change(r.Context(), client, change)
	require.NoError(r, err)
}

// delegating has another node answer every read.
type delegating struct{ to *api.Server }

func (delegating) Delegates() bool { return true }

func (d delegating) Delegate(ctx context.Context, request []byte) []byte {
	return d.to.AnswerDelegated(ctx, request)
}

// walk is a store with all pods' rows, and its narrowed readers.
type walk struct {
	*rig
	timeline
	readers []*reader
}

func TestANarrowedReaderFindsOnEveryRouteWhatAStoreOfItsRowsAloneAnswers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // for the nodes' timers to run out
		const never, atOnce = 24 * time.Hour, 100 * time.Millisecond
		noMerges, eager := compact.DefaultTiers, compact.DefaultTiers
		noMerges.Full = 1
		eager.Span = 4 * dataSpan
		w := walk{newRig(t, new(pipes), 3), timeline{time.Now().UTC().Add(-podTicks * podTick)}, narrowedReaders()}
		defer w.stop()
		changeAccess(w.rig, func(p *access.Policy) (err error) {
			for _, c := range w.readers {
				err = cmp.Or(err, p.Add(c.name, c.tenants, access.Read, secretOf(c.name), c.match...))
			}
			return cmp.Or(err, p.Add("writer", "acme|zeta", access.Admin, secretOf("writer")))
		})
		for _, c := range w.readers {
			c.oracle = newRig(t, new(pipes), 1)
			c.oracle.tenant = c.tenants
			defer c.oracle.stop()
			c.oracle.restart(never, noMerges)
			w.write(c.oracle, c.pods(), 0, podTicks/2)
			w.write(c.oracle, c.pods(), podTicks/2, podTicks)
		}

		w.restart(never, noMerges)
		w.write(w.rig, allPods(), 0, podTicks/2)
		w.write(w.rig, allPods(), podTicks/2, podTicks)
		w.servers[len(w.servers)-1].Delegator = delegating{w.servers[0]}
		w.compareAll("in the tails")

		w.restart(atOnce, noMerges)
		w.awaitFlush()
		w.write(w.rig, allPods()[:len(allPods())/2], 0, podTicks/2) // of one tenant, since a scan takes shortcuts in such a block
		w.awaitFlush()
		w.restart(never, noMerges)
		w.write(w.rig, allPods(), podTicks/2, podTicks)
		w.deleteSome()
		w.compareAll("in blocks and tails, with retries and deletions")

		w.restart(atOnce, eager)
		w.awaitFlush()
		w.awaitCheckpoint("the blocks have merged", func(cp *catalog.Checkpoint) bool { return len(compact.Planner{Tiers: eager}.Plan(cp)) == 0 })
		w.compareAll("in merged blocks")

		for _, c := range w.readers[:3] {
			w.compareTails(c)
		}
		w.checkEveryRoute()
		require.Zero(t, round.Panics())
	})
}

// deleteSome deletes the same rows, of which each reader sees some, in all stores.
func (w walk) deleteSome() {
	stores := []*rig{w.rig}
	for _, c := range w.readers {
		stores = append(stores, c.oracle)
	}
	for _, r := range stores {
		tenant := r.tenant
		r.tenant, r.header = "acme", bearer("writer")
		for _, params := range [][]string{
			{"signal=metrics", `match[]=requests_total{env="prod"}`, timeParam("end", w.start.Add(5*time.Minute))},
			{"signal=logs", `match[]={env="prod"} |= "took=1"`, timeParam("end", w.end())},
			{"signal=traces", "match[]=" + traceID(podTicks-1).String()},
		} {
			r.must(http.MethodPost, "/api/v1/deletions", formType, []byte(form(params...)))
		}
		r.tenant = tenant
	}
}

// question is a request, and answer its reply without what may differ between two stores.
type question struct {
	method, target, contentType string
	body                        []byte
}

func (w walk) questions() (all []question) {
	script, err := os.ReadFile("testdata/narrowed.txt")
	require.NoError(w, err)
	filled := strings.NewReplacer(
		"SPAN", fmt.Sprintf("start=%d\tend=%d", w.start.Unix(), w.end().Unix()), "START", w.start.Format(time.RFC3339), "END", w.end().Format(time.RFC3339),
		"TRACE", traceID(7).String(), "LONE", traceID(1004).String(),
	).Replace(string(script))
	for line := range strings.SplitSeq(filled, "\n") {
		if line == "" || line[0] == '#' {
			continue
		}
		path, params, _ := strings.Cut(line, "\t")
		encoded := form(strings.FieldsFunc(params, func(r rune) bool { return r == '\t' })...)
		all = append(all, question{method: http.MethodGet, target: path + "?" + encoded})
		isPosted := func(q question) bool { return q.target == path }
		if (strings.HasPrefix(path, prom) || strings.HasPrefix(path, loki)) && !slices.ContainsFunc(all, isPosted) {
			all = append(all, question{http.MethodPost, path, formType, []byte(encoded)})
		}
	}
	query := prompb.Query{EndTimestampMs: w.end().UnixMilli(), Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: "requests_total"}}}
	body, err := (&prompb.ReadRequest{Queries: []*prompb.Query{&query}}).Marshal()
	require.NoError(w, err)
	all = append(all, question{http.MethodPost, prom + "read", api.Protobuf, s2.EncodeSnappy(nil, body)})
	body, err = (&prompb.ReadRequest{Queries: []*prompb.Query{&query}, AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{prompb.ReadRequest_STREAMED_XOR_CHUNKS}}).Marshal()
	require.NoError(w, err)
	return append(all, question{http.MethodPost, prom + "read", api.Protobuf, s2.EncodeSnappy(nil, body)})
}

func (q question) answer(r *rig) string {
	status, reply := r.send(q.method, q.target, q.contentType, q.body)
	if strings.HasPrefix(q.target, exportPath) && status == http.StatusOK {
		return fmt.Sprintf("%d %q", status, exporttest.Rows(r, reply))
	}
	var decoded any
	if json.Unmarshal(reply, &decoded) == nil {
		return fmt.Sprint(status, " ", sortedJSON(decoded))
	}
	return fmt.Sprintf("%d %q", status, reply)
}

// sortedJSON sorts every list, since the order of some follows from a store's secret.
func sortedJSON(v any) string {
	var items []string
	switch v := v.(type) {
	case []any:
		for _, item := range v {
			items = append(items, sortedJSON(item))
		}
	case map[string]any:
		for key, item := range v {
			items = append(items, key+":"+sortedJSON(item))
		}
	default:
		return fmt.Sprint(v)
	}
	slices.Sort(items)
	return "[" + strings.Join(items, " ") + "]"
}

// sameForAll matches the routes that show no rows.
var sameForAll = regexp.MustCompile(`format_query|buildinfo|echo|overrides`)

// compareAll has every node answer a reader of all rows before and after, so each would meet what the other has left in a cache.
func (w walk) compareAll(where string) {
	w.mu.Lock()
	w.served = map[string]bool{}
	w.mu.Unlock()
	narrows := map[string]bool{}
	for _, q := range w.questions() {
		path, _, _ := strings.Cut(q.target, "?")
		what := fmt.Sprintf("%s %s %.200s, %s", q.method, q.target, q.body, where)
		whole := map[string]string{}
		for _, tenants := range []string{"acme", "acme|zeta"} {
			for range w.addrs {
				whole[tenants] = q.answer((&reader{name: "writer", tenants: tenants}).on(w.rig))
			}
		}
		for _, c := range w.readers {
			want := q.answer(c.oracle)
			for i := 0; i < len(w.addrs) && assert.Equal(w, want, q.answer(c.on(w.rig)), "%s: %s", c.name, what); i++ {
			}
			narrows[path] = narrows[path] || want != whole[c.tenants]
		}
		assert.Equal(w, whole["acme"], q.answer((&reader{name: "writer", tenants: "acme"}).on(w.rig)), "all rows: %s", what)
	}
	for path, narrowed := range narrows {
		assert.Equal(w, !sameForAll.MatchString(path), narrowed, "whether any reader gets less of %s", path)
	}
}

// compareTails follows a backlog, and then a new line of every pod.
func (w walk) compareTails(c *reader) {
	ctx, cancel := context.WithTimeout(w.Context(), waitLimit)
	defer cancel()
	later := timeline{time.Now()}
	var lines [2][]string
	for i, r := range []*rig{c.oracle, c.on(w.rig)} {
		header := r.header.Clone()
		if header == nil {
			header = http.Header{}
		}
		header.Set(api.HeaderTenant, c.tenants)
		params := form(`query={env=~".+"}`, "limit=30", timeParam("start", w.start))
		conn, _, err := websocket.Dial(ctx, "ws://"+r.nextNode()+loki+"tail?"+params, &websocket.DialOptions{HTTPClient: r.client, HTTPHeader: header})
		require.NoError(w, err)
		conn.SetReadLimit(-1)
		receive := func(count int) {
			for len(lines[i]) < count {
				var message struct{ Streams []logStream }
				require.NoError(w, wsjson.Read(ctx, conn, &message))
				lines[i] = append(lines[i], describeEntries(message.Streams)...)
			}
		}
		receive(30)
		r.header = bearer("writer")
		own := slices.DeleteFunc(allPods(), func(p pod) bool { return p.tenant != c.tenants })
		for _, p := range own { // one at a time, so that a line which should be hidden comes before one that is awaited
			if r == w.rig || c.sees(p) {
				later.push(r, []pod{p}, 0, 1)
			}
		}
		receive(30 + len(slices.DeleteFunc(own, func(p pod) bool { return !c.sees(p) })))
		_ = conn.CloseNow()
	}
	w.sameInAnyOrder(lines[0], lines[1], "the live tail of "+c.name)
	for _, other := range w.readers {
		if other != c {
			other.oracle.tenant = c.tenants
			later.push(other.oracle, slices.DeleteFunc(other.pods(), func(p pod) bool { return p.tenant != c.tenants }), 0, 1)
			other.oracle.tenant = other.tenants
		}
	}
}

// checkEveryRoute requires that a route which takes narrowed readers has been compared, and that the others refuse them, or show no rows.
func (w walk) checkEveryRoute() {
	w.await("the last tail has ended", func() bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.served["GET "+loki+"tail"]
	})
	admin := &reader{name: "writer", tenants: "acme", policy: []string{"acme", `{team="web"}`}}
	for _, route := range w.routes {
		if route.Narrows {
			w.mu.Lock()
			assert.True(w, w.served[route.Pattern], "%s has no line in testdata/narrowed.txt", route.Pattern)
			w.mu.Unlock()
			continue
		}
		method, path, _ := strings.Cut(route.Pattern, " ")
		for _, c := range []*reader{w.readers[0], admin} {
			status, reply := c.on(w.rig).send(method, strings.TrimSuffix(wildcard.ReplaceAllString(path, "1"), "{$}"), "", nil)
			assert.NotRegexp(w, `pod_\d|only-pay`, string(reply), route.Pattern)
			if route.Need != api.Public && route.Need != api.Write {
				assert.Equal(w, http.StatusForbidden, status, "%s for %s", route.Pattern, c.name)
			}
		}
	}
}
