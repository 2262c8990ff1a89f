// Package otlp serves the OpenTelemetry protocol for all three signals.
//
// A signal decodes only protobuf. JSON is turned into protobuf first, so the
// two encodings of one request are one write.
package otlp

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/signal"
)

// Decoder turns a signal's export request, as protobuf, into a write.
type Decoder = func(signal.Source, []byte) (signal.Write, error)

// Register serves /v1/metrics, /v1/logs and /v1/traces, and their gRPC services,
// each if it has a decoder. gRPC needs a server that speaks HTTP/2.
func Register(s *api.Server, decoders [signal.Kinds]Decoder) {
	for kind := range signal.Kinds {
		if decoders[kind] == nil {
			continue
		}
		e := exporter{kind, decoders[kind]}
		for _, at := range httpPaths(kind) {
			s.HandleWrite("POST "+at, api.WriteRoute{Kind: kind, Decode: e.decodeHTTP, Reply: e.replyHTTP})
		}
		s.HandleWrite("POST "+grpcMethods[kind], api.WriteRoute{Kind: kind, Unframe: unframe, Decode: e.decodeProtobuf, Reply: replyGRPC})
	}
}

// exporter takes one signal's export requests.
type exporter struct {
	kind   signal.Kind
	decode Decoder
}

func (e exporter) decodeHTTP(src signal.Source, h http.Header, body []byte) (signal.Write, error) {
	switch api.MediaType(h) {
	case api.Protobuf:
		return e.decodeProtobuf(src, h, body)
	case api.JSON:
		return e.decodeJSON(src, body)
	}
	return signal.Write{}, api.WrongType(h, api.Protobuf, api.JSON)
}

func (e exporter) decodeProtobuf(src signal.Source, _ http.Header, body []byte) (signal.Write, error) {
	w, err := e.decode(src, body)
	if w.Reason == "" && api.IsOtherMessage(body, 1) {
		w.Reason = fmt.Sprintf("the body has none of the fields of OTLP %s, so nothing is stored: check the path", e.kind)
	}
	return w, err
}

func (e exporter) decodeJSON(src signal.Source, body []byte) (signal.Write, error) {
	t, err := transcode(src, e.kind, body)
	if err != nil {
		return signal.Write{}, err
	}
	w, err := e.decode(src, t.out)
	if t.reason != "" {
		w.Reject(t.rejected, t.reason)
	}
	w.Warn(t.warning)
	w.Warn(api.HalfSurrogate(body))
	return w, err
}

// Refuse answers a request that no route will see, in OTLP's way if it is an export, and otherwise in plain text.
func Refuse(w http.ResponseWriter, r *http.Request, err error) {
	for kind := range signal.Kinds {
		switch at := path.Clean(r.URL.Path); {
		case slices.Contains(httpPaths(kind), at):
			exporter{kind: kind}.replyHTTP(w, r, signal.Write{}, err)
			return
		case at == grpcMethods[kind]:
			replyGRPC(w, r, signal.Write{}, err)
			return
		}
	}
	api.Fail(w, err)
}

// httpPaths returns OTLP's own path, and those that senders have who were set up for Loki or for Prometheus.
func httpPaths(kind signal.Kind) []string {
	own := "/v1/" + kind.String()
	return []string{own, "/otlp" + own, "/api/v1/otlp" + own}
}

func (e exporter) replyHTTP(w http.ResponseWriter, r *http.Request, stored signal.Write, err error) {
	if errors.Is(err, errors.ErrUnsupported) && api.MediaType(r.Header) != api.Protobuf && api.MediaType(r.Header) != api.JSON {
		api.Fail(w, err) // the client speaks neither encoding
		return
	}
	status := http.StatusOK
	if err != nil {
		status = api.Status(w, err)
	}
	contentType, body := api.Protobuf, []byte(nil)
	switch asJSON := api.MediaType(r.Header) == api.JSON; {
	case asJSON:
		contentType = api.JSON
		body, _ = json.Marshal(e.jsonReply(stored, err)) // strings and numbers always marshal
	case err != nil:
		body = numberAndText(uint64(codeOf(err)), err.Error())
	default:
		body = exportReply(stored)
	}
	w.Header().Set("Content-Type", contentType)
	w.WriteHeader(status)
	_, _ = w.Write(body) // the client has gone
}

func (e exporter) jsonReply(stored signal.Write, err error) map[string]any {
	if err != nil {
		return map[string]any{"code": codeOf(err), "message": err.Error()}
	}
	if stored.Rejected == 0 && stored.Reason == "" {
		return map[string]any{}
	}
	rejected := [signal.Kinds]string{"rejectedDataPoints", "rejectedLogRecords", "rejectedSpans"}[e.kind]
	return map[string]any{"partialSuccess": map[string]string{rejected: strconv.Itoa(stored.Rejected), "errorMessage": stored.Reason}}
}

// exportReply encodes an Export...ServiceResponse, which has one shape for all signals.
func exportReply(stored signal.Write) []byte {
	if stored.Rejected == 0 && stored.Reason == "" {
		return nil
	}
	return protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), numberAndText(uint64(stored.Rejected), stored.Reason))
}

// numberAndText encodes the fields that both google.rpc.Status and a partial success begin with.
func numberAndText(number uint64, text string) []byte {
	b := protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.VarintType), number)
	return protowire.AppendString(protowire.AppendTag(b, 2, protowire.BytesType), strings.ToValidUTF8(text, "\uFFFD"))
}

// codeOf returns the gRPC code for err. Of these, OTLP clients retry only Unavailable.
func codeOf(err error) codes.Code {
	switch class := refusal.Of(err); {
	case class.Retryable():
		return codes.Unavailable
	case class == refusal.Invalid:
		return codes.InvalidArgument
	case class == refusal.Unauthenticated:
		return codes.Unauthenticated
	case class == refusal.Forbidden:
		return codes.PermissionDenied
	case class == refusal.Damaged || class == refusal.Bug:
		return codes.Internal
	}
	return codes.ResourceExhausted
}
