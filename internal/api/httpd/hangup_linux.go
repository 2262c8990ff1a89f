package httpd

import (
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hungUp reports whether the other end has closed a connection, though what it sent may still be waiting to be read.
// A client that closes only its sending half, and expects a reply, has halfCloseGrace after its last byte.
func hungUp(conn net.Conn) bool {
	const halfCloseGrace = time.Second
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	var gone bool
	err = raw.Control(func(fd uintptr) {
		var info unix.TCPInfo
		size := uint32(unix.SizeofTCPInfo)
		// Every request asks, so the scheduler is not told: see package socket.
		_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		gone = errno == 0 && info.State != unix.BPF_TCP_ESTABLISHED && time.Duration(info.Last_data_recv)*time.Millisecond >= halfCloseGrace
	})
	return gone || err != nil
}
