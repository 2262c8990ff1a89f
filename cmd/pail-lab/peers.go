package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"pail/lab/bench"
	"pail/lab/launch"
)

// peerFlags name the other databases that get the same load.
type peerFlags struct {
	// Each peer gives figures to hold Pail's against, under the same load. They are off because they need other programs. Set them
	// for a comparison. docs/comparison.md has the results; the flags have no gain of their own to measure. See journal/peers.md.
	Prometheus      string            `placeholder:"URL" help:"Send the same metrics and queries to an empty Prometheus."`
	VictoriaMetrics string            `name:"victoriametrics" placeholder:"URL" help:"The same for VictoriaMetrics."`
	VictoriaLogs    string            `name:"victorialogs" placeholder:"URL" help:"Send the same logs and searches to an empty VictoriaLogs."`
	PeerCommand     map[string]string `placeholder:"PEER=COMMAND" mapsep:"none" help:"Start a peer with this command, in a new directory. --kill-all needs it. Repeatable."`
}

// start returns the peers, and what ends those that it started. That must be called even after an error.
func (f peerFlags) start(ctx context.Context) (peers []bench.Peer, end func() error, err error) {
	var removals []func() error
	end = func() (err error) {
		for _, remove := range removals {
			err = errors.Join(err, remove())
		}
		return err
	}
	for _, p := range []bench.Peer{
		{Product: bench.Prometheus, URL: f.Prometheus},
		{Product: bench.VictoriaMetrics, URL: f.VictoriaMetrics},
		{Product: bench.VictoriaLogs, URL: f.VictoriaLogs},
	} {
		if p.URL = strings.TrimSuffix(p.URL, "/"); p.URL == "" {
			continue
		}
		if command := strings.Fields(f.PeerCommand[p.Name]); len(command) > 0 {
			var remove func() error
			if p.Process, remove, err = launch.StartPeer(ctx, p.Name, p.URL, command); err != nil {
				return nil, end, err
			}
			removals = append(removals, remove)
		}
		peers = append(peers, p)
	}
	if len(removals) != len(f.PeerCommand) {
		err = fmt.Errorf("each --peer-command must be for prometheus, victoriametrics or victorialogs, whose URL is given too: %q", f.PeerCommand)
	}
	return peers, end, err
}
