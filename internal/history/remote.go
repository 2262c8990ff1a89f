package history

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"pail/internal/base/wire"
	"pail/internal/metrics/series"
)

// maxMessage bounds one message of a reply. A server that does not stream sends only one.
const maxMessage = 1 << 30

var errBadStream = errors.New("the reply is damaged or cut short: look in the server's log, or try a shorter --window")

var matcherTypes = map[labels.MatchType]prompb.LabelMatcher_Type{
	labels.MatchEqual: prompb.LabelMatcher_EQ, labels.MatchNotEqual: prompb.LabelMatcher_NEQ,
	labels.MatchRegexp: prompb.LabelMatcher_RE, labels.MatchNotRegexp: prompb.LabelMatcher_NRE,
}

// Remote is an endpoint of Prometheus's remote read.
type Remote struct {
	URL    string
	Header http.Header
	// Window is how much time one request asks for.
	Window time.Duration

	transport http.RoundTripper // nil is the default
	// added has the value of each label that is known to be external, and none for each that is known not to be.
	added map[string]string
}

// Pieces divides the selected time into windows.
func (r Remote) Pieces(s Selection) (pieces []Piece) {
	r.added = map[string]string{}
	for from := s.From; from <= s.To; from += r.Window.Milliseconds() {
		w := window{r, from, min(from+r.Window.Milliseconds()-1, s.To)}
		pieces = append(pieces, Piece{name: "by remote read", from: from, to: w.to, weight: float64(w.to - from + 1), read: w.read})
	}
	return pieces
}

type window struct {
	Remote
	from, to int64
}

// includes is needed since a server sends whole chunks.
func (w window) includes(at int64) bool { return w.from <= at && at <= w.to }

func (w window) ask(ctx context.Context, matchers []*labels.Matcher) (*http.Response, error) {
	query := &prompb.Query{StartTimestampMs: w.from, EndTimestampMs: w.to}
	for _, m := range matchers {
		query.Matchers = append(query.Matchers, &prompb.LabelMatcher{Type: matcherTypes[m.Type], Name: m.Name, Value: m.Value})
	}
	body, err := (&prompb.ReadRequest{
		Queries:               []*prompb.Query{query},
		AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{prompb.ReadRequest_STREAMED_XOR_CHUNKS, prompb.ReadRequest_SAMPLES},
	}).Marshal()
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.URL, bytes.NewReader(snappy.Encode(nil, body)))
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}, "X-Prometheus-Remote-Read-Version": {"0.1.0"}}
	maps.Copy(request.Header, w.Header)
	return send(w.transport, request)
}

// asSent asks another Pail for what each sender has sent, so that the target decides as the source does. One that does not know this request shows hidden labels instead.
var asSent = append(series.Showing(series.Replica, series.OperatorReplica, series.Sender), series.AsSent)

var errOldPail = errors.New("the source is an older Pail, which cannot give what its OTLP senders have sent: upgrade all its nodes first")

// refusingShownSenders adds no series with a sender's id, unless the source says that it has stored that as a label.
func refusingShownSenders(f found) found {
	return func(set labels.Labels, add func(*sender) error) error {
		if set.Has(series.HiddenLabels[series.Sender]) && !set.Has(series.AsSent.Name) {
			add = func(*sender) error { return errOldPail }
		}
		return f(labels.NewBuilder(set).Del(series.AsSent.Name).Labels(), add)
	}
}

// found gets a series of a reply. Calling add sends its samples on.
type found func(series labels.Labels, add func(*sender) error) error

// A reply does not say which of a series' labels are external. But Prometheus tries a regular expression before
// it adds those, so read asks apart for the series with and without their own value of each one that the import names.
func (w window) read(ctx context.Context, to *sender, done func(float64)) error {
	external, err := w.external(ctx, to.named())
	if err != nil {
		return err
	}
	names := slices.Sorted(maps.Keys(external))
	for owned := range 1 << len(names) {
		matchers := to.storedMatchers(external)
		var added []string
		for i, name := range names {
			if owned>>i&1 == 1 {
				matchers = append(matchers, matching(name, "(?s).+"))
			} else {
				matchers = append(matchers, matching(name, ""))
				added = append(added, name)
			}
		}
		err := w.eachInParts(ctx, append(matchers, asSent...), func(series labels.Labels, add func(*sender) error) error {
			done(0)
			if selected, err := to.begin(labels.NewBuilder(series).Del(added...).Labels(), external); !selected || err != nil {
				return err
			}
			return add(to)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// external returns those of some labels that the source adds to a series that lacks them.
// A source that finds the question too large adds none, since it does not stream as Prometheus does.
func (w window) external(ctx context.Context, names []string) (map[string]string, error) {
	enough := errors.New("one series tells")
	for _, name := range names {
		if _, known := w.added[name]; known {
			continue
		}
		err := w.each(ctx, []*labels.Matcher{anyName, matching(name, "")}, func(series labels.Labels, _ func(*sender) error) error {
			w.added[name] = series.Get(name)
			return enough
		})
		if _, ok := errors.AsType[pastLimit](err); ok {
			w.added[name] = ""
		} else if err != nil && !errors.Is(err, enough) {
			return nil, err
		}
	}
	external := maps.Clone(w.added)
	maps.DeleteFunc(external, func(_, value string) bool { return value == "" })
	return external, nil
}

// pastLimit is a refusal with a status that sources give at their limits.
type pastLimit struct{ error }

// eachInParts is each, but halves a window that is too large for the source, down to a minute.
func (w window) eachInParts(ctx context.Context, matchers []*labels.Matcher, f found) error {
	err := w.each(ctx, matchers, f)
	if _, tooLarge := errors.AsType[pastLimit](err); !tooLarge || w.to-w.from < time.Minute.Milliseconds() {
		return err
	}
	early, late := w, w
	early.to = w.from + (w.to-w.from)/2
	late.from = early.to + 1
	if err := early.eachInParts(ctx, matchers, f); err != nil {
		return err
	}
	return late.eachInParts(ctx, matchers, f)
}

func (w window) each(ctx context.Context, matchers []*labels.Matcher, f found) error {
	reply, err := w.ask(ctx, matchers)
	if err != nil {
		return err
	}
	defer func() { _ = reply.Body.Close() }()
	switch kind := reply.Header.Get("Content-Type"); {
	case reply.StatusCode == http.StatusOK && strings.HasPrefix(kind, "application/x-streamed-protobuf"):
		return w.readStream(bufio.NewReader(reply.Body), f)
	case reply.StatusCode == http.StatusOK && strings.HasPrefix(kind, "application/x-protobuf"):
		return w.readSamples(reply.Body, refusingDeltas(reply.Header.Get("X-Delta-Metric"), refusingShownSenders(f)))
	}
	text, _ := io.ReadAll(io.LimitReader(reply.Body, 300)) // whatever there is of it
	err = fmt.Errorf("the source gives no remote read reply, but %s: %q", reply.Status, bytes.TrimSpace(text))
	if slices.Contains([]int{http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity}, reply.StatusCode) {
		return pastLimit{err}
	}
	return err
}

// refusingDeltas adds no samples if a source has named a metric of its reply that has deltas.
func refusingDeltas(metric string, f found) found {
	if metric == "" {
		return f
	}
	return func(series labels.Labels, _ func(*sender) error) error {
		return f(series, func(*sender) error {
			return fmt.Errorf("the metric %.300s has OTLP deltas, which remote read cannot carry, so their rate would be lost: leave it out with --match, or use pail export", metric)
		})
	}
}

// readStream reads frames, each of which is a length, a CRC-32C and a message.
func (w window) readStream(stream *bufio.Reader, f found) error {
	for {
		size, err := binary.ReadUvarint(stream)
		if err == io.EOF {
			return nil
		} else if err != nil || size > maxMessage {
			return errors.Join(errBadStream, err)
		}
		frame, err := io.ReadAll(io.LimitReader(stream, int64(4+size)))
		if len(frame) < int(4+size) || binary.BigEndian.Uint32(frame) != wire.Checksum(frame[4:]) {
			return errors.Join(errBadStream, err)
		}
		if err := w.readFrame(frame[4:], f); err != nil {
			return err
		}
	}
}

func (w window) readFrame(frame []byte, f found) error {
	var message prompb.ChunkedReadResponse
	if err := message.Unmarshal(frame); err != nil {
		return err
	}
	for _, series := range message.ChunkedSeries {
		if err := f(series.ToLabels(new(labels.ScratchBuilder), nil), func(to *sender) error { return w.addChunks(to, series.Chunks) }); err != nil {
			return err
		}
	}
	return nil
}

func (w window) addChunks(to *sender, chunks []prompb.Chunk) error {
	for _, c := range chunks {
		chunk, err := chunkenc.FromData(chunkenc.Encoding(c.Type), c.Data)
		if err == nil {
			err = to.addChunk(chunk, w.includes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w window) readSamples(body io.Reader, f found) error {
	compressed, err := io.ReadAll(io.LimitReader(body, maxMessage))
	if err != nil {
		return err
	}
	if size, _ := snappy.DecodedLen(compressed); size > maxMessage { // Decode reports the error
		return pastLimit{errors.New("the reply has over 1 GiB: choose a part with --match")}
	}
	plain, err := snappy.Decode(nil, compressed)
	var message prompb.ReadResponse
	if err != nil || message.Unmarshal(plain) != nil || len(message.Results) != 1 {
		return errBadStream
	}
	for _, series := range message.Results[0].Timeseries {
		if err := f(series.ToLabels(new(labels.ScratchBuilder), nil), func(to *sender) error { return w.addSamples(to, series) }); err != nil {
			return err
		}
	}
	return nil
}

func (w window) addSamples(to *sender, series *prompb.TimeSeries) (err error) {
	for _, s := range series.Samples {
		if err == nil && w.includes(s.Timestamp) {
			err = to.addFloat(s.Timestamp, s.Value)
		}
	}
	for _, h := range series.Histograms {
		if err == nil && w.includes(h.Timestamp) {
			err = to.addHistogram(h.Timestamp, h.ToFloatHistogram())
		}
	}
	return err
}
