package otlp

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/plog/plogotlp"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"pail/internal/api"
	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/signal"
)

// recorder is a backend and a decoder that remember what they were given.
type recorder struct {
	api.Backend
	src      signal.Source
	body     []byte
	buffered bool
	rejected int
	err      error
}

func (*recorder) Standing(string, signal.Kind) signal.Standing { return signal.Standing{} }

func (*recorder) Room(string) error { return nil }

func (*recorder) Hasher() *keys.Hasher       { return nil }
func (*recorder) Cuts(signal.Kind) keys.Cuts { return nil }

func (*recorder) Admit(_ context.Context, _ signal.Source, w signal.Write) (signal.Write, error) {
	return w, nil
}

func (r *recorder) Write(_ context.Context, _ signal.Write, buffered bool) (string, error) {
	if r.buffered = buffered; r.err != nil {
		return "", r.err
	}
	return "token", nil
}

func (r *recorder) decode(src signal.Source, body []byte) (signal.Write, error) {
	r.src, r.body = src, bytes.Clone(body)
	if r.rejected == 0 {
		return signal.Write{}, nil
	}
	return signal.Write{Rejected: r.rejected, Reason: "no id"}, nil
}

func (r *recorder) server() *api.Server {
	s := api.NewServer(r, nil)
	Register(s, [signal.Kinds]Decoder{r.decode, r.decode, r.decode})
	return s
}

func (r *recorder) post(path, contentType, body string) *httptest.ResponseRecorder {
	req := httptest.NewRequest(http.MethodPost, path, strings.NewReader(body))
	req.Header.Set("Content-Type", contentType)
	w := httptest.NewRecorder()
	r.server().ServeHTTP(w, req)
	return w
}

const oneSpan = `{"resourceSpans":[{"scopeSpans":[{"spans":[{"name":"a \" {[ b"}]}]}]}`

func TestJSONReachesTheDecoderAsProtobuf(t *testing.T) {
	var r recorder
	w := r.post("/v1/traces", "application/json; charset=utf-8", oneSpan)
	require.Equal(t, []any{200, "{}", "token"}, []any{w.Code, w.Body.String(), w.Header().Get(api.HeaderToken)})
	got := ptraceotlp.NewExportRequest()
	require.NoError(t, got.UnmarshalProto(r.body))
	require.Equal(t, `a " {[ b`, got.Traces().ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0).Name())
}

func TestABadIDInJSONSpoilsOnlyItsOwnRow(t *testing.T) {
	const trace, span = `"traceId" : "0102030405060708090a0b0c0d0e0f10"`, `"spanId":"0102030405060708"`
	const ids = trace + "," + span
	shapes := [signal.Kinds]string{
		signal.Metrics: `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"gauge":{"dataPoints":[{"exemplars":[{%s},{%s}]}]}}]}]}]}`,
		signal.Logs:    `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{%s},{%s}]}]}]}`,
		signal.Traces:  `{"resourceSpans":[{"scopeSpans":[{"spans":[{%s},{%s}]}]}]}`,
	}
	for _, c := range []struct {
		kind       signal.Kind
		sent, read string
	}{
		{signal.Metrics, `"traceId":"abcd",` + span, span},
		{signal.Logs, `"trace_id" : "AQIDBAUGBwgJCgsMDQ4PEA==" ,` + span, ids},
		{signal.Logs, trace + `,"spanId":"not hex, 16 long"`, trace},
		{signal.Traces, span + `,"traceId":"a\"b"`, ""},
		{signal.Traces, `"parentSpanId":"1",` + ids, ""},
		{signal.Traces, ids + `,"links":[{"spanId":"1"}]`, ""},
	} {
		kept, rejected := fmt.Sprintf(shapes[c.kind], c.read, ids), 0
		if c.read == "" {
			kept, rejected = strings.Replace(kept, "{},", "", 1), 1
		}
		want, err := transcode(signal.Source{}, c.kind, []byte(kept))
		require.NoError(t, err)
		got, err := transcode(signal.Source{}, c.kind, fmt.Appendf(nil, shapes[c.kind], c.sent, ids))
		require.NoError(t, err, c.sent)
		require.Equal(t, []any{want.out, rejected}, []any{got.out, got.rejected}, c.sent)
	}
}

func TestPartialSuccess(t *testing.T) {
	r := recorder{rejected: 3}
	metrics, logs, traces := pmetricotlp.NewExportResponse(), plogotlp.NewExportResponse(), ptraceotlp.NewExportResponse()
	require.NoError(t, metrics.UnmarshalJSON(r.post("/v1/metrics", api.JSON, "{}").Body.Bytes()))
	require.NoError(t, logs.UnmarshalJSON(r.post("/v1/logs", api.JSON, "{}").Body.Bytes()))
	require.NoError(t, traces.UnmarshalJSON(r.post("/v1/traces", api.JSON, "{}").Body.Bytes()))
	require.Equal(t, []int64{3, 3, 3}, []int64{metrics.PartialSuccess().RejectedDataPoints(),
		logs.PartialSuccess().RejectedLogRecords(), traces.PartialSuccess().RejectedSpans()})

	traces = ptraceotlp.NewExportResponse()
	require.NoError(t, traces.UnmarshalProto(r.post("/v1/traces", api.Protobuf, "").Body.Bytes()))
	require.Equal(t, []any{int64(3), "no id"}, []any{traces.PartialSuccess().RejectedSpans(), traces.PartialSuccess().ErrorMessage()})
}

func TestRefusals(t *testing.T) {
	r := recorder{err: refusal.Busy.Errorf("full")}
	w := r.post("/v1/logs", api.Protobuf, "")
	var got status.Status
	require.NoError(t, proto.Unmarshal(w.Body.Bytes(), &got))
	require.Equal(t, []any{503, "1", int32(codes.Unavailable), "full"}, []any{w.Code, w.Header().Get("Retry-After"), got.Code, got.Message})
	require.JSONEq(t, `{"code":14,"message":"full"}`, r.post("/v1/logs", api.JSON, "{}").Body.String())

	limited := recorder{err: refusal.OverRate.Errorf("over its rate")}
	w = limited.post("/v1/logs", api.Protobuf, "")
	require.Equal(t, []any{429, "1"}, []any{w.Code, w.Header().Get("Retry-After")})

	w = r.post("/v1/logs", "text/plain", "")
	require.Equal(t, []any{415, "text/plain; charset=utf-8"}, []any{w.Code, w.Header().Get("Content-Type")})
	require.Equal(t, 400, r.post("/v1/traces", api.JSON, oneSpan[:30]).Code)
	require.Equal(t, 400, r.post("/v1/traces", api.JSON, `{"resourceSpans":3}`).Code)
	require.Contains(t, r.post("/v1/traces", api.JSON, strings.Repeat(`{"a":`, 600)+"1"+strings.Repeat("}", 600)).Body.String(), "nested")
	require.Equal(t, 413, r.post("/v1/traces", api.JSON, `{"resourceSpans":[`+strings.Repeat("{},", maxJSONObjects)+"{}]}").Code)
}

func FuzzJSON(f *testing.F) {
	f.Add([]byte(oneSpan))
	f.Add([]byte(`{"resourceSpans":[{"scopeSpans":[{"spans":[{"spanId":"0102030405060708","links":[{"traceId" : "\n"}]}]}]}]}`))
	f.Add([]byte(`{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":{"arrayValue":{"values":[null]}}}]}]}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		for kind := range signal.Kinds {
			if _, err := transcode(signal.Source{}, kind, body); err != nil {
				require.False(t, refusal.Of(err).Retryable())
			}
		}
	})
}
