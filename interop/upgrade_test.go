//go:build interop

package interop

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/launch"
	"pail/lab/launch/launchtest"
)

var drawnSeed = flag.Uint64("drawn.seed", 1, "the seed of the requests that are sent across an upgrade")

// releasedPail is the last release, which `make interop` builds from the repository's history.
var releasedPail = cmp.Or(os.Getenv("RELEASED_PAIL"), "../.tools/9c8b5b76/pail")

// upgraded is a node, and a client that speaks HTTP/2 to it.
type upgraded struct {
	*testing.T
	*rand.Rand
	url    string
	client *http.Client
	// newest is the time of the last rows that are neither stamped nor ahead of the clock.
	newest time.Time
}

func newUpgraded(t *testing.T, newest time.Time) *upgraded {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	client := &http.Client{Transport: &http.Transport{Protocols: protocols}}
	return &upgraded{T: t, Rand: rand.New(rand.NewPCG(*drawnSeed, 0)), client: client, newest: newest.Truncate(time.Second)}
}

func compressed(encoding string, body []byte) []byte {
	var out bytes.Buffer
	var w io.WriteCloser
	switch encoding {
	case "snappy":
		return snappy.Encode(nil, body)
	case "gzip":
		w = gzip.NewWriter(&out)
	case "deflate":
		w = zlib.NewWriter(&out)
	case "zstd":
		w, _ = zstd.NewWriter(&out) // only options can fail it
	case "lz4":
		w = lz4.NewWriter(&out)
	default:
		return body
	}
	_, _ = w.Write(body) // a buffer takes all
	_ = w.Close()
	return out.Bytes()
}

// send chooses an encoding, and between HTTP and gRPC. Rows may be rejected, but the reply must have a token.
func (u *upgraded) send(r drawnRequest) {
	encoding := []string{"", "gzip", "deflate", "zstd", "lz4", "snappy"}[u.IntN(6)]
	if isSnappy := !strings.HasPrefix(r.path, "/v1/") && r.contentType != "application/json"; isSnappy {
		encoding = "snappy"
	}
	header := http.Header{"Content-Type": {r.contentType}, "Content-Encoding": {encoding}, "Idempotency-Key": {r.key}}
	path, body := r.path, compressed(encoding, r.body)
	if r.service != "" && u.IntN(2) == 0 {
		header = http.Header{"Content-Type": {"application/grpc"}, "Grpc-Encoding": {"gzip"}, "Idempotency-Key": {r.key}}
		message := compressed("gzip", r.body)
		path, body = r.service, append(binary.BigEndian.AppendUint32([]byte{1}, uint32(len(message))), message...)
	}
	reply, text := u.do(http.MethodPost, path, header, body)
	require.NotEmpty(u, reply.Header.Get("X-Commit-Token"), "%s: %s %s", path, reply.Header, text)
}

func (u *upgraded) do(method, path string, header http.Header, body []byte) (*http.Response, []byte) {
	request, err := http.NewRequestWithContext(u.Context(), method, u.url+path, bytes.NewReader(body))
	require.NoError(u, err)
	request.Header = header
	reply, err := u.client.Do(request)
	require.NoError(u, err)
	defer func() { _ = reply.Body.Close() }()
	text, err := io.ReadAll(reply.Body)
	require.NoError(u, err)
	return reply, text
}

func (u *upgraded) ask(path string, parameters url.Values, answer any) {
	reply, text := u.do(http.MethodGet, path+"?"+parameters.Encode(), http.Header{"X-Read-Consistency": {"strong"}, "Cache-Control": {"no-store"}}, nil)
	require.Equal(u, http.StatusOK, reply.StatusCode, "%s %s: %s", path, parameters, text)
	require.NoError(u, json.Unmarshal(text, answer))
}

// lines returns the time and the text of each line of a query, up to some time.
func (u *upgraded) lines(query string, end time.Time) (lines []string) {
	var answer struct {
		Data struct {
			Result []struct{ Values [][2]string }
		}
	}
	u.ask("/loki/api/v1/query_range", url.Values{"query": {query}, "start": {"1"}, "end": {fmt.Sprint(end.UnixNano())}, "limit": {"100000"}}, &answer)
	for _, stream := range answer.Data.Result {
		for _, value := range stream.Values {
			lines = append(lines, value[0]+" "+value[1])
		}
	}
	return lines
}

// series returns each of an instant query's, as JSON.
func (u *upgraded) series(path, query string) (all []string) {
	var answer struct {
		Data struct{ Result []json.RawMessage }
	}
	u.ask(path, url.Values{"query": {query}, "time": {fmt.Sprint(u.newest.Unix() + 1)}}, &answer)
	for _, one := range answer.Data.Result {
		all = append(all, string(one))
	}
	return all
}

var drawnLevels = []string{"unknown", "debug", "info", "warn", "error"}

// rows returns what the node shows of the drawn rows, by question.
func (u *upgraded) rows() map[string][]string {
	const drawn = `{service_name="drawn"}`
	rows := map[string][]string{
		"lines":   u.lines(drawn, u.newest.Add(3*time.Hour)),
		"levels":  u.series("/loki/api/v1/query", "sum by (detected_level, user, job, level) (count_over_time("+drawn+"[1h]))"),
		"samples": u.series("/api/v1/query", `{__name__=~"drawn.+|target_info"}[1h]`),
		"deltas":  u.series("/api/v1/query", `sum(sum_over_time(drawn_sum_Delta_total[1h]))`),
	}
	for _, level := range drawnLevels {
		rows[level] = u.lines(drawn+` | detected_level="`+level+`"`, u.newest.Add(time.Second))
	}
	var traces struct {
		Data []struct {
			TraceID string
			Spans   []struct{ SpanID string }
		}
	}
	u.ask("/api/traces", url.Values{"service": {"drawn"}}, &traces)
	for _, trace := range traces.Data {
		for _, span := range trace.Spans {
			rows["spans"] = append(rows["spans"], trace.TraceID+" "+span.SpanID)
		}
	}
	for _, list := range rows {
		slices.Sort(list)
	}
	return rows
}

// start runs one node of a build on a store, until the returned function is called.
func (u *upgraded) start(pail, bucket string, args ...string) (stop func()) {
	_, lab := launchtest.Binaries(u)
	config := launch.Config{Pail: pail, Lab: lab, Bucket: bucket, Combined: 1, NodeArgs: append(args, "--flush-interval", "10ms")}
	c, err := launch.Start(u.Context(), config)
	require.NoError(u, err)
	u.Cleanup(func() { _ = c.Close() })
	u.url = c.Nodes()[0].URL
	return func() {
		u.client.CloseIdleConnections()
		require.NoError(u, c.Nodes()[0].Terminate(u.Context()))
	}
}

func (u *upgraded) awaitBlocks(pail, bucket string) {
	require.EventuallyWithT(u, func(t *assert.CollectT) {
		out, err := exec.CommandContext(u.Context(), pail, "fsck", "--bucket", bucket).CombinedOutput()
		assert.NoError(t, err, "%s", out)
		assert.Contains(t, string(out), " 0 segments")
	}, 2*time.Minute, time.Second, "the segments become blocks")
}

// This fails if a change to a decoder changes what identifies a write, a line, a sample or a span.
func TestWhatTheLastReleaseStoredCountsOnceWhenItIsSentAgain(t *testing.T) {
	t.Parallel()
	pail, _ := launchtest.Binaries(t)
	bucket := "file://" + t.TempDir()
	u := newUpgraded(t, time.Now().Add(-time.Second))
	requests := drawRequests(u.Rand, u.newest, 80)

	stop := u.start(releasedPail, bucket, "--compact-interval", "1s")
	for _, r := range requests {
		u.send(r)
	}
	// What a deletion has taken must not come back under another name or level.
	for _, deletion := range []url.Values{
		{"signal": {"logs"}, "match[]": {`{service_name="drawn"} |= "secret"`}},
		{"signal": {"logs"}, "match[]": {`{service_name="drawn"} | __="a"`}},
		{"signal": {"logs"}, "match[]": {`{service_name="drawn"} |= "SEVERE:" | detected_level="info"`}, "end": {fmt.Sprint(u.newest.Unix())}},
		{"signal": {"metrics"}, "match[]": {`drawn_gauge_Delta{instance="1"}`}},
		{"signal": {"traces"}, "match[]": {fmt.Sprintf("%032x", 3)}},
	} {
		reply, text := u.do(http.MethodPost, "/api/v1/deletions?"+deletion.Encode(), http.Header{}, nil)
		require.Equal(t, http.StatusOK, reply.StatusCode, "%s", text)
	}
	want := u.rows()
	for question, answer := range want {
		require.True(t, len(answer) > 0 || question == "debug", question)
	}
	stop()

	u.start(pail, bucket, "--compact-interval", "10s")
	require.Equal(t, want, u.rows(), "before the retries")
	for _, r := range requests {
		for _, single := range r.singly {
			u.send(single)
		}
	}
	require.Equal(t, want, u.rows(), "after a shipper's lines in other batches")
	for _, r := range requests {
		u.send(r)
	}
	require.Equal(t, want, u.rows(), "just after the retries")
	u.awaitBlocks(pail, bucket)
	require.Equal(t, want, u.rows(), "with the retries in blocks")
}

// datedRows is rows without the levels of the lines that had no time, since their retries may be found under another.
func (u *upgraded) datedRows(began time.Time) map[string][]string {
	rows := u.rows()
	delete(rows, "levels")
	for _, level := range drawnLevels {
		rows[level] = slices.DeleteFunc(rows[level], func(line string) bool {
			var nanos int64
			_, err := fmt.Sscan(line, &nanos)
			require.NoError(u, err)
			return began.UnixNano() <= nanos && nanos <= time.Now().UnixNano()
		})
	}
	return rows
}

func TestARetryAcrossTheUpgradeCountsOnceThoughItsSendersClockIsAhead(t *testing.T) {
	for ahead, flushEvery := range map[time.Duration]string{8 * time.Minute: "30m", 14 * time.Hour: "1s"} {
		t.Run(fmt.Sprint(ahead), func(t *testing.T) {
			t.Parallel()
			pail, _ := launchtest.Binaries(t)
			bucket := "file://" + t.TempDir()
			began := time.Now()
			u := newUpgraded(t, began.Add(ahead))
			requests := drawRequests(u.Rand, u.newest, 20)
			stop := u.start(releasedPail, bucket, "--compact-interval", flushEvery)
			for _, r := range requests {
				u.send(r)
			}
			if flushEvery == "1s" {
				u.awaitBlocks(releasedPail, bucket)
			}
			want := u.datedRows(began)
			stop()

			u.start(pail, bucket)
			for _, r := range requests {
				for _, single := range r.singly {
					u.send(single)
				}
				u.send(r)
			}
			require.Equal(t, want, u.datedRows(began))
		})
	}
}
