package metrics

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/textparse"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/metrics/chunk"
	"pail/internal/metrics/series"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/lab/fleet"
)

var scrapeFile = flag.String("scrape", "", "a file with an exporter's /metrics, for BenchmarkSenders")

// sender returns the remote write bodies of one round of scrapes.
type sender func(round int) [][]byte

// fleetSender sends for 80 hosts of a fleet that needs so many shards.
func fleetSender(shards int) sender {
	f := fleet.New(fleet.Config{Scale: float64(shards) / 60, Seed: 1, Start: time.UnixMilli(epoch)})
	return func(round int) (bodies [][]byte) {
		for second := round * 15; second < (round+1)*15; second++ {
			for host := 0; host < f.Hosts(); host += f.Hosts() / 80 {
				body, _ := f.Append(nil, fleet.Write{Signal: fleet.Metrics, Host: host, Second: second})
				bodies = append(bodies, body)
			}
		}
		return bodies
	}
}

// scraped is one series of a target.
type scraped struct {
	labels labels.Labels
	value  float64
}

// prometheusSender sends as Prometheus does: it deals the series to queues by their
// hash, and each queue sends 2,000 samples at a time.
func prometheusSender(t testing.TB, targets [][]scraped, queues int) sender {
	return func(round int) (bodies [][]byte) {
		waiting := make([][]prompb.TimeSeries, queues)
		for i, target := range targets {
			at := epoch + int64(round*15_000+i*15_000/len(targets))
			for _, s := range target {
				queue := s.labels.Hash() % uint64(queues)
				sample := prompb.Sample{Timestamp: at, Value: s.value * float64(1+round)}
				waiting[queue] = append(waiting[queue], prompb.TimeSeries{Labels: prompb.FromLabels(s.labels, nil), Samples: []prompb.Sample{sample}})
			}
		}
		for _, queue := range waiting {
			for batch := range slices.Chunk(queue, 2000) {
				body, err := (&prompb.WriteRequest{Timeseries: batch}).Marshal()
				require.NoError(t, err)
				bodies = append(bodies, body)
			}
		}
		return bodies
	}
}

// kubelets returns targets with cAdvisor's labels, whose values are long and mostly random.
func kubelets(nodes int) (targets [][]scraped) {
	random := rand.New(rand.NewPCG(1, 2))
	for node := range nodes {
		var containers []labels.Labels
		for range 30 {
			app := random.IntN(200)
			uid := fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64())
			pod := fmt.Sprintf("app-%d-%09x-%05x", app, app*2654435761%(1<<36), random.IntN(1<<20))
			for _, container := range []string{fmt.Sprint("app-", app), "istio-proxy"} {
				id := fmt.Sprintf("%016x%016x%016x%016x", random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64())
				containers = append(containers, labels.FromStrings(
					"cluster", "prod", "container", container, "endpoint", "https-metrics",
					"id", "/kubepods.slice/kubepods-burstable.slice/kubepods-burstable-pod"+uid+".slice/cri-containerd-"+id+".scope",
					"image", "registry.example.com/team/"+container+":v1.4.2", "instance", fmt.Sprintf("10.0.%d.7:10250", node),
					"job", "kubelet", "metrics_path", "/metrics/cadvisor", "name", id, "namespace", fmt.Sprint("team-", app%20),
					"node", fmt.Sprintf("ip-10-0-%d-7.ec2.internal", node), "pod", pod, "prometheus", "monitoring/k8s"))
			}
		}
		var target []scraped
		for metric := range 40 {
			for _, container := range containers {
				set := labels.NewBuilder(container).Set("__name__", fmt.Sprintf("container_resource%d_usage_total", metric))
				values := [...]float64{0, float64(random.IntN(1000)), float64(random.IntN(1 << 30)), random.Float64() * 1e4}
				target = append(target, scraped{set.Labels(), values[metric%len(values)]})
			}
		}
		targets = append(targets, target)
	}
	return targets
}

// exporters returns targets that all expose the series of a file.
func exporters(t testing.TB, file string, count int) (targets [][]scraped) {
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	for i := range count {
		var target []scraped
		parser := textparse.NewPromParser(text, labels.NewSymbolTable(), false)
		for entry, err := parser.Next(); err != io.EOF; entry, err = parser.Next() {
			require.NoError(t, err)
			if entry == textparse.EntrySeries {
				var set labels.Labels
				_, _, value := parser.Series()
				parser.Labels(&set)
				set = labels.NewBuilder(set).Set("job", "exporter").Set("cluster", "prod").Set("instance", fmt.Sprintf("10.0.%d.7:9100", i)).Labels()
				target = append(target, scraped{set, value})
			}
		}
		targets = append(targets, target)
	}
	return targets
}

// evenCuts returns the boundaries of shards that each have as many of the series in some bodies.
func evenCuts(t testing.TB, bodies [][]byte, shards int) (cuts keys.Cuts) {
	var all []uint64
	var cursor chunk.Cursor
	for _, body := range bodies {
		w, err := chunk.DecodeRemoteWrite(signal.Source{Tenant: tenant, Hasher: hasher}, body)
		require.NoError(t, err)
		for _, c := range w.Chunks {
			r, err := chunk.Open(c)
			require.NoError(t, err)
			for s := new(chunk.Section); r.Next(s); {
				for cursor.Reset(s.Body); cursor.Next(); {
					all = append(all, series.Key(r.Keys, cursor.ID))
				}
			}
		}
	}
	slices.Sort(all)
	for i := 1; i < shards; i++ {
		cuts = append(cuts, all[i*len(all)/shards])
	}
	return cuts
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // these arguments are valid
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSenders reports the bytes and the CPU time of a sample at each stage of a write, for
// several kinds of sender. The first three rounds of scrapes fill the tails, and the next three count.
func BenchmarkSenders(b *testing.B) {
	senders := map[string]func(shards int) sender{
		"fleet":    fleetSender,
		"kubelets": func(int) sender { return prometheusSender(b, kubelets(30), 4) },
	}
	if *scrapeFile != "" {
		senders["scrape"] = func(int) sender { return prometheusSender(b, exporters(b, *scrapeFile, 100), 4) }
	}
	for name, newSender := range senders {
		for _, shards := range []int{6, 60} {
			b.Run(fmt.Sprint(name, "-", shards), func(b *testing.B) {
				send := newSender(shards)
				p := newWritePath(evenCuts(b, send(0), shards))
				p.epoch(b, send, 0)
				p.epoch(b, send, 3)
				for stage, spent := range p.spent {
					b.ReportMetric(float64(spent)/float64(p.samples), stage+"-ns")
				}
				b.ReportMetric(float64(p.bytes)/float64(p.samples), "B/sample")
				b.ReportMetric(float64(p.samples)/float64(p.chunks), "samples/chunk")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

// writePath is some shards, and what their last epoch cost.
type writePath struct {
	now   int64
	sig   signal.Signal
	cuts  keys.Cuts
	tails []signal.Tail

	samples, chunks, bytes int
	spent                  map[string]time.Duration
}

func newWritePath(cuts keys.Cuts) *writePath {
	p := &writePath{cuts: cuts, now: epoch + 90_000}
	p.sig = newAt(&p.now)
	for shard := range len(cuts) + 1 {
		p.tails = append(p.tails, p.sig.NewTail(cuts.Range(shard), nil))
	}
	return p
}

func (p *writePath) timed(stage string, do func()) {
	start := cpuTime()
	do()
	p.spent[stage] += cpuTime() - start
}

// epoch writes three rounds of scrapes, and then flushes and trims every shard.
func (p *writePath) epoch(b *testing.B, send sender, firstRound int) {
	*p = writePath{now: p.now, sig: p.sig, cuts: p.cuts, tails: p.tails, spent: map[string]time.Duration{}}
	byShard := make([][]signal.Chunk, len(p.tails))
	for round := firstRound; round < firstRound+3; round++ {
		chunks := p.decode(b, send(round))
		p.timed("add", func() {
			for i, c := range chunks {
				shard := p.cuts.Piece(c.Keys.Lo)
				byShard[shard] = append(byShard[shard], c)
				if err := p.tails[shard].Add(signal.Ref(round), chunks[i:i+1]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	for shard, tail := range p.tails {
		p.timed("flush", func() {
			require.NoError(b, p.sig.Flush(b.Context(), p.cuts.Range(shard), byShard[shard], new(signaltest.Sink)))
		})
		p.timed("trim", func() { tail.Trim(b.Context(), func(signal.Ref) signal.Fate { return signal.Compacted }) })
	}
}

func (p *writePath) decode(b *testing.B, bodies [][]byte) (chunks []signal.Chunk) {
	var body []byte
	for _, plain := range bodies {
		sent := s2.EncodeSnappy(nil, plain)
		var w signal.Write
		var err error
		p.timed("unsnappy", func() { body, err = s2.Decode(body[:cap(body)], sent) })
		require.NoError(b, err)
		p.timed("decode", func() {
			w, err = chunk.DecodeRemoteWrite(signal.Source{Tenant: tenant, Hasher: hasher, Cuts: p.cuts}, body)
		})
		require.NoError(b, err)
		chunks = append(chunks, w.Chunks...)
		p.samples += w.Rows
	}
	p.chunks += len(chunks)
	for _, c := range chunks {
		p.bytes += len(c.Data)
	}
	return chunks
}
