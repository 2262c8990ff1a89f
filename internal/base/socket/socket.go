// Package socket makes TCP connections cheaper for a process that is idle between short bursts of work.
//
// Go tells its scheduler of each read and write, though on a socket none can block. The first after a
// pause wakes the runtime's monitor thread, which then looks round every 20 µs, and hands the work
// to another thread if a write takes longer than that. See journal/waking.md.
package socket

import (
	"net"
	"syscall"
)

// Listener is a net.Listener whose connections are Direct.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return Direct(conn), err
}

// Offer returns a function that writes as much as the kernel takes without a wait, and says how much that was.
// It takes nothing if conn is no socket, or has failed. It is for one goroutine at a time, as is conn's Write with it.
func Offer(conn net.Conn) func([]byte) int {
	var raw syscall.RawConn
	if socket, ok := conn.(syscall.Conn); ok {
		raw, _ = socket.SyscallConn() // Write will report the failure
	}
	if raw == nil {
		return func([]byte) int { return 0 }
	}
	var offered []byte
	var taken int
	write := func(fd uintptr) bool {
		taken = writeOnce(fd, offered)
		return true
	}
	return func(p []byte) int {
		offered, taken = p, 0
		_ = raw.Write(write) // Write will report the failure
		offered = nil
		return taken
	}
}
