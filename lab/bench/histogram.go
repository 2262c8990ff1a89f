package bench

import (
	"math"
	"strconv"
	"sync/atomic"
	"time"
)

const (
	// bucketGrowth is the ratio between neighbouring bounds, of which the first is a microsecond.
	bucketGrowth = 1.005
	// buckets reach past two minutes. The last holds what was given up.
	buckets = 3800
)

// histogram counts latencies. Quantiles read from it are at most 0.5% too high, and never too low.
type histogram [buckets]atomic.Int64

func (h *histogram) add(d time.Duration) { h[bucketOf(d)].Add(1) }

func bucketOf(d time.Duration) int {
	micros := max(1, float64(d)/float64(time.Microsecond))
	return min(int(math.Ceil(math.Log(micros)/math.Log(bucketGrowth))), buckets-1)
}

func (h *histogram) addGivenUp() { h[buckets-1].Add(1) }

// counts is a histogram at one moment.
type counts [buckets]int64

func (h *histogram) read() *counts {
	c := new(counts)
	for i := range h {
		c[i] = h[i].Load()
	}
	return c
}

// since returns what was counted after earlier.
func (c *counts) since(earlier *counts) *counts {
	d := *c
	for i := range d {
		d[i] -= earlier[i]
	}
	return &d
}

func (c *counts) add(o *counts) {
	for i := range c {
		c[i] += o[i]
	}
}

func (c *counts) latency(retries int64) Latency {
	return Latency{c.total(), c[buckets-1], retries, c.quantile(0.5), c.quantile(0.99), c.quantile(0.999), c.quantile(1)}
}

func (c *counts) total() (n int64) {
	for _, count := range c {
		n += count
	}
	return n
}

// quantile returns the least latency that at least a share q of the operations did not pass.
func (c *counts) quantile(q float64) Millis {
	rank := int64(math.Ceil(q*float64(c.total()) - 1e-9))
	if rank == 0 {
		return Millis(math.NaN())
	}
	for i, count := range c[:buckets-1] {
		if rank -= count; rank <= 0 {
			return Millis(math.Pow(bucketGrowth, float64(i)) / 1000)
		}
	}
	return Millis(math.Inf(1))
}

// Millis is a latency. It is infinite if the operation was given up, and NaN if there was none.
type Millis float64

// MarshalJSON writes infinity as 1e9, and NaN as null.
func (m Millis) MarshalJSON() ([]byte, error) {
	if math.IsNaN(float64(m)) {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, min(float64(m), 1e9), 'f', 2, 64), nil
}

// UnmarshalJSON undoes MarshalJSON.
func (m *Millis) UnmarshalJSON(text []byte) error {
	value, err := strconv.ParseFloat(string(text), 64)
	if string(text) == "null" {
		value, err = math.NaN(), nil
	} else if value >= 1e9 {
		value = math.Inf(1)
	}
	*m = Millis(value)
	return err
}

func (m Millis) String() string {
	if math.IsNaN(float64(m)) {
		return "-"
	}
	return strconv.FormatFloat(float64(m), 'f', 1, 64)
}
