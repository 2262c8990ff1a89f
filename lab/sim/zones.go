package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"pail/lab/check"
)

// FirstZonedSeed is the first of the seeds whose clusters have several zones, each with
// several nodes of either role. In those, ingesters share flushes, some hold no lane, and
// commits reach most owners through readers. They cost more than the small ones.
const FirstZonedSeed = 1_000_000

// The numbers of some calls between nodes.
const (
	heartbeatCall = "1"
	announceCall  = "3"
	settleCall    = "4"
	scanCall      = "5"
	writeCall     = "7"
	roomCall      = "10"
	handCall      = "11"
	fetchCall     = "12"
	awaitCall     = "19"
	readCall      = "22"
)

// startZones starts the hosts of a zoned seed.
func (r *run) startZones(c *rand.Rand) {
	r.zones = []string{"a", "b", "c"}[:oneOf(c, 2, 3)]
	r.shared.FlushInterval = oneOf(c, 20*time.Millisecond, 100*time.Millisecond, 100*time.Millisecond, 250*time.Millisecond)
	for _, zone := range r.zones {
		ingesters := oneOf(c, 2, 3, 4, 6)
		for i := range ingesters + oneOf(c, 1, 2, 2) {
			spec := r.spec(c)
			spec.Zone = zone
			spec.Ingest = i < ingesters
			spec.Query = i >= ingesters || c.IntN(10) == 0
			r.Start(spec)
		}
	}
	r.maxHosts = len(r.Hosts()) + 2
}

// planZones adds spans of writes to all hosts, which keep the flushers going, and faults aimed at them and the delivery.
func (r *run) planZones(c *rand.Rand) {
	for range 3 {
		from := upTo(c, r.storm-10*time.Second)
		r.planBallast(c, from, 4*time.Second, 50, 8)
		r.after(from+upTo(c, 3*time.Second), c, oneOf(c, r.loseFlusher, r.loseIngesters, r.cutZone, r.spoilCall, r.spoilCall))
		for range writesPerBurst {
			if w, ok := <-r.spare; ok {
				r.after(from+upTo(c, 4*time.Second), c, func(c *rand.Rand) { r.write(c, w, r.anyHost(c)) })
			}
		}
	}
}

// ranking returns the ingesters of one zone, those that flush first.
func (r *run) ranking(c *rand.Rand) []*Host {
	zone := oneOf(c, r.zones...)
	hosts := slices.DeleteFunc(r.Hosts(), func(h *Host) bool { return !h.Ingest || h.Zone != zone })
	slices.SortFunc(hosts, func(a, b *Host) int { return cmp.Compare(a.ID(), b.ID()) })
	return hosts
}

func (r *run) loseFlusher(c *rand.Rand) {
	hosts := r.ranking(c)
	r.lose(c, hosts[:min(oneOf(c, 1, 1, 3), len(hosts))])
}

// loseIngesters spares only the zone's first ingester, or not even that.
func (r *run) loseIngesters(c *rand.Rand) {
	hosts := r.ranking(c)
	r.lose(c, hosts[min(c.IntN(2), len(hosts)):])
}

// lose kills, drains or pauses some hosts at once, or cuts them off from the bucket.
func (r *run) lose(c *rand.Rand, hosts []*Host) {
	how := c.IntN(4)
	for _, h := range hosts {
		r.after(0, c, func(c *rand.Rand) {
			switch how {
			case 0:
				h.Kill()
				r.replace(c, h)
			case 1:
				h.Drain()
				r.replace(c, h)
			case 2:
				r.suffer(c, h, h.Pause(), check.Pause, "")
			default:
				cut := r.Obstruct(Lose, func(hop Hop) bool { return hop.Caller == h.Name && hop.Callee == Bucket })
				r.suffer(c, h, cut, check.CutBucket, "")
			}
		})
	}
}

// cutZone leaves a zone the bucket, but no link to the others.
func (r *run) cutZone(c *rand.Rand) {
	victim := r.anyHost(c)
	inside := map[string]bool{}
	for _, h := range r.Hosts() {
		inside[h.Name] = h.Zone == victim.Zone
	}
	cut := r.Obstruct(oneOf(c, Hold, Lose, Refuse), func(hop Hop) bool { return hop.Op == "call" && inside[hop.Caller] != inside[hop.Callee] })
	r.suffer(c, victim, cut, check.Partition, "zone "+victim.Zone)
}

// spoilCall holds or loses one step of a hand-over or a delivery, for one host or for all, while the pings get through.
func (r *run) spoilCall(c *rand.Rand) {
	victim := r.anyHost(c)
	call := oneOf(c, announceCall, settleCall, fetchCall, fetchCall, writeCall, roomCall, handCall, handCall)
	replies := c.IntN(2) == 0
	everywhere := c.IntN(2) == 0
	spoilt := r.Obstruct(oneOf(c, Hold, Lose, Refuse, Crawl), func(hop Hop) bool {
		return hop.Op == "call" && hop.Key == call && hop.Reply == replies && (everywhere || hop.Caller == victim.Name || hop.Callee == victim.Name)
	})
	r.suffer(c, victim, spoilt, "spoilt call", fmt.Sprint(call, ", replies ", replies, ", everywhere ", everywhere))
}
