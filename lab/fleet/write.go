package fleet

import (
	"bytes"
	"net/http"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/s2"
)

// Signal is a kind of row.
type Signal int

// The signals.
const (
	Metrics Signal = iota
	Logs
	Traces
)

// Signals lists every signal.
var Signals = [...]Signal{Metrics, Logs, Traces}

func (s Signal) String() string { return [...]string{"metrics", "logs", "traces"}[s] }

// Path returns the URL path that takes the signal's requests in the standard fleet.
func (s Signal) Path() string { return [...]string{"/api/v1/write", "/v1/logs", "/v1/traces"}[s] }

// Header returns new headers for one of the signal's compressed requests in the standard fleet.
func (s Signal) Header() http.Header { return header(s == Metrics) }

// OTLPMetricsPath takes the metrics of some hosts of a mixed fleet.
const OTLPMetricsPath = "/v1/metrics"

// Route returns the URL path and new headers for one of a host's compressed requests.
func (f *Fleet) Route(s Signal, host int) (string, http.Header) {
	if s == Metrics && !f.isRemoteWrite(s, host) {
		return OTLPMetricsPath, header(false)
	}
	return s.Path(), s.Header()
}

func (f *Fleet) isRemoteWrite(s Signal, host int) bool {
	return s == Metrics && f.hosts[host].sender != otlpSender
}

func header(remoteWrite bool) http.Header {
	h := http.Header{"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"gzip"}}
	if remoteWrite {
		h.Set("Content-Encoding", "snappy")
		h.Set("X-Prometheus-Remote-Write-Version", "0.1.0")
	}
	return h
}

// Write names one request: each host sends one a second for each signal.
type Write struct {
	Signal Signal
	Host   int
	Second int
}

// Append appends a write's uncompressed protobuf to dst and counts its rows:
// a remote write 1.0 request or an OTLP export request, as Route says.
func (f *Fleet) Append(dst []byte, w Write) (body []byte, rows int) {
	m := &message{dst}
	for _, in := range f.hosts[w.Host].instances {
		rows += f.appendInstance(m, w.Signal, in, w.Second)
	}
	return m.b, rows
}

func (f *Fleet) appendInstance(m *message, signal Signal, in *instance, second int) (rows int) {
	switch signal {
	case Metrics:
		return f.appendSamples(m, in, second)
	case Logs:
		return f.appendLines(m, in, second)
	}
	return f.appendSpans(m, in, second)
}

// Request is a write as it is sent.
type Request struct {
	Body     []byte // compressed as Route says
	Rows     int
	RawBytes int
}

type compressor struct {
	raw, block []byte
	stream     bytes.Buffer
	gzip       *gzip.Writer
}

var compressors = sync.Pool{New: func() any {
	z, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // the level is valid
	return &compressor{gzip: z}
}}

// Request builds a write and compresses it as stock senders do.
func (f *Fleet) Request(w Write) Request {
	c := compressors.Get().(*compressor)
	defer compressors.Put(c)
	var rows int
	c.raw, rows = f.Append(c.raw[:0], w)
	if f.isRemoteWrite(w.Signal, w.Host) {
		c.block = s2.EncodeSnappy(c.block[:cap(c.block)], c.raw)
		return Request{Body: bytes.Clone(c.block), Rows: rows, RawBytes: len(c.raw)}
	}
	c.stream.Reset()
	c.gzip.Reset(&c.stream)
	_, _ = c.gzip.Write(c.raw) // writes to memory cannot fail
	_ = c.gzip.Close()
	return Request{Body: bytes.Clone(c.stream.Bytes()), Rows: rows, RawBytes: len(c.raw)}
}
