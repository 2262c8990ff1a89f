package rules

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/rulefmt"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/rules/rulefile"
)

// Each evaluation is made with the text that was in force at its time, however late. So a shelf
// keeps the texts that its groups have had, for keepDeletedFor, and within these limits. The oldest go first.
const (
	maxPastBytes = 8 << 20
	maxPastTexts = 32 // of one group
)

// pastText is a group as it was until an edit.
type pastText struct {
	file, name string
	until      int64
	data       []byte
	// group is nil if the node has no room for it, and kept is the memory that it takes.
	group *Group
	kept  int64
}

func (t pastText) key() [2]string { return [2]string{t.file, t.name} }

func (t pastText) bytes() int64 {
	return int64(len(t.file)+len(t.name)+len(t.data)) + rulefile.EntryBytes
}

func (t pastText) write(w *wire.Writer) {
	w.Text(t.file)
	w.Text(t.name)
	w.Int(t.until)
	w.Bytes(t.data)
}

func readPastText(r *wire.Reader) pastText {
	return pastText{file: r.Text(), name: r.Text(), until: r.Int(), data: r.Bytes()}
}

func pastTextOf(g *Group, until int64) pastText {
	w := new(wire.Writer)
	w.Bool(g.deleted)
	g.storedAge().write(w)
	return pastText{file: g.File, name: g.Name, until: until, data: append(w.B, g.text()...)}
}

// text returns all that a file says of a group, in one spelling.
func (g *Group) text() []byte {
	w := new(wire.Writer)
	w.Uint(uint64(g.Interval))
	w.Uint(uint64(g.QueryOffset))
	w.Int(int64(g.Limit))
	wire.WriteList(w, g.Rules, func(r *Rule, w *wire.Writer) {
		w.Bool(r.Alerting)
		w.Text(r.Name)
		w.Text(r.Expr)
		w.Uint(uint64(r.For))
		w.Uint(uint64(r.KeepFiringFor))
		writeMap(w, r.Labels)
		writeMap(w, r.Annotations)
	})
	if g.aligned {
		w.Bool(true)
	}
	return w.B
}

func readText(r *wire.Reader, name string) rulefmt.RuleGroup {
	g := rulefmt.RuleGroup{Name: name, Interval: model.Duration(r.Uint()), QueryOffset: new(model.Duration(r.Uint())), Limit: int(r.Int())}
	g.Rules = wire.ReadList(r, func(r *wire.Reader) (rule rulefmt.Rule) {
		if r.Bool() {
			rule.Alert = r.Text()
		} else {
			rule.Record = r.Text()
		}
		rule.Expr = r.Text()
		rule.For = model.Duration(r.Uint())
		rule.KeepFiringFor = model.Duration(r.Uint())
		rule.Labels = readMap(r)
		rule.Annotations = readMap(r)
		return rule
	})
	return g
}

func writeMap(w *wire.Writer, m map[string]string) {
	wire.WriteList(w, slices.Sorted(maps.Keys(m)), func(name string, w *wire.Writer) {
		w.Text(name)
		w.Text(m[name])
	})
}

func readMap(r *wire.Reader) map[string]string {
	m := map[string]string{}
	for range r.Count() {
		name := r.Text()
		m[name] = r.Text()
	}
	return m
}

// parsed returns t with its group, unless that would take more than some room.
func (t pastText) parsed(tenant string, room int64) pastText {
	grown := rulefile.Growth{Room: room}
	if grown.Keep(2*t.bytes()) != nil {
		return t
	}
	r := wire.NewReader(t.data)
	deleted, stored, text := r.Bool(), readAge(r), readText(r, t.name)
	aligned := len(r.B) > 0 && r.Bool()
	if r.Done() != nil {
		return t
	}
	g, err := newGroup(tenant, t.file, text, &grown)
	if err != nil {
		return t
	}
	g.setAge(stored)
	g.deleted, g.aligned = deleted, aligned
	g.until = t.until
	t.group = g
	t.kept = grown.Kept
	return t
}

// parsePast parses as many of a shelf's past texts as fit in some room, the newest first, unless an earlier shelf has.
// It returns the room that is left.
func (s *Shelf) parsePast(tenant string, earlier *Shelf, room int64) (left int64) {
	known := map[[2]string][]pastText{}
	for _, t := range earlier.past {
		known[t.key()] = append(known[t.key()], t)
	}
	for i, t := range slices.Backward(s.past) {
		room -= t.bytes()
		t = t.among(known[t.key()])
		if t.group == nil || t.kept > room {
			t.group = nil
			t.kept = 0
			t = t.parsed(tenant, room)
		}
		s.past[i] = t
		room -= t.kept
	}
	return room
}

// among returns the same text from some that are known, or else t with data of its own.
func (t pastText) among(known []pastText) pastText {
	for _, k := range known {
		if k.until == t.until && bytes.Equal(k.data, t.data) {
			return k
		}
	}
	t.data = bytes.Clone(t.data)
	return t
}

// pastSince returns the past texts of an earlier shelf, and those of its groups that s has changed.
func (s *Shelf) pastSince(earlier *Shelf, now int64) []pastText {
	present := map[groupKey]*Group{}
	for _, g := range slices.Concat(s.deleted, s.Groups()) {
		present[g.key] = g
	}
	past := slices.Clone(earlier.past)
	for _, old := range slices.Concat(earlier.deleted, earlier.Groups()) {
		g := present[old.key]
		if g != nil && g != old && old.Name != "" && !g.sameText(old) {
			past = append(past, pastTextOf(old, g.edited))
		}
	}
	return newestTexts(past, now-keepDeletedFor.Milliseconds())
}

func (g *Group) sameText(o *Group) bool {
	return g.deleted == o.deleted && bytes.Equal(g.text(), o.text())
}

// newestTexts returns those that were in force after some time, within the limits.
func newestTexts(past []pastText, since int64) (kept []pastText) {
	counts := map[[2]string]int{}
	room := int64(maxPastBytes)
	for _, t := range slices.Backward(past) {
		counts[t.key()]++
		if t.until > since && t.bytes() <= room && counts[t.key()] <= maxPastTexts {
			kept = append(kept, t)
			room -= t.bytes()
		}
	}
	slices.Reverse(kept)
	return kept
}

// givePast gives each of a Ruler's own groups the texts that lead up to its present one without a gap.
func (s *Shelf) givePast(groups []*Group) {
	texts := map[groupKey][]*Group{}
	for _, t := range s.past {
		if t.group != nil {
			texts[t.group.key] = append(texts[t.group.key], t.group)
		}
	}
	for _, g := range groups {
		past, edited := texts[g.key], g.edited
		first := len(past)
		for first > 0 && past[first-1].until == edited {
			first--
			edited = past[first].edited
		}
		g.past = withSkipped(past[first:], g)
		g.addOwnSeams()
		g.findNewcomers()
	}
}

// rulesSince returns the rules of all the texts since some time.
func (g *Group) rulesSince(t int64) (rules []*Rule) {
	for _, text := range g.textsSince(t) {
		rules = append(rules, text.Rules...)
	}
	return rules
}

// rule returns the text's rule with a key, or nil.
func (g *Group) rule(key string) *Rule { return g.byKey[key] }

// hasRuleSince reports whether any text since some time has a rule with a key.
func (g *Group) hasRuleSince(key string, t int64) bool {
	return slices.ContainsFunc(g.textsSince(t), func(text *Group) bool { return text.rule(key) != nil })
}

// place returns that of the pass's text among its group's.
func (p *pass) place() (i int) {
	for i < len(p.latest.past) && p.latest.past[i] != p.group {
		i++
	}
	return i
}

// hasRuleAhead reports whether the pass's text or a later one has a rule with a key.
func (p *pass) hasRuleAhead(key string) bool {
	return slices.ContainsFunc(p.latest.textsSince(0)[p.place():], func(text *Group) bool { return text.rule(key) != nil })
}

// useText makes the pass go by one of its group's texts.
func (p *pass) useText(text *Group) {
	if p.group != text {
		p.group = text
		clear(p.ahead)
	}
}

const (
	// An earlier text whose query keeps failing is given up after replacedTimeout
	// if the rule that replaced it works, and after removedTimeout in any case.
	replacedTimeout = 5 * time.Minute
	removedTimeout  = time.Hour
)

var errTextGivenUp = refusal.OverLimit.Errorf("evaluations from before its last edit are left out, because their query keeps failing")

// isHopeless reports whether the present should no longer wait for a rule of an earlier text, which has failed for so long.
func (p *pass) isHopeless(ctx context.Context, r *Rule, at int64, failing time.Duration) bool {
	if p.group == p.latest || r.removed || failing <= replacedTimeout {
		return false
	}
	if present := p.latest.rule(r.key); present != nil && present.Expr == r.Expr {
		return false
	}
	if failing <= removedTimeout {
		i := slices.IndexFunc(p.latest.Rules, func(present *Rule) bool { return present.Name == r.Name })
		if i < 0 || !p.works(ctx, p.latest.Rules[i], p.until) {
			return false
		}
	}
	return !p.works(ctx, r, at) // the fault may just have passed
}

// withoutPast returns the group as if its earlier texts were not kept.
func (g *Group) withoutPast() *Group {
	c := *g
	c.past, c.seams, c.newcomers = nil, nil, nil
	return &c
}

// rulesAt makes the pass go by a text, and returns its rules for some time. Before them come
// those that the state has and the text has not, each as a rule that only ends its alerts and series.
func (p *pass) rulesAt(text *Group, at int64) (rules []*Rule) {
	p.useText(text)
	for _, key := range append(slices.Collect(maps.Keys(p.state.Rules)), p.passedThrough(at)...) {
		if p.group.rule(key) == nil {
			rules = append(rules, &Rule{key: key, removed: true})
		}
	}
	return append(rules, p.group.Rules...)
}

// end is the evaluation of a rule that has been removed.
func (p *pass) end(r *Rule, result *Result, at int64) {
	if result.Owed != 0 && !p.latest.hasRuleSince(r.key, 0) { // its text is not kept
		p.writeOff("", p.lossFrom(at, p.state.At, reasonTextGone, errTextGone))
	}
	_, removed := p.pausedEnd(r.key, at)
	removed = cmp.Or(removed, at+p.group.offset())
	at = p.endRow(r.key, result, at)
	_, resolved := p.advance(r, result, nil, at)
	for i := range resolved {
		resolved[i].Removed = true
		resolved[i].endAt(removed)
	}
	p.keepEnds(resolved, at)
	_ = p.showAlerts(result.Alerts, nil, at) // they could be written before
	_ = p.write(nil, result.series, at)
	*result = Result{Owed: result.Owed, Divided: result.Divided}
	clear(p.ahead) // they may hold those series
}

// endRow returns the row time of a removed rule's staleness markers, which is after all samples that any group has written for it.
// A node that had not heard of the removal ends the rule late. The markers then come just before the next row that a successor may write.
func (p *pass) endRow(key string, result *Result, at int64) int64 {
	g := p.latest
	if reached, _ := p.pausedEnd(key, at); reached != 0 {
		at = reached + 1
	} else if result.Last > g.keptAfter() && g.textAt(result.Last).rule(key) == nil {
		at--
	}
	for _, to := range g.successors {
		if r := g.lastRule(key); r != nil && r.identity() == to.rule.identity() && !g.hasRuleSince(key, g.dueBy(to.arrived)+1) {
			begins := to.group.next(max(result.Last, to.group.dueBy(to.arrived), to.group.writtenElsewhere(to.rule.key, to.text)))
			at = min(at, begins-1)
		}
	}
	for _, a := range result.Alerts {
		at = max(at, a.Reached+1)
	}
	return max(at, result.Last+1, p.writtenElsewhere(key)+1)
}

// writtenElsewhere is the group's, or how far a node that had not heard of a move really took the rule.
func (p *pass) writtenElsewhere(key string) int64 {
	return max(p.latest.writtenElsewhere(key, p.group), p.takenUntil(key))
}

// takenUntil returns the row time as of which a rule has taken over from other groups, or 0.
func (p *pass) takenUntil(key string) (row int64) {
	for _, from := range p.latest.movedIn[key] {
		taken, _ := p.estateOf(from.move(), true)
		row = max(row, taken.at)
	}
	return row
}

// pausedEnd returns, of a rule that is gone by some time, the row time that its group had reached and when it was removed. Both are 0 unless the group was paused then.
func (g *Group) pausedEnd(key string, at int64) (reached, removed int64) {
	return g.pausedEndBy(key, g.placeOf(at))
}

// pausedEndBy is pausedEnd for the text in some place.
func (g *Group) pausedEndBy(key string, place int) (reached, removed int64) {
	var furthest, offset int64 // the longest since it was removed
	texts, last := g.textsSince(0), 0
	for i, text := range g.past[:place] {
		furthest = max(furthest, text.lastRow())
		offset = max(offset, text.offset())
		if text.rule(key) != nil {
			reached, removed, offset = furthest, text.until, 0
			last = i
		}
	}
	if reached <= removed-max(offset, texts[place].offset()) || removed != 0 && texts[place].relabels(texts[last], key) && texts[last+1].relabels(texts[last], key) {
		return 0, 0
	}
	return reached, removed
}

// relabels reports whether a text has a new recording rule for the metric of an earlier text's. The old series must last until that begins.
func (g *Group) relabels(earlier *Group, key string) bool {
	old := earlier.rule(key)
	return !old.Alerting && slices.ContainsFunc(g.Rules, func(r *Rule) bool { return r.Name == old.Name && earlier.rule(r.key) == nil })
}

func (p *pass) pausedEnd(key string, at int64) (reached, removed int64) {
	return p.latest.pausedEndBy(key, min(p.place(), p.latest.placeOf(at)))
}

// absence finds a rule that was removed from a paused group after some time, and was back by some row time. It has ended
// in between, whether a node saw that or not. absence returns the place of the last text that lacked it, or -1.
func (g *Group) absence(key string, since, at int64) int {
	texts := g.textsSince(0)
	var last *Rule
	for i, text := range texts[:g.placeOf(at)] {
		last = cmp.Or(text.rule(key), last)
		if text.rule(key) != nil || texts[i+1].rule(key) == nil || g.movedOut[last] || since == 0 {
			continue
		}
		if _, removed := g.pausedEndBy(key, i); removed > since {
			return i
		}
	}
	return -1
}

// endAbsent calls end, with the text of a rule's absence, if it has had one since it gave a result.
func (p *pass) endAbsent(key string, result *Result, at int64, end func()) {
	if i := p.latest.absence(key, result.Text, at); i >= 0 {
		defer p.useText(p.group)
		p.useText(p.latest.past[i])
		end()
	}
}

// endAbsences is endAbsent for those of some rules whose Owed is as given. It comes before any of
// them is evaluated for the row time, since a rule may read the series of one that stands after it.
func (p *pass) endAbsences(rules []*Rule, at, owed int64) {
	if len(p.latest.past) == 0 {
		return
	}
	for _, r := range rules {
		if result := p.state.Rules[r.key]; result.Owed == owed {
			p.endAbsent(r.key, &result, at, func() {
				p.end(&Rule{key: r.key, removed: true}, &result, at)
				p.state.Rules[r.key] = result
			})
		}
	}
}

// endWhilePaused ends the rules that were removed from a paused group, since their series would stay in sight until it went on.
func (p *pass) endWhilePaused(ctx context.Context) error {
	next := p.latest.next(p.state.At)
	for _, key := range p.latest.endedInPause(p.state, p.until) {
		p.useText(p.latest.textAt(next))
		if err := p.turn(ctx, &Rule{key: key, removed: true}, next); err != nil {
			return err
		}
	}
	return nil
}

// endedInPause returns the keys of the rules that endWhilePaused would end, when evaluations are due up to some time.
func (g *Group) endedInPause(s *state, due int64) (keys []string) {
	next := g.next(s.At)
	for key, result := range s.Rules {
		if next <= due || result.Owed != 0 {
			continue
		}
		reached, _ := g.pausedEnd(key, next)
		if reached != 0 && g.textAt(next).rule(key) == nil || g.absence(key, result.Text, next) >= 0 {
			keys = append(keys, key)
		}
	}
	return keys
}
