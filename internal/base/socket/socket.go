// Package socket makes TCP connections cheaper for a process that is idle between short bursts of work.
//
// Go tells its scheduler of each read and write, though on a socket none can block. The first after a
// pause wakes the runtime's monitor thread, which then looks round every 20 µs, and hands the work
// to another thread if a write takes longer than that. See journal/waking.md.
package socket

import "net"

// Listener is a net.Listener whose connections are Direct.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return Direct(conn), err
}
