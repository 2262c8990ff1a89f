package logs

import (
	"bytes"
	"context"
	"maps"
	"math"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/logs/group"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

const exportJSON = `{"resourceLogs":[{
 "resource":{"attributes":[
  {"key":"k8s.pod.name","value":{"stringValue":"cart-1"}},{"key":"service.name","value":{"stringValue":"cart"}}]},
 "scopeLogs":[{"scope":{"name":"lib","version":"1.2","attributes":[{"key":"1st","value":{"boolValue":true}}]},"logRecords":[
  {"timeUnixNano":"5","observedTimeUnixNano":"9","severityNumber":17,"severityText":"ERROR","flags":1,"eventName":"paid",
   "traceId":"4bf92f3577b34da6a3ce929d0e0e4736","spanId":"00f067aa0ba902b7","body":{"stringValue":"hello"},"attributes":[
   {"key":"http","value":{"kvlistValue":{"values":[{"key":"status.code","value":{"intValue":"-503"}},
    {"key":"peer","value":{"kvlistValue":{"values":[{"key":"é","value":{"doubleValue":0.25}}]}}}]}}},
   {"key":"list","value":{"arrayValue":{"values":[{"stringValue":"a\"\n"},{},{"doubleValue":"NaN"}]}}},
   {"key":"raw","value":{"bytesValue":"AQI="}},{"key":"empty","value":{}},{"key":"k8s.pod.name","value":{"stringValue":"own"}}]}]}]},
 {"scopeLogs":[{"logRecords":[{"observedTimeUnixNano":"7","body":{"kvlistValue":{"values":[{"key":"a","value":{"intValue":"1"}}]}}}]}]}]}`

func exampleExport(t require.TestingT) plog.Logs {
	export, err := new(plog.JSONUnmarshaler).UnmarshalLogs([]byte(exportJSON))
	require.NoError(t, err)
	return export
}

func TestOTLPMapping(t *testing.T) {
	s := newStore(t, nil)
	s.commit(DecodeOTLP(sourceOf("t", "", nil), marshal(t, exampleExport(t))))
	s.requireEverywhere(always(), lineOf("unknown_service", 7, `{"a":1}`), line{map[string]string{"service_name": "cart", "k8s_pod_name": "cart-1"}, map[string]string{
		"detected_level": "error",
		"k8s_pod_name":   "own", "scope_name": "lib", "scope_version": "1.2", "key_1st": "true",
		"severity_number": "17", "severity_text": "ERROR", "flags": "1", "event_name": "paid",
		"trace_id": "4bf92f3577b34da6a3ce929d0e0e4736", "span_id": "00f067aa0ba902b7",
		"http_status_code": "-503", "http_peer__": "0.25", "http_peer_é": "0.25", "list": `["a\"\n",null,"NaN"]`, "raw": "AQI=",
	}, 5, "hello"})
}

func TestOTLPAgreesWithPdataOnTheFleet(t *testing.T) {
	s := newStore(t, nil)
	var want []line
	for _, body := range fleetBodies(newFleet(0.001), 0, 2) {
		s.commit(DecodeOTLP(sourceOf("t", "", nil), body))
		export, err := new(plog.ProtoUnmarshaler).UnmarshalLogs(body)
		require.NoError(t, err)
		// The same content in other bytes is a retry.
		s.commit(DecodeOTLP(sourceOf("t", "", nil), marshal(t, export)))
		for _, resource := range export.ResourceLogs().All() {
			for _, scope := range resource.ScopeLogs().All() {
				for _, record := range scope.LogRecords().All() {
					want = append(want, lineOfRecord(resource.Resource(), scope.Scope(), record))
				}
			}
		}
	}
	require.Greater(t, len(want), 2000)
	s.requireEverywhere(always(), want...)
}

func lineOfRecord(resource pcommon.Resource, scope pcommon.InstrumentationScope, r plog.LogRecord) line {
	pairs := map[string]string{
		"scope_name": scope.Name(), "severity_text": r.SeverityText(), "severity_number": strconv.Itoa(int(r.SeverityNumber())),
		"detected_level": strings.ToLower(r.SeverityText()),
		"trace_id":       r.TraceID().String(), "span_id": r.SpanID().String(),
	}
	for _, attributes := range []pcommon.Map{resource.Attributes(), r.Attributes()} {
		for key, v := range attributes.All() {
			pairs[strings.ReplaceAll(key, ".", "_")] = v.AsString()
		}
	}
	stream := map[string]string{}
	for _, name := range []string{"service_name", "service_instance_id", "k8s_namespace_name", "k8s_pod_name", "cloud_availability_zone"} {
		stream[name] = pairs[name]
	}
	maps.DeleteFunc(pairs, func(name, value string) bool { return value == "" || stream[name] != "" })
	return line{stream, pairs, int64(r.Timestamp()), r.Body().AsString()}
}

func TestWritesThatDifferOnlyInObservedTimeAreTwo(t *testing.T) {
	s, export := newStore(t, nil), exampleExport(t)
	s.commit(DecodeOTLP(sourceOf("t", "", nil), marshal(t, export)))
	export.ResourceLogs().At(0).ScopeLogs().At(0).LogRecords().At(0).SetObservedTimestamp(10)
	s.commit(DecodeOTLP(sourceOf("t", "", nil), marshal(t, export)))
	require.Len(t, s.read("t", always()), 4)
}

func TestInvalidRowsAreRejectedAndTheRestStored(t *testing.T) {
	export := plog.NewLogs()
	records := export.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords()
	for time, text := range map[uint64]string{1: "a\xff\xfe", 2: strings.Repeat("x", group.MaxRowBytes), math.MaxUint64: "far"} {
		record := records.AppendEmpty()
		record.SetTimestamp(pcommon.Timestamp(time))
		record.Body().SetStr(text)
	}
	w, err := DecodeOTLP(sourceOf("t", "", nil), marshal(t, export))
	require.Equal(t, []int{1, 2}, []int{w.Rows, w.Rejected})
	s := newStore(t, nil)
	s.commit(w, err)
	s.requireEverywhere(always(), line{service("unknown_service"), map[string]string{"pail_base64": "Yf/+"}, 1, "a\ufffd\ufffd"})
}

func field(number protowire.Number, parts ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), bytes.Join(parts, nil))
}

func TestASmallRequestCannotBecomeAHugeWrite(t *testing.T) {
	attribute := field(1, field(1, []byte("k")), field(2, field(1, make([]byte, 900<<10))))
	_, err := DecodeOTLP(sourceOf("t", "", nil), field(1, field(1, attribute), bytes.Repeat(field(2, field(2)), 1000)))
	require.Equal(t, refusal.TooLarge, refusal.Of(err))

	var nested []byte
	for range 1000 {
		nested = field(5, field(1, nested))
	}
	w, err := DecodeOTLP(sourceOf("t", "", nil), field(1, field(2, field(2, field(5, nested)), field(2))))
	require.NoError(t, err)
	require.Equal(t, []any{1, 1, errTooDeep.Error()}, []any{w.Rows, w.Rejected, w.Reason})
}

func TestALineWithAnInvalidIDIsKeptWithoutIt(t *testing.T) {
	const atOneNanosecond = "\x09\x01\x00\x00\x00\x00\x00\x00\x00"
	record := field(2, []byte(atOneNanosecond), field(5, field(1, []byte("kept"))), field(9, []byte("short")), field(10, []byte("much too long")))
	s := newStore(t, nil)
	s.commit(DecodeOTLP(sourceOf("t", "", nil), field(1, field(2, record))))
	s.requireEverywhere(always(), lineOf("unknown_service", 1, "kept"))
}

const examplePush = `{"streams":[{"values":[["2000000003","a \"b\"\ud800",{"z":"1","user.id":"\u00e9"}]],"stream":{"job":"x,\"}","app":"y"}}]}`

func protoPush(selector string) []byte {
	pair := func(name, value string) []byte { return field(3, field(1, []byte(name)), field(2, []byte(value))) }
	entry := field(2, field(1, []byte{8, 2, 16, 3}), field(2, []byte("a \"b\"\ufffd")), pair("user.id", "é"), pair("z", "1"))
	return field(1, entry, field(1, []byte(selector)))
}

func TestBothPushEncodingsGiveOneWrite(t *testing.T) {
	s := newStore(t, nil)
	s.commit(DecodeLokiJSON(sourceOf("t", "", nil), []byte(examplePush)))
	s.commit(DecodeLokiProto(sourceOf("t", "", nil), protoPush(`{app="y", job = "x,\"}",}`)))
	s.requireEverywhere(always(), line{
		map[string]string{"app": "y", "job": `x,"}`, "service_name": "y"}, map[string]string{"user_id": "é", "z": "1"}, 2_000_000_003, "a \"b\"\ufffd",
	})
}

func TestBadPushes(t *testing.T) {
	for _, selector := range []string{``, `{}`, `{a=""}`, `{a="1"`, `{a="1" b="2"}`, `{a="1",a="2"}`, `{a=1}`, `{a=~"1"}`, `{a!="1"}`, `{="1"}`, `{a="1"} x`} {
		w, err := DecodeLokiProto(sourceOf("t", "", nil), append(protoPush(selector), protoPush(`{a="1"}`)...))
		require.NoError(t, err)
		require.Equal(t, []int{1, 1}, []int{w.Rows, w.Rejected}, selector)
	}
	push := func(rest string) (signal.Write, error) {
		return DecodeLokiJSON(sourceOf("t", "", nil), []byte(`{"streams":[{"stream":{"a":"b"},`+rest+`}]}`))
	}
	for _, entry := range []string{`["1"]`, `[1.5,"x"]`, `[1,{}]`, `["soon","x"]`, `["1","x",{"k":"v","n":[1]}]`, `["1","x",{},{}]`, `"x"`} {
		w, err := push(`"values":[` + entry + `,["2","good"]]`)
		require.Equal(t, 1, w.Rejected, entry)
		s := newStore(t, nil)
		s.commit(w, err)
		s.requireEverywhere(always(), line{map[string]string{"a": "b", "service_name": "unknown_service"}, map[string]string{}, 2, "good"})
	}
	for _, rest := range []string{`"values":{}`, `"values":[["1","x"]`, `"entries":[{"ts":"2027-01-01T00:00:00Z","line":"x"}]`} {
		_, err := push(rest)
		require.Equal(t, refusal.Invalid, refusal.Of(err), rest)
	}
}

// FuzzDecode checks that whatever a decoder accepts can be flushed and read back.
func FuzzDecode(f *testing.F) {
	f.Add(marshal(f, exampleExport(f)))
	f.Add([]byte(examplePush))
	f.Add(protoPush(`{a="b"}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, decode := range []func(signal.Source, []byte) (signal.Write, error){DecodeOTLP, DecodeLokiJSON, DecodeLokiProto} {
			w, err := decode(sourceOf("t", "", keys.Cuts{1 << 63}), body)
			if err != nil {
				require.False(t, refusal.Of(err).Retryable())
				continue
			}
			s := newStore(t, nil)
			s.commit(w, nil)
			lines := s.read("t", always())
			require.Len(t, lines, w.Rows)
			s.requireEverywhere(always(), lines...)
		}
	})
}

// FuzzStored checks that damage to a chunk or a block never causes a panic.
func FuzzStored(f *testing.F) {
	w, err := DecodeOTLP(sourceOf("t", "", nil), marshal(f, exampleExport(f)))
	require.NoError(f, err)
	var sink signaltest.Sink
	require.NoError(f, New().Flush(context.Background(), keys.All, w.Chunks, &sink))
	f.Add(w.Chunks[0].Data)
	f.Add(sink.Blocks[0].(*signaltest.Block).Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		chunk := signal.Chunk{Tenant: "t", Keys: keys.All, Data: data}
		if _, err := New().Count(chunk); err == nil {
			require.NoError(t, New().Flush(t.Context(), keys.All, []signal.Chunk{chunk}, new(signaltest.Sink)))
		}
		b := &signaltest.Block{Data: data, Holds: sink.Blocks[0].Contents()}
		_, _ = New().Verify(t.Context(), b)
		newStore(t, nil).scan("t", keys.All, func(ctx context.Context, src *source) error {
			src.view.Blocks = func(int64, int64) []signal.Block { return []signal.Block{b} }
			sel := always()
			sel.Contains = []string{"hello"}
			_ = src.Scan(ctx, sel, counter(new(atomic.Int64)))
			return nil
		})
	})
}

func TestPairsOnBothSidesOfALengthOfOneByte(t *testing.T) {
	l := line{service("cart"), map[string]string{}, 1, "x"}
	for _, size := range []int{127, 128, 129} {
		l.metadata[strings.Repeat("n", size)] = "v"
		l.metadata["of_"+strconv.Itoa(size)] = strings.Repeat("v", size)
	}
	s := newStore(t, nil)
	s.push("", l)
	s.requireEverywhere(always(), l)
}
