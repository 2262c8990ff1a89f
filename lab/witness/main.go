// Command witness starts real Pail nodes, abuses them under load, records what its clients sent and
// got, and checks the record against spec/promise-list.md. It uses only the public API and commands.
//
// Writes come in books of 40. Every write spans six services or traces, and every read is of one book,
// so each answer says exactly which writes it saw. A PromQL read carries that set in the same query as
// its rates and histograms, so those are checked exactly, also while writes are in doubt.
package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	bin = flag.String("bin", "", "the folder of pail and pail-lab")
	// older checks an upgrade. It is off because it needs an older build. Turn it on after a change to a format.
	// The gain was not measured. See journal/format-version.md.
	older   = flag.String("before", "", "the folder of an older pail, which runs for the first third of the faults")
	dir     = flag.String("dir", "", "for logs and the history")
	host    = flag.String("host", "127.0.0.1", "the loopback address on which everything listens")
	port    = flag.Int("port", 11001, "the first of 400 ports, of which it takes free ones")
	seed    = flag.Uint64("seed", 1, "chooses the writes, the faults and the store's delays, but not the timing")
	seconds = flag.Int("seconds", 300, "how long the faults last")
	roles   = flag.String("roles", "ingest ingest ingest query query query ingest,query", "the nodes")
	zones   = flag.Int("zones", 2, "how many zones the nodes are dealt to")
	profile = flag.String("profile", "", "the stand-in's. By default hostile, or stalls without faults")
	memory  = flag.String("memory", "1GiB", "each node's")
	compact = flag.String("compact", "2s", "--compact-interval")
	faults  = flag.String("faults", "all", "none, or any of all, abuses, scenes, edges and the names of single faults")
	longest = flag.Duration("longest", 25*time.Second, "of an ordinary fault")
	gap     = flag.Duration("gap", 16*time.Second, "the most time between faults, in each sequence")
	chains  = flag.Int("sequences", 2, "how many faults can be on at once")
	writers = flag.Int("writers", 2, "books of each signal that are written at once")
	rate    = flag.Int("reads", 40, "reads a second, besides those that follow a write")
	// bulk runs the tails out of memory. It is off because it adds a flood to the load. Set it after a change to limits or memory.
	// The gain was not measured, and no journal entry covers it: see README.md here.
	bulk = flag.Int("bulk", 0, "rows for each service in the writes of a tenant that floods, and may be refused. Try 1000")
	// inFiles checks the directory backend. It is off because the bucket can then have no faults. Turn it on after a change to
	// that backend. The gain was not measured, and no journal entry covers it: see README.md here.
	inFiles = flag.Bool("file", false, "use a file:// bucket. Faults of the bucket then do nothing, so leave them out")
	auth    = flag.Bool("auth", true, "give each tenant a credential")
	// lie shows that the checker can fail. It is off because the run then must. Set it after a change to the checker. The gain was
	// not measured, and no journal entry covers it: see README.md here.
	lie = flag.String("lie", "", "test the checker with any of: lose double half stale alert gap undelete wide immortal past future unaudited unselected unused lossless idle unseen shared")
	// strictAcross makes a lost alert on another group's series fail the run. That bug is fixed, and no reason is recorded for its
	// still being off: turn it on in any run. The gain was not measured. See
	// journal/bugs/rul-1-alerts-on-another-groups-series.md.
	strictAcross = flag.Bool("across", false, "also demand the alerts on a series that another group records. Otherwise they are only counted")
	// probing checks more promises. It is off unless asked for, and adds to the load. Turn it on after a change to any of the
	// things that it names. The gain was not measured, and no journal entry covers it: see README.md here.
	probing = flag.Bool("probes", false, "also check live tails, OTLP points without an instance id, regular expressions, credentials, tenants' limits, metrics of several senders, searches, and lines that are tied or sent again")
	// herd checks the objects that rule groups share. It is off because it adds to the load. Set it after a change to the rules' records.
	// See journal/outside-checks.md.
	herd = flag.Int("herd", 0, "further rule groups, each with a recording rule and an alert. Try 800")
	// atFlushers makes more faults meet writes that are being handed over. It is off because query nodes then get few faults.
	// Turn it on after a change to the ingesters. See journal/outside-checks.md.
	atFlushers = flag.Bool("flushers", false, "aim the faults of one node at the busiest flusher")
	// ledgers checks deletions and caches of results. It is off because it adds to the load. Set it after a change to either, or to a
	// summary or an index. See journal/outside-checks.md.
	ledgers = flag.Int("ledgers", 0, "sets of rows of each signal that are written late, graphed again and again, and deleted in part, at once. Try 2")
	// The next nine check features that few runs need. They are off because each adds to the load or the time. Turn one on after a change
	// to what it names. See journal/outside-checks.md.
	hotBooks     = flag.Int("sheets", 0, "books of metrics that are asked for 20 times a second, at once. The nodes must say that sheets served them. Try 2")
	teams        = flag.Bool("teams", false, "narrow some reads and tails by a credential, a person's groups or a header, and let credentials expire")
	backups      = flag.Int("backups", 0, "back the store up while the faults last, and in the end restore so many of those, the last one and a salvage. Try 3")
	disks        = flag.Bool("disks", false, "give each node a --cache-dir, which the fault rot spoils")
	selectors    = flag.Bool("selectors", false, "give some books a retention of their own, by selector")
	spanAlerts   = flag.Bool("spanrules", false, "also have rules in TraceQL count spans and alert on them")
	ownReceivers = flag.Bool("ownreceivers", false, "make the receivers, under another path, the own Alertmanagers of the tenant whose alerts are tripped")
	exports      = flag.Bool("exports", false, "make a quarter of the reads exports")
	beside       = flag.String("beside", "", "the folder of another pail of the same format, from which half of the nodes' processes come")
	again        = flag.String("check", "", "only check this history.json")

	client  = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 100}}
	began   = time.Now()
	mu      sync.Mutex // guards history
	history History
)

// History is all that the clients sent and got, and all that was done to the cluster. Times are Unix milliseconds.
type History struct {
	Seed                           uint64
	Profile                        string
	Began, Loaded, Calm, End, Done int64 // the nodes start; the load starts; the faults end; the last kill; the audit ends
	Settled                        int64 // when the wait for alerts ended
	Books                          []*Book
	Backups                        []*Backup
	Ledgers                        []*Ledger
	Covered                        []CoveredWrite
	Attempts                       []*Attempt
	Reads                          []*Read
	Others                         []Other
	Refusals                       []Refusal
	Tails                          []*Tail
	Resumed                        *Tail // the one tail that goes on from its cursors for the whole run
	Faults                         []*Fault
	Lives                          []*Life
	Trips                          []*Trip
	Notices                        []Notice
	Blind                          []Blind
	ClockMoved                     int64          // the largest jump of the machine's clock
	Findings                       []Finding      // of the checks that are made on the spot
	Counts                         map[string]int // of what was done, and of what the bucket saw
}

// Finding is one check of a promise. It held if Text is empty.
type Finding struct {
	Promise, Text string
	IfCalm        *Exchange `json:",omitempty"` // it counts only if nothing had failed before this
}

// Other is a valid request that is about no book.
type Other struct {
	Exchange
	What string
}

// now goes by the monotonic clock, so that no step of the machine's clock shortens a wait or hides an order.
func now() int64 { return began.UnixMilli() + time.Since(began).Milliseconds() }

// wallNow is for the times that are held against those of rules, which go by the wall clock.
func wallNow() int64 { return time.Now().UnixMilli() }

// byWall converts a recent time of now.
func byWall(t int64) int64 {
	at := time.Now()
	return t + (at.Round(0).Sub(began) - at.Sub(began)).Round(time.Millisecond).Milliseconds()
}

func watchClock() {
	for {
		before := time.Now()
		time.Sleep(100 * time.Millisecond)
		after := time.Now()
		jump := (after.Round(0).Sub(before) - after.Sub(before)).Abs()
		locked(func() { history.ClockMoved = max(history.ClockMoved, jump.Milliseconds()) })
	}
}

func locked(f func()) { mu.Lock(); defer mu.Unlock(); f() }

func count(what string) { locked(func() { history.Counts[what]++ }) }

func hold(promise string, ok bool, format string, args ...any) {
	f := Finding{Promise: promise}
	if !ok {
		f.Text = fmt.Sprintf("at %.1fs: ", time.Since(began).Seconds()) + fmt.Sprintf(format, args...)
	}
	locked(func() { history.Findings = append(history.Findings, f) })
}

func lying(how string) bool { return strings.Contains(*lie, how) }

type dice struct{ *rand.Rand }

func newDice(stream uint64) dice { return dice{rand.New(rand.NewPCG(*seed, stream))} }
func (d dice) fork() dice        { return newDice(d.Uint64()) }
func (d dice) oneIn(n int) bool  { return d.IntN(n) == 0 }
func (d dice) between(a, b time.Duration) time.Duration {
	return a + time.Duration(d.Int64N(int64(max(b-a, 1))))
}
func pick[T any](d dice, of ...T) T { return of[d.IntN(len(of))] }

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// Exchange is one request. Its Status is 0 if no whole reply came.
type Exchange struct {
	Node, Status int
	Sent, Done   int64
	TimedOut     bool   `json:",omitempty"`
	NoRetryAfter bool   `json:",omitempty"`
	Text         string `json:",omitempty"` // of a refusal or an error
}

func (e Exchange) refused() bool { return e.Status == 429 || e.Status == 503 }

func call(n *node, patience time.Duration, method, path string, body []byte, header ...string) (Exchange, http.Header, []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	req, _ := http.NewRequestWithContext(ctx, method, "http://"+n.addr()+path, bytes.NewReader(body))
	for i := 0; i < len(header); i += 2 {
		if header[i+1] != "" {
			req.Header.Add(header[i], header[i+1])
		}
	}
	if tenant := req.Header.Get("X-Scope-OrgID"); *auth && req.Header.Get("Authorization") == "" {
		req.Header.Set("Authorization", bearer(cmp.Or(tenant, "keep")))
	}
	by, grpc := client, req.Header.Get("Content-Type") == "application/grpc"
	if grpc {
		by = grpcClient
	}
	e := Exchange{Node: n.i, Sent: now()}
	if n.pid.Load() == 0 { // another program could have its port
		e.Done, e.Text = e.Sent, "the node does not run"
		return e, nil, nil
	}
	var data []byte
	reply, err := by.Do(req)
	if err == nil {
		data, err = io.ReadAll(reply.Body)
		reply.Body.Close()
	}
	if e.Done = now(); err != nil {
		e.TimedOut, e.Text = errors.Is(err, context.DeadlineExceeded), fmt.Sprint(errors.Unwrap(err))
		return e, nil, nil
	}
	e.Status = reply.StatusCode
	e.NoRetryAfter = e.refused() && reply.Header.Get("Retry-After") == ""
	if code := reply.Header.Get("Grpc-Status") + reply.Trailer.Get("Grpc-Status"); grpc && e.Status == 200 && code != "0" {
		e.Status, data = 400, []byte("gRPC "+code+" "+reply.Header.Get("Grpc-Message")+reply.Trailer.Get("Grpc-Message"))
		if code == "14" {
			e.Status = 503
		}
	}
	if e.Status/100 != 2 {
		e.Text = fmt.Sprintf("%.400s", data)
	}
	if e.refused() && isWrite(path) {
		noteRefusal(e, req.Header.Get("X-Scope-OrgID"))
	}
	return e, reply.Header, data
}

var grpcClient = func() *http.Client {
	p := new(http.Protocols)
	p.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: &http.Transport{Protocols: p}}
}()

func gauge(n *node, name string) (float64, bool) {
	_, _, page := call(n, 2*time.Second, "GET", "/metrics", nil)
	if m := regexp.MustCompile(`(?m)^` + name + `(?:\{.*\})? (\S+)$`).FindSubmatch(page); m != nil {
		v, err := strconv.ParseFloat(string(m[1]), 64)
		return v, err == nil
	}
	return 0, false
}

func say(format string, args ...any) {
	fmt.Printf("%6.1fs %s\n", time.Since(began).Seconds(), fmt.Sprintf(format, args...))
}

// recovery wants every node to take a write of each signal and to answer a strong read of it, within a minute.
func recovery() {
	var wg sync.WaitGroup
	start := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for _, n := range members() {
		for k, signal := range signals {
			wg.Go(func() {
				d := newDice(uint64(9000 + 3*n.i + k))
				b := shelve(&Book{Signal: signal, Tenant: "keep", Base: now() / 1000 * 1000, Step: 500, Fat: 2}, nil)
				c := b.copyOf(0, "")
				wrote, answered := false, false
				for ; !answered && ctx.Err() == nil; sleep(ctx, 300*time.Millisecond) {
					if wrote = wrote || attempt(d, b, 0, c, n, 20*time.Second); wrote {
						answered = read(d, b, n, "strong", nil, kinds[signal][0], false, 20*time.Second) && ctx.Err() == nil
					}
				}
				hold("P105", answered, "a minute after the last fault node %d (%s) does not serve %s; it took a write: %v", n.i, n.role, signal, wrote)
			})
		}
	}
	wg.Wait()
	say("the nodes were tried for %.1fs after the last fault", time.Since(start).Seconds())
	backlog, ok := 0.0, false
	for time.Since(start) < 3*time.Minute && (!ok || backlog >= 45) {
		time.Sleep(500 * time.Millisecond)
		backlog, ok = gauge(members()[rand.N(len(members()))], "pail_compaction_backlog_epochs")
	}
	hold("P58", ok && backlog < 45, "3 minutes after the last fault the backlog is %v epochs", backlog)
}

func readLogs() {
	files, _ := filepath.Glob(filepath.Join(*dir, "node*.log"))
	for _, f := range files {
		text, _ := os.ReadFile(f)
		line := regexp.MustCompile(`(?m)^.*(panic|fatal error|DATA RACE).*$`).Find(text)
		hold("P100", line == nil, "%s has: %.400s", filepath.Base(f), line)
	}
}

func run() {
	if *profile == "" {
		*profile = map[bool]string{true: "stalls", false: "hostile"}[*faults == "none"]
	}
	if *inFiles {
		*profile = "file"
		must("", os.RemoveAll(filepath.Join(*dir, "bucket")))
	}
	history = History{Seed: *seed, Profile: *profile, Began: now(), Counts: map[string]int{}}
	if slices.Contains(faultNames(), "loss") {
		requireOwnNetwork()
	}
	go watchClock()
	early.Store(*older != "" && !olderKnowsFormats())
	startCluster()
	must(pail("retention", "--tenant", "keep", "365d"))
	must(pail("retention", "--tenant", "twin", "365d"))
	must(pail("retention", "--tenant", "bulk", "365d"))
	must(pail("retention", "--tenant", "brief", fmt.Sprint(briefly/1000, "s")))
	must(pail("retention", "--tenant", probeTenant, "365d"))
	if *selectors && !lying("unselected") {
		must(pail("retention", "--tenant", "brief", "--match", selected, "365d"))
		must(pail("retention", "--tenant", "twin", "--match", selected, fmt.Sprint(briefly/1000, "s")))
	}
	loadRules()
	if *spanAlerts {
		loadSpanRules()
		atAudit = append(atAudit, auditSpans)
	}
	if *herd > 0 {
		loadHerd()
	}
	if slices.Contains(faultNames(), "latelines") {
		loadFile("late-lines", lateLineRules)
	}
	time.Sleep(8 * time.Second) // nodes follow the rules within about 5 s
	history.Loaded = now()

	load, endLoad := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	loop := func(stream int, f func(dice)) {
		clients.Go(func() {
			for d := newDice(uint64(stream)); load.Err() == nil; {
				f(d.fork())
			}
		})
	}
	for k, signal := range signals {
		for w := range *writers {
			loop(100+10*w+k, func(d dice) { writeBook(load, d, &clients, signal, false) })
		}
		for w := range *ledgers {
			loop(1000+10*w+k, func(d dice) { keepLedger(load, d, &clients, signal) })
		}
		if *bulk > 0 {
			loop(90+k, func(d dice) { writeBook(load, d, &clients, signal, true) })
		}
	}
	for w := range *hotBooks {
		loop(2000+w, func(d dice) { writeHotBook(load, d, &clients) })
	}
	if *spanAlerts {
		loop(9, func(d dice) { sleep(load, 500*time.Millisecond); clients.Go(func() { sendWatchedSpan(load, d) }) })
	}
	if *teams {
		loop(6, func(d dice) { probeTeam(d); sleep(load, 500*time.Millisecond) })
		loop(7, func(d dice) { probeExpiry(load, d) })
	}
	var reading atomic.Int32
	loop(1, func(d dice) {
		if time.Sleep(d.between(0, 2*time.Second/time.Duration(*rate))); reading.Load() < 400 {
			reading.Add(1)
			clients.Go(func() { defer reading.Add(-1); readSomething(d) })
		}
	})
	for k := range 2 {
		loop(2+k, func(d dice) { follow(load, d); sleep(load, time.Second) })
	}
	loop(4, func(d dice) { badToken(d); badCredential(d); sleep(load, 500*time.Millisecond) })
	loop(5, func(d dice) { lookAtRules(d); sleep(load, 500*time.Millisecond) })
	loop(8, func(dice) { // the proxies are in this process, so if it is starved, so are the nodes' links
		if before := now(); sleep(load, 100*time.Millisecond) && now()-before > 600 {
			count("times that the checker was over 0.5 s late. If many, give it more cores")
		}
	})
	for k, probe := range probes {
		if *probing {
			loop(20+k, func(d dice) { probe(load, d); sleep(load, 3*time.Second) })
		}
	}
	settle := tripAlerts()

	say("load and faults for %ds, seed %d, store %s", *seconds, *seed, *profile)
	length := time.Duration(*seconds) * time.Second
	if *older != "" {
		makeFaults(length/3, 50)
		length -= length / 3
		fault(newDice(5), "upgrade")
		early.Store(false)
	}
	awaitResumed := startResuming() // not before, since a tail may close for what an older build has flushed
	backingUp, endBackups := context.WithCancel(load)
	if *backups > 0 {
		clients.Go(func() { keepBackingUp(backingUp) })
	}
	makeFaults(length, 10)
	endBackups()
	locked(func() { history.Calm = now() })
	var sweep sync.WaitGroup
	sweep.Go(awaitSweep)
	recovery()
	settle()
	awaitSpans()
	awaitHerd()
	garbage()
	sweep.Wait()

	say("killing every node under load, and auditing through new ones")
	locked(func() { history.End = now() })
	for _, n := range members() {
		n.kill()
	}
	endLoad()
	clients.Wait()
	for _, n := range members() {
		n.start()
	}
	audit()
	auditRules()
	if *herd > 0 {
		auditHerd()
	}
	auditProbes(slices.Concat(atAudit, ledgerAudits))
	auditEvents()
	retryOldWrites()
	awaitEnds()
	awaitResumed()
	text, err := pail("fsck")
	hold("P59", err == nil, "pail fsck: %v: %.600s", err, text)
	locked(func() { history.Done = now() })
	if *backups > 0 {
		for _, n := range nodes {
			n.kill()
		}
		auditBackups()
	}
	stopCluster()
	watching.Wait()
	readLogs()
	mu.Lock() // for good
	data, _ := json.Marshal(history)
	os.WriteFile(filepath.Join(*dir, "history.json"), data, 0o644)
}

func must(text string, err error) {
	if err != nil {
		log.Print(text, err)
		os.Exit(2)
	}
}

func main() {
	if flag.Parse(); *again != "" {
		data, err := os.ReadFile(*again)
		must("", errors.Join(err, json.Unmarshal(data, &history)))
	} else {
		must("", os.MkdirAll(*dir, 0o755))
		run()
	}
	held := check(&history)
	if moved := history.ClockMoved; moved > 1000 { // the record has time in it that no process lived through
		fmt.Printf("the run is void: the machine's clock jumped by %d ms, as it does when a virtual machine is paused\n", moved)
		os.Exit(2)
	}
	if !held {
		os.Exit(1)
	}
}
