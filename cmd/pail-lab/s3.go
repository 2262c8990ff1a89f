package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"runtime"
	"runtime/debug"
	"sync"

	"github.com/dustin/go-humanize"

	"pail/lab/check"
	"pail/lab/faults"
	"pail/lab/s3"
)

type s3Command struct {
	Listen string `default:"127.0.0.1:9000" help:"The address to serve on."`
	// Profile turns on a real store's delays and faults: under s3 a small put took 61.9 ms at the median, against 0.5. It is none
	// so that the stand-in adds no delay unasked. Set it for any figure of latency. See journal/s3-stand-in.md.
	Profile string  `default:"none" enum:"none,s3,quick,stalls,hostile,together,narrow,listings,down" help:"How the store behaves: ${enum}."`
	Uplink  float64 `default:"3.45" placeholder:"MB/S" help:"How fast each client can upload under narrow. A client is a host and an access key; keys that begin with 'query' are not limited."`
	// Dir and Memory let the stand-in hold more than fits in memory: with 0.8 GB of Memory its peak in a rush was 1.4. The gain of
	// Dir was not measured. They are off because a busy disk could show in the figures, above all with Dir, where each put writes
	// a file. Set one for hours of load. See journal/ageing.md.
	Dir    string `help:"Keep the objects in this directory, not in memory."`
	From   string `placeholder:"DIR" help:"Start with the objects of another stand-in's --dir, and leave that as it is."`
	Memory string `env:"PAIL_S3_MEMORY" placeholder:"SIZE" help:"Keep about this much of the objects in memory, such as 4GB, and the older ones in temporary files."`
	Seed   uint64 `default:"1" help:"The seed of the delays and faults."`
	// Servers spreads the load over several machines. It is off because it needs them. Set it when one stand-in's link or memory
	// is too small. The gain was not measured by itself. See journal/s3-stand-in.md and lab/s3/README.md.
	Servers []string `placeholder:"URL" help:"Hold nothing, and spread the bucket over these stand-ins instead."`
	// Links keeps the links to the store out of the checker, which for 40 nodes then held 7,300 descriptors and not 20,000. It is
	// off because only a check cuts links, and a check turns it on in the stand-in that it starts. See journal/history-checker.md.
	Links bool `hidden:"" help:"Open and cut links to the store when a check asks."`
}

func (c *s3Command) handler() (http.Handler, error) {
	if len(c.Servers) > 0 {
		return s3.NewSpread(c.Servers)
	}
	return s3.New(s3.Options{Profile: faults.Profile(c.Profile), Seed: c.Seed, Dir: c.Dir, From: c.From, Uplink: c.Uplink * 1e6})
}

// startOverflow moves old objects out of memory, if --memory asks for that. stop removes their files.
func (c *s3Command) startOverflow(ctx context.Context, handler http.Handler) (stop func(), err error) {
	server, holdsObjects := handler.(*s3.Server)
	if c.Memory == "" || !holdsObjects {
		return func() {}, nil
	}
	memory, err := humanize.ParseBytes(c.Memory)
	if err != nil {
		return nil, fmt.Errorf("--memory: %w", err)
	}
	dir, err := os.MkdirTemp("", "pail-s3-")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var moving sync.WaitGroup
	moving.Go(func() {
		if err := server.Overflow(ctx, dir, int64(memory)); err != nil {
			fmt.Fprintln(os.Stderr, "all further objects stay in memory:", err)
		}
	})
	return func() {
		cancel()
		moving.Wait()
		_ = os.RemoveAll(dir) // it is temporary
	}, nil
}

// Run serves until ctx ends.
func (c *s3Command) Run(ctx context.Context) error {
	server, err := c.handler()
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	// The heap is nearly all objects' bytes, which cost the collector nothing to
	// mark, so it need not double. The ballast is never touched and takes no
	// memory; it spaces the collections out while little is stored.
	debug.SetGCPercent(15)
	ballast := make([]byte, 1<<30)
	defer runtime.KeepAlive(ballast)
	stopOverflow, err := c.startOverflow(ctx, server)
	if err != nil {
		return err
	}
	defer stopOverflow()
	fmt.Fprintf(os.Stderr, "serving s3://%s?endpoint=http://%s with the profile %s\n", s3.BucketName, listener.Addr(), c.Profile)
	if c.Links {
		return check.ServeStore(ctx, listener, server)
	}
	return s3.Serve(ctx, listener, server, 0)
}
