//go:build !linux || race

package socket

import "net"

// Direct returns conn. Only Linux takes system calls directly, and the race detector learns the order of events from Go's own.
func Direct(conn net.Conn) net.Conn { return conn }
