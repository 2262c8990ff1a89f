package sim

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"pail/internal/api"
	"pail/internal/base/keys"
	"pail/internal/export/exporttest"
	"pail/internal/node"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
	"pail/lab/check"
)

// plainRow is a sample, a line or a span. All of it follows from a few numbers.
type plainRow struct {
	kind                 signal.Kind
	service, pod, choice int
	number               int
	at                   time.Time
}

func (r plainRow) traceID() string { return fmt.Sprintf("%032x", 1+r.choice+10*r.pod+100*r.service) }

// plainWrite encodes rows of one signal.
func plainWrite(rows []plainRow) check.Request {
	var parts []string
	var samples prompb.WriteRequest
	for _, r := range rows {
		switch r.kind {
		case signal.Metrics:
			samples.Timeseries = append(samples.Timeseries, prompb.TimeSeries{
				Labels:    []prompb.Label{{Name: "__name__", Value: fmt.Sprint("m", r.choice)}, {Name: "job", Value: fmt.Sprint("s", r.service)}, {Name: fmt.Sprint("of_p", r.pod), Value: "x"}, {Name: "pod", Value: fmt.Sprint("p", r.pod)}},
				Samples:   []prompb.Sample{{Timestamp: r.at.UnixMilli(), Value: float64(r.number)}},
				Exemplars: []prompb.Exemplar{{Labels: []prompb.Label{{Name: "row", Value: fmt.Sprint(r.number)}}, Timestamp: r.at.UnixMilli()}}[:r.number%2],
			})
			if last := &samples.Timeseries[len(samples.Timeseries)-1]; r.pod == 2 { // which is stored with its sender
				last.Labels = slices.Insert(last.Labels, 1, prompb.Label{Name: "__replica__", Value: "a"})
			}
		case signal.Logs:
			parts = append(parts, fmt.Sprintf(`{"stream":{"kind":"tailed","service_name":"s%d","k8s_pod_name":"p%d"},"values":[["%d",%q,{"user":"u%d"}]]}`,
				r.service, r.pod, r.at.UnixNano(), r.line(), r.number%3))
		case signal.Traces:
			parts = append(parts, fmt.Sprintf(`{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"s%d"}}]},"scopeSpans":[{"spans":[{"traceId":%q,"spanId":"%016x","name":"op%d-%d",`+
				`"startTimeUnixNano":"%d","endTimeUnixNano":"%[6]d","attributes":[{"key":"of%[4]d","value":{"stringValue":%[2]q}}]}]}]}`, r.service, r.traceID(), r.number, r.pod, r.choice, r.at.UnixNano()))
		}
	}
	header := http.Header{"Content-Type": {"application/json"}}
	switch rows[0].kind {
	case signal.Logs:
		return check.Request{Path: "/loki/api/v1/push", Header: header, Body: []byte(`{"streams":[` + strings.Join(parts, ",") + `]}`)}
	case signal.Traces:
		return check.Request{Path: "/v1/traces", Header: header, Body: []byte(`{"resourceSpans":[` + strings.Join(parts, ",") + `]}`)}
	}
	body, _ := samples.Marshal()
	return check.Request{Path: "/api/v1/write", Header: http.Header{"Content-Type": {api.Protobuf}}, Body: s2.EncodeSnappy(nil, body)}
}

func (r plainRow) line() string { return fmt.Sprintf("word=w%d row=%d", r.choice, r.number) }

// insist makes a tenant's request, as a strong read unless it names another level, until it need not be made again.
func (s *stage) insist(h *Host, tenant, method string, r check.Request) (e check.Exchange, header http.Header, body []byte) {
	s.t.Helper()
	if r.Header == nil {
		r.Header = http.Header{}
	}
	r.Header.Set(api.HeaderTenant, tenant)
	if r.Header.Get(api.HeaderConsistency) == "" {
		r.Header.Set(api.HeaderConsistency, "strong")
	}
	s.until(r.Path+" is answered", func() bool {
		e, header, body = s.Client.Do(s.life, h.Door(), method, r)
		return e.Status != 0 && !e.RetryAfter
	})
	return e, header, body
}

func (s *stage) must(h *Host, tenant, method, path string, params ...string) []byte {
	s.t.Helper()
	e, _, body := s.insist(h, tenant, method, check.Request{Path: withParams(path, params...)})
	require.True(s.t, e.OK(), "%s %v: %d %s", path, params, e.Status, e.Text)
	return body
}

func withParams(path string, params ...string) string {
	values := url.Values{}
	for _, p := range params {
		name, value, _ := strings.Cut(p, "=")
		values.Add(name, value)
	}
	return path + "?" + values.Encode()
}

func (s *stage) sendRows(h *Host, tenant string, rows []plainRow) (tokens []string) {
	for kind := range signal.Kinds {
		if own := slices.DeleteFunc(slices.Clone(rows), func(r plainRow) bool { return r.kind != kind }); len(own) > 0 {
			e, header, _ := s.insist(h, tenant, http.MethodPost, plainWrite(own))
			require.True(s.t, e.OK(), e.Text)
			tokens = append(tokens, header.Get(api.HeaderToken))
		}
	}
	return tokens
}

// naiveStore is the model: a list of rows for each tenant, and a list of tests that delete them.
type naiveStore struct {
	*stage
	chance     *rand.Rand
	start, end time.Time
	numbered   int
	times      map[int64]bool
	rows       map[string][]plainRow
	deleted    map[string][]func(plainRow) bool
}

func (s *stage) newNaiveStore(seed uint64) *naiveStore {
	// The rows lie on both sides of the start of the cache of metrics, or are so close that groups of lines overlap.
	span := []time.Duration{2 * time.Hour, 2 * time.Minute}[seed%2]
	end := time.Now().Truncate(time.Minute)
	return &naiveStore{
		stage: s, chance: rand.New(rand.NewPCG(seed, 38)), start: end.Add(-span), end: end,
		times: map[int64]bool{}, rows: map[string][]plainRow{}, deleted: map[string][]func(plainRow) bool{},
	}
}

// newRows returns rows of every signal, no two in one millisecond.
func (m *naiveStore) newRows(tenant string, n int) (rows []plainRow) {
	fraction := time.Duration(m.chance.IntN(2) * 123_456) // lines with and without one are counted once in different ways
	for len(rows) < n {
		at := m.start.Add(time.Duration(1+m.chance.Int64N(m.end.Sub(m.start).Milliseconds()-2)) * time.Millisecond)
		leavesLastHour := at.After(m.end.Add(-62*time.Minute)) && at.Before(m.end.Add(-30*time.Minute)) // which some routes answer for
		if m.times[at.UnixMilli()] || leavesLastHour {
			continue
		}
		m.times[at.UnixMilli()] = true
		m.numbered++
		r := plainRow{signal.Kind(m.chance.IntN(3)), m.chance.IntN(3), m.chance.IntN(3), m.chance.IntN(3), m.numbered, at}
		if r.kind != signal.Metrics {
			r.at = at.Add(fraction)
		}
		rows = append(rows, r)
	}
	m.rows[tenant] = append(m.rows[tenant], rows...)
	return rows
}

func (m *naiveStore) left(tenant string) []plainRow {
	return slices.DeleteFunc(slices.Clone(m.rows[tenant]), func(r plainRow) bool {
		return slices.ContainsFunc(m.deleted[tenant], func(covers func(plainRow) bool) bool { return covers(r) })
	})
}

// send requires that just the rows which a deletion covers are rejected, unless the host is unaware of those.
func (m *naiveStore) send(h *Host, tenant string, rows []plainRow) {
	for kind := range signal.Kinds {
		own := slices.DeleteFunc(slices.Clone(rows), func(r plainRow) bool { return r.kind != kind })
		covered := slices.DeleteFunc(slices.Clone(own), func(r plainRow) bool {
			return !slices.ContainsFunc(m.deleted[tenant], func(covers func(plainRow) bool) bool { return covers(r) })
		})
		if h.Unaware || len(covered) == 0 {
			m.sendRows(h, tenant, own)
			continue
		}
		e, header, body := m.insist(h, tenant, http.MethodPost, plainWrite(own))
		require.Contains(m.t, e.Text+string(body), fmt.Sprintf("a standing deletion covers %d rows", storedRows(covered)))
		require.NotEmpty(m.t, header.Get(api.HeaderToken))
	}
}

// plainDeletion is the parameters of a deletion, and the rows that they mean.
type plainDeletion struct {
	params []string
	covers func(plainRow) bool
}

// newDeletion returns one of rows that are like a given one. Its bounds are on the times of rows, or a nanosecond beside them.
func (m *naiveStore) newDeletion(tenant string, like plainRow) plainDeletion {
	service := func(r plainRow) bool { return r.service == like.service }
	pod := func(r plainRow) bool { return r.pod == like.pod }
	choice := func(r plainRow) bool { return r.choice == like.choice }
	all := map[signal.Kind][]plainDeletion{
		signal.Metrics: {
			{[]string{`mC{job="sS"}`}, func(r plainRow) bool { return choice(r) && service(r) }},
			{[]string{`{pod=~"pP|none"}`}, pod},
			{[]string{`mC{of_pP=""}`, `{job="sS",pod!="pP"}`}, func(r plainRow) bool { return !pod(r) && (choice(r) || service(r)) }},
		},
		signal.Logs: {
			{[]string{`{service_name="sS"}`}, service},
			{[]string{`{k8s_pod_name="pP"} |= "wC"`}, func(r plainRow) bool { return pod(r) && choice(r) }},
			{[]string{`{service_name="sS",k8s_pod_name!="pP"} | logfmt | word!="wC"`}, func(r plainRow) bool { return service(r) && !pod(r) && !choice(r) }},
			{[]string{`{kind=~".+"} !~ "w[C] " | user="u1"`}, func(r plainRow) bool { return !choice(r) && r.number%3 == 1 }},
		},
		signal.Traces: {
			{[]string{like.traceID()}, func(r plainRow) bool { return r.traceID() == like.traceID() }},
			{nil, service},
		},
	}[like.kind]
	chosen := all[m.chance.IntN(len(all))]
	if chosen.params == nil {
		for i := range 9 {
			chosen.params = append(chosen.params, strings.ToUpper(plainRow{service: like.service, pod: i / 3, choice: i % 3}.traceID()[16:]))
		}
	}
	params := []string{"signal=" + like.kind.String()}
	fill := strings.NewReplacer("S", fmt.Sprint(like.service), "P", fmt.Sprint(like.pod), "C", fmt.Sprint(like.choice))
	for _, selector := range chosen.params {
		if like.kind != signal.Traces {
			selector = fill.Replace(selector)
		}
		params = append(params, "match[]="+selector)
	}
	bounds := []time.Time{m.start, m.end}
	matched := slices.DeleteFunc(m.left(tenant), func(r plainRow) bool { return r.kind != like.kind || !chosen.covers(r) })
	if like.kind != signal.Traces && len(matched) > 0 && m.chance.IntN(3) > 0 {
		for i := range bounds {
			bounds[i] = matched[m.chance.IntN(len(matched))].at.Add(time.Duration(m.chance.IntN(3) - 1))
		}
		slices.SortFunc(bounds, time.Time.Compare)
		params = append(params, "start="+bounds[0].Format(time.RFC3339Nano), fmt.Sprintf("end=%d.%09d", bounds[1].Unix(), bounds[1].Nanosecond()))
	}
	return plainDeletion{params, func(r plainRow) bool {
		return r.kind == like.kind && chosen.covers(r) && !r.at.Before(bounds[0]) && !r.at.After(bounds[1])
	}}
}

// storedRows counts a sample's exemplar too.
func storedRows(rows []plainRow) (n int) {
	for _, r := range rows {
		if n++; r.kind == signal.Metrics {
			n += r.number % 2
		}
	}
	return n
}

// delete requires that the preview counts the rows that the model loses, and returns the deletion's id.
func (m *naiveStore) delete(h *Host, tenant string, d plainDeletion) uint64 {
	var preview struct{ Signals []struct{ Rows int } }
	require.NoError(m.t, json.Unmarshal(m.must(h, tenant, http.MethodPost, "/api/v1/deletions/preview", d.params...), &preview))
	left := storedRows(m.left(tenant))
	for _, s := range preview.Signals {
		left -= s.Rows
	}
	m.deleted[tenant] = append(m.deleted[tenant], d.covers)
	require.Equal(m.t, storedRows(m.left(tenant)), left, "the rows that the preview of %v leaves", d.params)
	var made struct{ ID uint64 }
	require.NoError(m.t, json.Unmarshal(m.must(h, tenant, http.MethodPost, "/api/v1/deletions", d.params...), &made))
	return made.ID
}

// withoutStoredRows matches the routes that read none. Rules and live tails have tests of their own.
var withoutStoredRows = regexp.MustCompile(`buildinfo|format_query|echo|other\.\.\.|rules|alerts|silences|/tail$`)

// questions has at least one for every other route.
func (m *naiveStore) questions() (all []string) {
	span := []string{"start=" + m.start.Format(time.RFC3339), "end=" + m.end.Format(time.RFC3339)}
	at, step := "time="+m.end.Format(time.RFC3339), fmt.Sprintf("step=%.0fs", m.end.Sub(m.start).Seconds()/12)
	ask := func(path string, params ...string) { all = append(all, withParams(path, params...)) }
	over := func(path string, params ...string) { ask(path, slices.Concat(params, span)...) }

	ask("/api/v1/query", `query={job=~".+"}[3h]`, at)
	ask("/api/v1/query", `query=sum by (job) (count_over_time(m0[3h]))`, at)
	ask("/api/v1/query", `query=max_over_time(m1{job="s1"}[3h])`, at)
	over("/api/v1/query_range", `query=sum by (job) (sum_over_time(m2[10m]))`, step)
	over("/api/v1/query_range", `query=count(m1)`, step)
	over("/api/v1/query_exemplars", `query={job=~".+"}`)
	over("/api/v1/series", `match[]={job=~".+"}`)
	ask("/api/v1/labels")
	ask("/api/v1/label/pod/values")
	ask("/api/v1/label/__name__/values", `match[]={job="s0"}`)
	ask("/api/v1/metadata")
	ask("/api/v1/status/tsdb")
	over("/api/v1/cardinality/label_names")
	over("/api/v1/cardinality/label_values", "label_names[]=pod")
	over("/api/v1/cardinality/active_series", `selector={job=~".+"}`)

	const loki, lines = "/loki/api/v1/", `query={kind="tailed"}`
	over(loki+"query_range", lines, "limit=5000")
	over(loki+"query_range", lines+` |= "w1"`, "limit=7")
	over(loki+"query_range", `query=sum by (service_name) (count_over_time({kind="tailed"}[10m]))`, step)
	ask(loki+"query", `query=sum(bytes_over_time({kind="tailed"}[3h]))`, at)
	ask(loki+"query", `query=sum by (user) (count_over_time({service_name="s1"}[3h]))`, at)
	over(loki+"series", `match[]={kind="tailed"}`)
	for _, path := range []string{"labels", "label", "label/service_name/values", "label/k8s_pod_name/values"} {
		over(loki + path)
	}
	for _, path := range []string{"index/stats", "index/volume", "index/volume_range", "detected_labels", "detected_fields", "detected_field/word/values", "patterns"} {
		over(loki+path, lines, step)
	}

	for service := range 3 {
		name, id := fmt.Sprint("s", service), plainRow{service: service}.traceID()
		ask("/api/traces", "service="+name, fmt.Sprint("start=", m.start.UnixMicro()), fmt.Sprint("end=", m.end.UnixMicro()))
		ask("/api/services/" + name + "/operations")
		for _, path := range []string{"/api/traces/", "/api/v3/traces/", "/tempo/api/traces/", "/tempo/api/v2/traces/"} {
			ask(path + id)
		}
	}
	for _, path := range []string{"services", "operations", "dependencies", "v3/services", "v3/operations", "v3/dependencies"} {
		ask("/api/"+path, "service=s1")
	}
	ask("/api/v3/traces", "query.service_name=s2")
	ask("/api/v3/trace-summaries", "query.service_name=s0")
	over("/tempo/api/search", "q={}", "limit=100")
	over("/tempo/api/metrics/query", "q={} | count_over_time() by (name)")
	over("/tempo/api/metrics/query_range", "q={} | count_over_time()", step, "exemplars=0")
	for _, path := range []string{"search/tags", "v2/search/tags", "search/tag/of1/values", "v2/search/tag/span.of2/values"} {
		over("/tempo/api/" + path)
	}
	for kind := range signal.Kinds {
		ask(exportPath, "signal="+kind.String(), "query={}")
	}
	return all
}

var timeOfAsking = regexp.MustCompile(`"(min|max)Time":\d+`)

const exportPath = "/api/v1/export"

func (m *naiveStore) answerOf(path string, e check.Exchange, body []byte) string {
	if strings.HasPrefix(path, exportPath) && e.Status == http.StatusOK { // its lines follow from the tenant's name, and from its blocks
		body = []byte(strings.Join(exporttest.Rows(m.t, body), "\n"))
	}
	return fmt.Sprintln(e.Status, timeOfAsking.ReplaceAllString(string(body), ""))
}

// answers asks all questions at once, and makes a remote read.
func (m *naiveStore) answers(h *Host, tenant string) map[string]string {
	read := prompb.ReadRequest{Queries: []*prompb.Query{{EndTimestampMs: m.end.UnixMilli(), Matchers: []*prompb.LabelMatcher{{Type: prompb.LabelMatcher_RE, Name: "job", Value: ".+"}}}}}
	body, _ := read.Marshal()
	awaited := map[string]func() string{}
	start := func(method string, r check.Request) {
		awaited[r.Path] = meanwhile(func() string {
			e, _, body := m.insist(h, tenant, method, r)
			return m.answerOf(r.Path, e, body)
		})
	}
	start(http.MethodPost, check.Request{Path: "/api/v1/read", Header: http.Header{"Content-Type": {api.Protobuf}}, Body: s2.EncodeSnappy(nil, body)})
	for _, path := range m.questions() {
		start(http.MethodGet, check.Request{Path: path})
	}
	answers := map[string]string{}
	for path, await := range awaited {
		answers[path] = await()
	}
	return answers
}

// expected returns the answers of a new tenant that is sent only the rows which the model has left.
func (m *naiveStore) expected(h *Host, tenant string) map[string]string {
	m.numbered++
	twin := fmt.Sprint("twin-", m.numbered)
	m.sendRows(h, twin, m.left(tenant))
	want := m.answers(h, twin)
	for path, answer := range want {
		require.True(m.t, strings.HasPrefix(answer, "200") || strings.HasPrefix(answer, "404") && strings.Contains(path, "/traces"), "%s: %s", path, answer)
	}
	return want
}

func (m *naiveStore) same(want, got map[string]string, when string) {
	m.t.Helper()
	for _, path := range append(m.questions(), "/api/v1/read") {
		require.Equal(m.t, want[path], got[path], "%s: %s", when, path)
	}
}

func (m *naiveStore) compare(h *Host, tenant, when string) {
	m.t.Helper()
	got := m.answers(h, tenant)
	m.same(m.expected(h, tenant), got, when)
}

func (s *stage) deletionsAreGone(h *Host, tenant string) bool {
	return !strings.Contains(string(s.must(h, tenant, http.MethodGet, "/api/v1/deletions")), `"gone":false`)
}

// rowsInBucket counts a tenant's distinct rows in all blocks, live or not, and heeds no deletion.
func (s *stage) rowsInBucket(h *Host, tenant string) int {
	client := bucket.NewClient(s.Store, bucket.ClientOptions{NoHedging: true})
	defer client.Close()
	stored, err := client.ListAll(s.life, block.Folder, "")
	require.NoError(s.t, err)
	var blocks [signal.Kinds][]signal.Block
	for _, e := range stored {
		if lane, n, _ := commit.ParseKey(block.Folder, e.Key); e.Key != block.Stop.Key() {
			m, err := block.Describe(s.life, client, block.ID{Lane: uint64(lane), N: n}, e.Size)
			require.NoError(s.t, err)
			blocks[m.Kind] = append(blocks[m.Kind], block.OpenUncached(client, m))
		}
	}
	var rows atomic.Int64
	for kind, sig := range node.Signals(h.Node().Hasher()) {
		slices.SortFunc(blocks[kind], func(a, b signal.Block) int { return int(b.Contents().MaxTime - a.Contents().MaxTime) })
		free := func(int64) error { return nil }
		view := signal.View{Tenant: tenant, Keys: keys.All, Charge: free, Borrow: free, Blocks: func(int64, int64) []signal.Block { return slices.Clone(blocks[kind]) }}
		all := signal.Deletion{Tenant: tenant, Kind: signal.WholeTenant, Start: math.MinInt64, End: math.MaxInt64, Keys: keys.All}
		require.NoError(s.t, sig.NewTail(keys.All, blocks[kind]).Cover(s.life, view, all, func(c signal.Covered) error {
			rows.Add(c.Rows)
			return nil
		}))
	}
	return int(rows.Load())
}
