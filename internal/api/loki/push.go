package loki

import (
	"net/http"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/logs"
	"pail/internal/signal"
)

// push takes JSON, or protobuf in one snappy block, which is also what a request
// without a content type holds.
var push = api.WriteRoute{
	Kind:   signal.Logs,
	Snappy: func(h http.Header) bool { return pushType(h) == api.Protobuf },
	Decode: decodePush,
	Reply:  replyToPush,
}

func pushType(h http.Header) string {
	if h.Get("Content-Type") == "" {
		return api.Protobuf
	}
	return api.MediaType(h)
}

func decodePush(src signal.Source, h http.Header, body []byte) (signal.Write, error) {
	switch pushType(h) {
	case api.JSON:
		w, err := logs.DecodeLokiJSON(src, api.WithoutByteOrderMark(body))
		w.Warn(api.HalfSurrogate(body))
		return w, err
	case api.Protobuf:
		if api.IsOtherMessage(body, 1, 2) { // the streams, and their format
			return signal.Write{}, refusal.Invalid.Errorf("the body is not a Loki push in protobuf: check the path")
		}
		return logs.DecodeLokiProto(src, body)
	}
	return signal.Write{}, api.WrongType(h, api.JSON, api.Protobuf)
}

// replyToPush reports rejected lines as the protocol does: with 400, which no
// client retries, although the other lines are stored.
func replyToPush(w http.ResponseWriter, _ *http.Request, stored signal.Write, err error) {
	if err == nil && stored.Rejected > 0 {
		err = refusal.Invalid.Errorf("%d lines were rejected and %d stored: %s", stored.Rejected, stored.Rows, stored.Reason)
	}
	if err != nil {
		api.Fail(w, err)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}
