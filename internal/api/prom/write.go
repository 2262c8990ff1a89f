package prom

import (
	"fmt"
	"mime"
	"net/http"
	"strconv"
	"strings"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/metrics"
	"pail/internal/metrics/chunk"
	"pail/internal/signal"
)

// request2 names the message of remote write 2.0.
const request2 = "io.prometheus.write.v2.Request"

var remoteWrite = api.WriteRoute{
	Kind: signal.Metrics,
	// Remote write is snappy, but some senders do not say so, and some use zstd and do.
	Snappy: func(h http.Header) bool { return h.Get("Content-Encoding") == "" },
	Decode: decodeWrite,
	Reply:  replyToWrite,
}

// decodeWrite goes by the message, and not by its label. The two versions have no field in common, so
// either would be an empty request to the other's decoder.
func decodeWrite(src signal.Source, h http.Header, body []byte) (signal.Write, error) {
	const series1, source1, metadata1, symbols2, series2 = 1, 2, 3, 4, 5
	if version(h) == 0 {
		return signal.Write{}, api.WrongType(h, api.Protobuf, api.Protobuf+";proto="+request2)
	}
	if api.IsOtherMessage(body, series1, source1, metadata1, symbols2, series2) {
		return signal.Write{}, refusal.Invalid.Errorf("the body is not a remote write request in protobuf: check the path")
	}
	if api.FirstField(body, series1, metadata1, symbols2, series2) >= symbols2 {
		return metrics.Decode(src, body, chunk.DecodeRemoteWrite2)
	}
	return metrics.Decode(src, body, chunk.DecodeRemoteWrite)
}

// version returns the major version of remote write that a request's content type names, or 0 if it names another message.
func version(h http.Header) int {
	contentType := h.Get("Content-Type")
	if contentType == "" || contentType == api.Protobuf {
		return 1
	}
	_, params, _ := mime.ParseMediaType(contentType) // one that is malformed names no message
	switch params["proto"] {
	case "", "prometheus.WriteRequest":
		return 1
	case request2:
		return 2
	}
	return 0
}

func replyToWrite(w http.ResponseWriter, r *http.Request, stored signal.Write, err error) {
	if version(r.Header) == 2 || strings.HasPrefix(r.Header.Get("X-Prometheus-Remote-Write-Version"), "2") {
		var written chunk.Counts
		if err == nil {
			written, err = chunk.CountAsSent(stored)
		}
		w.Header().Set("X-Prometheus-Remote-Write-Samples-Written", strconv.Itoa(written.Samples))
		w.Header().Set("X-Prometheus-Remote-Write-Histograms-Written", strconv.Itoa(written.Histograms))
		w.Header().Set("X-Prometheus-Remote-Write-Exemplars-Written", strconv.Itoa(written.Exemplars))
	}
	switch {
	case err != nil:
		api.Fail(w, err)
	case stored.Rejected > 0:
		http.Error(w, fmt.Sprintf("%d rows are refused, and the other %d are stored: %s", stored.Rejected, stored.Rows, stored.Reason), http.StatusBadRequest)
	default:
		w.WriteHeader(http.StatusNoContent)
	}
}
