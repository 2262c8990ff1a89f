// Package faults makes a perfect store behave like a real one, or worse. A
// Model holds the delays and failures of a profile; the S3 stand-in applies it
// to HTTP requests, and Wrap to the calls of a bucket.Bucket.
//
// What is drawn for a request depends only on the seed, its operation and key,
// and how many such requests came before it. Under Together, it depends on
// the seed, its folder and when its group began.
package faults

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// Profile names a behaviour of the store.
type Profile string

// The profiles. Stalls includes S3, and Hostile, Together, Narrow and Listings each include Stalls.
const (
	None     Profile = "none"     // no delay
	S3       Profile = "s3"       // the latency, speed and request limits of S3 Standard
	Quick    Profile = "quick"    // S3 with the delays that are assumed of a store of low latency
	Stalls   Profile = "stalls"   // 1% of requests stall for seconds
	Hostile  Profile = "hostile"  // errors, lost replies, late effects, held keys, cut bodies
	Together Profile = "together" // requests close in time to one folder share their delay, and a few take very long
	Narrow   Profile = "narrow"   // each sender uploads through a slow link
	Listings Profile = "listings" // a quarter of the listings have damaged, missing or extra keys
	Down     Profile = "down"     // every request hangs or fails
)

// ParseProfile returns the profile with this name.
func ParseProfile(name string) (Profile, error) {
	switch p := Profile(name); p {
	case None, S3, Quick, Stalls, Hostile, Together, Narrow, Listings, Down:
		return p, nil
	}
	return "", fmt.Errorf("no profile is called %q; there are none, s3, quick, stalls, hostile, together, narrow, listings and down", name)
}

// Op is a kind of request.
type Op int

// The operations.
const (
	Put Op = iota
	Get
	List
	Delete
	Ops // how many there are
)

func (op Op) writes() bool { return op == Put || op == Delete }

// latencies are the median and the 99th percentile of each operation, in milliseconds.
type latencies [Ops]struct{ p50, p99 float64 }

var (
	standardLatencies = latencies{Put: {60, 200}, Get: {25, 100}, List: {30, 120}, Delete: {30, 120}}
	quickLatencies    = latencies{Put: {7, 20}, Get: {4, 12}, List: {10, 30}, Delete: {10, 30}}
)

const (
	bytesPerSecond  = 80e6
	writesPerSecond = 3500 // in one folder
	readsPerSecond  = 5500

	stallShare         = 0.01
	minStall, maxStall = 2 * time.Second, 5 * time.Second
	maxLateness        = time.Minute

	// Under Together.
	groupWindow      = 20 * time.Millisecond
	longShare        = 0.002
	minLong, maxLong = 10 * time.Second, 30 * time.Second
)

// Fault is what the caller gets instead of the store's reply.
type Fault int

// The faults.
const (
	NoFault       Fault = iota
	InternalError       // 500
	SlowDown            // 503
	Conflict            // 409
	Dropped             // the connection closes with no reply
	Cut                 // the connection closes in the middle of the reply's body
)

// landing says when a request takes effect.
type landing int

const (
	onTime landing = iota
	never
	late // after its caller is gone
)

// mishaps are what else befalls requests under Hostile, and their shares.
var mishaps = []struct {
	share   float64
	fault   Fault
	landing landing
}{
	{0.005, SlowDown, never},
	{0.0025, InternalError, never},
	{0.0025, InternalError, onTime},
	{0.005, Dropped, onTime},
	{0.005, Dropped, late},
	{0.005, Cut, onTime},
}

// fate is all that is drawn for one request.
type fate struct {
	before, after time.Duration // the effect
	hold          time.Duration // for which other requests to its key must wait
	fault         Fault
	landing       landing
	yields        bool          // it gets a 409 if another conditional put is under way
	lateness      time.Duration // if not zero, it still lands this long after its caller gave up
}

func transferTime(bytes int64) time.Duration {
	return time.Duration(float64(bytes) / bytesPerSecond * float64(time.Second))
}

func between(least, most time.Duration, random *rand.Rand) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}

// draw decides a request's fate. Given equal sources of chance, requests get the same stall
// and the same quantile of their operations' delays.
func draw(p Profile, r Request, random *rand.Rand) (f fate) {
	const z99 = 2.3263 // the 99th percentile of the standard normal distribution
	usual := standardLatencies[r.Op]
	if p == Quick {
		usual = quickLatencies[r.Op]
	}
	ms := usual.p50 * math.Pow(usual.p99/usual.p50, random.NormFloat64()/z99)
	half := time.Duration(ms * float64(time.Millisecond) / 2)
	f.before, f.after = half+transferTime(r.Size), half
	heads := func() bool { return random.IntN(2) == 0 }

	var stall time.Duration
	if p != S3 && p != Quick && random.Float64() < stallShare {
		stall = between(minStall, maxStall, random)
	}
	if p == Together && random.Float64() < longShare {
		stall = between(minLong, maxLong, random) - 2*half
	}
	if stall > 0 {
		if heads() {
			f.before += stall
		} else {
			f.after += stall
		}
	}
	if p != Hostile {
		return f
	}
	if r.Op == Put && heads() {
		f.hold = stall
	}
	f.yields = r.Conditional && heads()
	chance := random.Float64()
	for _, m := range mishaps {
		if chance -= m.share; chance < 0 {
			f.fault, f.landing = m.fault, m.landing
			break
		}
	}
	if r.Op.writes() && (f.landing == late || f.landing == onTime && heads()) {
		f.lateness = 1 + time.Duration(random.Int64N(int64(maxLateness)))
	}
	return f
}
