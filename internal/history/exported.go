package history

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strconv"

	"github.com/prometheus/prometheus/prompb"

	"pail/client"
	"pail/internal/base/round"
	"pail/internal/export"
	"pail/internal/export/samples"
)

// Target is the Pail that gets an export. A client.Client is one.
type Target interface {
	WriteRemote(ctx context.Context, compressed []byte) error
	WriteJSON(ctx context.Context, s client.Signal, key string, body []byte) error
}

// Exported is a file that is known to hold a whole export.
type Exported struct {
	Signal string
	// WriteBytes is the size of its writes. Two imports count log lines once only if they agree on it.
	WriteBytes int

	file  io.ReadSeeker
	bytes int64
}

// OpenExport reads all of a file, so that nothing is imported from one that is cut short. The lines of that would be in other writes than those of the whole one.
func OpenExport(ctx context.Context, file io.ReadSeeker) (*Exported, error) {
	e := &Exported{WriteBytes: writeBytes, file: file}
	var malformed error // the checksum does not cover where lines end
	_, err := export.Read(file, func(h export.Header, line []byte, _ bool) error {
		e.Signal = h.Signal
		e.bytes += int64(len(line))
		if malformed == nil && !json.Valid(line) {
			malformed = fmt.Errorf("the export's lines have been broken or joined, so that %.80q is not JSON", line)
		}
		return ctx.Err()
	})
	return e, cmp.Or(err, malformed)
}

// packer makes writes of the lines of an export.
type packer interface {
	// add takes a line that is valid only during the call.
	add(line []byte) error
	flush()
}

// outbox has the writes that are under way.
type outbox struct {
	ctx        context.Context // it ends when a write has failed
	writes     *round.Group
	to         Target
	writeBytes int
	outcome
}

func (o *outbox) sendJSON(s client.Signal, key string, rows int, body []byte) {
	o.writes.Go(func() error {
		return o.store(o.ctx, rows, func() error { return o.to.WriteJSON(o.ctx, s, key, body) })
	})
}

// Import sends the rows. If some are refused it goes on with the rest, and fails at the end. It calls report on its caller's goroutine.
func (e *Exported) Import(ctx context.Context, to Target, report func(Progress)) error {
	out := &outbox{to: to, writeBytes: e.WriteBytes}
	out.writes, out.ctx = round.NewGroup(ctx)
	out.writes.SetLimit(writesAtOnce)
	rows, known := map[string]packer{
		client.Metrics.String(): &seriesPacker{outbox: out}, client.Logs.String(): &linePacker{outbox: out}, client.Traces.String(): &spanPacker{outbox: out},
	}[e.Signal]
	if !known {
		return fmt.Errorf("the export is of %.50q, which this build does not know", e.Signal)
	}
	if _, err := e.file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	var passed int64
	_, err := export.Read(e.file, func(_ export.Header, line []byte, hasRows bool) error {
		report(Progress{Part: float64(passed) / float64(e.bytes), Samples: out.stored.Load()})
		if passed += int64(len(line)); !hasRows {
			return nil
		}
		if err := rows.add(line); err != nil {
			return fmt.Errorf("the line %.80q is malformed: %w", line, err)
		}
		return out.ctx.Err()
	})
	if err == nil {
		rows.flush()
	}
	err = cmp.Or(out.writes.Wait(), err)
	report(Progress{Part: float64(passed) / float64(e.bytes), Samples: out.stored.Load()})
	return cmp.Or(err, out.err())
}

type seriesPacker struct {
	*outbox
	batch       prompb.WriteRequest
	rows, bytes int
}

func (p *seriesPacker) add(text []byte) error {
	var line samples.Line
	if err := json.Unmarshal(text, &line); err != nil {
		return err
	}
	bytes, err := line.AddTo(&p.batch)
	p.rows += line.Rows()
	if p.bytes += bytes; p.bytes >= p.writeBytes {
		p.flush()
	}
	return err
}

func (p *seriesPacker) flush() {
	if batch, rows := p.batch, p.rows; p.bytes > 0 {
		p.writes.Go(func() error { return p.sendRemote(p.ctx, p.to.WriteRemote, &batch, rows) })
	}
	p.batch, p.rows, p.bytes = prompb.WriteRequest{}, 0, 0
}

type spanPacker struct {
	*outbox
	resources []byte // the items of their list
	rows      int
}

func (p *spanPacker) add(text []byte) error {
	var line struct{ ResourceSpans json.RawMessage }
	var resources []struct{ ScopeSpans []struct{ Spans []struct{} } }
	if err := cmp.Or(json.Unmarshal(text, &line), json.Unmarshal(line.ResourceSpans, &resources)); err != nil || len(resources) == 0 {
		return err
	}
	for _, r := range resources {
		for _, scope := range r.ScopeSpans {
			p.rows += len(scope.Spans)
		}
	}
	if p.resources = appendItem(p.resources, line.ResourceSpans[1:len(line.ResourceSpans)-1]); len(p.resources) >= p.writeBytes {
		p.flush()
	}
	return nil
}

func (p *spanPacker) flush() {
	if p.rows > 0 {
		p.sendJSON(client.Traces, "", p.rows, fmt.Appendf(nil, `{"resourceSpans":[%s]}`, p.resources))
	}
	p.resources, p.rows = p.resources[:0], 0
}

func appendItem(list, item []byte) []byte {
	if len(list) > 0 {
		list = append(list, ',')
	}
	return append(list, item...)
}

// linePacker makes Loki pushes that depend only on the export, so a second import is all retries.
//
// They have no key, so that a line with a fine time also counts once beside a shipper's copy of it, or another export's. But then equal lines
// must be in one push, so a push ends between two times. If one time has too many lines for that, its later pushes get keys.
type linePacker struct {
	*outbox
	streams     []pushedStream
	places      map[string]int // among those, by their labels
	rows, bytes int
	key         string

	time   string // of the last line
	pushes int    // that have ended within that time
}

type pushedStream struct{ labels, values []byte }

func (p *linePacker) add(text []byte) error {
	var line struct {
		Stream json.RawMessage
		Values []json.RawMessage
	}
	if err := json.Unmarshal(text, &line); err != nil {
		return err
	}
	for _, value := range line.Values {
		time, _, _ := bytes.Cut(value, []byte(","))
		p.makeRoom(string(bytes.Trim(time, `[" `)))
		place, known := p.places[string(line.Stream)]
		if !known {
			if place = len(p.streams); place == 0 {
				p.places = map[string]int{}
			}
			p.places[string(line.Stream)] = place
			p.streams = append(p.streams, pushedStream{labels: line.Stream})
			p.bytes += len(line.Stream)
		}
		p.streams[place].values = appendItem(p.streams[place].values, value)
		p.bytes += len(value)
		p.rows++
	}
	return nil
}

// makeRoom ends the push, if it should end before a line of some time.
func (p *linePacker) makeRoom(time string) {
	switch {
	case time != p.time:
		if p.time, p.pushes = time, 0; p.bytes >= p.writeBytes || p.key != "" {
			p.flush()
		}
	case p.bytes >= 2*p.writeBytes:
		p.flush()
		p.pushes++
		p.key = "import/" + time + "/" + strconv.Itoa(p.pushes)
	}
}

func (p *linePacker) flush() {
	if p.rows > 0 {
		var list []byte
		for _, s := range p.streams {
			list = appendItem(list, fmt.Appendf(nil, `{"stream":%s,"values":[%s]}`, s.labels, s.values))
		}
		p.sendJSON(client.Logs, p.key, p.rows, fmt.Appendf(nil, `{"streams":[%s]}`, list))
	}
	p.streams, p.places, p.rows, p.bytes, p.key = nil, nil, 0, 0, ""
}
