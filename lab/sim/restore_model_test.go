package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/internal/inspect"
	"pail/internal/node"
	"pail/internal/store/bucket"
	"pail/lab/faults"
)

var restoreSeeds = flag.Uint64("restores", 8, "how many histories of copies and restores to try")

// ledger says which lines a store must have once, and which it may. It must have no others.
type ledger struct {
	lines   map[string]bool // true for those that it must have
	deleted []string        // words
}

func (l ledger) clone() ledger { return ledger{maps.Clone(l.lines), slices.Clone(l.deleted)} }

func (l ledger) note(line string, must bool) {
	if word, _, _ := strings.Cut(line, " "); !slices.Contains(l.deleted, word) {
		l.lines[line] = must
	}
}

// operator does at random what operators do to a store, and keeps its ledger.
type operator struct {
	*stage
	ledger
	chance  *rand.Rand
	client  *bucket.Client
	hosts   [2]*Host
	written []string
}

func TestRestoresAndRepairsLoseOnlyWhatTheySay(t *testing.T) {
	for seed := range *restoreSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				s.ExpectDamage()
				o := &operator{stage: s, ledger: ledger{lines: map[string]bool{}}, chance: rand.New(rand.NewPCG(seed, 1))}
				o.client = bucket.NewClient(faults.Wrap(s.Store, s.Model), bucket.ClientOptions{})
				defer o.client.Close()
				o.restart(0)
				o.restart(1)
				for range 2 {
					o.doSome(o.push, o.push, o.wait, o.restartOne, o.deleteWord, o.deleteAllAndLift)
					then, before := o.clone(), len(o.written)
					backup, atOnce := o.copyBucket()
					o.doSome(o.push, o.wait, o.restartOne, o.deleteWord, o.deleteAllAndLift)
					if o.chance.IntN(3) == 0 {
						o.blunder()
					}
					plan := o.restore(backup)
					o.ledger = then
					for _, line := range o.written[before:] { // a node or the copy may have kept it
						o.note(line, false)
					}
					o.check(!atOnce && !strings.Contains(plan, "No loss") && !strings.Contains(plan, "No damage"))
					o.push()
					time.Sleep(time.Minute)
					o.check(false)
					require.NoError(t, s.Fsck())
				}
			})
		})
	}
}

func (o *operator) doSome(deeds ...func()) {
	for range 1 + o.chance.IntN(5) {
		deeds[o.chance.IntN(len(deeds))]()
	}
}

func (o *operator) anyHost() *Host { return o.hosts[o.chance.IntN(len(o.hosts))] }

func (o *operator) wait() { time.Sleep(time.Duration(o.chance.IntN(70)) * time.Second) }

func (o *operator) restartOne() { o.restart(o.chance.IntN(len(o.hosts))) }

func (o *operator) restart(i int) {
	o.t.Log("start node", i)
	if o.hosts[i] != nil {
		o.hosts[i].Kill()
	}
	usual := both
	usual.Sweep = compact.DefaultSweepTimes
	usual.CompactInterval = 10 * time.Second
	h := o.start(usual)
	o.hosts[i] = h
	go func() { // as its process would exit
		for h.Node().Ousted() == nil && round.Sleep(h.life, 100*time.Millisecond) {
		}
		h.die()
	}()
}

func (o *operator) push() {
	for range 1 + o.chance.IntN(4) {
		word := fmt.Sprint("w", o.chance.IntN(8))
		line := fmt.Sprint(word, " ", len(o.written))
		o.written = append(o.written, line)
		o.t.Log("push", line)
		require.True(o.t, bucketPush(o.stage, o.anyHost(), line))
		o.note(line, true)
	}
}

func (o *operator) deleteWord() {
	word := fmt.Sprint("w", o.chance.IntN(8))
	o.t.Log("delete", word)
	o.must(o.anyHost(), "default", http.MethodPost, deletionsPath, "signal=logs", fmt.Sprintf(`match[]={service_name="shop"} |= %q`, word), "end=4e9")
	o.deleted = append(o.deleted, word)
	maps.DeleteFunc(o.lines, func(line string, _ bool) bool { return strings.HasPrefix(line, word) })
}

func (o *operator) deleteAllAndLift() {
	o.t.Log("delete all, and lift that")
	var made struct{ ID uint64 }
	require.NoError(o.t, json.Unmarshal(o.must(o.anyHost(), "default", http.MethodPost, deletionsPath, "signal=whole-tenant"), &made))
	clear(o.lines)
	time.Sleep(time.Minute)
	var storedBy int64
	o.until("the deletion is lifted", func() bool {
		time.Sleep(3 * time.Second)
		return o.lift(o.anyHost(), made.ID, &storedBy)
	})
}

// blunder sets too short a retention, and may put it right.
func (o *operator) blunder() {
	for _, keep := range []time.Duration{time.Second, 0}[:1+o.chance.IntN(2)] {
		o.t.Log("keep for", keep)
		_, err := inspect.SetRetention(o.life, o.client, "default", keep, o.chance.Uint64)
		require.NoError(o.t, err)
		o.wait()
	}
}

// copyBucket copies at one instant, or else folder by folder in any order while the store goes on.
func (o *operator) copyBucket() (copied objects, atOnce bool) {
	if o.chance.IntN(2) == 0 {
		o.t.Log("take a snapshot")
		return o.backUp(""), true
	}
	copied = objects{}
	prefixes := []string{"blocks/", "catalog/", "commits/", "deletions", "lanes", "retention", "segments/", "store", "witness"}
	for _, i := range o.chance.Perm(len(prefixes)) {
		o.t.Log("copy", prefixes[i])
		maps.Copy(copied, o.backUp(prefixes[i]))
		if o.chance.IntN(3) == 0 {
			o.doSome(o.push, o.wait, o.restartOne)
		}
	}
	return copied, false
}

// restore puts a copy back under nodes that run, are stopped or are frozen, and returns the plan of its repair.
func (o *operator) restore(backup objects) (plan string) {
	var stopped []int
	var frozen []func()
	for i, h := range o.hosts {
		switch o.chance.IntN(4) {
		case 0:
			h.Kill()
			stopped = append(stopped, i)
		case 1:
			frozen = append(frozen, h.Pause().Lift)
		}
	}
	o.t.Log("restore, with nodes", stopped, "stopped and", len(frozen), "frozen")
	noDeletions := o.Obstruct(Refuse, requests(nil, "delete", "")) // one that is on its way would land after the restore: see BUC-4
	time.Sleep(time.Second)
	o.reset(backup)
	time.AfterFunc(10*time.Second, noDeletions.Lift)
	plan = o.repairPatiently()
	for _, i := range stopped {
		o.restart(i)
	}
	for _, wake := range frozen {
		o.wait()
		wake()
		time.Sleep(time.Minute)
		o.repairPatiently()
	}
	time.Sleep(30 * time.Second)
	for i, h := range o.hosts {
		if h.Node().Ousted() != nil {
			o.restart(i)
		}
	}
	time.Sleep(30 * time.Second)
	return plan
}

func (o *operator) repairPatiently() string {
	plan, err := inspect.Repair(o.life, o.client, inspect.RepairOptions{Apply: true, Signals: node.Signals, Random: o.chance.Uint64, Patience: inspect.DefaultPatience})
	var text strings.Builder
	require.NoError(o.t, plan.WriteText(&text))
	o.t.Log(&text)
	require.NoError(o.t, err)
	require.Empty(o.t, plan.Unmendable)
	return text.String()
}

// check holds each node against the ledger. From then on the store must have just what they show.
func (o *operator) check(mayLack bool) {
	for _, h := range o.hosts {
		lines, exchange := bucketLines(o.stage, h)
		require.True(o.t, exchange.OK(), "a read gets %d %s", exchange.Status, exchange.Text)
		shown := map[string]bool{}
		for _, line := range lines {
			require.Contains(o.t, o.lines, line, "a line has come back")
			require.False(o.t, shown[line], "a line shows twice: %s", line)
			shown[line] = true
		}
		for line, must := range o.lines {
			require.True(o.t, shown[line] || !must || mayLack, "a line is lost: %s", line)
		}
		o.lines, mayLack = shown, false
	}
}
