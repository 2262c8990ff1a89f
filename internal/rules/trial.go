package rules

import (
	"context"
	"errors"
	"time"
)

// Nearly every replay gives nothing, and some are slow. So each is first tried between two
// evaluations, where no alert waits for it. An evaluation makes it again only if it gave late alerts.

// trial is how a replay ended that was made between two evaluations.
type trial struct {
	from, first, last int64 // the replay's From, and the numbers of the evaluations
	leftOut           int64 // those that have no answer
	gaveAlerts        bool
	failed            bool // for good
	missed            bool // an alert, which may not be sent
}

// covers reports whether the trial has the next evaluation of one round.
func (t trial) covers(c replay, round int) bool {
	return t.from == c.From && t.first <= c.Next[round] && c.Next[round] <= t.last
}

// tryReplays uses some of the time until a group's next evaluation. The pass has the committed state.
func (r *runner) tryReplays(ctx context.Context, p *pass) {
	g := p.latest
	at := p.state.evaluated()
	if g.deleted || g.textAt(at) != g || g.next(p.state.At) <= p.until {
		return
	}
	ctx, stop := r.untilDeleted(ctx, g)
	defer stop()
	wait := r.untilDue(g)
	r.dueAt.Store(r.now().Add(wait).UnixMilli())
	p.useText(g)
	p.lateTemplates = nil
	p.replayTime = min(recheckTime(g, p.state), max(wait, recheckEvery/2))
	for _, rule := range g.Rules {
		result := p.state.Rules[rule.key]
		if result.Replay.From == 0 || result.Error != "" {
			continue
		}
		for i := range replayAges {
			p.tryRound(ctx, rule, result.Replay, i, at)
		}
	}
	r.wanted = max(r.wanted, p.memory.wanted)
}

func (p *pass) tryRound(ctx context.Context, r *Rule, c replay, i int, at int64) {
	round := &p.paces[r.key].rounds[i]
	first, last, due := p.dueIn(r, c, i, at)
	if !due || round.tried.covers(c, i) || !p.hasTimeToReplay() || time.Now().Before(round.after) {
		return
	}
	late, leftOut, err := p.replay(ctx, r, c, first, last, at)
	if !round.note(err) {
		round.tried = trial{from: c.From, first: first, last: last, leftOut: leftOut, gaveAlerts: len(late) > 0, failed: err != nil, missed: errors.Is(err, errMissedAlert)}
	}
}

// replayRounds moves the rounds on past their trials, and returns the alerts that those give and no evaluation has.
func (p *pass) replayRounds(ctx context.Context, r *Rule, c *replay, at int64) (late []Alert) {
	behind := p.group != p.latest || p.until-at >= p.group.Interval.Milliseconds()
	for i := range replayAges {
		round := &p.paces[r.key].rounds[i]
		tried := round.tried
		if !tried.covers(*c, i) || tried.gaveAlerts && (behind || !p.hasTimeToReplay()) {
			continue
		}
		if tried.gaveAlerts {
			found, _, err := p.replay(ctx, r, *c, c.Next[i], tried.last, at)
			if round.note(err) {
				continue
			}
			tried.failed = err != nil
			late = append(late, found...)
		}
		if tried.failed {
			p.unreplayed += tried.last - c.Next[i] + 1
		} else {
			p.unreplayed += tried.leftOut
		}
		if tried.failed && i == 0 {
			p.missPending(r, c, at)
			p.missSkipped(p.group, c, tried.last+1, at)
		}
		missed := missedAlert{From: c.time(p.group, tried.first), To: c.time(p.group, tried.last), At: at}
		if tried.missed && !missed.overlaps(c.Missed) { // each later round finds it again
			p.missed++
			c.Missed = missed
		}
		c.Next[i] = tried.last + 1
	}
	return late
}
