//go:build long

package check

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"pail/lab/launch"
	"pail/lab/launch/launchtest"
)

var (
	crowdSize   = flag.Int("nodes", 208, "how many nodes the crowd has")
	crowdFaults = flag.String("faults", "outage,silence,reset,third", "the crowd's faults, in order")
	crowdLogs   = flag.String("logs", "", "a directory in which to keep the crowd's logs and history")
)

const (
	// faultLasts is long enough for nodes to be dropped from the roster, and for their lanes to be fenced.
	faultLasts = 30 * time.Second
	// linksPerBoard keeps the processes that carry the links well within their own descriptors.
	linksPerBoard = 64
	// storeDescriptors is what the stand-in has on a usual machine. A thousand nodes must leave a tenth of them free.
	storeDescriptors = 20_000
	visitsAtOnce     = 32
	crowdZones       = 3
)

// All nodes are started together, and then meet one fault after another under a light load. Within a minute of
// each, every node must acknowledge a write, and show it to a read with its token and to a strong read.
func TestLongACrowdServesAgainWithinAMinute(t *testing.T) {
	c := startCrowd(t, *crowdSize)
	c.logIdleCost()
	c.visitAll("the start")

	var load sync.WaitGroup
	loading, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	load.Go(func() { c.client.Run(loading, Load{Nodes: c.nodes(), Seed: 1, Rate: 2, HTTPOnly: true}) })
	faults := map[string]func(){
		"outage":  c.takeStoreDown,
		"silence": func() { c.cutEveryLink(Silent) },
		"reset":   func() { c.cutEveryLink(Reset) },
		"third":   func() { c.lose(c.aThird()) },
	}
	for name := range strings.SplitSeq(*crowdFaults, ",") {
		require.Contains(t, faults, name)
		faults[name]()
		c.visitAll(name)
	}
	stopLoad()
	load.Wait()
	c.audit()
}

// audit holds the history against the promises, and against what new nodes find.
func (c *crowd) audit() {
	t := c.t
	c.client.Incident(c.client.AuditAnew(t.Context(), c.cluster))
	c.client.readLogs(c.cluster.Nodes())
	history := c.client.History()
	report := Verify(history)
	t.Log(report)
	assert.Empty(t, report.Broken())
	assert.Empty(t, c.cluster.Crashes())
	if *crowdLogs != "" {
		assert.NoError(t, save(*crowdLogs, history, report))
	}
}

// crowd is a cluster of many nodes. Each is called through a link, and calls the store directly.
type crowd struct {
	t       *testing.T
	client  *Client
	cluster *launch.Cluster
	members []member // that have not been lost
	random  *rand.Rand
	// descriptors is the most that the store has had open since the last visit to all nodes.
	descriptors atomic.Int64
}

type member struct {
	*launch.Process
	board launch.Store
	link  string
}

func startCrowd(t *testing.T, size int) *crowd {
	pail, lab := launchtest.Binaries(t)
	cluster, err := launch.Start(t.Context(), launch.Config{
		Pail: pail, Lab: lab, Zones: crowdZones, Profile: "stalls", Memory: 512 << 20, Logs: *crowdLogs, NodeEnv: []string{"GOMAXPROCS=1"},
	})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Close()) })
	c := &crowd{t: t, client: NewClient(), cluster: cluster, random: rand.New(rand.NewPCG(1, 0))}
	c.define(size)
	var watching sync.WaitGroup
	t.Cleanup(watching.Wait)
	watching.Go(c.watchDescriptors)

	began := time.Now()
	for _, m := range c.members {
		require.NoError(t, m.Start())
	}
	for _, m := range c.members { // in turn, since to keep asking all would be a load of its own
		require.NoError(t, m.WaitReady(t.Context()))
	}
	t.Logf("%d nodes were ready after %s", size, time.Since(began).Round(time.Second))
	return c
}

// define makes 3 in 100 of the nodes query nodes, and at least 8.
func (c *crowd) define(size int) {
	queriers := max(size*3/100, 8)
	var board launch.Store
	for i := range size {
		if i%linksPerBoard == 0 {
			board = launchtest.Start(c.t, launch.Config{StoreArgs: []string{"--links"}}).Store
		}
		role := launch.Ingest
		if i < queriers {
			role = launch.Query
		}
		p, err := c.cluster.Define(role)
		require.NoError(c.t, err)
		link, err := board.OpenLinkTo(c.t.Context(), strings.TrimPrefix(p.URL, "http://"))
		require.NoError(c.t, err)
		p.Advertise(link)
		c.members = append(c.members, member{Process: p, board: board, link: link})
	}
}

// logIdleCost tells how many cores the crowd takes before it has any load.
func (c *crowd) logIdleCost() {
	const span = 10 * time.Second
	sleep(c.t.Context(), span)
	before := launch.UsageOf(c.cluster.Processes()...)
	began := time.Now()
	sleep(c.t.Context(), span)
	used := launch.UsageOf(c.cluster.Processes()...).CPU - before.CPU
	c.t.Logf("idle, the nodes and the store take %.1f cores", float64(used)/float64(time.Since(began)))
}

func (c *crowd) watchDescriptors() {
	for sleep(c.t.Context(), 500*time.Millisecond) {
		open := int64(c.cluster.StoreProcess.Descriptors())
		if open > c.descriptors.Load() {
			c.descriptors.Store(open)
		}
	}
}

func (c *crowd) nodes() (nodes []Node) {
	for _, m := range c.members {
		nodes = append(nodes, Node{Name: m.Name, URL: m.URL})
	}
	return nodes
}

// hold lets a fault that has begun last, and records it.
func (c *crowd) hold(event Event) {
	event.Start = c.client.Now()
	sleep(c.t.Context(), faultLasts)
	event.End = c.client.Now()
	c.client.Note(event)
}

func (c *crowd) takeStoreDown() {
	require.NoError(c.t, c.cluster.Store.SetProfile(c.t.Context(), "down"))
	c.hold(Event{Fault: Down})
	require.NoError(c.t, c.cluster.Store.SetProfile(c.t.Context(), "stalls"))
}

func (c *crowd) cutEveryLink(cut Cut) {
	c.setLinks(c.members, cut)
	c.hold(Event{Fault: CutPeers, Note: string(cut)})
	c.setLinks(c.members, Mended)
}

func (c *crowd) setLinks(members []member, cut Cut) {
	var setting errgroup.Group
	for _, m := range members {
		setting.Go(func() (err error) {
			for range 12 { // a request has 5 s, which may be too little on busy cores
				if err = m.board.SetLink(c.t.Context(), m.link, string(cut)); err == nil {
					break
				}
			}
			return err
		})
	}
	require.NoError(c.t, setting.Wait())
}

// aThird returns a third of the nodes, the leader first.
func (c *crowd) aThird() []member {
	c.random.Shuffle(len(c.members), func(i, j int) { c.members[i], c.members[j] = c.members[j], c.members[i] })
	leader := c.leader()
	c.members[0], c.members[leader] = c.members[leader], c.members[0]
	return slices.Clone(c.members[:len(c.members)/3])
}

// lose kills some nodes. Half of them fall silent, and the others refuse calls.
func (c *crowd) lose(lost []member) {
	c.members = slices.DeleteFunc(slices.Clone(c.members), func(m member) bool { return slices.Contains(lost, m) })
	event := Event{Fault: Kill, Span: Span{Start: c.client.Now()}}
	c.setLinks(lost[:len(lost)/2], Silent)
	var killing sync.WaitGroup
	for _, m := range lost {
		event.Nodes = append(event.Nodes, m.Name)
		killing.Go(m.Kill)
	}
	killing.Wait()
	event.End = c.client.Now()
	c.client.Note(event)
}

var leads = regexp.MustCompile(`this node is the leader now" term=(\d+)`)

// leader returns the index of the member whose log has the latest term.
func (c *crowd) leader() (index int) {
	latest := 0
	for i, m := range c.members {
		log, err := os.ReadFile(m.Log)
		require.NoError(c.t, err)
		for _, found := range leads.FindAllSubmatch(log, -1) {
			term, _ := strconv.Atoi(string(found[1]))
			if term > latest {
				latest = term
				index = i
			}
		}
	}
	return index
}

// visitAll has every node serve, some at a time. It goes on past the minute, to show by how much that was missed.
func (c *crowd) visitAll(after string) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(c.t.Context(), 3*recoverWithin)
	defer cancel()
	var mu sync.Mutex
	var served []time.Duration
	var visits errgroup.Group
	visits.SetLimit(visitsAtOnce)
	for i, node := range c.nodes() {
		visits.Go(func() error {
			if err := c.visit(ctx, node, Signals[i%len(Signals)]); err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			served = append(served, time.Since(began).Round(100*time.Millisecond))
			return nil
		})
	}
	err := visits.Wait()
	descriptors := c.descriptors.Swap(0)
	require.NoError(c.t, err, "after %s, %d nodes of %d served, and the store had up to %d descriptors", after, len(served), len(c.members), descriptors)
	last := slices.Max(served)
	c.t.Logf("after %s, the first node served in %s, half in %s and all in %s; the store had up to %d descriptors",
		after, served[0], served[len(served)/2], last, descriptors)
	assert.LessOrEqual(c.t, last, recoverWithin, "after %s", after)
	assert.Less(c.t, descriptors, int64(storeDescriptors*9/10), "after %s", after)
}

// visit returns once a node has taken a write, and has answered a read with its token and a strong one.
func (c *crowd) visit(ctx context.Context, node Node, signal Signal) error {
	if ctx.Err() != nil {
		return fmt.Errorf("%s was not visited", node.Name)
	}
	w := c.client.NewWrite(Write{Tenant: tenants[0], Book: c.client.NewBook(Book{Signal: signal}).ID})
	sent := c.client.Send(ctx, node, w, Encoding{})
	for !sent.OK() && sleep(ctx, time.Second) {
		sent = c.client.Send(ctx, node, w, Encoding{})
	}
	if !sent.OK() {
		return fmt.Errorf("%s takes no write: %d %s", node.Name, sent.Status, sent.Text)
	}
	byToken := Query{Tenant: w.Tenant, Book: w.Book, View: Whole, Tokens: []string{sent.Token}}
	strong := Query{Tenant: w.Tenant, Book: w.Book, View: OnePart, Level: Strong}
	for _, q := range []Query{byToken, strong} {
		read := c.client.Ask(ctx, node, q)
		for !read.OK() && sleep(ctx, time.Second) {
			read = c.client.Ask(ctx, node, q)
		}
		if !read.OK() {
			return fmt.Errorf("%s answers no read: %d %s", node.Name, read.Status, read.Text)
		}
	}
	return nil
}
