package oracle

import (
	"compress/gzip"
	"context"
	"encoding/gob"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/lab/known"
)

var (
	// To save stores, copy this package into a checkout of the older build, and run TestAnUpgrade there with -save.
	save         = flag.Bool("save", false, "save the stores that the test of upgrades begins with")
	stores       = flag.String("stores", "testdata/b2bf69e", "the folder of those stores")
	upgradeSeeds = flag.Uint64("upgrade-seeds", 0, "also upgrade the worlds of so many seeds")
)

// effect is a commit or a request to Alertmanager.
type effect struct {
	At     time.Duration
	Writes []signal.Write
	Sent   []notification
}

func (r *run) noteEffect(e effect) {
	if !*save {
		return
	}
	e.At, e.Writes = r.now(), slices.Clone(e.Writes)
	for i := range e.Writes {
		e.Writes[i].Sent = nil // it is not stored
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.effects = append(r.effects, e)
}

// savedStore is all that an older build has done in a world, until its nodes were killed.
type savedStore struct {
	Objects map[string][]byte
	Effects []effect
}

// upgrade is a world whose nodes are killed at some time, and followed by those of this build.
type upgrade struct {
	name string
	world
	at, gap time.Duration
}

// busyWorld has, at 150 s, alerts that are pending, firing, kept firing, just resolved and long resolved, and series that end just after.
func busyWorld() world {
	w := newWorld(
		rule{name: "Before", alerts: true, form: both, x: input{reading: heat}, y: input{latest, "warm"}},
		rule{name: "warm", form: above, x: input{reading: heat}},
		rule{name: "Slow", alerts: true, form: above, x: input{latest, "warm"}, wait: 60 * second},
		rule{name: "Kept", alerts: true, form: above, x: input{reading: heat}, keep: 40 * second},
		rule{name: "Cold", alerts: true, form: absence, x: input{reading: heat}},
	)
	w.file = append(w.file, group{name: "h", interval: 15 * second, offset: 7 * second, rules: []rule{
		{name: "Oops", alerts: true, form: above, x: input{reading: lines}},
		{name: "Lasting", alerts: true, form: above, x: input{firing, "Slow"}, wait: 20 * second},
	}})
	w.rows = slices.Concat(cause("1", 20, 250), cause("2", 10, 40), cause("2", 120, 220), cause("3", 60, 135), cause("3", 151, 170))
	for _, at := range []time.Duration{30, 128, 149} {
		w.rows = append(w.rows, row{at: at*second + second/2, oven: "1", kind: line})
	}
	return w
}

func upgrades() (all []upgrade) {
	late, owing, unsent := busyWorld(), busyWorld(), busyWorld()
	late.lasts = 7 * time.Hour // all that looks back passes over the old build's episodes
	late.rows = append(late.rows, row{at: 80*second + second/2, oven: "2", kind: line, late: 200 * second})
	owing.faults = []fault{{kind: noLogs, from: 70 * second, until: 150 * second}}
	unsent.faults = []fault{{kind: unreachable, from: 5 * second, until: 150 * second}}
	all = []upgrade{
		{"busy", busyWorld(), 150 * second, 3 * second},
		{"long-gap", busyWorld(), 145 * second, 200 * second},
		{"late-row", late, 150 * second, 3 * second},
		{"owing", owing, 150 * second, 3 * second},
		{"unsent", unsent, 150 * second, 3 * second},
	}
	for seed := range *upgradeSeeds {
		w := draw(seed)
		u := upgrade{fmt.Sprint(seed), w, (time.Duration(seed*37%270) + 20) * second, time.Duration(1+seed*7%40) * second}
		u.edits = slices.DeleteFunc(u.edits, func(e edit) bool { return e.at < u.at+u.gap })
		u.faults = slices.DeleteFunc(u.faults, func(f fault) bool { return f.from < u.at+u.gap })
		u.rows = slices.DeleteFunc(u.rows, func(r row) bool { return r.late > 0 && r.at+r.late < u.at })
		all = append(all, u)
	}
	return all
}

// No alert is lost or pages twice, no for begins anew, and no series has a gap or outlives its cause.
func TestAnUpgradeChangesNothingForAlertsThatFireOrArePending(t *testing.T) {
	for _, u := range upgrades() {
		t.Run(u.name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(*stores, u.name+".gob.gz")
			if *save {
				u.save(t, path)
				return
			}
			w := u.world
			w.begins = u.at + u.gap
			w.faults = append(w.faults, fault{kind: dead, from: u.at, until: w.begins, node: everyNode})
			report(t, judgeBy(t, play(t, w.calm()), w, readStore(t, path).restore))
		})
	}
}

// afterAnEarlierEdit plays this build on a store in which 872a33df has split one rule, and relabelled another as it moved
// to a shorter offset. It was stopped at some second, and the cause of their alerts lasts until another.
// It returns nil if it has only saved that store.
func afterAnEarlierEdit(t *testing.T, name string, stopped, causeEnds time.Duration) *run {
	path := filepath.Join("testdata/872a33df", name+".gob.gz")
	heatOf := func(name, ovens, tag string) rule {
		return rule{name: name, alerts: true, form: above, x: input{someHeat, ovens}, tag: tag}
	}
	first := file{groupOf("g", 10, 0, heatOf("Split", "12", "")), groupOf("k", 10, 40, heatOf("Moved", "12", "old"))}
	w := edited(slices.Concat(cause("1", 5, causeEnds), cause("2", 5, causeEnds)), first,
		editAt(70, groupOf("g", 10, 0, heatOf("Split", "1", "")), groupOf("h", 10, 0, heatOf("Split", "2", "")), groupOf("l", 10, 0, heatOf("Moved", "12", "new"))))
	if *save {
		upgrade{world: w, at: stopped * second}.save(t, path)
		return nil
	}
	saved := readStore(t, path)
	w.begins, w.lasts = (stopped+3)*second, lateTime
	return play(t, w, savedStore{Effects: saved.Effects}.restore, func(r *run) {
		r.until((stopped + 1) * second) // an edit is no later than its shelf
		savedStore{Objects: saved.Objects}.restore(r)
	})
}

func keepsTheAlertsOfAnEarlierEdit(t *testing.T, name string, stopped, causeEnds time.Duration) {
	r := afterAnEarlierEdit(t, name, stopped, causeEnds)
	if r == nil {
		return
	}
	for _, name := range []string{"{alertname=Split,oven=1}", "{alertname=Split,oven=2}", "{alertname=Moved,oven=1,tag=new}", "{alertname=Moved,oven=2,tag=new}"} {
		pages := r.pagesOf(name)
		lastsThrough := func(p page) bool {
			return p.from < stopped*second && p.until >= causeEnds*second && p.until < (causeEnds+20)*second
		}
		assert.True(t, slices.ContainsFunc(pages, lastsThrough), "%s has %v", name, pages)
	}
}

func TestAnUpgradeKeepsTheAlertsOfAnEarlierEdit(t *testing.T) {
	t.Parallel()
	keepsTheAlertsOfAnEarlierEdit(t, "firing-long", 460, 600)
}

// 872a33df has ended an alert in one group and begun it in the other, and that end is still being repeated.
func TestBugAnUpgradeKeepsTheAlertsOfAnEditJustBefore(t *testing.T) {
	t.Parallel()
	if !known.Bug(t, "pages-2", `\{alertname=Split,oven=2\} has`) {
		keepsTheAlertsOfAnEarlierEdit(t, "firing", 130, 250)
	}
}

// The cause has ended since. This build goes over the edit again, so each alert may page once more. That page must be brief, and no other alert may come.
func TestAnUpgradePagesAtMostOnceMoreForAnEarlierEdit(t *testing.T) {
	t.Parallel()
	r := afterAnEarlierEdit(t, "edits", 130, 90)
	if r == nil {
		return
	}
	const upgradedAt = 133 * second
	require.Len(t, r.alerts, 6)
	for name, a := range r.alerts {
		require.Less(t, a.pages[0].from, upgradedAt, "%s has %v", name, a.pages)
		last := len(a.pages) - 1
		assert.Less(t, a.pages[max(last-1, 0)].from, upgradedAt, "%s has %v", name, a.pages)
		assert.Less(t, a.pages[last].until, upgradedAt+time.Minute, "%s has %v", name, a.pages)
	}
}

func (u upgrade) save(t *testing.T, path string) {
	w := u.world
	w.lasts, w.edits = u.at+second, slices.DeleteFunc(slices.Clone(w.edits), func(e edit) bool { return e.at > u.at })
	w.faults = append(slices.DeleteFunc(w.faults, func(f fault) bool { return f.from > u.at }), fault{kind: dead, from: u.at, until: u.at + time.Minute, node: everyNode})
	saved := savedStore{Objects: map[string][]byte{}}
	play(t, w, func(r *run) {
		r.until(u.at + second/2)
		for _, key := range r.keys("") {
			object, err := r.bucket.Get(context.Background(), key, bucket.GetOptions{})
			r.must(err)
			saved.Objects[key] = object.Data
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		saved.Effects = slices.Clone(r.effects)
	})
	f, err := os.Create(path)
	require.NoError(t, err)
	packed := gzip.NewWriter(f)
	require.NoError(t, gob.NewEncoder(packed).Encode(saved))
	require.NoError(t, packed.Close())
	require.NoError(t, f.Close())
}

func readStore(t *testing.T, path string) (saved savedStore) {
	f, err := os.Open(path)
	require.NoError(t, err)
	defer func() { require.NoError(t, f.Close()) }()
	packed, err := gzip.NewReader(f)
	require.NoError(t, err)
	require.NoError(t, gob.NewDecoder(packed).Decode(&saved))
	require.NotEmpty(t, saved.Effects)
	return saved
}

// restore does again what the older build did, each thing at its time.
func (s savedStore) restore(r *run) {
	for key, data := range s.Objects {
		_, err := r.bucket.Put(context.Background(), key, data, bucket.Condition{})
		r.must(err)
	}
	for _, e := range s.Effects {
		r.until(e.At)
		r.notePut() // it had no records
		r.publish(e.Writes, r.decode(e.Writes))
		for _, n := range e.Sent {
			r.hear(n, nil)
		}
	}
}

func (r *run) keys(prefix string) (keys []string) {
	page, err := r.bucket.List(context.Background(), prefix, "")
	r.must(err)
	for _, entry := range page.Entries {
		keys = append(keys, entry.Key)
	}
	return keys
}
