package client

import (
	"io"
	"time"
)

// progressBytes is the most that is read at once, since some readers return only when they have all that was asked for.
const progressBytes = 4 << 10

// progress calls moved whenever bytes pass. A slow link must not be taken for a node that hangs.
type progress struct {
	io.Reader
	moved func()
}

func (p progress) Read(into []byte) (int, error) {
	n, err := p.Reader.Read(into[:min(len(into), progressBytes)])
	if n > 0 {
		p.moved()
	}
	return n, err
}

// patient runs a timer only while it waits for bytes, since its reader may take any time over those that it has.
type patient struct {
	io.Reader
	hung    *time.Timer
	timeout time.Duration
}

func (p patient) Read(into []byte) (int, error) {
	p.hung.Reset(p.timeout)
	defer p.hung.Stop()
	return p.Reader.Read(into)
}
