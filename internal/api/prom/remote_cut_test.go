package prom

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"pail/internal/api"
	"pail/internal/api/apitest"
	"pail/internal/metrics"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

// readOver sends a remote read in a version of HTTP. The error is that of reading the reply's body.
func readOver(t *testing.T, address, version string, accepted []prompb.ReadRequest_ResponseType) (*httptest.ResponseRecorder, error) {
	request, err := (&prompb.ReadRequest{Queries: []*prompb.Query{{EndTimestampMs: 1e9}}, AcceptedResponseTypes: accepted}).Marshal()
	require.NoError(t, err)
	body := s2.EncodeSnappy(nil, request)
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	require.NoError(t, err)
	defer func() { _ = conn.Close() }()
	_, err = fmt.Fprintf(conn, "POST /api/v1/read %s\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", version, len(body), body)
	require.NoError(t, err)
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer func() { _ = reply.Body.Close() }()
	w := httptest.NewRecorder()
	w.Header().Set("Content-Type", reply.Header.Get("Content-Type"))
	w.WriteHeader(reply.StatusCode)
	_, err = io.Copy(w, reply.Body)
	return w, err
}

// A proxy may call in HTTP/1.0, where the end of the connection is the end of the reply.
func TestACutStreamLooksWholeInNoVersionOfHTTP(t *testing.T) {
	handler := apitest.NewServer(map[signal.Kind]*signaltest.Store{signal.Metrics: signaltest.New(metrics.New(signaltest.Hasher), nil)})
	scansLeft := new(atomic.Int64)
	handler.Backend = overtaking{handler.Backend, scansLeft}
	Register(handler)
	s := server{t, handler}
	var sent prompb.WriteRequest
	for i := range 3 * pagesAtOnce {
		one := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "up"}, {Name: "pod", Value: fmt.Sprint(i)}}}
		for at := range int64(2000) { // so that a frame passes the server's buffers
			one.Samples = append(one.Samples, prompb.Sample{Timestamp: at, Value: 1 / float64(at+1)})
		}
		sent.Timeseries = append(sent.Timeseries, one)
	}
	s.write("", &sent)
	node := httptest.NewUnstartedServer(handler)
	node.Config.BaseContext = func(net.Listener) context.Context { return context.WithValue(t.Context(), pageBytesKey{}, 1) }
	node.Start()
	defer node.Close()
	cutRead := func(version string, accepted []prompb.ReadRequest_ResponseType) (*httptest.ResponseRecorder, error) {
		scansLeft.Store(3 + pagesAtOnce) // the first scan after a stream has begun
		return readOver(t, node.Listener.Addr().String(), version, accepted)
	}

	_, err := cutRead("HTTP/1.1", asPrometheus)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)

	w, err := cutRead("HTTP/1.0", asPrometheus)
	require.NoError(t, err)
	if w.Header().Get("Content-Type") != api.Protobuf {
		t.Fatalf("a stream of %d series in %d ended as a whole one does", len(s.linesOfStream(w)), len(sent.Timeseries))
	}
	require.Len(t, s.linesOfSamples(w), len(sent.Timeseries))

	w, err = cutRead("HTTP/1.0", asPrometheus[:1])
	require.NoError(t, err)
	require.Equal(t, http.StatusBadRequest, w.Code)
	require.Contains(t, w.Body.String(), "HTTP/1.1")
}
