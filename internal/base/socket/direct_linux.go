//go:build !race

package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// mostAtOnce keeps each system call short, since the collector cannot stop a thread that is in one.
const mostAtOnce = 256 << 10

// Direct returns a connection that reads and writes without telling the scheduler, and waits as any other does.
// One that is not TCP, or is nil, is returned as it is.
func Direct(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	return &direct{tcp, raw}
}

// stream leaves out the methods by which io.Copy would go past Read and Write.
type stream interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

type direct struct {
	stream
	raw syscall.RawConn
}

func transfer(call, fd uintptr, p []byte) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(min(len(p), mostAtOnce)))
		if errno == 0 {
			return int(n), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

// progress is how far a read or a write has come.
type progress struct {
	bytes int
	errno syscall.Errno
}

func (c *direct) Read(p []byte) (int, error) {
	var read progress
	err := c.raw.Read(func(fd uintptr) (done bool) {
		read.bytes, read.errno = transfer(syscall.SYS_READ, fd, p)
		return read.errno != syscall.EAGAIN
	})
	if err = c.failure("read", err, read.errno); err == nil && read.bytes == 0 && len(p) > 0 {
		err = io.EOF
	}
	return read.bytes, err
}

func (c *direct) Write(p []byte) (int, error) {
	var written progress
	err := c.raw.Write(func(fd uintptr) (done bool) {
		for written.errno = 0; written.bytes < len(p) && written.errno == 0; {
			n, errno := transfer(syscall.SYS_WRITE, fd, p[written.bytes:])
			written = progress{written.bytes + n, errno}
		}
		return written.errno != syscall.EAGAIN
	})
	return written.bytes, c.failure("write", err, written.errno)
}

var bodyBuffers = sync.Pool{New: func() any { return new([mostAtOnce]byte) }}

// ReadFrom is how net/http sends a request's body. By itself that allocates a buffer for each, and writes only 32 KiB at a time.
func (c *direct) ReadFrom(r io.Reader) (int64, error) {
	buffer := bodyBuffers.Get().(*[mostAtOnce]byte)
	defer bodyBuffers.Put(buffer)
	return io.CopyBuffer(struct{ io.Writer }{c}, r, buffer[:])
}

// failure returns the error that net would, given that of the wait and that of the last system call.
func (c *direct) failure(op string, err error, errno syscall.Errno) error {
	if raw, ok := errors.AsType[*net.OpError](err); ok {
		err = raw.Err
	} else if err == nil && errno != 0 {
		err = os.NewSyscallError(op, errno)
	}
	if err == nil {
		return nil
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}
