package sim

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"pail/internal/compact"
	"pail/internal/node"
	"pail/internal/shard"
	"pail/lab/check"
	"pail/lab/faults"
)

const (
	plentyOfMemory = 1 << 30
	// The faults and the load go on for one of these. The long storm has time for
	// a lane to retire behind a node's back, and for a backlog that needs pages.
	shortStorm, longStorm = 50 * time.Second, 150 * time.Second
)

// Outcome is the result of one seed.
type Outcome struct {
	check.Report
	// Digest is equal for two runs only if the same things happened at the same times.
	Digest uint64
}

// run is one seed's world, and the settings that the seed has drawn.
type run struct {
	*World
	profile faults.Profile
	shared  Spec // what all hosts have in common
	cramped bool // some hosts have very little memory
	storm   time.Duration
	ends    time.Time
	tasks   sync.WaitGroup
	places  []place
	spare   chan check.Write // for the victims of faults

	zones        []string
	maxHosts     int  // how far the cluster may grow
	clockMayJump bool // the bucket's
}

// Run simulates one seed: a storm of faults under load, the recovery from it,
// and an audit by a new node once all the others are dead.
func Run(seed uint64, trace io.Writer) Outcome {
	r := &run{World: NewWorld(seed, faults.S3, trace), zones: []string{"a", "b"}, maxHosts: 6}
	defer r.Close()
	c := r.chance("settings")
	r.settle(c)
	if seed >= FirstListingSeed {
		seed -= FirstListingSeed
		r.profile = faults.Listings
		r.Model.SetProfile(r.profile)
	}
	zoned := seed >= FirstZonedSeed
	if seed >= FirstReaderSeed {
		r.shared.CompactInterval = oneOf(c, 20*time.Second, 40*time.Second)
	} else if seed >= FirstScarceSeed {
		zoned = seed%4 == 0
		r.shared.Cores = oneOf(c, 1, 1, 2)
		r.shared.Costs = scarceCosts(c)
	}
	if zoned {
		r.startZones(c)
	} else {
		r.startFew(c)
	}
	r.staff(c)
	r.planLoad(r.chance("load"))
	r.planFaults(r.chance("faults"))
	r.planExtremes(r.chance("extremes"))
	if zoned {
		r.planZones(r.chance("zones"))
	}
	if seed >= FirstReaderSeed {
		r.planReaders(r.chance("readers"))
	}
	r.tasks.Wait()

	r.note("the storm is over")
	r.Model.SetProfile(faults.S3)
	r.plentyOfCores.Store(true)
	r.staff(c)
	r.Client.Incident(r.recover())
	r.Client.Incident(r.audit())
	return Outcome{r.Verify(), r.Digest()}
}

// settle draws what holds for the whole run.
func (r *run) settle(c *rand.Rand) {
	r.profile, r.cramped = oneOf(c, faults.Hostile, faults.Hostile, faults.Hostile, faults.Stalls, faults.S3), c.IntN(6) == 0
	if r.storm = shortStorm; c.IntN(8) == 0 {
		r.storm = longStorm
	}
	r.ends = time.Now().Add(r.storm)
	r.Model.SetProfile(r.profile)
	r.SetBucketClock(oneOf(c, 0, 0, 3*time.Hour, -3*time.Hour, 20*24*time.Hour, -365*24*time.Hour))
	r.shared = Spec{
		Config: node.Config{
			Memory: plentyOfMemory, Cores: 2,
			FlushInterval:   oneOf(c, 20*time.Millisecond, 250*time.Millisecond),
			CompactInterval: oneOf(c, time.Second, time.Second, 3*time.Second, 8*time.Second),
			Sweep:           compact.SweepTimes{Every: oneOf(c, 500*time.Millisecond, 2*time.Second), Grace: oneOf(c, 0, 0, 0, 3*time.Second)},
		},
		Jitter: oneOf(c, 0, 30*time.Millisecond, 300*time.Millisecond),
		Echoes: oneOf(c, 0, 0, 20),
	}
}

// FirstListingSeed is the first of the seeds in whose storm the bucket damages its listings.
// Otherwise seed FirstListingSeed+n is of the same kind as seed n.
const FirstListingSeed = 4_000_000

// FirstScarceSeed is the first of the seeds in which work takes time, on one or two cores.
// Like every fault, that ends with the storm. One in four of them has zones.
const FirstScarceSeed = 2_000_000

// scarceCosts draws costs under which a seed's few requests queue for seconds.
func scarceCosts(c *rand.Rand) Costs {
	costs := CostsFor(oneOf(c, 0, 0.001, 0.005), oneOf(c, 30.0, 300, 1000), oneOf(c, 1.0, 4))
	costs.Message *= oneOf[time.Duration](c, 1, 20, 80)
	costs.Connection *= oneOf[time.Duration](c, 1, 30)
	return costs
}

// startFew starts the hosts of a small cluster.
func (r *run) startFew(c *rand.Rand) {
	for i := range oneOf(c, 1, 2, 2, 3, 3, 3, 4, 4, 5) {
		spec := r.spec(c)
		spec.Ingest = spec.Ingest || i == 0
		spec.Query = spec.Query || i == 0 && c.IntN(2) == 0
		r.Start(spec)
	}
}

// spec draws a new host.
func (r *run) spec(c *rand.Rand) Spec {
	s := r.shared
	role := c.IntN(5)
	s.Ingest, s.Query, s.Zone = role != 0, role != 1, oneOf(c, r.zones...)
	s.NoHedging, s.Skew = c.IntN(10) == 0, oneOf(c, 0, 0, 0, 90*time.Second, -time.Hour)
	if r.cramped && c.IntN(4) > 0 {
		s.Memory = oneOf[int64](c, 32<<10, 128<<10, 512<<10)
	}
	return s
}

// staff starts a host with both roles if either is missing.
func (r *run) staff(c *rand.Rand) {
	hosts := r.Hosts()
	if !slices.ContainsFunc(hosts, func(h *Host) bool { return h.Ingest }) || !slices.ContainsFunc(hosts, func(h *Host) bool { return h.Query }) {
		spec := r.spec(c)
		spec.Ingest, spec.Query = true, true
		r.Start(spec)
	}
}

// after runs a task, with a source of chance of its own, once some time has passed.
func (r *run) after(d time.Duration, c *rand.Rand, task func(*rand.Rand)) {
	own := rand.New(rand.NewPCG(c.Uint64(), c.Uint64()))
	r.tasks.Go(func() {
		time.Sleep(d)
		task(own)
	})
}

// Verify holds the history against the promises.
func (w *World) Verify() check.Report {
	h := w.Client.History()
	h.Reads = slices.Clone(h.Reads)
	for i, read := range h.Reads {
		if strings.Contains(read.Text, shard.ErrOvertaken.Error()) {
			h.Incidents = append(h.Incidents, fmt.Sprintf("at %s: compaction made a query to %s fail: %s", read.End, read.Node, read.Path))
		}
		if overMemory(read) && slices.ContainsFunc(w.hosts, func(h *Host) bool { return h.Memory < plentyOfMemory }) {
			h.Reads[i].Status = 0
		}
	}
	return check.Verify(h)
}

// overMemory reports whether a read was refused for passing the memory limit.
func overMemory(r check.Read) bool { return !r.OK() && strings.Contains(r.Text, "memory limit") }

// Await polls until ready returns nil, and returns its last error if that takes longer than limit.
func Await(limit, every time.Duration, ready func() error) error {
	for deadline := time.Now().Add(limit); ; time.Sleep(every) {
		if err := ready(); err == nil {
			return nil
		} else if time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("still, after %s", limit), err)
		}
	}
}

func oneOf[T any](c *rand.Rand, choices ...T) T { return choices[c.IntN(len(choices))] }

func upTo(c *rand.Rand, d time.Duration) time.Duration {
	return time.Duration(c.Int64N(int64(max(d, 1))))
}
