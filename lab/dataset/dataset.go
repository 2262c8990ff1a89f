// Package dataset loads a data set into one Pail node and a peer, asks both the
// same questions, and reports the times. Every answer of Pail's is checked.
package dataset

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"net/http"
	"time"
)

// Set is some data and the questions that are asked of it.
type Set struct {
	// Writes come in order of time. Each is a function so that several can be encoded at once.
	Writes    iter.Seq[func() Write]
	Questions []Question
	Peer      Peer
}

// Write is the same rows for both systems.
type Write struct {
	Rows       int
	Pail, Peer Request
}

// Question is one query in the languages of both systems.
type Question struct {
	// Kind groups the questions whose ratios are averaged.
	Name, Kind string
	// Peer has no Path if the peer cannot be asked.
	Pail, Peer Request
	// Check judges the body of an answer of Pail's.
	Check func(body []byte) error
	// Others ask the same about other values. Each run then takes a new one, so that no cache has its answer.
	Others []Question
}

// Peer says how to run the other database.
type Peer struct {
	Name string
	// Args make it listen at an address and keep its data in a directory.
	Args func(address, dir string) []string
	// Settle is sent after the last write, to make it flush and merge.
	Settle []Request
}

// Request is a GET, or a POST if it has a body.
type Request struct {
	Path   string // with its query
	Header http.Header
	Body   []byte
}

func (r Request) uncached() Request {
	header := http.Header{"Cache-Control": {"no-store"}}
	maps.Copy(header, r.Header)
	r.Header = header
	return r
}

var errTryAgain = errors.New("refused for now")

var client = http.Client{Timeout: 5 * time.Minute, Transport: &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: writesAtOnce}}

func (r Request) send(ctx context.Context, base string) ([]byte, error) {
	method := http.MethodGet
	if r.Body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, base+r.Path, bytes.NewReader(r.Body))
	if err != nil {
		return nil, err
	}
	maps.Copy(request.Header, r.Header)
	reply, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = reply.Body.Close() }()
	body, err := io.ReadAll(reply.Body)
	switch {
	case err != nil || reply.StatusCode/100 == 2:
		return body, err
	case reply.StatusCode == http.StatusServiceUnavailable || reply.StatusCode == http.StatusTooManyRequests:
		return nil, fmt.Errorf("%w: %.200s", errTryAgain, body)
	}
	return nil, fmt.Errorf("%s: %.200s", reply.Status, body)
}
