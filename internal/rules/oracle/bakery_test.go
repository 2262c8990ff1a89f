package oracle

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// A bakery is a world for the reference. Each oven has one cause of each kind, so that every page tells which it is for.
const (
	allOvens = "abcdefgh"
	// steady is never hot, and is scraped for as long as the world lasts.
	steady = "z"
	scrape = 5 * second

	someHeat  reading = `heat{oven=~"[%s]"}`
	someMeans reading = `avg by (oven) (heat{oven=~"[%sz]"}) * on (oven) count by (oven) (heat) %% 2`
	someLines reading = `sum by (oven) (count_over_time({service_name="shop", oven=~"[%s]"} |= "oops" [30s]))`
	someWarm  reading = `max by (oven) (warm{oven=~"[%s]"})`
	silence   reading = `absent_over_time(heat{oven="%s"}[30s])`

	window = 30 * second
)

// recorder is never edited, and has no offset, so that any group may read it.
var recorder = groupOf("recorder", 5, 0, rule{name: "warm", form: double, x: input{reading: heat}})

func drawBakery(seed uint64) world {
	d := dice{rand.New(rand.NewPCG(seed, 6))}
	w := world{seed: seed, nodes: 1 + d.IntN(2), lasts: playTime + lateTime}
	f := file{d.emptyGroup(), d.emptyGroup(), d.emptyGroup()}
	for i := range 2 + d.IntN(3) {
		r := rule{name: fmt.Sprint("A", i), alerts: true, form: above, wait: pick(d, 0, 0, 20*second, 60*second), keep: pick(d, 0, 0, 0, 15*second)}
		if r.x = (input{pick(d, someHeat, someHeat, someMeans, someLines, someLines, someWarm, silence), allOvens}); r.x.reading == silence {
			r.x.rule = steady
		}
		d.insert(&f[d.IntN(2)], r)
	}
	w.file = append(f.clone(), recorder)
	for at := d.upTo(100*second) + second/10; at < playTime; {
		what, steps := d.reorganise(f.clone())
		for _, f = range steps {
			w.edits = append(w.edits, edit{at, what, append(f.clone(), recorder)})
			at += second + d.upTo(pick(d, 4*second, 30*second))
		}
		at += d.upTo(pick(d, second, 120*second, 200*second))
	}
	late := d.oneIn(2)
	for _, oven := range strings.Split(allOvens, "") {
		w.rows = append(w.rows, d.bake(oven, late && d.oneIn(2))...)
	}
	w.rows = append(w.rows, steadyRows(span{-forever, w.lasts})...)
	for range pick(d, 0, 0, 1, 2) {
		at := 20*second + d.upTo(playTime) + second/7
		from := d.upTo(at - 2*scrape)
		w.deletions = append(w.deletions, deletion{at, pick(d, steady, steady, "y"), span{from, min(from+d.upTo(200*second), at-2*scrape)}})
	}
	if d.oneIn(3) {
		d.outage(&w)
	}
	return w
}

func steadyRows(during span) (rows []row) {
	for at := -200*second + second/2; at < during.until; at += scrape {
		if at >= during.from {
			rows = append(rows, row{at: at, oven: steady, kind: cool})
		}
	}
	return rows
}

// lasting returns a bakery that goes on until a later time.
func (w world) lasting(until time.Duration) world {
	w.rows, w.lasts = slices.Concat(w.rows, steadyRows(span{w.lasts, until})), until
	return w
}

func (d dice) emptyGroup() group {
	return group{name: fmt.Sprint("g", d.Uint32()), interval: pick(d, 5, 10, 10, 30, 30, 60, time.Duration(600)) * second, offset: d.offset()}
}

func (d dice) offset() time.Duration { return pick(d, 0, 0, 0, 7*second, 40*second, 120*second) }

func (d dice) insert(g *group, r rule) { g.rules = slices.Insert(g.rules, d.IntN(len(g.rules)+1), r) }

// reorganise returns the files that one change loads in turn.
func (d dice) reorganise(f file) (what string, steps []file) {
	g, to := &f[d.IntN(len(f))], &f[d.IntN(len(f))]
	if len(g.rules) == 0 {
		return "", nil
	}
	k := d.IntN(len(g.rules))
	r := g.rules[k]
	switch what = pick(d, "split", "split", "join", "move", "move in two steps", "move and relabel", "relabel", "remove", "rename", "interval", "offset", "offset"); what {
	case "split":
		if half := len(r.x.rule) / 2; half > 0 {
			g.rules[k].x.rule, r.x.rule = r.x.rule[:half], r.x.rule[half:]
			d.insert(to, r)
		}
	case "join":
		if i := slices.IndexFunc(to.rules, func(o rule) bool { return o != r && o.name == r.name && o.tag == r.tag }); i >= 0 {
			to.rules[i].x.rule += r.x.rule
			g.rules = slices.Delete(g.rules, k, k+1)
		}
	case "move in two steps":
		if to != g {
			d.insert(to, r)
			steps = append(steps, f.clone())
			g.rules = slices.Delete(g.rules, k, k+1)
		}
	case "move and relabel":
		r.tag += "x"
		fallthrough
	case "move":
		g.rules = slices.Delete(g.rules, k, k+1)
		d.insert(to, r)
	case "relabel":
		g.rules[k].tag += "y"
	case "remove":
		g.rules = slices.Delete(g.rules, k, k+1)
	case "rename":
		g.name += "x"
	case "interval":
		g.interval = d.emptyGroup().interval
	case "offset":
		g.offset = d.offset()
	}
	return what, append(steps, f)
}

// bake returns an oven's rows. If a pair scrapes it, each server misses some of them.
func (d dice) bake(oven string, late bool) (rows []row) {
	from := d.upTo(playTime-50*second) + second/2
	until := from + pick[time.Duration](d, 2, 3, 7, 14, 20, 30, 60)*scrape
	replicas, missing := pick(d, []string{""}, []string{""}, []string{"0", "1"}), from+d.upTo(60*second)
	for at := from - 3*scrape; at <= until+3*scrape; at += scrape {
		r := row{at: at, oven: oven, kind: cool}
		if from <= at && at < until {
			r.kind = hot
		}
		for i, replica := range replicas {
			if down := missing + time.Duration(i)*time.Minute; replica == "" || at < down || at > down+20*second {
				r.replica = replica
				rows = append(rows, r)
			}
		}
	}
	for at := from; at < until-20*second || at == from; at += 20 * second {
		rows = append(rows, row{at: at, oven: oven, kind: line})
	}
	if late {
		holdUp(rows, span{-forever, from + d.upTo(pick(d, 40*second, 150*second, 500*second)) + second/4})
	}
	return rows
}

// holdUp has the rows that would come during some time come at its end.
func holdUp(rows []row, during span) {
	for i, r := range rows {
		if comes := r.at + r.late; during.from <= comes && comes < during.until {
			rows[i].late = during.until - r.at
		}
	}
}

// outage stops all nodes, or the bucket. Senders retry within the time that the manual gives them.
func (d dice) outage(w *world) {
	from, lasts := 30*second+d.upTo(playTime-100*second)+second/3, 20*second+d.upTo(100*second)
	for _, kind := range pick(d, []faultKind{dead}, []faultKind{noPuts, noGets, noCommits, noReads}) {
		w.faults = append(w.faults, fault{kind: kind, from: from, until: from + lasts, node: everyNode})
	}
	holdUp(w.rows, span{from, from + lasts + d.upTo(min(lasts, 50*second)-10*second)})
}
