package socket

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// GiveUpUnacknowledged returns a net.Dialer's Control. It has the kernel end a connection whose bytes are not acknowledged in time.
// The kernel by itself tries again ever more seldom, so it would be long in noticing that a network has healed.
func GiveUpUnacknowledged(after time.Duration) func(network, address string, conn syscall.RawConn) error {
	return func(_, _ string, conn syscall.RawConn) error {
		return conn.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(after.Milliseconds())) // a sandbox may lack it
		})
	}
}
