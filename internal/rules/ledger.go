package rules

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"pail/internal/base/wire"
	"pail/internal/metrics/query"
	"pail/internal/rules/alertmanager"
)

const (
	// The ledger has the episodes of ledgerSpan, which is all that the last follower can reach, or the latest maxSpans.
	ledgerSpan = MaxLateness + 2*time.Hour
	maxSpans   = 50_000
	// lateLabel is on the one sample that shows, in ALERTS, when an episode began that only a follower has seen.
	lateLabel = "pail_late"
	// An end that is due within endMargin may be sent before a record can keep it back.
	endMargin = 2 * time.Second
)

// These are the values of Alert.Doubt, which marks an alert that may be a false page, or a second one.
const (
	doubtLonger    = "late rows have made this alert longer, and it may have paged already"
	doubtRepaired  = "a repair has given up rows, and this alert may be due to that alone"
	doubtDeleted   = "rows of that time have been deleted, and this alert may be due to that alone"
	doubtEdited    = "an edit has changed a query_offset, and this alert may be due to that alone, or may have paged already"
	doubtReplaced  = "a recorded series could not be made again for that time, and this alert may be due to that alone"
	doubtLost      = "its group has no record of that time, and this alert may have paged already"
	doubtOutage    = "the store keeps failing, and this alert may be due to rows that senders still hold, or may have paged already"
	doubtCutOff    = "its node cannot read the bucket, and another may have resolved this alert"
	doubtForgotten = "Alertmanager does not say whether it has restarted, and this alert may have paged already"
)

// ledger has a group's episodes that have ended. With the alerts that fire, it tells what is news in a follower's findings.
type ledger struct {
	// since is the row time after which it is complete. For earlier ones ALERTS must do.
	since int64
	spans []span
}

// span is the row times for which an alert has fired, on time or by late rows.
type span struct {
	labels   uint64 // their stable hash
	from, to int64  // to is the first for which it has not
	// shown is for how long Alertmanager gets the alert, and told is the row time up to which that accounts for its cause.
	shown, told int64
	// resolvedAt is the end that Alertmanager was given, if it fired on time.
	resolvedAt int64
}

func (l ledger) write(w *wire.Writer) {
	w.Int(l.since)
	wire.WriteList(w, l.spans, func(s span, w *wire.Writer) {
		w.Fixed(s.labels)
		for _, n := range []int64{s.from, s.to - s.from, s.shown, s.told - s.to, s.resolvedAt} {
			w.Int(n)
		}
	})
}

func readLedger(r *wire.Reader) ledger {
	return ledger{since: r.Int(), spans: wire.ReadList(r, func(r *wire.Reader) span {
		s := span{labels: r.Fixed(), from: r.Int()}
		s.to = s.from + r.Int()
		s.shown = r.Int()
		s.told = s.to + r.Int()
		s.resolvedAt = r.Int()
		return s
	})}
}

// after returns a ledger without the spans that were entered first, while those are older than a row time or too many.
func (l ledger) after(oldest int64) ledger {
	for len(l.spans) > maxSpans || len(l.spans) > 0 && l.spans[0].to < oldest {
		l.since = max(l.since, l.spans[0].to)
		l.spans = l.spans[1:]
	}
	l.spans = slices.Clip(l.spans)
	return l
}

// byLabels returns the spans of each alert, in the order of their beginnings, with one that has no end for each of some that fires.
func (l ledger) byLabels(active []Alert) map[uint64][]span {
	all := slices.Clone(l.spans)
	for _, a := range active {
		if a.FiredAt != 0 {
			all = append(all, span{labels: labels.StableHash(a.Labels), from: a.Row, to: math.MaxInt64})
		}
	}
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	index := map[uint64][]span{}
	for _, s := range all {
		index[s.labels] = append(index[s.labels], s)
	}
	return index
}

// lastEnds returns, by labels, the latest end that Alertmanager is given.
func (l ledger) lastEnds() map[uint64]int64 {
	ends := map[uint64]int64{}
	for _, s := range l.spans {
		ends[s.labels] = max(ends[s.labels], s.resolvedAt)
	}
	return ends
}

func (p *pass) enter(s span) {
	p.ledger.spans = append(p.ledger.spans, s)
	p.changed = true
}

// finding is an episode as a follower sees it.
type finding struct {
	alert    Alert
	from, to int64 // as in a span
	// ongoing says that it lasts up to the rule's cursor, and recent that the first follower found it.
	ongoing, recent bool
	// inAlerts says that it is older than the ledger, and that ALERTS has it. firedSince says that
	// ALERTS has a later episode, which is how a state of the first version showed a late one.
	inAlerts, firedSince bool
	// inherited says that it is of an ancestor, and cut that it lasts until that left. seen is what the ledgers that the follower read had of it.
	inherited, cut bool
	seen           span
	// longerBy is the doubt of a gap that some of it lies in, or empty.
	longerBy string
	// results are those of the sources that it was found with, until its look is over.
	results *query.Overlay
	// longestHold is how long an alert must fire for every route to have looked at it.
	longestHold time.Duration
	interval    int64 // of the group that its rule was in
}

func (f finding) length() int64 { return f.to - f.from }

func (f finding) isPartOf(o finding) bool {
	return o.from <= f.from && f.from < o.to && labels.Equal(f.alert.Labels, o.alert.Labels)
}

// lengthUpTo returns its length, given that the rule has fired up to some row time. The rule may have gone on since the follower looked.
func (f finding) lengthUpTo(to int64) int64 {
	if f.ongoing {
		return max(f.to, to) - f.from
	}
	return f.length()
}

// isWithin reports whether some spans, in order, leave no more than an interval of it uncovered at its two ends together.
func (f finding) isWithin(spans []span, interval int64) bool {
	covered, touched, spare := f.from+interval, false, interval
	for _, s := range spans {
		if s.from <= covered && s.to >= f.from {
			if !touched {
				spare -= max(s.from-f.from, 0)
			}
			covered, touched = max(covered, s.to), true
			if s.to >= f.to-spare {
				return true
			}
		}
	}
	return touched && covered >= f.to
}

// admit enters a rule's findings in the ledger, and owes Alertmanager those that are news. It reports whether it had room for all.
func (p *pass) admit(r *Rule, findings []finding) (complete bool) {
	result := p.state.Rules[r.key]
	index := p.ledger.byLabels(nil)
	ends := map[uint64]int{}
	for i, a := range p.state.Resolved {
		hash := labels.StableHash(a.Labels)
		if other, there := ends[hash]; !there || p.state.Resolved[other].FiredAt <= a.FiredAt {
			ends[hash] = i
		}
	}
	room := maxEndBytes - alertBytes(p.state.Resolved)
	complete = true
	for _, f := range slices.SortedFunc(slices.Values(findings), func(a, b finding) int { return cmp.Compare(b.length(), a.length()) }) {
		if f.to <= result.Followers.Floor && !f.inherited {
			continue
		}
		hash := labels.StableHash(f.alert.Labels)
		c := claim{finding: f, pass: p, rule: r, last: result.Last, known: f.among(index[hash])}
		if i, there := slices.BinarySearchFunc(result.Alerts, f.alert, byLabels); there {
			c.active = &result.Alerts[i]
		}
		if i, there := ends[hash]; there {
			c.end = &p.state.Resolved[i]
		}
		entry := span{labels: hash, from: f.from, to: f.to, shown: max(f.length(), c.known.shown), told: max(f.to, c.known.told)}
		switch c.settle() {
		case stillPending:
			continue
		case heardOf:
			entry.shown, entry.told = c.known.shown, c.known.told
			if f.inAlerts {
				entry.shown, entry.told = alertmanager.MaxHold.Milliseconds(), f.to
			}
		case news:
			room -= alertBytes([]Alert{f.alert})
			if room < 0 || !p.endRoom.HasRoom() {
				complete = false
				continue
			}
			ends[hash] = len(p.state.Resolved)
			p.owe(r, f, c.doubt())
			if f.ongoing {
				c.awaitLooks(&p.state.Resolved[ends[hash]])
			} else if f.inherited && f.to > c.last && r.mayHaveFired(f.alert) { // the rule has yet to reach the rows in which it may go on
				p.state.Resolved[ends[hash]].HeldUntil = p.nextLooks(r) + f.to - c.last
			}
		}
		p.enter(entry)
		index[hash] = append(index[hash], entry)
	}
	p.state.dropSuperseded()
	p.chargeEnds(p.state)
	return complete
}

// among returns the most that was shown and told of it, by the spans that touch it.
func (f finding) among(spans []span) (known span) {
	known = f.seen
	for _, s := range spans {
		if f.from <= s.to && s.from <= f.to {
			known.shown = max(known.shown, s.shown)
			known.told = max(known.told, s.told)
		}
	}
	return known
}

// claim is a finding beside all that the group has of an alert with its labels.
type claim struct {
	finding
	pass *pass
	rule *Rule
	last int64 // the rule's cursor
	// known is what the ledger has of the episode, and is zero if that is nothing.
	known       span
	active, end *Alert // or nil
}

type verdict int

const (
	news         verdict = iota // it pages
	lengthened                  // an alert that Alertmanager still has stays for longer
	heardOf                     // nothing is sent
	stillPending                // it is left to the next evaluation
)

// settle decides what becomes of a finding, and changes the alert that takes it in.
func (c claim) settle() verdict {
	isKnown, interval := c.known.told != 0, c.pass.latest.Interval.Milliseconds()
	held := c.end != nil && c.isHeld(*c.end)
	isQuick := c.pass.latest.Interval <= c.rule.looksEvery()
	if c.active != nil && c.active.FiredAt == 0 && c.ongoing {
		if c.alert.ActiveAt < c.active.ActiveAt {
			c.active.ActiveAt = c.alert.ActiveAt
			c.active.Doubt = cmp.Or(c.active.Doubt, c.alert.Doubt)
		}
		if isQuick && !held || c.to <= c.last {
			return stillPending
		}
		c.fire()
	}
	fires := c.active != nil && c.active.FiredAt != 0
	age := followers[0].age.Milliseconds()
	goesOn := c.recent && c.to > c.known.told+age && c.to > c.last-age
	seesItSoon := len(c.pass.latest.sources[c.rule]) == 0 && isQuick // the rule itself, if rows have just come
	outlasted := c.known.shown >= c.longestHold.Milliseconds()
	switch {
	case fires && c.to >= c.active.Row:
		c.active.Carried = max(c.active.Carried, c.lengthUpTo(c.last+interval)-(c.last+interval-c.active.Row))
	case held && isKnown && c.known.told >= c.end.Row:
		c.end.Carried = max(c.end.Carried, c.lengthUpTo(c.known.told)-(c.end.ResolvedAt-c.end.FiredAt))
		if c.recent && c.to > c.known.told && !c.pass.ended[c.end.episode()] {
			c.awaitLooks(c.end)
		}
	case c.active == nil && c.ongoing && seesItSoon:
		return stillPending
	case c.inAlerts, isKnown && !goesOn && (outlasted || c.length() <= c.known.shown+c.interval):
		return heardOf
	case fires:
		c.keepFor(c.active)
	case held:
		c.keepFor(c.end)
	default:
		return news
	}
	return lengthened
}

// fire has the alert that is pending fire as of the rule's last evaluation, since the next is far off, or may come after the end of its late page.
func (c claim) fire() {
	pending := *c.active
	c.active.FiredAt, c.active.Row, c.active.Doubt = c.last+c.pass.state.Rules[c.rule.key].Offset, c.last, cmp.Or(c.active.Doubt, c.alert.Doubt)
	_ = c.pass.write(promql.Vector{{Metric: c.active.series(), F: 1}}, []labels.Labels{pending.series()}, max(c.last, pending.Reached)+1) // it could be written before
}

// keepFor has another episode with the finding's labels stand for it, since Alertmanager cannot tell the two apart.
// It also owes the finding's length, in case Alertmanager does not have it in the time that follows.
func (c claim) keepFor(a *Alert) {
	length := min(c.length(), c.longestHold.Milliseconds())
	a.HeldUntil = max(a.HeldUntil, c.pass.now+length)
	a.Whole = max(a.Whole, length)
	if a.ToldAt == 0 || a.ResolvedAt != 0 {
		a.Carried = max(a.Carried, length-(cmp.Or(a.ResolvedAt, c.pass.state.Evaluated)-a.FiredAt))
	}
}

// isHeld reports whether no Alertmanager can have been sent an end yet.
func (c claim) isHeld(end Alert) bool {
	due := max(end.ToldAt+min(end.hold(), c.longestHold).Milliseconds(), end.keptUntil())
	return c.pass.ended[end.episode()] || end.ToldAt == 0 || due > c.pass.now+endMargin.Milliseconds()
}

func (c claim) doubt() string {
	switch {
	case c.known.told != 0 && c.longerBy != "":
		return doubtLonger + ", or " + c.longerBy
	case c.known.told != 0:
		return doubtLonger
	case c.firedSince:
		return doubtLost
	}
	return c.alert.Doubt
}

// owe adds a late episode to those that Alertmanager is owed. It starts now, and is held for as long as it would have fired.
func (p *pass) owe(r *Rule, f finding, doubt string) {
	p.state.Resolved = append(p.state.Resolved, Alert{
		Labels: f.alert.Labels, Annotations: f.alert.Annotations, Value: f.alert.Value, Doubt: doubt, Rule: r.key, Row: f.from,
		ActiveAt: p.now - 1, FiredAt: p.now - 1, ResolvedAt: p.now, Carried: f.length() - 1, EndInDoubt: true,
	})
	shown := labels.NewBuilder(f.alert.Labels).Set(model.MetricNameLabel, alertsMetric).Set(stateLabel, "firing").Set(lateLabel, "true").Labels()
	if p.write(promql.Vector{{Metric: shown, F: 1}}, nil, f.from) == nil { // it may have too many labels
		_ = p.write(nil, []labels.Labels{shown}, f.from+1)
	}
}
