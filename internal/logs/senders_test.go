package logs

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/logs/group"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

var logFile = flag.String("log-file", "", "a file of lines for BenchmarkSenders to send as a collector would")

// fileBodies returns requests of so many lines of a file. If nested, each record ends with a map, and so none is plain.
func fileBodies(b *testing.B, lines int, nested bool) (bodies [][]byte) {
	text, err := os.ReadFile(*logFile)
	require.NoError(b, err)
	for some := range slices.Chunk(strings.Split(string(text), "\n"), lines) {
		export := plog.NewLogs()
		resource := export.ResourceLogs().AppendEmpty()
		resource.Resource().Attributes().PutStr("host.name", "build-7")
		records := resource.ScopeLogs().AppendEmpty().LogRecords()
		for i, line := range some {
			r := records.AppendEmpty()
			r.SetObservedTimestamp(pcommon.Timestamp(epoch + int64(1+i*1237)))
			r.Body().SetStr(line)
			r.Attributes().PutStr("log.iostream", "stdout")
			r.Attributes().PutStr("log.file.path", fmt.Sprintf("/var/log/pods/build_runner-%d/installer-of-packages/0.log", i%3))
			if nested {
				r.Attributes().PutEmptyMap("source").PutInt("line", int64(i))
			}
		}
		bodies = append(bodies, marshal(b, export))
	}
	return bodies
}

// asPushes returns the lines of OTLP requests as Loki's pushes, in protobuf and in JSON.
func asPushes(b *testing.B, bodies [][]byte) (protobufs, texts [][]byte) {
	var d group.Decoder
	for _, body := range bodies {
		var protobuf []byte
		var streams []any
		require.NoError(b, group.Each(decodeAll(b, [][]byte{body}).Chunks[0].Data, func(s group.Stream, g group.Group) error {
			rows, err := d.Decode(&g, group.Whole)
			stream := field(1, []byte(s.Labels().String()))
			var values []any
			for i, at := range rows.Times {
				seconds := protowire.AppendVarint([]byte{1 << 3}, uint64(at/1e9))
				entry := slices.Concat(field(1, seconds, protowire.AppendVarint([]byte{2 << 3}, uint64(at%1e9))), field(2, rows.Lines[i]))
				metadata := map[string]string{}
				for _, p := range rows.Metadata(i) {
					entry = append(entry, field(3, field(1, p.Name), field(2, p.Value))...)
					metadata[string(p.Name)] = string(p.Value)
				}
				stream = append(stream, field(2, entry)...)
				values = append(values, []any{fmt.Sprint(at), string(rows.Lines[i]), metadata})
			}
			protobuf = append(protobuf, field(1, stream)...)
			streams = append(streams, map[string]any{"stream": s.Labels().Map(), "values": values})
			return err
		}))
		text, err := json.Marshal(map[string]any{"streams": streams})
		require.NoError(b, err)
		protobufs, texts = append(protobufs, protobuf), append(texts, text)
	}
	return protobufs, texts
}

func BenchmarkSenders(b *testing.B) {
	bodies := fleetBodies(newFleet(0.01), 0, 1)
	benchmarkSender(b, "Fleet", bodies)
	protobufs, texts := asPushes(b, bodies)
	rows := decodeAll(b, bodies).Rows
	b.Run("LokiProto/Decode", func(b *testing.B) { benchmarkDecoder(b, DecodeLokiProto, protobufs, rows) })
	b.Run("LokiJSON/Decode", func(b *testing.B) { benchmarkDecoder(b, DecodeLokiJSON, texts, rows) })
	if *logFile != "" {
		benchmarkSender(b, "File20", fileBodies(b, 20, false))
		benchmarkSender(b, "File1000", fileBodies(b, 1000, false))
		benchmarkSender(b, "Nested20", fileBodies(b, 20, true))
	}
}

func benchmarkDecoder(b *testing.B, decode func(signal.Source, []byte) (signal.Write, error), bodies [][]byte, rows int) {
	src := sourceOf("t", "", nil)
	var body []byte
	signaltest.RunPieces(b, len(bodies), rows, func(i int) {
		body = append(body[:0], bodies[i]...) // into the processor's cache, where gunzip leaves it
		_, err := decode(src, body)
		require.NoError(b, err)
	})
}

// benchmarkSender times the making of chunks, and the reading of all that they hold.
func benchmarkSender(b *testing.B, name string, bodies [][]byte) {
	w := decodeAll(b, bodies)
	bytes := 0
	for _, c := range w.Chunks {
		bytes += len(c.Data)
	}
	b.Run(name+"/Decode", func(b *testing.B) {
		benchmarkDecoder(b, DecodeOTLP, bodies, w.Rows)
		b.ReportMetric(float64(bytes)/float64(w.Rows), "B/row")
	})
	b.Run(name+"/Read", func(b *testing.B) {
		var d group.Decoder
		signaltest.RunPieces(b, len(w.Chunks), w.Rows, func(i int) {
			require.NoError(b, group.Each(w.Chunks[i].Data, func(_ group.Stream, g group.Group) error {
				_, err := d.Decode(&g, group.Whole)
				return err
			}))
		})
	})
}
