package inspect

import (
	"fmt"
	"time"

	"pail/internal/cluster/calls"
	"pail/internal/store/catalog"
)

// The prices of AWS in us-east-1, with S3 Standard, in dollars. Deletes are free, and so is traffic to and from the bucket.
const (
	perPutOrList = 0.005 / 1000
	perGet       = 0.0004 / 1000
	perGiBMonth  = 0.023
	// A GB between zones costs a cent as it leaves one, and a cent as it enters the other.
	perCrossZoneByte = 0.02 / 1e9

	month = 30 * 24 * time.Hour
)

// Bill is what a month of the present rate costs at AWS's prices: requests, storage, and traffic between zones.
type Bill struct {
	PutsPerSecond           float64 `json:"puts_per_second"`
	ListsPerSecond          float64 `json:"lists_per_second"`
	GetsPerSecond           float64 `json:"gets_per_second"`
	StoredBytes             int64   `json:"stored_bytes"`
	CrossZoneBytesPerSecond float64 `json:"cross_zone_bytes_per_second"`
	RequestDollars          float64 `json:"request_dollars"`
	StorageDollars          float64 `json:"storage_dollars"`
	CrossZoneDollars        float64 `json:"cross_zone_dollars"`
	Dollars                 float64 `json:"dollars"`
	// Method says how the rates were estimated.
	Method string `json:"method"`
}

func newBill(w window, blocks []BlockTotals) (b Bill) {
	members := w.last().roster.Members
	metered := 0
	for _, m := range members {
		if g := w.growthOf(m); g.over > 0 {
			metered++
			b.PutsPerSecond += g.rate((*calls.Vitals).GetPuts)
			b.ListsPerSecond += g.rate((*calls.Vitals).GetLists)
			b.GetsPerSecond += g.rate((*calls.Vitals).GetGets)
			b.CrossZoneBytesPerSecond += g.rate((*calls.Vitals).GetCrossZoneBytes)
		}
	}
	b.Method = fmt.Sprintf("from every node's meters, over %s", w.length().Round(time.Second))
	if metered == 0 || metered < len(members) {
		b.raiseToCheckpoints(w[0].cp, w.last().cp)
		b.Method = fmt.Sprintf("a lower bound, since the meters of only %d of %d nodes could be read over %s. "+
			"Requests are at least those that the checkpoints show", metered, len(members), w.length().Round(time.Second))
	}
	for _, t := range blocks {
		b.StoredBytes += t.Bytes
	}
	b.RequestDollars = ((b.PutsPerSecond+b.ListsPerSecond)*perPutOrList + b.GetsPerSecond*perGet) * month.Seconds()
	b.StorageDollars = float64(b.StoredBytes) / (1 << 30) * perGiBMonth
	b.CrossZoneDollars = b.CrossZoneBytesPerSecond * perCrossZoneByte * month.Seconds()
	b.Dollars = b.RequestDollars + b.StorageDollars + b.CrossZoneDollars
	return b
}

// raiseToCheckpoints raises the rates to the requests that must have been made between two checkpoints:
// the records, segments and blocks, and a PUT, a LIST and a GET for each checkpoint.
func (b *Bill) raiseToCheckpoints(first, last *catalog.Checkpoint) {
	seconds := last.Stored.Sub(first.Stored).Seconds()
	if seconds <= 0 {
		return
	}
	checkpoints := float64(last.Generation - first.Generation)
	puts := checkpoints
	for _, lane := range last.Lanes {
		was, _ := first.Lane(lane.Lane)
		puts += float64(lane.Next - was.Next + lane.Done - was.Done)
	}
	b.PutsPerSecond = max(b.PutsPerSecond, puts/seconds)
	b.ListsPerSecond = max(b.ListsPerSecond, checkpoints/seconds)
	b.GetsPerSecond = max(b.GetsPerSecond, checkpoints/seconds)
}
