package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// requireOwnNetwork ends the run unless the script run has given it a network namespace, so that no rule reaches the machine's firewall.
func requireOwnNetwork() {
	own, err := os.Stat("/proc/self/ns/net")
	made, missing := os.Stat("/run/netns/" + os.Getenv("WITNESS_NETNS"))
	if err != nil || missing != nil || !os.SameFile(own, made) {
		must("", errors.New("the fault loss needs a network namespace of its own: start it through lab/witness/run, as root"))
	}
}

func nft(script string) string {
	cmd := exec.Command("nft", "-f", "-")
	cmd.Stdin = strings.NewReader(script)
	text, err := cmd.CombinedOutput()
	must(string(text), err)
	return string(text)
}

var droppedPackets = regexp.MustCompile(`packets (\d+)`)

// losePackets has the kernel drop some of the packets on some nodes' links, in both directions. They are dropped on arrival, so TCP must find out.
func losePackets(of []*node, links string, percent int) (off func()) {
	var ports []string
	for _, n := range of {
		for link, addr := range map[string]string{"clients": n.addr(), "peers": n.peerAddr(), "bucket": n.bucketAddr()} {
			if strings.Contains(links, link) {
				ports = append(ports, addr[strings.LastIndex(addr, ":")+1:])
			}
		}
	}
	if lying("lossless") {
		ports = []string{"9"}
	}
	table := fmt.Sprint("inet loss", time.Now().UnixNano())
	drop := fmt.Sprintf("{ %s } numgen random mod 100 < %d counter drop", strings.Join(ports, ", "), percent)
	nft(fmt.Sprintf("table %s {\nchain arrivals {\ntype filter hook input priority 0\ntcp dport %s\ntcp sport %[2]s\n}\n}\n", table, drop))
	return func() {
		for _, found := range droppedPackets.FindAllStringSubmatch(nft("list table "+table+"\n"), -1) {
			dropped, _ := strconv.Atoi(found[1])
			add(packetsLost, dropped)
		}
		nft("delete table " + table + "\n")
	}
}

// lossy says that packets between the client and its node were being lost, so the client's times are not the node's.
func (c *checker) lossy(e Exchange) bool {
	return len(c.faultsIn(e.Sent, e.Done, func(f *Fault) bool {
		return f.Kind == "loss" && strings.Contains(f.How, "clients") && f.hinders(e.Node)
	})) > 0
}
