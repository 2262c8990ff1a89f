package exporter

import (
	"context"
	"net/http"
	"time"

	"pail/internal/api"
	"pail/internal/export"
	"pail/internal/sched"
	"pail/internal/signal"
)

// silence is how long pages may have no rows before the client gets a blank line, as a sign of life.
const silence = 10 * time.Second

// output takes the lines of rows. It begins the reply only when it must, since until then a read can fail with a status, or start again.
type output struct {
	w     http.ResponseWriter
	ctx   context.Context // of the read that is under way, if one is
	moved func()          // tells that read of progress
	kind  signal.Kind
	lines export.Writer
	begun bool
	sent  time.Time // when last
}

func newOutput(w http.ResponseWriter, kind signal.Kind) *output {
	o := &output{w: w, kind: kind, sent: time.Now(), moved: func() {}}
	o.lines.To = toClient{o}
	return o
}

func (o *output) begin() error {
	if o.begun {
		return nil
	}
	o.begun = true
	o.w.Header().Set("Content-Type", "application/jsonl")
	return o.lines.Begin(o.kind.String())
}

func (o *output) Write(text []byte) (int, error) {
	if err := o.begin(); err != nil {
		return 0, err
	}
	return o.lines.Write(text)
}

func (o *output) endPage() error {
	if time.Since(o.sent) < silence {
		return nil
	}
	_, err := o.Write([]byte("\n"))
	return err
}

func (o *output) end(rows int64, snapshots int) error {
	if err := o.begin(); err != nil {
		return err
	}
	return o.lines.End(rows, snapshots)
}

func (o *output) fail(why error) { _ = o.lines.Fail(why) } // the reply is cut off either way

// toClient gives the client the usual time for each piece of the reply.
type toClient struct{ *output }

func (c toClient) Write(piece []byte) (int, error) {
	control := http.NewResponseController(c.w)
	_ = control.SetWriteDeadline(time.Now().Add(api.ReplyTimeout)) // not every transport has deadlines
	if err := api.WriteDuringRead(c.ctx, c.w, piece); err != nil {
		return 0, err
	}
	_ = control.Flush() // the next write meets the same error
	c.sent = time.Now()
	c.moved()
	_ = sched.Yield(c.ctx) // if the read has ended, its next page says so, and this one is left whole
	return len(piece), nil
}
