package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/cluster/placement"
	"pail/internal/health"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
	"pail/lab/faults"
)

// testZone is some ingesters that call each other directly, a millisecond apart.
type testZone struct {
	members []*member
	ranking []commit.Writer
	lag     atomic.Int64 // of each ping
	size    atomic.Int64 // of the crew
	calls   atomic.Int64
	transit time.Duration // how long every third hand-over takes to arrive
	hosts   int           // that the members are on, or zero if each has its own
	// coreSpeed, unless it is zero, is how many bytes of hand-overs a member's one core takes in a second. Its other calls wait behind them.
	coreSpeed   float64
	handedBytes atomic.Int64

	anotherIsSilent atomic.Bool
}

// member is one of them. It is the Zone of its Writer.
type member struct {
	*Writer
	zone   *testZone
	paused atomic.Bool
	handed atomic.Int64
	// contrary has it rank the zone the other way round.
	contrary atomic.Bool
	unlisted atomic.Bool
	// busyUntil is when its core will be free. Its Writer's lock guards it.
	busyUntil time.Time
}

// work returns once the member's core has dealt with a message, after those before it.
func (m *member) work(bytes int) {
	const overhead = 8000
	if m.zone.coreSpeed == 0 {
		return
	}
	m.mu.Lock()
	m.busyUntil = later(m.busyUntil, time.Now()).Add(time.Duration(float64(bytes+overhead) / m.zone.coreSpeed * float64(time.Second)))
	wait := time.Until(m.busyUntil)
	m.mu.Unlock()
	time.Sleep(wait)
}

func (z *testZone) add(life context.Context, client *bucket.Client, interval time.Duration, buffer int64) *member {
	m := &member{zone: z}
	self := commit.Writer{Node: commit.NodeID(len(z.members) + 1)}
	detector := health.NewDetector(self.Node, func(ctx context.Context, to commit.Writer) error {
		time.Sleep(time.Duration(z.lag.Load()))
		return link{m}.send(ctx, to, 0, func(*Writer) error { return nil })
	}, nil)
	go detector.Run(life)
	m.Writer = NewWriter(life, Config{
		Self: self.Node, Health: detector, Zone: link{m}, Client: client, Lanes: commit.NewLanes(life, client, self, rand.Uint64),
		FlushInterval: interval, BufferBytes: buffer, Log: slog.New(slog.DiscardHandler),
	})
	z.members = append(z.members, m)
	z.ranking = append(z.ranking, self)
	return m
}

type link struct{ from *member }

func (l link) Crew() Crew {
	ranking := l.from.zone.ranking
	if l.from.contrary.Load() {
		ranking = slices.Clone(ranking)
		slices.Reverse(ranking)
	}
	return Crew{ranking, max(int(l.from.zone.size.Load()), 1)}
}

// lead sizes the crew as a leader does.
func (z *testZone) lead(life context.Context) {
	for round.Sleep(life, time.Second) {
		var intake float64
		for _, m := range z.members {
			intake += m.Intake()
		}
		links := cmp.Or(z.hosts, len(z.members))
		z.size.Store(int64(min(placement.CrewSize(int(z.size.Load()), intake, links, z.members[0].Client.LinkSpeed()), len(z.members))))
	}
}

func (l link) Listed() bool { return !l.from.unlisted.Load() }

func (l link) AnotherIsSilent() bool { return l.from.zone.anotherIsSilent.Load() }

func (l link) call(ctx context.Context, to commit.Writer, bytes int, work func(*Writer) error) error {
	l.from.zone.calls.Add(1)
	return l.from.Health.Call(ctx, to, func(ctx context.Context) error { return l.send(ctx, to, bytes, work) })
}

// send runs work on a member, unless either end is paused before or after.
func (l link) send(ctx context.Context, to commit.Writer, bytes int, work func(*Writer) error) error {
	m := l.from.zone.members[to.Node-1]
	if m == l.from {
		return work(m.Writer)
	}
	hop := func() error {
		time.Sleep(time.Millisecond / 2)
		if m.paused.Load() || l.from.paused.Load() {
			<-ctx.Done()
		}
		return context.Cause(ctx)
	}
	if err := hop(); err != nil {
		return err
	}
	m.work(bytes)
	return errors.Join(work(m.Writer), hop())
}

func (l link) AwaitRoom(ctx context.Context, to commit.Writer) error {
	return l.call(ctx, to, 0, func(w *Writer) error { return w.AwaitRoom(ctx) })
}

func (l link) Hand(ctx context.Context, to commit.Writer, rows segment.Slice, terms Terms, received Receipt) (outcome Outcome, err error) {
	l.from.zone.handedBytes.Add(int64(rows.EncodedSize()))
	err = l.call(ctx, to, int(rows.EncodedSize()), func(w *Writer) error {
		if l.from.handed.Add(1)%3 == 0 {
			time.Sleep(l.from.zone.transit)
		}
		outcome, err = w.Take(ctx, rows, terms, received)
		return err
	})
	return outcome, err
}

// network is what lies between an ingester and the store.
type network struct {
	speed float64 // bytes a second
	// On an even network uploads queue for the link instead of sharing it, and no put's delay
	// is left to chance. Waits then vary little, so their bounds can be tight.
	even bool
	// perPut, unless it is zero, is the speed of each connection.
	perPut float64
	// skew is how far a third of the clocks are ahead, and another third behind.
	skew time.Duration
	// These are the testZone's.
	transit time.Duration
	hosts   int
}

// uplink is a store in which a put takes about 50 ms, and waits for its bytes to pass one node's link.
type uplink struct {
	bucket.Bucket
	network
	links *faults.Uplinks
	turn  chan struct{}
	bytes *atomic.Int64
}

func (u uplink) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if len(data) > 10_000 {
		if !u.send(ctx, len(data)) {
			return "", ctx.Err()
		}
		if u.perPut > 0 {
			time.Sleep(time.Duration(float64(len(data)) / u.perPut * float64(time.Second)))
		}
		u.bytes.Add(int64(len(data)))
		data = nil // to spare the test's memory
	}
	delay := 50 * time.Millisecond
	if !u.even {
		delay += rand.N(20*time.Millisecond) - 10*time.Millisecond
	}
	time.Sleep(delay)
	return u.Bucket.Put(ctx, key, data, cond)
}

func (u uplink) send(ctx context.Context, bytes int) bool {
	if !u.even {
		return u.links.Send(ctx, "", int64(bytes), u.speed)
	}
	u.turn <- struct{}{}
	time.Sleep(time.Duration(float64(bytes) / u.speed * float64(time.Second)))
	<-u.turn
	return true
}

// outcome is what some seconds of load cost, after some more to warm up.
type outcome struct {
	puts, uploaded int64
	lanes          int
	calls          int64
	acknowledged   int // in that time
	failure        error
	waits          []time.Duration // in order
}

func (o outcome) p99() time.Duration { return o.waits[len(o.waits)*99/100] }

const (
	warmSeconds = 15
	loadSeconds = 5
	loadWrites  = 200 // a second
)

// load sends a zone so many bytes a second, and calls meanwhile halfway through the measured time.
func load(t *testing.T, ingesters int, bytes int, net network, meanwhile func(*testZone)) outcome {
	o := offer(t, ingesters, bytes, net, meanwhile)
	require.NoError(t, o.failure)
	return o
}

// offer is load, but writes may be refused.
func offer(t *testing.T, ingesters int, bytes int, net network, meanwhile func(*testZone)) (o outcome) {
	synctest.Test(t, func(t *testing.T) {
		life, stop := context.WithCancel(t.Context())
		store := bucket.NewMemory()
		zone := &testZone{transit: net.transit, hosts: net.hosts}
		var uploaded atomic.Int64
		links := make([]faults.Uplinks, cmp.Or(net.hosts, ingesters))
		for i := range ingesters {
			client := bucket.NewClient(uplink{store, net, &links[i%len(links)], make(chan struct{}, 1), &uploaded}, bucket.ClientOptions{})
			defer client.Close()
			zone.add(life, client, 100*time.Millisecond, 256<<20).clock.skew.Store(int64(i%3-1) * int64(net.skew))
		}
		for _, m := range zone.members {
			go m.Run(life)
		}
		go zone.lead(life)
		puts := func() (n int64) {
			for _, m := range zone.members {
				n += m.Client.Requests().Put
			}
			return n
		}
		rows := segment.Slice{signal.Logs: {{Keys: keys.One(7), Data: make([]byte, bytes/loadWrites)}}}
		var mu sync.Mutex
		measuring := time.Now().Add(warmSeconds * time.Second)
		var writes sync.WaitGroup
		const warm, measured = warmSeconds * loadWrites, loadSeconds * loadWrites
		for i := range warm + measured {
			time.Sleep(time.Second / loadWrites)
			switch i {
			case warm:
				o.puts = -puts()
				uploaded.Store(0)
				zone.calls.Store(0)
			case warm + measured/2:
				meanwhile(zone)
			}
			m := zone.members[i%ingesters]
			writes.Go(func() {
				began := time.Now()
				_, err := m.Write(life, rows, false)
				mu.Lock()
				defer mu.Unlock()
				o.failure = cmp.Or(o.failure, err)
				if since := time.Since(measuring); err == nil && since > 0 && since < loadSeconds*time.Second {
					o.acknowledged++
				}
				if i >= warm && !m.paused.Load() {
					o.waits = append(o.waits, time.Since(began))
				}
			})
		}
		o.puts += puts()
		o.uploaded = uploaded.Load()
		o.calls = zone.calls.Load()
		writes.Wait()
		slices.Sort(o.waits)
		for _, m := range zone.members {
			o.lanes += len(m.Lanes.Live())
		}
		stop()
		time.Sleep(time.Minute)
	})
	t.Logf("%d ingesters: %d puts, %d bytes, %d lanes, p99 %s, %d acknowledged", ingesters, o.puts, o.uploaded, o.lanes, o.p99(), o.acknowledged)
	return o
}

var (
	wide        = network{speed: 1e9}
	wideAndEven = network{speed: 1e9, even: true}
)

func calm(*testZone) {}

func TestTheSameLoadCostsTheSameOnFewIngestersAndOnMany(t *testing.T) {
	few := load(t, 12, 10e6, wide, calm)
	many := load(t, 200, 10e6, wide, calm)
	require.InEpsilon(t, few.puts, many.puts, 0.03)
	require.InDelta(t, few.lanes, many.lanes, 2)
	require.Less(t, many.p99(), 220*time.Millisecond)
}

func TestOnAnEvenNetworkManyIngestersHoldNoMoreLanesThanFew(t *testing.T) {
	few := load(t, 12, 10e6, wideAndEven, calm)
	many := load(t, 200, 10e6, wideAndEven, calm)
	require.Equal(t, few.lanes, many.lanes)
	require.Less(t, many.p99(), 210*time.Millisecond)
}

func TestIdleIngestersCostNoCalls(t *testing.T) {
	o := load(t, 1000, 10e6, wide, calm)
	require.Less(t, o.calls, int64(4*loadSeconds*loadWrites))
	require.Less(t, o.p99(), 220*time.Millisecond)
}

func TestFlushesComeSoonerAsTheBytesGrow(t *testing.T) {
	light := load(t, 30, 1e6, wide, calm)
	heavy := load(t, 30, 80e6, wide, calm)
	require.InEpsilon(t, 4*10*loadSeconds, light.puts, 0.05, "two copies of two puts, ten times a second")
	require.InEpsilon(t, 2*light.puts, heavy.puts, 0.1)
}

func TestOnAnEvenNetworkMoreBytesTakeMoreLanes(t *testing.T) {
	light := load(t, 30, 1e6, wideAndEven, calm)
	heavy := load(t, 30, 80e6, wideAndEven, calm)
	require.Greater(t, heavy.lanes, light.lanes)
}

func TestOnNarrowLinksFlushersMultiplyAndSendEachByteOnce(t *testing.T) {
	const ingesters, bytes = 8, 10e6
	for even, bound := range map[bool]time.Duration{true: 500 * time.Millisecond, false: time.Second} {
		o := load(t, ingesters, bytes, network{speed: 1.3 * bytes / ingesters, even: even}, calm)
		require.Equal(t, 2*ingesters, o.lanes)
		require.Less(t, float64(o.uploaded), 1.05*bytes*loadSeconds)
		require.Less(t, o.p99(), bound)
	}
}

func TestLinksThatAreTooNarrowStillCarryWhatTheyCan(t *testing.T) {
	const ingesters, bytes = 8, 10e6
	o := offer(t, ingesters, bytes, network{speed: bytes / ingesters / 2}, calm)
	require.Error(t, o.failure)
	require.Greater(t, float64(o.acknowledged), 0.6*loadSeconds*loadWrites/2)
}

func TestRowsThatAreSlowToCrossAreSentAgainOnlyWithinTheBudget(t *testing.T) {
	var zone *testZone
	load(t, 4, 10e6, network{speed: 1e9, even: true, transit: 250 * time.Millisecond}, func(z *testZone) { zone = z })
	var resent float64
	for _, m := range zone.members {
		resent += testutil.ToFloat64(m.meter.resentWrites)
	}
	require.Less(t, resent, 0.1*(warmSeconds+loadSeconds)*loadWrites)
}

func TestAPausedFlusherDelaysFewWrites(t *testing.T) {
	for paused := range 4 {
		t.Run(fmt.Sprint("the first ", paused+1), func(t *testing.T) {
			for net, bound := range map[network]time.Duration{wideAndEven: 210 * time.Millisecond, wide: 220 * time.Millisecond} {
				o := load(t, 20, 10e6, net, func(z *testZone) {
					for _, m := range z.members[:paused+1] {
						m.paused.Store(true)
					}
				})
				require.Less(t, o.waits[len(o.waits)-1], 1500*time.Millisecond)
				require.Less(t, o.waits[len(o.waits)*80/100], bound)
			}
		})
	}
}

func TestHazard41IngestersThatDisagreeAboutTheFlushersOnlyMakeMoreRequests(t *testing.T) {
	agreed := load(t, 20, 10e6, wideAndEven, calm)
	split := load(t, 20, 10e6, wideAndEven, func(z *testZone) {
		for i, m := range z.members {
			m.contrary.Store(i%2 == 0)
		}
	})
	require.Less(t, split.puts, 2*agreed.puts)
	require.Less(t, split.waits[len(split.waits)-1], 400*time.Millisecond)
}
