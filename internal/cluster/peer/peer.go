// Package peer carries calls between the nodes of one store, authenticated and
// encrypted with the store's secret. It knows nothing of what the calls mean.
package peer

import (
	"context"

	"pail/internal/health"
	"pail/internal/store/commit"
)

// ErrUnreachable means that a call failed on the way, or that another process
// now has the address. The peer may or may not have acted on it.
var ErrUnreachable = health.ErrUnreachable

// Handler answers one request with any number of replies. Each side owns the bytes that it is given, and
// has those that it sends back when Call or reply returns. So a handler can pay for a large reply until then.
// But nothing may ever change a message of over spare.Most bytes.
type Handler func(ctx context.Context, request []byte, reply func([]byte) error) error

// Transport makes calls.
type Transport interface {
	// Call sends a request and passes each reply to each. A handler's error comes
	// back with its text and its refusal.Class.
	Call(ctx context.Context, to commit.Writer, request []byte, each func([]byte) error) error
}

// Network gives a node its Transport once it has read the store's secret, and
// passes the node's calls to h, until life ends.
type Network interface {
	Join(life context.Context, self commit.NodeID, secret []byte, h Handler) (Transport, error)
}
