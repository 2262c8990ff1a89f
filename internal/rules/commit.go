package rules

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"pail/internal/base/round"
	"pail/internal/rules/alertmanager"
	"pail/internal/rules/bundle"
	"pail/internal/signal"
	"pail/internal/store/bucket"
)

// errRival says that the record is no longer the one that a pass began with.
var errRival = errors.New("another node has replaced the group's record")

func (r *Ruler) records() records { return records{client: r.Library.client} }

// commit makes a pass take effect, and publishes it. After an error only the record can tell whether it has.
func (r *runner) commit(ctx context.Context, p *pass, t bundle.Ticket) (err error) {
	defer func() {
		r.inDoubt = err != nil
		r.fenced = err == nil
	}()
	next := r.record
	next.contents = p.contents
	next.state.Stamp = max(r.now().UnixMilli(), r.state.Stamp+1)
	r.tried.Store(next.state.Stamp)
	quiet := r.isQuiet(p)
	began := time.Now()
	if quiet {
		t.Arrived()
		err = r.checkRecord(ctx, p.latest)
	} else {
		next.state.Seq++
		t.Linger = r.linger(p)
		r.outbox.expectOwn(r.latestNow())
		next, err = records{r.Library.client, t}.replace(ctx, p.latest, next)
	}
	r.countStall(began, err) // one object may fail alone, and checkpoints show whether all do
	if err != nil {
		return err
	}
	err = r.publish(ctx, p.latest, &next)
	if err == nil || !quiet {
		r.meters.count(p)
		r.logWriteOffs(p)
	}
	if err == nil {
		r.record = next
	}
	return err
}

// linger returns how long a pass may wait to share a put. One that has news for Alertmanager does not, nor one that is behind.
func (r *runner) linger(p *pass) time.Duration {
	isBehind := p.latest.next(r.state.At) != p.state.At || p.latest.next(p.state.At) <= p.until
	same := func(a, b Alert) bool { return a.episode() == b.episode() }
	sameEpisodes := maps.EqualFunc(p.state.Rules, r.state.Rules, func(a, b Result) bool { return slices.EqualFunc(a.Alerts, b.Alerts, same) })
	if p.changed || isBehind || !sameEpisodes && len(p.state.firing()) > 0 {
		return 0
	}
	return min(p.latest.Interval/bundle.LingerPart, bundle.MaxLinger)
}

// isQuiet reports whether a pass only moves cursors, and could be repeated without harm. It then needs no put.
// That is never so for a rule whose source waits for it, since a repeat would see what the source has written since.
func (r *runner) isQuiet(p *pass) bool {
	needsPut := !r.fenced || p.latest.deleted || p.latest.precedesSource || p.state.Stamp-r.stamp >= renewEvery.Milliseconds()
	return !needsPut && !p.changed && len(p.samples) == 0 && p.state.hasSameAlerts(r.state)
}

func (r *runner) checkRecord(ctx context.Context, g *Group) error {
	_, err := r.records().read(ctx, g, r.etag)
	if errors.Is(err, bucket.ErrNotModified) {
		return nil
	}
	return cmp.Or(err, errRival)
}

// publish commits a record's samples together with its state line. To repeat that is harmless.
func (r *runner) publish(ctx context.Context, g *Group, c *record) error {
	c.state.By = r.Node
	line, err := r.store.stateWrite(g, c.state)
	if err != nil {
		return err
	}
	writes := []signal.Write{line}
	if len(c.samples) > 0 {
		writes = append(writes, signal.Write{Kind: signal.Metrics, Chunks: c.samples})
	}
	c.samples = nil
	began := time.Now()
	err = r.store.Commit(ctx, writes...)
	r.noteCommit(began, err)
	if err != nil { // a deleted group cannot end until the store works
		r.grace.renewals = 0
	}
	return err
}

// isExpiring reports whether a group's state line must be renewed, because the store would drop it before the next evaluation.
func (r *runner) isExpiring(g *Group) bool {
	keep := r.Members.Current().Retention.Of(g.Tenant, signal.Logs)
	return keep > 0 && !g.deleted && r.state.Stamp != 0 && r.untilDue(g) > 0 && r.now().Sub(time.UnixMilli(r.state.Stamp)) > max(keep/2, time.Minute)
}

// refresh catches up. If the next evaluation is later than is tolerated, it also takes in what other nodes have done.
func (r *runner) refresh(ctx context.Context, g *Group, tolerated time.Duration) (err error) {
	defer round.Catch(&err)
	began := time.Now()
	err = r.store.catchUp(ctx)
	r.noteStall(began, err)
	if err != nil || r.state != nil && r.untilDue(g) >= -tolerated {
		return err
	}
	if r.state == nil {
		r.askQuickest(ctx)
	}
	found, err := r.restore(ctx, g)
	if err != nil {
		return err
	}
	r.inDoubt = false
	if found.state != r.state {
		r.adopt(g, found)
	}
	return nil
}

// restore returns the group's record, with the quiet passes that have followed it, once it is published.
func (r *runner) restore(ctx context.Context, g *Group) (record, error) {
	found, err := r.records().read(ctx, g, r.etag)
	unchanged := errors.Is(err, bucket.ErrNotModified)
	switch {
	case unchanged:
		found, err = r.record, nil
	case err != nil:
	case found.state == nil && r.state != nil: // it was lost or damaged, and the next pass replaces it
		unchanged = true
		r.record = record{contents: r.contents, etag: found.etag}
		r.fenced = false
		found = r.record
	default:
		err = r.store.catchUp(ctx)
	}
	if err != nil {
		return found, err
	}
	stored := cmp.Or(found.state, &state{})
	line, err := r.store.latest(ctx, g, stored)
	switch {
	case err != nil:
		return found, err
	case found.state == nil || line.Seq > stored.Seq:
		return r.rebuild(ctx, g, found.etag, line)
	case line.Seq == stored.Seq && line.Stamp > stored.Stamp:
		for key, result := range line.Rules {
			result.series = stored.Rules[key].series
			line.Rules[key] = result
		}
		found.state = line
	case unchanged:
	case line.Seq == stored.Seq && line != stored:
		found.state.By = line.By
	default:
		if err = r.publish(ctx, g, &found); err == nil {
			err = r.store.catchUp(ctx)
		}
	}
	found.samples = nil
	return found, err
}

// rebuild makes a record of a state line, if the stored one is missing, damaged or older. The next pass stores it.
func (r *runner) rebuild(ctx context.Context, g *Group, etag string, line *state) (record, error) {
	if line.Seq > 0 { // it may have been replaced since it was read
		again, err := r.records().read(ctx, g, etag)
		if err == nil && again.etag != etag {
			err = errRival
		}
		if err != nil && !errors.Is(err, bucket.ErrNotModified) {
			return record{}, err
		}
	}
	s := line.clone()
	for key, result := range s.Rules {
		rule := g.textAt(result.Last).rule(key)
		result.Unlisted = rule != nil && !rule.Alerting
		s.Rules[key] = result
	}
	if s.At == 0 && r.edition(g).lostSince(edition{}) {
		s.LostAt = g.dueBy(r.now().Add(-followers[0].age).UnixMilli())
	}
	return record{contents: contents{state: s, ledger: ledger{since: s.At}}, etag: etag}, nil
}

// doubtReceipts marks, in a state that the runner takes over, what Alertmanagers may have forgotten unseen.
func (r *runner) doubtReceipts(g *Group, s *state) {
	if r.now().Sub(time.UnixMilli(s.Evaluated)) > g.Interval+alertmanager.ResendEvery { // no node would have seen a restart
		s.forgetYoung()
	} else {
		s.forgetUneven()
	}
}

// keepFiring repeats the alerts that a record shows as announced, and sends the ends that it owes, while the runner cannot take the group over.
func (r *runner) keepFiring(ctx context.Context, g *Group) {
	found, err := r.records().read(ctx, g, "")
	if err != nil || found.state == nil || !r.takeReceipts(g, &found.contents) {
		return
	}
	r.doubtReceipts(g, found.state)
	told := slices.DeleteFunc(found.state.episodes(), func(a Alert) bool {
		return a.ResolvedAt != 0 && !a.EndInDoubt || a.ToldAt == 0 || g.mayHaveMoved(a)
	})
	r.post(told, found.etag, time.Time{})
}

// adopt goes on from a record that the runner has not written, or did not know that it had.
func (r *runner) adopt(g *Group, found record) {
	found.state = found.state.clone()
	s := found.state
	r.takeReceipts(g, &found.contents) // if it cannot, the runner is redirected, and takes no further step
	if r.state == nil {
		r.doubtReceipts(g, s)
		s.resumeReplays(g)
	}
	for key, pace := range r.paces {
		if r.state != nil && s.Rules[key].Owed != r.state.Rules[key].Owed {
			pace.workedAt = time.Now()
		}
	}
	if r.state == nil || s.At != r.state.At {
		r.refusedSince = time.Time{}
	}
	byRival := r.state != nil && (s.By != r.Node || s.Stamp != r.tried.Load())
	isFirst := r.state == nil
	r.record = found
	r.fenced = false
	if isFirst {
		r.restored = r.noteRestored(g, s)
	}
	r.expectNext(g, r.latestNow(), byRival)
}
