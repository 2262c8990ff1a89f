//go:build !linux

package httpd

import "net"

// hungUp is never true here. A request's context still ends once its body has been read.
func hungUp(net.Conn) bool { return false }
