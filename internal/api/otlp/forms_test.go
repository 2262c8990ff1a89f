package otlp

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/plog/plogotlp"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"

	"pail/internal/api"
	"pail/internal/api/otlp/schema"
	"pail/internal/base/refusal"
	"pail/internal/logs"
	"pail/internal/metrics"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/traces"
)

type collectorRequest interface {
	UnmarshalJSON([]byte) error
	UnmarshalProto([]byte) error
	MarshalJSON() ([]byte, error)
}

func newCollectorRequest(kind signal.Kind) collectorRequest {
	return [signal.Kinds]collectorRequest{
		signal.Metrics: pmetricotlp.NewExportRequest(), signal.Logs: plogotlp.NewExportRequest(), signal.Traces: ptraceotlp.NewExportRequest(),
	}[kind]
}

// anyJSON returns a message with random values in most of its present fields.
func anyJSON(random *rand.Rand, m schema.Message, depth int) string {
	var members []string
	chosen := false
	for _, f := range m {
		retired := f.Num == 1000 || f.Name == "labels" || f.Role == schema.Holder && strings.HasPrefix(f.Name, "int")
		if retired || depth == 0 || !f.HasRows() && random.IntN(3) == 0 || f.Choice && (chosen || random.IntN(3) > 0) {
			continue
		}
		chosen = chosen || f.Choice
		value := anyValue(random, f, depth)
		if f.Repeated {
			value = "[" + value + "," + anyValue(random, f, depth) + "]"
		}
		members = append(members, fmt.Sprintf("%q:%s", f.Name, value))
	}
	return "{" + strings.Join(members, ",") + "}"
}

func anyValue(random *rand.Rand, f schema.Field, depth int) string {
	switch f.Kind {
	case schema.Nested:
		return anyJSON(random, *f.Of, depth-1)
	case schema.Text:
		return `"` + strings.Repeat(`é\n`, random.IntN(60)) + `"`
	case schema.TraceID:
		return fmt.Sprintf(`"%032x"`, random.Uint64())
	case schema.SpanID:
		return fmt.Sprintf(`"%016x"`, random.Uint64())
	case schema.Bytes:
		return `"AQID/w=="`
	case schema.Bool:
		return "true"
	case schema.Double:
		return fmt.Sprint(random.NormFloat64())
	case schema.Enum:
		if f.Name == "severityNumber" { // whose names the collector does not read
			return fmt.Sprint(random.IntN(len(f.Names)))
		}
		return `"` + f.Prefix + f.Names[random.IntN(len(f.Names))] + `"`
	case schema.Uint64, schema.Fixed64:
		return fmt.Sprintf(`"%d"`, random.Uint64())
	case schema.Int64, schema.Sfixed64:
		return fmt.Sprintf(`"%d"`, int64(random.Uint64()))
	case schema.Sint32:
		return fmt.Sprint(int32(random.Uint32()))
	}
	return fmt.Sprint(random.Uint32())
}

func TestJSONMeansWhatItMeansToTheCollector(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for kind := range signal.Kinds {
		for range 20 {
			body := []byte(anyJSON(random, requests[kind], 9))
			got, err := transcode(signal.Source{}, kind, body)
			require.NoError(t, err)
			direct, transcoded := newCollectorRequest(kind), newCollectorRequest(kind)
			require.NoError(t, direct.UnmarshalJSON(body))
			require.NoError(t, transcoded.UnmarshalProto(got.out))
			want, err := direct.MarshalJSON()
			require.NoError(t, err)
			text, err := transcoded.MarshalJSON()
			require.NoError(t, err)
			require.Equal(t, string(want), string(text))
		}
	}
}

const (
	logsWith    = `{"resourceLogs":[{"scopeLogs":[{"logRecords":[%s]}]}]}`
	spansWith   = `{"resourceSpans":[{"scopeSpans":[{"spans":[%s]}]}]}`
	metricsWith = `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[%s]}]}]}`
)

func TestOtherSpellingsInJSONMeanTheSame(t *testing.T) {
	for sent, plain := range map[string]string{
		`{"timeUnixNano":1.700000001e+18}`:              `{"timeUnixNano":"1700000001000000000"}`,
		`{"time_unix_nano":"1700000001000000001.0"}`:    `{"timeUnixNano":"1700000001000000001"}`,
		`{"":1,"Body":{"StringValue":5}}`:               `{"body":{"stringValue":"5"}}`,
		`{"severityNumber":"error","flags":"1E0"}`:      `{"severityNumber":17,"flags":1}`,
		`{"severityNumber":"","flags":""}`:              `{}`,
		`{"body":{"intValue":5,"boolValue":false}}`:     `{"body":{"intValue":5}}`,
		`{"body":{"intValue":-1.2e3}}`:                  `{"body":{"intValue":"-1200"}}`,
		`{"body":{"intValue":25000000000000000001}}`:    `{"body":{"stringValue":"25000000000000000001"}}`,
		`{"body":{"intValue":"-9223372036854775809"}}`:  `{"body":{"stringValue":"-9223372036854775809"}}`,
		`{"body":{"intValue":1e30}}`:                    `{"body":{"doubleValue":1e30}}`,
		`{"body":{"intValue":0.5}}`:                     `{"body":{"doubleValue":"0.5"}}`,
		`{"body":{"bytesValue":"AQID_w"}}`:              `{"body":{"bytesValue":"AQID/w=="}}`,
		`{"body":{"boolValue":"true"},"later":[1e999]}`: `{"body":{"boolValue":true}}`,
		`{"body":{"arrayValue":{"values":[null]}}}`:     `{"body":{"arrayValue":{"values":[{}]}}}`,
	} {
		var got, want recorder
		assert.JSONEq(t, "{}", got.post("/v1/logs", api.JSON, "\uFEFF"+fmt.Sprintf(logsWith, sent)).Body.String(), sent)
		want.post("/v1/logs", api.JSON, fmt.Sprintf(logsWith, plain))
		assert.Equal(t, want.body, got.body, sent)
	}
}

// The real decoders show what is stored, and what the sender is told.
func TestEveryRowIsStoredOrReported(t *testing.T) {
	const (
		at    = `"timeUnixNano":"1700000001000000000"`
		line  = `{` + at + `}`
		ids   = `"traceId":"0102030405060708090a0b0c0d0e0f10","spanId":"0102030405060708"`
		span  = `{` + ids + `,"startTimeUnixNano":"1700000001000000000"}`
		point = `{` + at + `,"asInt":7}`
		gauge = `{"name":"m","gauge":{"dataPoints":[%s]}}`
	)
	points := func(list string) string { return fmt.Sprintf(metricsWith, fmt.Sprintf(gauge, list)) }
	decoders := [signal.Kinds]Decoder{signal.Metrics: metrics.DecodeOTLP, signal.Logs: logs.DecodeOTLP, signal.Traces: traces.DecodeOTLP}
	src := signal.Source{Tenant: "t", Hasher: signaltest.Hasher}
	for _, c := range []struct {
		kind     signal.Kind
		body     string
		stored   bool
		rejected int
		told     string
	}{
		{signal.Logs, `{"resourceLogs":[{"instrumentationLibraryLogs":[{"instrumentationLibrary":{"name":"a"},"logs":[` + line + `]}]}]}`, true, 0, ""},
		{signal.Traces, `{"resourceSpans":[{"instrumentation_library_spans":[{"spans":[` + span + `]}]}]}`, true, 0, ""},
		{signal.Metrics, `{"resourceMetrics":[{"instrumentationLibraryMetrics":[{"metrics":[` + fmt.Sprintf(gauge, point) + `]}]}]}`, true, 0, ""},
		{signal.Metrics, fmt.Sprintf(metricsWith, `{"name":"m","doubleGauge":{"dataPoints":[{`+at+`,"value":7}]}}`), true, 0, ""},
		{signal.Metrics, points(`{` + at + `,"asInt":25000000000000000000}`), true, 0, ""},

		{signal.Logs, fmt.Sprintf(logsWith, line+`,{"body":"text"},null,{"timeUnixNano":25000000000000000000},{"timeUnixNano":-1}`), true, 4, "body must be an object"},
		{signal.Logs, fmt.Sprintf(logsWith, line+`,{"timeUnixNano":1700000001000},{"observedTimeUnixNano":1700000001}`), true, 2, "in milliseconds"},
		{signal.Logs, `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{},{}]}],"resource":{"attributes":{}}},{"scopeLogs":[{"logRecords":[{}]}]}]}`, true, 2, "attributes must be a list"},
		{signal.Traces, fmt.Sprintf(spansWith, span+`,{`+ids+`,"kind":"SIDEWAYS"},{`+ids+`,"droppedLinksCount":4294967296}`), true, 2, "SPAN_KIND_"},
		{signal.Traces, fmt.Sprintf(spansWith, span+`,{`+ids+`,"startTimeUnixNano":1700000001000000},{`+ids+`,"endTimeUnixNano":1700000001}`), true, 2, "in microseconds"},
		{signal.Metrics, points(point + `,{"timeUnixNano":1700000001000,"asInt":7},{"asInt":7},{` + at + `},{` + at + `,"asDouble":1e999}`), true, 4, "asDouble must be"},

		{signal.Metrics, fmt.Sprintf(metricsWith, `{"name":"m","intSum":{"dataPoints":[{`+at+`,"value":7}]}}`), false, 1, "intGauge or the like"},
		{signal.Logs, `{"resourceLogs":[{"scopeLogs":[{"records":[` + line + `]}]}]}`, false, 0, `"records" is not a field`},
		{signal.Logs, `{"resourceLogs":[{"logRecords":[` + line + `]}]}`, false, 0, `"logRecords" is not a field`},
		{signal.Logs, fmt.Sprintf(logsWith, `{`+at+`,"message":"paid"}`), true, 0, `"message" is not a field`},
		{signal.Logs, fmt.Sprintf(logsWith, `{"body":{"text":"paid"}}`), true, 0, `"text" is not a field`},
		{signal.Logs, fmt.Sprintf(logsWith, `{"body":{"kvlistValue":{"order":5}}}`), true, 0, `"order" is not a field`},
		{signal.Logs, fmt.Sprintf(logsWith, `{"attributes":[{"key":"a","stringValue":"b"}]}`), true, 0, `"stringValue" is not a field`},
		{signal.Logs, fmt.Sprintf(logsWith, `{`+at+`,"body":{"stringValue":"a","later":1},"later":[1]}`), true, 0, ""},
		{signal.Logs, fmt.Sprintf(logsWith, line+`,{"body":{"stringValue":"a","intValue":1}}`), true, 1, "intValue must be the only"},
		{signal.Metrics, fmt.Sprintf(metricsWith, `{"name":"m","gauge":{"dataPoints":[`+point+`]},"sum":{}}`), true, 0, ""},
		{signal.Metrics, points(point + `,{` + at + `,"asInt":7,"labels":[{"key":"a","value":"b"}]}`), true, 1, "replaced with attributes"},
		{signal.Logs, `{"resourceLogs":[{"scopeLogs":[{"logRecords":[` + line + `],"records":[` + line + `]}]}]}`, true, 0, `"records" is not a field`},
		{signal.Logs, `{"resourceLogs":[{"scopeLogs":[{"logRecords":[` + line + `]}],"logRecords":[{}]}]}`, true, 0, `"logRecords" is not a field`},
		{signal.Traces, `{"resourceSpans":[{"scopeSpans":[{"spans":[` + span + `],"scope":{"name":"a","spans":[` + span + `]}}]}]}`, true, 0, `"spans" is not a field`},
		{signal.Metrics, fmt.Sprintf(metricsWith, `{"name":"m","gauge":{"dataPoints":[`+point+`],"points":[`+point+`]}}`), true, 0, `"points" is not a field`},
		{signal.Logs, fmt.Sprintf(logsWith, `{"traceId":"0102-0304"}`), true, 0, `traceId "0102-0304" is not 32 hex digits`},
		{signal.Logs, fmt.Sprintf(logsWith, `{`+at+`,"traceId":"0","spanId":"0000000000000000"}`), true, 0, ""},
		{signal.Logs, fmt.Sprintf(logsWith, `{"body":{"stringValue":"paid"}}`), true, 0, "a retry of this write would count again"},
		{signal.Logs, fmt.Sprintf(logsWith, `{`+at+`,"body":{"stringValue":"caf\udce9"}}`), true, 0, `\udce9, which is half of a character`},
		{signal.Logs, fmt.Sprintf(logsWith, `{`+at+`,"body":{"stringValue":"cut \uD83D\n"}}`), true, 0, `\uD83D, which is half of a character`},
		{signal.Logs, fmt.Sprintf(logsWith, `{`+at+`,"body":{"stringValue":"\ud83d\ude00 C:\\ud83d \u00e9"}}`), true, 0, ""},
		{signal.Logs, fmt.Sprintf(logsWith, line+`,{"timeUnixNano":170000040000000000}`), true, 1, "factor of 10"},
		{signal.Metrics, points(point + `,{"timeUnixNano":170000040000000000,"asInt":7}`), true, 1, "factor of 10"},
		{signal.Traces, fmt.Sprintf(spansWith, span+`,{`+ids+`,"startTimeUnixNano":170000040000000000}`), true, 1, "factor of 10"},
		{signal.Traces, fmt.Sprintf(spansWith, span+`,{`+ids+`,"startTimeUnixNano":1700000001000000000,"name":"caf`+"\xe9"+`"}`), true, 0, "1 spans, such as span"},
		{signal.Traces, fmt.Sprintf(spansWith, `{`+ids+`,"startTimeUnixNano":1700000001000000000,"attributes":[{"key":"`+"\xe9"+`","value":{"intValue":1}}]}`), true, 0, "not UTF-8"},
		{signal.Traces, `{"resourceSpans":[{"scopeSpans":[{"scope":{"name":"` + "\xe9" + `"},"spans":[` + span + `]},{"spans":[` + span + `]}]}]}`, true, 0, "1 spans, such as span"},
		{signal.Logs, fmt.Sprintf(logsWith, line+`,{"timeUnixNano":170000000100000000}`), true, 1, "factor of 10"},
		{signal.Traces, fmt.Sprintf(spansWith, span+`,{`+ids+`},{`+ids+`,"endTimeUnixNano":1700000001000000000}`), true, 2, "has no start"},
		{signal.Traces, fmt.Sprintf(spansWith, span+`,{`+ids+`,"startTimeUnixNano":17000000010000000000}`), true, 1, "after 2262"},
		{signal.Metrics, points(point + `,{"timeUnixNano":17000000010000000000,"asInt":7}`), true, 1, "after 2262"},
		{signal.Logs, `{"message":"paid"}`, false, 0, `"message" is not a field`},
		{signal.Logs, `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{}]}]}],"resourceSpans":[{}]}`, true, 0, `"resourceSpans" is not a field`},
	} {
		w, err := exporter{c.kind, decoders[c.kind]}.decodeJSON(src, []byte(c.body))
		require.NoError(t, err, c.body)
		assert.Equal(t, []any{c.stored, c.rejected, c.told != ""}, []any{w.Rows > 0, w.Rejected, w.Reason != ""}, c.body)
		assert.Contains(t, w.Reason, c.told, c.body)
	}

	w, err := exporter{signal.Logs, logs.DecodeOTLP}.decodeJSON(src, []byte(`{"resourceLogs":[{"instrumentationLibraryLogs":[{"logRecords":[{}]}],"scopeLogs":[{"logRecords":[{}]}]}]}`))
	require.NoError(t, err)
	assert.Equal(t, 1, w.Rows, "rows under both names are the same rows")
}

func TestAShortTraceIDInProtobufGetsAWarning(t *testing.T) {
	body := []byte("8 bytes.")
	for _, field := range []byte{9, 2, 2, 1} {
		body = append([]byte{field<<3 | 2, byte(len(body))}, body...)
	}
	w, err := logs.DecodeOTLP(signal.Source{Tenant: "t", Hasher: signaltest.Hasher}, body)
	require.NoError(t, err)
	assert.Equal(t, []int{1, 0}, []int{w.Rows, w.Rejected})
	assert.Contains(t, w.Reason, "trace_id has 8 bytes")
}

func TestAnExportMayHaveThePathsOfOtherStores(t *testing.T) {
	for _, path := range []string{"/otlp/v1/traces", "/api/v1/otlp/v1/traces", "//v1/traces", "/otlp//v1/traces/"} {
		var got recorder
		assert.Equal(t, http.StatusOK, got.post(path, api.JSON, oneSpan).Code, path)
		assert.NotEmpty(t, got.body, path)
	}
}

func TestAWarningReachesTheSender(t *testing.T) {
	reply := plogotlp.NewExportResponse()
	require.NoError(t, reply.UnmarshalProto(new(recorder).post("/v1/logs", api.Protobuf, "\x2a\x01x").Body.Bytes()))
	assert.Contains(t, reply.PartialSuccess().ErrorMessage(), "nothing is stored")
	assert.Contains(t, new(recorder).post("/v1/logs", api.JSON, `{"x":1}`).Body.String(), "errorMessage")
}

func TestANodeWithoutRoutesRefusesInOTLPsWay(t *testing.T) {
	refuse := func(path, contentType string) *httptest.ResponseRecorder {
		r, w := httptest.NewRequest(http.MethodPost, path, nil), httptest.NewRecorder()
		r.Header.Set("Content-Type", contentType)
		Refuse(w, r, refusal.Unavailable.Errorf("later"))
		return w
	}
	w := refuse("/v1/logs", api.JSON)
	assert.Equal(t, []any{503, `{"code":14,"message":"later"}`}, []any{w.Code, w.Body.String()})
	assert.Equal(t, "\x08\x0e\x12\x05later", refuse("/v1/metrics", api.Protobuf).Body.String())
	assert.Equal(t, "\x08\x0e\x12\x05later", refuse("/otlp/v1/logs/", api.Protobuf).Body.String())
	assert.Equal(t, "14", refuse(grpcMethods[signal.Traces], grpcType).Header().Get("Grpc-Status"))
	assert.Equal(t, "later\n", refuse("/ready", "").Body.String())
}

func BenchmarkJSON(b *testing.B) {
	body := []byte(anyJSON(rand.New(rand.NewPCG(1, 2)), schema.Traces, 8))
	b.SetBytes(int64(len(body)))
	for b.Loop() {
		_, err := transcode(signal.Source{}, signal.Traces, body)
		require.NoError(b, err)
	}
}
