package launch

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
)

// ReserveAddress returns a free loopback address that stays free while its
// process is down. The port is below those the kernel gives to outgoing
// connections, and other launchers keep off it for as long as the reservation,
// a UDP socket on another port that stands for it, is open.
func ReserveAddress() (address string, reservation io.Closer, err error) {
	end := endPort()
	for range 1000 {
		port := firstPort + 2*rand.IntN((end-firstPort)/2)
		if reservation, err = net.ListenPacket("udp", fmt.Sprint("127.0.0.1:", port+1)); err != nil {
			continue
		}
		// A trial listener could live on in a child that is being forked, so dial instead.
		address = fmt.Sprint("127.0.0.1:", port)
		taken, err := net.Dial("tcp", address)
		if err != nil {
			return address, reservation, nil
		}
		_, _ = taken.Close(), reservation.Close()
	}
	return "", nil, fmt.Errorf("found no free port from %d to %d on loopback (%v)", firstPort, end, err)
}

// reserveOwnAddress is ReserveAddress for a process that may be down while it is
// still called. A program that knows nothing of reservations must not answer
// in its place, so the host is not 127.0.0.1, but one made of the launcher's id.
// The reservation listens on the same port of a twin host, which also keeps off
// those who listen on all hosts. Only Linux has such hosts without being told.
func reserveOwnAddress() (address string, reservation io.Closer, err error) {
	if runtime.GOOS != "linux" {
		return ReserveAddress()
	}
	const ownHosts, twinHosts = 64, 128 // an id has 22 bits
	id, end := os.Getpid(), endPort()
	at := func(hosts, port int) string {
		return fmt.Sprintf("127.%d.%d.%d:%d", hosts+id>>16, byte(id>>8), byte(id), port)
	}
	for range 1000 {
		port := firstPort + rand.IntN(end-firstPort)
		if reservation, err = net.Listen("tcp", at(twinHosts, port)); err == nil {
			return at(ownHosts, port), reservation, nil
		}
	}
	return "", nil, fmt.Errorf("found no free port from %d to %d on loopback: %w", firstPort, end, err)
}

const firstPort = 10_000

// endPort is the first of the ports that the kernel gives to outgoing connections.
func endPort() int {
	const usual = 32_768
	ephemeral, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // only Linux has it
	var low int
	if _, err := fmt.Sscan(string(ephemeral), &low); err == nil && low > firstPort+1000 {
		return min(usual, low)
	}
	return usual
}
