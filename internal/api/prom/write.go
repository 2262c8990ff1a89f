package prom

import (
	"fmt"
	"mime"
	"net/http"
	"strconv"

	"pail/internal/api"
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

func decodeWrite(src signal.Source, h http.Header, body []byte) (signal.Write, error) {
	switch version(h) {
	case 1:
		return chunk.DecodeRemoteWrite(src, body)
	case 2:
		return chunk.DecodeRemoteWrite2(src, body)
	}
	return signal.Write{}, api.WrongType(h, api.Protobuf, api.Protobuf+";proto="+request2)
}

// version returns the major version of remote write that a request's content type names, or 0.
func version(h http.Header) int {
	contentType := h.Get("Content-Type")
	if contentType == "" || contentType == api.Protobuf {
		return 1
	}
	if media, params, err := mime.ParseMediaType(contentType); err == nil && media == api.Protobuf {
		switch params["proto"] {
		case "", "prometheus.WriteRequest":
			return 1
		case request2:
			return 2
		}
	}
	return 0
}

func replyToWrite(w http.ResponseWriter, r *http.Request, stored signal.Write, err error) {
	if version(r.Header) == 2 {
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
