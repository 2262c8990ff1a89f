package node_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/api"
)

const (
	asJSON, asProtobuf = api.JSON, api.Protobuf
	someTrace          = "61616161616161616161616161616161"
)

// bodySizes has the largest that is read, and one that has the memory to be decoded too.
var bodySizes = []int{api.MaxBodyBytes - 4096, 1 << 20}

var times = strings.Repeat

func typed(contentType string) http.Header { return http.Header{"Content-Type": {contentType}} }

// fill repeats a text up to a size.
func fill(text string, size int) string { return times(text, size/len(text)) }

// numbered is fill for a text whose 0000000 is another number each time.
func numbered(text string, size int) string {
	before, after, _ := strings.Cut(text, "0000000")
	var all []byte
	for i := range size / len(text) {
		all = fmt.Appendf(all, "%s%07d%s", before, i, after)
	}
	return string(all)
}

// nested wraps a text again and again, up to a size.
func nested(opening, core, closing string, size int) string {
	depth := size / len(opening+closing)
	return times(opening, depth) + core + times(closing, depth)
}

// inField wraps a message in fields, the outermost first.
func inField(message string, path ...protowire.Number) string {
	var heads []byte // backwards
	for _, n := range slices.Backward(path) {
		end := len(heads)
		heads = protowire.AppendVarint(protowire.AppendTag(heads, n, protowire.BytesType), uint64(len(message)+end))
		slices.Reverse(heads[end:])
	}
	slices.Reverse(heads)
	return string(heads) + message
}

func nanosField(n protowire.Number) string {
	return string(protowire.AppendFixed64(protowire.AppendTag(nil, n, protowire.Fixed64Type), uint64(time.Now().UnixNano())))
}

func numberField(n protowire.Number, value int64) string {
	return string(protowire.AppendVarint(protowire.AppendTag(nil, n, protowire.VarintType), uint64(value)))
}

func snappyBlock(text string) string { return string(s2.EncodeSnappy(nil, []byte(text))) }

// compressors has, for each encoding, a writer and the shortest piece of a stream that holds nothing.
var compressors = map[string]struct {
	writer func(io.Writer) (io.WriteCloser, error)
	empty  string
}{
	"gzip":    {func(w io.Writer) (io.WriteCloser, error) { return gzip.NewWriterLevel(w, 1) }, "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff\x03" + times("\x00", 9)},
	"deflate": {func(w io.Writer) (io.WriteCloser, error) { return flate.NewWriter(w, 1) }, "\x00\x00\x00\xff\xff"},
	"zlib":    {func(w io.Writer) (io.WriteCloser, error) { return zlib.NewWriterLevel(w, 1) }, "\x78\x9c\x03\x00\x00\x00\x00\x01"},
	"zstd":    {func(w io.Writer) (io.WriteCloser, error) { return zstd.NewWriter(w) }, "\x50\x2a\x4d\x18\x00\x00\x00\x00"},
	"snappy":  {func(w io.Writer) (io.WriteCloser, error) { return s2.NewWriter(w, s2.WriterSnappyCompat()), nil }, "\xff\x06\x00\x00sNaPpY"},
	"lz4":     {func(w io.Writer) (io.WriteCloser, error) { return lz4.NewWriter(w), nil }, "\x02\x21\x4c\x18"},
}

func compressed(t *testing.T, encoding, text string, copies int) string {
	require.Contains(t, compressors, encoding)
	var out strings.Builder
	w, err := compressors[encoding].writer(&out)
	require.NoError(t, err)
	for data := []byte(text); copies > 0; copies-- {
		_, err = w.Write(data)
		require.NoError(t, err)
	}
	require.NoError(t, w.Close())
	return out.String()
}

// everyEncoding sends a body that grows to the node's whole memory, one of millions of frames, and one that is compressed thrice.
func everyEncoding(t *testing.T, send func(input)) {
	for _, encoding := range api.Encodings() {
		encoded := func(name, body string, layers int) {
			header := typed(asProtobuf)
			header.Set("Content-Encoding", strings.Join(slices.Repeat([]string{encoding}, layers), ","))
			send(input{name: name + " of " + encoding, body: body, header: header})
		}
		bomb := compressed(t, encoding, times("\x00", 1<<20), memoryCap>>20)
		encoded("a bomb", bomb, 1)
		encoded("empty frames", fill(compressors[encoding].empty, bodySizes[0]), 1)
		encoded("three layers", compressed(t, encoding, compressed(t, encoding, bomb, 1), 1), 3)
	}
}

// otlpSignal is how OTLP holds the rows of one signal.
type otlpSignal struct {
	rows             []protowire.Number // the path to them
	attributes       protowire.Number
	row              string
	request, rowJSON string
}

var otlpSignals = map[string]otlpSignal{
	"metrics": {[]protowire.Number{1, 2, 2, 5, 1}, 7, nanosField(3) + nanosField(6),
		`{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"a","gauge":{"dataPoints":[%s]}}]}]}]}`, `"asInt":"1","timeUnixNano"`},
	"logs": {[]protowire.Number{1, 2, 2}, 6, nanosField(1) + inField("a", 5, 1),
		`{"resourceLogs":[{"scopeLogs":[{"logRecords":[%s]}]}]}`, `"timeUnixNano"`},
	"traces": {[]protowire.Number{1, 2, 2}, 9, inField(times("a", 16), 1) + inField(times("a", 8), 2) + inField("a", 5) + nanosField(7) + nanosField(8),
		`{"resourceSpans":[{"scopeSpans":[{"spans":[%s]}]}]}`, `"traceId":"` + someTrace + `","spanId":"6161616161616161","startTimeUnixNano"`},
}

func (s otlpSignal) protobuf(rows int, attributes string) string {
	last := len(s.rows) - 1
	all := times(inField(s.row+attributes, s.rows[last]), rows)
	if last > 2 { // a metric has a name
		return inField(inField("a", 1)+inField(all, s.rows[3]), s.rows[:3]...)
	}
	return inField(all, s.rows[:last]...)
}

func (s otlpSignal) json(rows int, attributes string) string {
	return fmt.Sprintf(s.request, times(fmt.Sprintf(`,{%s:"%d","attributes":[%s]}`, s.rowJSON, time.Now().UnixNano(), attributes), rows)[1:])
}

func otlpInputs(t *testing.T, pattern string, send func(input)) {
	s := otlpSignals[regexp.MustCompile("metric|log|trace").FindString(pattern)+"s"]
	if strings.HasSuffix(pattern, "/Export") {
		send = framed(send)
	}
	both := func(name, protobuf, json string) {
		send(input{name: name + " in protobuf", body: protobuf, header: typed(asProtobuf), plain: name == "one row"})
		send(input{name: name + " in JSON", body: json, header: typed(asJSON), plain: name == "one row"})
	}
	attribute := func(value string) string { return inField(inField("k0000000", 1)+inField(value, 2), s.attributes) }
	attributeJSON := func(value string) string { return `{"key":"k0000000","value":` + value + `}` }
	both("one row", s.protobuf(1, ""), s.json(1, ""))
	for _, size := range bodySizes {
		long := times("x", size)
		both("a long value", s.protobuf(1, attribute(inField(long, 1))), s.json(1, attributeJSON(`{"stringValue":"`+long+`"}`)))
		both("many rows", s.protobuf(size/(len(s.row)+2), ""), s.json(size/(len(s.rowJSON)+42), ""))
		both("many attributes", s.protobuf(1, numbered(attribute(inField("v", 1)), size)), s.json(1, numbered(","+attributeJSON(`{"intValue":1}`), size)[1:]))
		both("a deep value", s.protobuf(1, attribute(inField("", slices.Repeat([]protowire.Number{5, 1}, size/10)...))),
			s.json(1, attributeJSON(nested(`{"arrayValue":{"values":[`, "", "]}}", size))))
		both("a deep unknown field", unknownGroups(size), unknownArrays(size))
	}
	everyEncoding(t, send)
}

func unknownGroups(size int) string { return nested("\x7b", "", "\x7c", size) }

func unknownArrays(size int) string { return `{"x":` + nested("[", "", "]", size) + "}" }

// framed turns writes of protobuf into calls of gRPC.
func framed(send func(input)) func(input) {
	return func(in input) {
		if in.header.Get("Content-Type") != asProtobuf {
			return
		}
		encoding := in.header["Content-Encoding"]
		in.body = string(binary.BigEndian.AppendUint32([]byte{byte(len(encoding))}, uint32(len(in.body)))) + in.body
		in.header = http.Header{"Content-Type": {"application/grpc"}, "Grpc-Encoding": encoding}
		send(in)
	}
}

func remoteWriteInputs(t *testing.T, _ string, send func(input)) {
	both := func(name, first, second string) {
		send(input{name: name + " in 1.0", body: snappyBlock(first), header: typed(asProtobuf), plain: name == "one row"})
		send(input{name: name + " in 2.0", body: snappyBlock(second), header: typed(asProtobuf + ";proto=io.prometheus.write.v2.Request"), plain: name == "one row"})
	}
	label := func(name, value string) string { return inField(inField(name, 1)+inField(value, 2), 1) }
	sample := inField(numberField(2, time.Now().UnixMilli()), 2)
	first := func(more string) string { return inField(label("__name__", "a")+more+sample, 1) }
	symbols := inField("", 4) + inField("__name__", 4) + inField("a", 4)
	second := func(labels, more string) string { return inField(inField("\x01\x02"+labels, 1)+more+sample, 5) }
	both("one row", first(""), symbols+second("", ""))
	for _, size := range bodySizes {
		buckets := inField(numberField(2, int64(size)), 11) + inField(times("\x02", size), 12) + numberField(15, time.Now().UnixMilli())
		both("a long value", first(label("a", times("x", size))), symbols+inField(times("x", size), 4)+second("\x02\x03", ""))
		both("many samples", first(fill(sample, size)), symbols+second("", fill(sample, size)))
		both("many series", numbered(first(label("a", "0000000")), size), symbols+fill(second("", ""), size))
		both("many labels", first(numbered(label("k0000000", "v"), size)), symbols+fill(inField("", 4), size/2)+second(fill("\x02\x02", size/2), ""))
		both("many buckets", first(inField(buckets, 4)), symbols+second("", inField(buckets, 3)))
		both("a deep unknown field", first(unknownGroups(size)), symbols+second("", unknownGroups(size)))
	}
	everyEncoding(t, send)
}

func pushInputs(t *testing.T, _ string, send func(input)) {
	both := func(name, protobuf, json string) {
		send(input{name: name + " in protobuf", body: snappyBlock(protobuf), header: typed(asProtobuf), plain: name == "one row"})
		send(input{name: name + " in JSON", body: `{"streams":[` + json[1:] + "]}", header: typed(asJSON), plain: name == "one row"})
	}
	entry := func(line, more string) string {
		return inField(inField(numberField(1, time.Now().Unix()), 1)+inField(line, 2)+more, 2)
	}
	entryJSON := func(line, more string) string {
		return fmt.Sprintf(`,["%d","%s"%s]`, time.Now().UnixNano(), line, more)
	}
	stream := func(labels, entries string) string { return inField(inField(`{a="b"`+labels+"}", 1)+entries, 1) }
	streamJSON := func(labels, entries string) string {
		return `,{"stream":{"a":"b"` + labels + `},"values":[` + entries[1:] + "]}"
	}
	one, oneJSON := entry("a", ""), entryJSON("a", "")
	const label, labelJSON = `,k0000000="v"`, `,"k0000000":"v"`
	both("one row", stream("", one), streamJSON("", oneJSON))
	for _, size := range bodySizes {
		both("a long line", stream("", entry(times("x", size), "")), streamJSON("", entryJSON(times("x", size), "")))
		both("many lines", stream("", fill(one, size)), streamJSON("", fill(oneJSON, size)))
		both("many streams", numbered(stream(label, one), size), numbered(streamJSON(labelJSON, oneJSON), size))
		both("many labels", stream(numbered(label, size), one), streamJSON(numbered(labelJSON, size), oneJSON))
		both("much metadata", stream("", entry("a", numbered(inField(inField("k0000000", 1)+inField("v", 2), 3), size))),
			streamJSON("", entryJSON("a", `,{"a":"b"`+numbered(labelJSON, size)+"}")))
		both("a deep unknown field", stream("", entry("a", unknownGroups(size))), ","+unknownArrays(size))
	}
	everyEncoding(t, send)
}
