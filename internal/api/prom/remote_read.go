package prom

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/metrics/query"
	"pail/internal/sched"
	"pail/internal/signal"
)

// maxReadRequestBytes limits a remote read request, compressed or not. Decoded, it may take readRequestCost times its size.
const (
	maxReadRequestBytes = 256 << 10
	readRequestCost     = 64
)

func (c *call) remoteRead() {
	if err := c.answerRemoteRead(); err != nil {
		api.Fail(c.w, err)
	}
}

func (c *call) answerRemoteRead() error {
	request, err := c.readRequest()
	if err != nil {
		return err
	}
	c.r.Form = c.r.URL.Query() // the body is no form
	if err := c.open(); err != nil {
		return err
	}
	var all query.Match
	var matches []query.Match
	for _, q := range request.Queries {
		matchers, err := c.matchersOf(q)
		if err != nil {
			return err
		}
		all.Selectors = append(all.Selectors, matchers)
		matches = append(matches, query.Match{Selectors: [][]*labels.Matcher{matchers}, MinTime: q.StartTimestampMs, MaxTime: q.EndTimestampMs, Function: q.Hints.GetFunc(), NoteDeltas: c.noteDeltas})
	}
	c.invalid = all.Check()
	if streams(request, all) {
		return c.stream(all, matches)
	}
	results, err := read(c, all, func(client query.Client, ctx context.Context) ([]*prompb.QueryResult, error) {
		return resultsOf(ctx, client, matches)
	})
	if err != nil {
		return err
	}
	body, err := (&prompb.ReadResponse{Results: results}).Marshal()
	if err != nil {
		return err
	}
	c.w.Header().Set("Content-Type", api.Protobuf)
	c.w.Header().Set("Content-Encoding", "snappy")
	_, _ = c.w.Write(s2.EncodeSnappy(nil, body)) // it fails only if the client has gone
	return nil
}

// streams reports whether a request is answered with chunks, which it is if it names them before samples.
// An import gets samples if it can, since chunks do not keep each histogram's hint of a reset.
func streams(request *prompb.ReadRequest, all query.Match) bool {
	chunks := slices.Index(request.AcceptedResponseTypes, prompb.ReadRequest_STREAMED_XOR_CHUNKS)
	samples := slices.Index(request.AcceptedResponseTypes, prompb.ReadRequest_SAMPLES)
	return chunks >= 0 && (samples < 0 || chunks < samples && !slices.ContainsFunc(all.Selectors, query.AsksAsSent))
}

// noteDeltas names one such metric in a header, since the protocol cannot say that samples are deltas.
func (c *call) noteDeltas(name string) {
	c.w.Header().Set("X-Delta-Metric", fmt.Sprintf("%+.200q", name))
}

func (c *call) readRequest() (*prompb.ReadRequest, error) {
	packed, err := io.ReadAll(io.LimitReader(c.r.Body, maxReadRequestBytes+1))
	if err != nil {
		return nil, api.BodyError(err)
	}
	size, _ := s2.DecodedLen(packed) // Decode reports what is malformed
	if max(size, len(packed)) > maxReadRequestBytes {
		return nil, refusal.TooLarge.Errorf("a remote read request passes the limit of %d KiB", maxReadRequestBytes>>10)
	}
	if err := api.Payer(c.r)(int64(readRequestCost * size)); err != nil {
		return nil, err
	}
	var request prompb.ReadRequest
	if body, err := s2.Decode(nil, packed); err != nil || request.Unmarshal(body) != nil {
		return nil, refusal.Invalid.Errorf("the body is not a remote read request in protobuf and snappy")
	}
	// Only HTTP can say that a stream of chunks is whole. In 1.0, which some proxies speak, a reply that is cut ends like any other.
	cannotSend := func(t prompb.ReadRequest_ResponseType) bool {
		return t != prompb.ReadRequest_SAMPLES && (t != prompb.ReadRequest_STREAMED_XOR_CHUNKS || !c.r.ProtoAtLeast(1, 1))
	}
	named := len(request.AcceptedResponseTypes)
	if request.AcceptedResponseTypes = slices.DeleteFunc(request.AcceptedResponseTypes, cannotSend); named > 0 && len(request.AcceptedResponseTypes) == 0 {
		return nil, refusal.Invalid.Errorf("a remote read must accept the response type SAMPLES or, over HTTP/1.1 or later, STREAMED_XOR_CHUNKS")
	}
	return &request, nil
}

func (c *call) matchersOf(q *prompb.Query) (matchers []*labels.Matcher, err error) {
	for _, sent := range q.Matchers {
		kind := labels.MatchType(sent.Type) // the two lists have one order
		switch kind {
		case labels.MatchEqual, labels.MatchNotEqual:
		case labels.MatchRegexp, labels.MatchNotRegexp:
			if err := c.regexps.Add(sent.Value); err != nil {
				return nil, err
			}
		default:
			return nil, refusal.Invalid.Errorf("a matcher has the unknown type %d", sent.Type)
		}
		m, err := labels.NewMatcher(kind, sent.Name, sent.Value)
		if err != nil {
			return nil, refusal.Invalid.Errorf("a matcher is invalid: %w", err)
		}
		matchers = append(matchers, m)
	}
	return matchers, nil
}

// resultsOf takes the queries in turn. Hundreds of scans at once would fill a node before any of them passed the limit.
func resultsOf(ctx context.Context, client query.Client, matches []query.Match) (results []*prompb.QueryResult, err error) {
	results = make([]*prompb.QueryResult, len(matches))
	for i := 0; i < len(matches) && err == nil; i++ {
		results[i], err = resultOf(ctx, client, matches[i])
	}
	return results, err
}

func resultOf(ctx context.Context, client query.Client, m query.Match) (*prompb.QueryResult, error) {
	const copies = 6 // of the encoded size: as structs, as protobuf and compressed
	matrix, err := client.Samples(ctx, m)
	memory := signal.Tab{Charge: client.Scanner.Charge}
	var result prompb.QueryResult
	for i := 0; i < len(matrix) && err == nil; i++ {
		s := timeSeriesOf(matrix[i])
		result.Timeseries = append(result.Timeseries, s)
		err = cmp.Or(memory.Add(copies*s.Size()), sched.Yield(ctx))
	}
	return &result, err
}

func timeSeriesOf(s promql.Series) *prompb.TimeSeries {
	out := &prompb.TimeSeries{Labels: prompb.FromLabels(s.Metric, nil), Samples: make([]prompb.Sample, 0, len(s.Floats))}
	addFloat := func(t int64, v float64) { out.Samples = append(out.Samples, prompb.Sample{Timestamp: t, Value: v}) }
	eachSample(s, addFloat, func(t int64, h *histogram.FloatHistogram) {
		out.Histograms = append(out.Histograms, prompb.FromFloatHistogram(t, h))
	})
	return out
}

// eachSample goes in order of time. It gives a staleness marker the kind of the sample before it, or else of the first. Prometheus skips a sample where the kind changes.
func eachSample(s promql.Series, addFloat func(int64, float64), addHistogram func(int64, *histogram.FloatHistogram)) {
	first := slices.IndexFunc(s.Floats, func(p promql.FPoint) bool { return !value.IsStaleNaN(p.F) })
	amongHistograms := len(s.Histograms) > 0 && (first < 0 || s.Histograms[0].T < s.Floats[first].T)
	histogramsUntil := func(t int64) {
		for ; len(s.Histograms) > 0 && s.Histograms[0].T <= t; s.Histograms = s.Histograms[1:] {
			addHistogram(s.Histograms[0].T, s.Histograms[0].H)
			amongHistograms = true
		}
	}
	for _, p := range s.Floats {
		histogramsUntil(p.T)
		if amongHistograms = amongHistograms && value.IsStaleNaN(p.F); amongHistograms {
			addHistogram(p.T, &histogram.FloatHistogram{Sum: p.F})
		} else {
			addFloat(p.T, p.F)
		}
	}
	histogramsUntil(math.MaxInt64)
}
