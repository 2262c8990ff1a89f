package oracle

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestNoOldEndCutsTheNextEpisode(t *testing.T) { playSeeds(t, drawCrossing, *from, (*seeds+5)/6) }

func TestNoNotificationsCrossAfterPutsHaveFailed(t *testing.T) {
	for _, seed := range []uint64{207, 361, 691} {
		playSeeds(t, drawCrossing, seed, 1)
	}
}

// drawCrossing returns a world in which rivals send alerts that keep ending and firing again, and one of them reads slowly.
func drawCrossing(seed uint64) world {
	d := dice{rand.New(rand.NewPCG(seed, 4))}
	w := world{seed: seed, nodes: 2, lasts: playTime + settleTime, file: file{groupOf("a", pick[time.Duration](d, 5, 10), 0, isHot)}}
	for _, oven := range []string{"1", "2", "3"} {
		for at := d.upTo(30*second) + second/2; at < playTime-40*second; at += 5*second + d.upTo(pick(d, 20*second, 80*second)) {
			w.rows = append(w.rows, row{at: at, oven: oven, kind: hot})
			at += 5*second + d.upTo(30*second)
			w.rows = append(w.rows, row{at: at, oven: oven, kind: gone})
		}
	}
	down := d.upTo(playTime/2) + second/3
	w.faults = []fault{
		{kind: rival, from: second / 3, until: playTime, node: everyNode},
		{kind: slowGets, from: 10 * second, until: d.upTo(playTime) + 10*second},
		{kind: pick(d, dead, noReads, noPuts), from: down, until: down + d.upTo(60*second), node: everyNode},
	}
	return w
}
