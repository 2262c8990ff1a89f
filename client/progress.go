package client

import "io"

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
