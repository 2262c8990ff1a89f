package fleet

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// Figures of different versions can be compared only while this holds.
func TestTheStandardLoadStaysAsItIs(t *testing.T) {
	f, sum := New(Config{Scale: 0.001, Seed: 9, Start: testStart}), sha256.New()
	for i := range 1500 {
		w := Write{Signals[i%3], i % f.Hosts(), 7 * i}
		body, _ := f.Append(nil, w)
		sum.Write(body)
		draw, at := mix(uint64(i)), testStart.Add(time.Duration(i)*time.Second)
		for _, q := range []Query{f.Rule(draw, at), f.Panel(draw, at, false), f.Panel(draw, at, true), f.ReadBack(draw, w), f.Probe(draw, w), f.Audit(draw, i%9, at)[0]} {
			if q != nil {
				sum.Write([]byte(q.URL()))
			}
		}
	}
	assert.Equal(t, "6468a194251e3633", fmt.Sprintf("%x", sum.Sum(nil)[:8]))
}
