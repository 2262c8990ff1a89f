package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"pail/internal/access"
	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/internal/node"
	"pail/internal/rules"
	"pail/internal/rules/alertmanager"
	"pail/internal/sched"
	"pail/internal/store/bucket"
)

type serveCommand struct {
	bucketFlag
	Listen    string `default:"127.0.0.1:9400" placeholder:"ADDR" help:"Where to listen (${default})."`
	Advertise string `placeholder:"ADDR" help:"Where other nodes reach this one, if not where it listens."`
	// TLSCert and TLSKey keep clients' secrets and rows from crossing the network in the clear. They are off because only the
	// operator has a certificate. Set them beyond loopback, unless a proxy ends TLS. Neither the gain nor the cost in time was
	// measured. No journal entry decides this: journal/security-review.md says what was tried over TLS, and docs/security.md has
	// the rest.
	TLSCert string `name:"tls-cert" and:"tls" placeholder:"FILE" help:"Serve clients over TLS only, with this PEM certificate. It is reloaded when it changes."`
	TLSKey  string `name:"tls-key" and:"tls" placeholder:"FILE" help:"The certificate's PEM key."`
	// Insecure lets a store without credentials be used from other machines, or through a proxy that passes on another name. That
	// is a convenience, and was not measured. It is off because whoever reaches the node could then read and write every tenant's
	// rows, and a web page could reach it by a name of its own. Turn it on only where all who can reach the node are trusted. See
	// journal/security-review.md.
	Insecure bool `help:"Allow listening beyond loopback, and answering to any name, while the store asks for no credentials."`
	// Zone keeps rows off the billed links between zones, and a shard's two owners from failing together. At scale 0.04 in three
	// zones, going through the bucket cut that traffic from 24.5 to 0.4 MB/s and the bill from $3,050 to $1,870 a month, and made
	// writes visible about 75 ms later. That compared two designs; the flag was not measured by itself. It is empty because a node
	// does not find out its own zone. Set it on every node of a cluster that spans zones. See journal/through-the-bucket.md.
	Zone            string        `help:"This node's availability zone. Rows cross between zones only through the bucket, and a shard's two owners are in different ones."`
	Roles           []string      `default:"ingest,query" enum:"ingest,query" help:"What this node does."`
	Memory          string        `placeholder:"SIZE" help:"The memory this node may use, such as 8GiB. The default is the cgroup's limit, or all of the machine's."`
	FlushInterval   time.Duration `placeholder:"DURATION" help:"The longest that a write waits for its zone's next flush. By default it is 100ms, and up to 650ms while a zone keeps writing under 1 MB a second. Shorter is faster and costs more requests. At most 5s. Give every ingester the same."`
	CompactInterval time.Duration `default:"30s" help:"How often a shard's tail is written out as blocks. Shorter takes less memory and more merging. At most 30m."`
	// CacheDir spares queries the bucket, and the node the memory for pages and filters. It is empty because a node needs no disk,
	// and because rows then lie outside the bucket. Set it where query nodes have a fast local disk. journal/blocks-at-hand.md has the gain.
	CacheDir  string `placeholder:"DIR" help:"Keep copies of the newest blocks in this directory, which no other node may use. It may be lost at any time."`
	CacheSize string `default:"10GiB" placeholder:"SIZE" help:"The most that --cache-dir holds. The default is 10GiB."`
	// Alertmanager has alerts sent. Without it rules are evaluated, but nobody is told. It is empty because only the operator
	// knows the address. Set it as soon as an alert should reach someone. The gain was not measured. See journal/alert-state.md.
	Alertmanager  []string          `placeholder:"URL" help:"Send alerts to this Alertmanager. Repeat it for each of a cluster, and give every query node the same."`
	ExternalURL   string            `placeholder:"URL" help:"Where people reach Pail's page. Each alert then links to its query. Give every query node the same."`
	ExternalLabel map[string]string `placeholder:"NAME=VALUE" mapsep:"," help:"Add this label to every alert that lacks it. Repeatable. Give every query node the same."`
	// NoHedging saves the requests that hedges make, which were 7% more puts when measured. It is off because the store's stalls then
	// show: the p99 of write-then-read was 3,787 to 4,958 ms, against 566 to 668 with hedges. Turn it on only to measure what
	// hedging gains. See journal/commit-protocol.md.
	NoHedging bool `hidden:"" help:"Never hedge a request to the bucket. For measurements."`
	// FlushAlone saves passing writes to a flusher. Against the first design of turns, at scale 0.1, that was 6.4 to 7.0 cores in
	// place of 7.8 to 8.1; the gain against today's flushers was not measured. It is off because the p99 of write-then-read was
	// 510 to 523 ms in place of 214 to 223, and because the puts then follow the number of ingesters. Turn it on only for
	// measurements, such as whether compaction holds when all flush. See journal/taking-turns.md and journal/flushers.md.
	FlushAlone bool          `hidden:"" help:"Commit this node's writes without the other ingesters of its zone. For measurements."`
	SlowQuery  time.Duration `default:"10s" help:"Log each query that takes this long. 0 logs none."`
	LogLevel   slog.Level    `default:"info" help:"debug, info, warn or error."`
	LogFormat  string        `default:"text" enum:"text,json" help:"text, or json for one object a line."`
}

func (c *serveCommand) logger() *slog.Logger {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "text" {
		return slog.New(slog.NewTextHandler(os.Stderr, options))
	}
	options.ReplaceAttr = spellOut
	return slog.New(slog.NewJSONHandler(os.Stderr, options))
}

// spellOut logs a value as its String: as a JSON number, an id of 64 bits would lose digits.
func spellOut(_ []string, a slog.Attr) slog.Attr {
	if s, ok := a.Value.Any().(fmt.Stringer); ok && a.Value.Kind() != slog.KindTime {
		return slog.String(a.Key, s.String())
	}
	return a
}

func (c *serveCommand) Run(ctx context.Context) error {
	memory, err := memoryLimit(c.Memory)
	if err != nil {
		return err
	}
	tick := new(round.Tick)
	go tick.Run(context.WithoutCancel(ctx)) // a drain needs it too
	ctx = tick.Context(ctx)
	cores := coresWithin(memory, runtime.GOMAXPROCS(0))
	if slices.Contains(c.Roles, "query") {
		spareThreads()
	} else {
		go fitCores(ctx)
	}
	go paceCollector(ctx, memory)
	runtime.MemProfileRate = profileEvery
	go boundHeapProfile(ctx, memory)
	cacheBytes, err := humanize.ParseBytes(c.CacheSize)
	if err != nil {
		return fmt.Errorf("read --cache-size: %w; give it a size such as 10GiB", err)
	}
	external, err := rules.NewExternal(c.ExternalURL, c.ExternalLabel)
	if err != nil {
		return err
	}
	alertmanagers := make([]*alertmanager.Client, len(c.Alertmanager))
	for i, url := range c.Alertmanager {
		if alertmanagers[i], err = alertmanager.New(url); err != nil {
			return err
		}
	}
	b, err := bucket.Open(ctx, c.Bucket)
	if err != nil {
		return err
	}
	log := c.logger()
	slog.SetDefault(log) // for panics, which belong to the process
	var secure *tls.Config
	if c.TLSCert != "" {
		if secure, err = access.ServerTLS(ctx, c.TLSCert, c.TLSKey, log); err != nil {
			return err
		}
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	addr := listener.Addr().(*net.TCPAddr)
	exposed := !addr.IP.IsLoopback() && !c.Insecure
	if exposed && secure == nil {
		log.Warn("without --tls-cert or a proxy that ends TLS, credentials cross the network in the clear")
	}
	lateness, stopped := sched.WatchTimers(ctx, stolenShare("/proc/stat"))
	return node.Serve(ctx, node.Config{
		Bucket:          b,
		Addr:            cmp.Or(c.Advertise, reachableAddr(addr)),
		Exposed:         exposed,
		Insecure:        c.Insecure && !addr.IP.IsLoopback(),
		Local:           !c.Insecure,
		BeyondLoopback:  !addr.IP.IsLoopback(),
		TLS:             secure,
		Zone:            c.Zone,
		Cores:           cores,
		CPUTime:         cpuClock(),
		ThreadTimes:     threadTimes,
		CoreTimes:       coreTimes,
		Lateness:        lateness,
		Stopped:         stopped,
		Work:            tick.Work,
		CompactInterval: c.CompactInterval,
		Sweep:           compact.DefaultSweepTimes,
		Ingest:          slices.Contains(c.Roles, "ingest"),
		Query:           slices.Contains(c.Roles, "query"),
		Memory:          memory,
		Program:         programBytes,
		CacheDir:        c.CacheDir,
		CacheBytes:      int64(min(cacheBytes, math.MaxInt64)),
		FlushInterval:   c.FlushInterval,
		NoHedging:       c.NoHedging,
		FlushAlone:      c.FlushAlone,
		Alertmanagers:   alertmanagers,
		External:        external,
		SlowQuery:       c.SlowQuery,
		Random:          random,
		Log:             log,
	}, listener)
}

// reachableAddr replaces a wildcard with the machine's first address that others can reach.
func reachableAddr(addr *net.TCPAddr) string {
	if !addr.IP.IsUnspecified() {
		return addr.String()
	}
	ip := net.IPv4(127, 0, 0, 1)
	addrs, _ := net.InterfaceAddrs() // without any, loopback is the best guess
	for _, a := range slices.Backward(addrs) {
		if n, ok := a.(*net.IPNet); ok && n.IP.IsGlobalUnicast() && (n.IP.To4() != nil || ip.IsLoopback()) {
			ip = n.IP
		}
	}
	return (&net.TCPAddr{IP: ip, Port: addr.Port}).String()
}

func random() uint64 {
	var b [8]byte
	_, _ = rand.Read(b[:]) // it never fails
	return binary.LittleEndian.Uint64(b[:])
}
