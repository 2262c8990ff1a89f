package chunk

import (
	"testing"
	"time"

	"github.com/klauspost/compress/s2"

	"pail/internal/signal"
	"pail/lab/fleet"
)

func BenchmarkDecodeRemoteWrite(b *testing.B) { benchmarkFleet(b, false, DecodeRemoteWrite) }

func BenchmarkDecodeTheFleetsOTLP(b *testing.B) { benchmarkFleet(b, true, DecodeOTLP) }

// benchmarkFleet decompresses each body just before it is timed, so that it is in the processor's cache, as on a node.
func benchmarkFleet(b *testing.B, otlp bool, decode func(signal.Source, []byte) (signal.Write, error)) {
	f := fleet.New(fleet.Config{Scale: 0.01, Seed: 1, Start: time.Unix(1_800_000_000, 0), Mixed: otlp})
	var bodies [][]byte
	for host := range f.Hosts() {
		if path, _ := f.Route(fleet.Metrics, host); (path == fleet.OTLPMetricsPath) == otlp {
			body, _ := f.Append(nil, fleet.Write{Signal: fleet.Metrics, Host: host, Second: 100})
			bodies = append(bodies, s2.EncodeSnappy(nil, body))
		}
	}
	b.ReportAllocs()
	var body []byte
	var spent time.Duration
	rows := 0
	for i := 0; b.Loop(); i++ {
		body, _ = s2.Decode(body[:cap(body)], bodies[i%len(bodies)])
		start := time.Now()
		w, err := decode(source, body)
		spent += time.Since(start)
		if err != nil {
			b.Fatal(err)
		}
		rows += w.Rows
	}
	b.ReportMetric(float64(spent)/float64(rows), "ns/sample")
}
