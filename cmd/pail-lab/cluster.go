package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize"

	"pail/lab/launch"
)

// nodeFlags say how a launched cluster's processes run.
type nodeFlags struct {
	Pail    string   `help:"The pail binary. By default, the one beside pail-lab." placeholder:"PATH"`
	NodeArg []string `help:"An argument for every node, as in --node-arg=--flag=value. Repeatable." sep:"none" placeholder:"ARG"`
	NodeEnv []string `help:"An environment variable for every node. Repeatable." sep:"none" placeholder:"NAME=VALUE"`
	// Zones brings the traffic between zones and each zone's flushes into a run. Without it a benchmark's nodes count as one zone.
	// Give 3 for the standard run. It gains realism, which was not measured. See journal/counting-traffic.md.
	Zones  int    `help:"Deal the nodes of each role to this many zones. The benchmark's hosts then write within their own. A check has two unless told otherwise." placeholder:"N"`
	Memory string `help:"Each node's --memory, such as 4GB. By default the nodes choose." placeholder:"SIZE"`
	Logs   string `help:"Keep each process's output in this directory." placeholder:"DIR"`

	// See launch.Config.
	firstEnv       []string
	ingestersAfter time.Duration
	queryCores     [][]int
	roleMemory     map[launch.Role]int64
}

func (f nodeFlags) config() (config launch.Config, err error) {
	self, err := os.Executable()
	if err != nil {
		return config, err
	}
	if f.Zones < 0 {
		return config, errors.New("--zones must not be negative")
	}
	var memory uint64
	if f.Memory != "" {
		if memory, err = humanize.ParseBytes(f.Memory); err != nil {
			return config, fmt.Errorf("--memory: %w", err)
		}
	}
	return launch.Config{
		Pail: f.Pail, Lab: self, Zones: f.Zones, Logs: f.Logs, Memory: int64(memory),
		NodeArgs: f.NodeArg, NodeEnv: f.NodeEnv, FirstEnv: f.firstEnv, RoleMemory: f.roleMemory, IngestersAfter: f.ingestersAfter,
		QueryCores: f.queryCores,
	}, nil
}

func (f nodeFlags) start(ctx context.Context, ingesters, queriers, combined int, profile string, storeArgs ...string) (*launch.Cluster, error) {
	config, err := f.config()
	if err != nil {
		return nil, err
	}
	config.Ingesters, config.Queriers, config.Combined = ingesters, queriers, combined
	config.Profile, config.StoreArgs = profile, storeArgs
	return launch.Start(ctx, config)
}

func describe(c *launch.Cluster) string {
	text := fmt.Sprintf("%-10s %s\n", "bucket", c.BucketURL())
	for _, p := range c.Processes() {
		text += fmt.Sprintf("%-10s %s  pid %d  %s  %s\n", p.Name, p.URL, p.PID(), p.Log, p.Zone)
	}
	return text
}

type clusterCommand struct {
	Ingesters int    `help:"How many ingesters." default:"1"`
	Queriers  int    `help:"How many query nodes." default:"1"`
	Profile   string `help:"The stand-in's profile." default:"none" enum:"none,s3,quick,stalls,hostile,together,narrow,listings,down"`
	nodeFlags
}

func (c *clusterCommand) Run(ctx context.Context) error {
	cluster, err := c.start(ctx, c.Ingesters, c.Queriers, 0, c.Profile)
	if err != nil {
		return err
	}
	fmt.Print(describe(cluster))
	fmt.Println("The cluster is ready. Ctrl-C ends it.")
	<-ctx.Done()
	return errors.Join(append(cluster.Crashes(), cluster.Close())...)
}
