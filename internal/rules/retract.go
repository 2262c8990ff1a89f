package rules

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/rules/alertmanager"
)

// Whatever a node sends as firing may land after another node's end, and revive the alert. So a node answers for its last
// word on each alert, wherever the group or the rule has gone. Once such an alert has left its outbox, it reads the records
// of the group and of the rule's heirs. If the alert fires in one, a later end will come from there. If it is over in all, the node ends it.
//
// Likewise, any end may land after another node has announced a later episode, and cut that short. So a node reads
// the record again after it has sent an end, and announces a later episode that it finds there. It then answers for that word too.

// lastWords are what a node has last said to one Alertmanager, and still answers for. Only that one's courier uses them.
type lastWords struct {
	firing, ended map[uint64]lastWord // by the hash of their labels
	// The records are read again at lookAt, which is pause after the last look that left some alert open.
	lookAt time.Time
	pause  time.Duration
}

type lastWord struct {
	alert Alert
	sent  time.Time // when its request was over
}

// note takes in a request. One that has failed may have landed.
func (w *lastWords) note(batch []Alert, accepted bool, now time.Time) {
	if w.firing == nil {
		w.firing, w.ended = map[uint64]lastWord{}, map[uint64]lastWord{}
	}
	for _, a := range batch {
		hash := a.Labels.Hash()
		if a.ResolvedAt == 0 {
			w.firing[hash] = lastWord{a, now}
			if accepted {
				delete(w.ended, hash)
			}
			continue
		}
		w.ended[hash] = lastWord{a, now}
		if accepted {
			delete(w.firing, hash)
			w.lookAt = time.Time{}
		}
	}
}

func (w *lastWords) isEmpty() bool { return len(w.firing)+len(w.ended) == 0 }

// forgetExpired drops the alerts that have expired, and the ends so old that whatever they cut has been repeated.
func (w *lastWords) forgetExpired(now time.Time) {
	maps.DeleteFunc(w.firing, func(_ uint64, word lastWord) bool { return now.Sub(word.sent) > alertmanager.ValidFor })
	maps.DeleteFunc(w.ended, func(_ uint64, word lastWord) bool { return now.Sub(word.sent) > alertmanager.ResendEvery })
}

// mayHaveCut returns, as firing, the episodes of a state that are later than one of the ends, and had begun when that was sent.
func (w *lastWords) mayHaveCut(s *state) (cut []Alert) {
	for _, a := range s.episodes() {
		end, there := w.ended[a.Labels.Hash()]
		isShown := a.ResolvedAt == 0 || a.EndInDoubt
		if there && isShown && a.FiredAt > end.alert.FiredAt && a.FiredAt <= end.sent.Add(maxAhead).UnixMilli() {
			a.ResolvedAt = 0
			cut = append(cut, a)
		}
	}
	return cut
}

// outside returns those that have not expired, and that an outbox no longer has.
func (w *lastWords) outside(o *outbox, now time.Time) (loose []Alert) {
	o.mu.Lock()
	kept := labelsOf(o.alerts)
	for _, a := range o.alerts { // a lowered query_offset can give a later episode the same start
		if word := w.firing[a.Labels.Hash()]; word.alert.FiredAt == a.FiredAt {
			w.firing[a.Labels.Hash()] = lastWord{a, word.sent}
		}
	}
	o.mu.Unlock()
	w.forgetExpired(now)
	for hash, word := range w.firing {
		if !kept[hash] {
			loose = append(loose, word.alert)
		}
	}
	return loose
}

// retract ends the alerts that the node may have revived in one Alertmanager, and announces those that it may have cut short.
// It returns how long until it should look again.
func (r *runner) retract(ctx context.Context, to int) time.Duration {
	w := &r.lastWords[to]
	loose := w.outside(&r.outbox, r.latestNow())
	if len(loose) == 0 && len(w.ended) == 0 {
		w.lookAt, w.pause = time.Time{}, 0
		return idle
	}
	if wait := time.Until(w.lookAt); wait > 0 {
		return wait
	}
	patience, asked := min(max(alertmanager.AskWait, w.pause), alertmanager.SendTimeout), r.now()
	if len(w.ended) > 0 { // a page may be missing until the bucket answers
		patience = alertmanager.SendTimeout
	}
	found, err := r.readLineage(ctx, loose, patience)
	if err == nil && len(loose)+len(r.cutShort(w, found)) > 0 && found.fellDue(asked.Add(-alertmanager.AskWait), r.now()) {
		found, err = r.readLineage(ctx, loose, patience) // only once, since every read may last an interval
	}
	w.pause = min(max(2*w.pause, firstRetry), alertmanager.ResendEvery/4)
	w.lookAt = time.Now().Add(w.pause)
	if err != nil {
		return w.pause
	}
	firing, ends := found.sort(loose)
	for _, a := range firing {
		delete(w.firing, a.Labels.Hash())
	}
	cut := r.cutShort(w, found)
	isCut := labelsOf(cut)
	maps.DeleteFunc(w.ended, func(hash uint64, _ lastWord) bool { return !isCut[hash] })
	_ = r.send(ctx, to, append(cut, ends...)) // those that are not accepted stay
	return max(time.Until(w.lookAt), 0)
}

// cutShort returns what to announce, given records that were read after the node's ends. The outbox sends what the runner has stored itself.
func (r *runner) cutShort(w *lastWords, found lineage) []Alert {
	if s := found[0].state; r.moved.Load() || s.Stamp != r.tried.Load() {
		return w.mayHaveCut(s)
	}
	return nil
}

// lineage is the record of a group, and then those of the groups that some of its rules have gone to.
type lineage []groupRecord

type groupRecord struct {
	group *Group
	contents
}

// readLineage reads, within some time, all the records in which some of the group's alerts may be by now.
func (r *runner) readLineage(ctx context.Context, alerts []Alert, patience time.Duration) (lineage, error) {
	own, err := r.presentCopy(ctx, r.group.Load())
	if err != nil {
		return nil, err
	}
	found := lineage{{group: own}}
	for i := 0; i < len(found); i++ {
		for _, to := range slices.Concat(found[i].group.heirs, found[i].group.successors) {
			known := slices.ContainsFunc(found, func(f groupRecord) bool { return f.group == to.group })
			if !known && slices.ContainsFunc(alerts, to.rule.mayHaveFired) {
				found = append(found, groupRecord{group: to.group})
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for i := range found {
		if found[i].contents, err = r.records().contentsOf(ctx, found[i].group); err != nil {
			return nil, err
		}
	}
	for _, g := range own.origins(alerts) { // an end that was handed over is in the ledger of the group that evaluated it
		theirs, err := r.records().contentsOf(ctx, g)
		if err != nil {
			return nil, err
		}
		found[0].ledger.spans = slices.Concat(found[0].ledger.spans, theirs.ledger.spans)
	}
	return found, ctx.Err()
}

// fellDue reports whether one of the groups had an evaluation to make between two times. The records may then lack an episode that it has begun.
func (l lineage) fellDue(from, until time.Time) bool {
	return slices.ContainsFunc(l, func(f groupRecord) bool {
		g := f.group
		dueBy := func(t time.Time) int64 { return g.dueBy(t.Add(-g.delay()).UnixMilli()) }
		return g.next(dueBy(from)) <= dueBy(until)
	})
}

// origins returns the other groups that the rules of some alerts have passed through on their way to this one.
func (g *Group) origins(alerts []Alert) []*Group {
	groups := []*Group{g}
	for i := 0; i < len(groups); i++ {
		for _, moves := range groups[i].movedIn {
			for _, from := range moves {
				if !slices.Contains(groups, from.group) && slices.ContainsFunc(alerts, from.rule.mayHaveFired) {
					groups = append(groups, from.group)
				}
			}
		}
	}
	return groups[1:]
}

// sort returns, of some alerts, those that fire in a record, and the ends of those that are over in all.
// The rest cannot be told yet: their end is still owed, or they are on their way to an heir.
func (l lineage) sort(alerts []Alert) (firing, ends []Alert) {
	var live, open []Alert
	var spans ledger
	for _, f := range l {
		live = append(live, f.state.firing()...)
		open = append(open, slices.DeleteFunc(slices.Clone(f.state.Resolved), func(a Alert) bool { return !a.EndInDoubt })...)
		spans.spans = append(spans.spans, f.ledger.spans...)
		for _, e := range f.estates {
			if !e.taken && !l.hasTaken(e) {
				open = append(open, e.alerts...)
			}
		}
	}
	fires, isOpen, ended := labelsOf(live), labelsOf(open), spans.byLabels(nil)
	for _, a := range alerts {
		unknownHeir := slices.ContainsFunc(l, func(f groupRecord) bool { return f.state.Text > f.group.began() && f.hasHandedOver(f.group, a) })
		switch hash := a.Labels.Hash(); {
		case fires[hash]:
			firing = append(firing, a)
		case !isOpen[hash] && !unknownHeir && l[0].state.Stamp >= a.FiredAt: // or the record is missing, or was restored
			ends = append(ends, a.endedAsIn(ended[labels.StableHash(a.Labels)], l[0].state.Evaluated))
		}
	}
	return firing, ends
}

func (l lineage) hasTaken(left estate) bool {
	return slices.ContainsFunc(l, func(f groupRecord) bool {
		taken, _ := f.estateOf(left.move, true)
		return taken.final || taken.at >= left.at && !slices.ContainsFunc(left.alerts, func(a Alert) bool { return a.ResolvedAt != 0 })
	})
}

// endedAsIn gives an alert the end that one of its spans has, or else some other.
func (a Alert) endedAsIn(spans []span, other int64) Alert {
	for _, s := range spans {
		if s.from == a.Row {
			a.ResolvedAt = cmp.Or(a.ResolvedAt, s.resolvedAt)
		}
	}
	a.ResolvedAt = cmp.Or(a.ResolvedAt, max(other, a.FiredAt))
	return a
}
