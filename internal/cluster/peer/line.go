package peer

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"pail/internal/base/refusal"
	"pail/internal/base/spare"
	"pail/internal/sched"
	"pail/internal/store/commit"
)

var stream = grpc.StreamDesc{StreamName: "Calls", ClientStreams: true, ServerStreams: true}

// line is a gRPC stream that carries calls one after another. To open a stream, and to grow a new goroutine's stack
// for it, costs as much as the rest of a small call. A line is used again only if its last call has been read to its end.
// Any other is closed, and that is how a handler learns that its caller has gone.
type line struct {
	life   context.Context
	close  context.CancelFunc
	stream grpc.ClientStream // nil until its first call
	// These are of the call under way.
	far  bool
	loan *spare.Loan
}

func newLine(to commit.NodeID) *line {
	life, cancel := context.WithCancel(metadata.AppendToOutgoingContext(context.Background(), nodeHeader, to.String()))
	return &line{life: life, close: cancel}
}

// send opens a new stream if the old one has ended meanwhile, in which case that has sent nothing.
func (l *line) send(conn *grpc.ClientConn, m outgoing) (err error) {
	defer m.body.Free()
	if l.stream != nil && l.stream.SendMsg(m) == nil {
		return nil
	}
	l.stream, err = conn.NewStream(l.life, &stream, "/"+service+"/"+stream.StreamName)
	if err == nil {
		_ = l.stream.SendMsg(m) // RecvMsg reports any failure
	}
	return err
}

// call also reports whether it has read the handler's last word.
func (l *line) call(conn *conn, request []byte, each func([]byte) error) (ended bool, err error) {
	if len(request) >= largeRequest {
		if ended, err := l.exchange(conn, sizeOf(request), each); err != nil {
			return ended, err
		}
	}
	return l.exchange(conn, messageOf(request, l.far, nil), each)
}

func (l *line) exchange(conn *conn, request outgoing, each func([]byte) error) (ended bool, err error) {
	if err := l.send(conn.ClientConn, request); err != nil {
		return false, unreachable(conn.addr, err)
	}
	for {
		m := incoming{loan: l.loan}
		switch err := l.stream.RecvMsg(&m); {
		case err != nil:
			return false, unreachable(conn.addr, err)
		case m.kind == succeeded:
			return true, nil
		case m.kind >= failed:
			return true, refusal.Class(m.kind-failed).Errorf("%s", m.body)
		}
		if err := each(m.body); err != nil {
			return false, err
		}
	}
}

func unreachable(addr string, err error) error {
	st := status.Convert(err)
	if st.Code() == codes.Unimplemented {
		return fmt.Errorf("%w: %s is of another release, which does not answer version %d of the calls between nodes", ErrUnreachable, addr, Version)
	}
	return fmt.Errorf("%w: %s: %s", ErrUnreachable, addr, st.Message())
}

// serve answers the calls of one line.
func serve(s grpc.ServerStream, self commit.NodeID, h Handler, in *inbox, memory *sched.Scheduler) error {
	if to := metadata.ValueFromIncomingContext(s.Context(), nodeHeader); len(to) != 1 || to[0] != self.String() {
		return status.Error(codes.NotFound, "another process has the address now")
	}
	for {
		if err := serveCall(s, h, in, memory); err != nil {
			return err
		}
	}
}

var errCallEnded = errors.New("the call has ended")

func serveCall(s grpc.ServerStream, h Handler, in *inbox, memory *sched.Scheduler) error {
	request, err := in.receive(s)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(s.Context())
	var sending sync.Mutex
	err = h(ctx, request.body, func(reply []byte) error {
		sending.Lock()
		defer sending.Unlock()
		if ctx.Err() != nil { // the line's next call would take the reply for its own
			return errCallEnded
		}
		return send(s, reply, request.far, memory)
	})
	cancel()
	sending.Lock()
	defer sending.Unlock()
	if err != nil {
		return s.SendMsg(outgoing{failed + kind(refusal.Of(err)), mem.SliceBuffer(err.Error())})
	}
	return s.SendMsg(outgoing{succeeded, mem.SliceBuffer(nil)})
}
