package check

import (
	"context"
	"net/http"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

var grpcMethods = map[string]string{
	"/v1/metrics": "/opentelemetry.proto.collector.metrics.v1.MetricsService/Export",
	"/v1/logs":    "/opentelemetry.proto.collector.logs.v1.LogsService/Export",
	"/v1/traces":  "/opentelemetry.proto.collector.trace.v1.TraceService/Export",
}

// encodedCodec passes on messages that are protobuf already.
type encodedCodec struct{}

func (encodedCodec) Name() string { return "proto" }

func (encodedCodec) Marshal(message any) ([]byte, error) { return message.([]byte), nil }

func (encodedCodec) Unmarshal(data []byte, message any) error {
	*message.(*[]byte) = append([]byte(nil), data...)
	return nil
}

// export is Do for a plain OTLP request, over gRPC. UNAVAILABLE is recorded as
// no reply, since a client cannot tell them apart, and other errors as 500.
func (c *Client) export(ctx context.Context, node Node, r Request) (Exchange, http.Header, []byte) {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	sent := metadata.MD{}
	for name, values := range r.Header {
		sent.Set(name, values...)
	}
	sent.Delete("Content-Type")
	conn := must(grpc.NewClient("passthrough:///"+strings.TrimPrefix(node.URL, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer func() { _ = conn.Close() }()

	var received metadata.MD
	var body []byte
	e := Exchange{Node: node.Name, Span: Span{Start: c.Now()}, Status: http.StatusOK}
	err := conn.Invoke(metadata.NewOutgoingContext(ctx, sent), grpcMethods[r.Path], r.Body, &body, grpc.ForceCodec(encodedCodec{}), grpc.Header(&received))
	e.End = c.Now()
	switch status.Code(err) {
	case codes.OK:
		return e, http.Header{TokenHeader: received.Get(TokenHeader)}, body
	case codes.Unavailable, codes.Canceled, codes.DeadlineExceeded:
		e.Status, e.Text = 0, err.Error()
	default:
		e.Status, e.Text = http.StatusInternalServerError, err.Error()
	}
	return e, nil, nil
}
