//go:build !linux

package socket

import (
	"syscall"
	"time"
)

// GiveUpUnacknowledged returns nil, since only Linux has such a timeout.
func GiveUpUnacknowledged(time.Duration) func(network, address string, conn syscall.RawConn) error {
	return nil
}
