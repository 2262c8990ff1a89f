package rules

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"pail/internal/base/round"
)

// progress is how far a group is known to have published. It never changes.
type progress struct {
	at, evaluated, stamp int64            // as in its state
	owed                 map[string]int64 // by rule
	rules                []string         // the keys of those that have not ended
	generation           uint64
	text, admitted       int64
	noted                []overrun
	empty                bool // it has no rules, and nothing left to send
}

func progressOf(s *state) *progress {
	p := &progress{at: s.At, evaluated: s.Evaluated, stamp: s.Stamp, owed: map[string]int64{}, generation: s.Generation, empty: s.empty()}
	p.text, p.admitted, p.noted = s.Text, s.Admitted, s.Overruns
	for key, result := range s.Rules {
		p.rules = append(p.rules, key)
		if result.Owed != 0 {
			p.owed[key] = result.Owed
		}
	}
	return p
}

// readProgress brings up to date what the node knows of a group that others may evaluate.
func (s store) readProgress(ctx context.Context, g *Group) error {
	known := &state{Stamp: g.local.progress.Load().stamp}
	found, err := s.latest(ctx, g, known)
	if err == nil && found != known {
		g.local.progress.Store(progressOf(found))
	}
	return err
}

// next returns the row time of the first evaluation that a rule of another group is not known to have published, or MaxInt64 if it has ended.
func (s source) next() int64 {
	known := s.group.local.progress.Load()
	if owed, owes := known.owed[s.rule.key]; owes {
		return owed
	}
	if first := s.group.firstOf(s.rule.key, known); first != 0 {
		return first
	}
	if s.until != 0 && (known.at > s.until || s.group.isOver(known)) {
		return math.MaxInt64
	}
	return s.group.nextOf(s.rule.key, max(known.at, s.since))
}

// clearUntil returns the last row time to which a rule of some text may go, while a source has yet to be evaluated for another.
// No rule waits for a later row, so only evaluations of one row could wait for each other. Those go by when they are due, and then by first.
// The rows that a lowered offset would skip are all due just after its edit.
func (s source) clearUntil(next int64, text *Group) int64 {
	if next == math.MaxInt64 {
		return next
	}
	theirs := s.group.textFor(s.rule.key, next)
	due := next + theirs.offset()
	if theirs.skipped {
		due = theirs.until
	}
	together := due - text.offset()
	switch {
	case !text.skipped || due > text.until:
	case theirs.skipped && due == text.until:
		together = next
	default:
		return next - 1
	}
	if s.first && theirs.skipped == text.skipped {
		together--
	}
	return max(together, next-1)
}

// clearOfEnd returns the last row time to which a reader with some offset may go, while a source that was removed
// from a paused group has yet to end its series. That end is due at the edit, and has the row time that the group had reached.
func (s source) clearOfEnd(offset int64) int64 {
	known := s.group.local.progress.Load()
	var reached, removed int64
	if i := s.group.absence(s.rule.key, known.text, s.group.next(known.at)); i >= 0 {
		reached, removed = s.group.pausedEndBy(s.rule.key, i)
	} else if s.until != 0 {
		reached, removed = s.group.pausedEnd(s.rule.key, s.group.next(s.until))
	}
	if reached == 0 || !slices.Contains(known.rules, s.rule.key) {
		return math.MaxInt64
	}
	return max(reached, removed-offset)
}

func (s source) errWaiting() error {
	return deferred{fmt.Errorf("it waits for the rule %q of the group %q, which reads its series or writes those that it reads, to catch up", s.rule.Name, s.group.Name)}
}

// barrier is the source in another group that lets a rule go least far.
type barrier struct {
	source
	until int64
}

// ruleIn is a rule in one text. The copy of a text for skipped rows shares its rules.
type ruleIn struct {
	text *Group
	rule *Rule
}

// barriers returns, by rule, what keeps those of some texts from being evaluated up to
// some time. The reads that follow see all that their sources wrote before that.
func (r *runner) barriers(ctx context.Context, g *Group, texts []*Group, until int64) (map[ruleIn]barrier, error) {
	each := func(visit func(ruleIn, barrier)) {
		for _, text := range texts {
			for _, rule := range text.Rules {
				for _, s := range g.awaited(rule) {
					if s.group != g {
						visit(ruleIn{text, rule}, barrier{s, s.clearUntil(s.next(), text)})
					}
				}
				for _, s := range g.sources[rule] { // not its readers: each text of one ends, though the rule goes on
					if s.group != g {
						visit(ruleIn{text, rule}, barrier{s, s.clearOfEnd(text.offset())})
					}
				}
			}
		}
	}
	linked, unsure := false, map[*Group]bool{}
	each(func(_ ruleIn, b barrier) {
		linked = true
		if b.until < until {
			unsure[b.group] = true
		}
	})
	if !linked {
		return nil, nil
	}
	_ = round.Each(ctx, slices.Collect(maps.Keys(unsure)), lookupsAtOnce, func(ctx context.Context, other *Group) error {
		_ = r.store.readProgress(ctx, other) // its readers wait
		return nil
	})
	found := map[ruleIn]barrier{}
	each(func(rule ruleIn, b barrier) {
		if least, there := found[rule]; !there || b.until < least.until {
			found[rule] = b
		}
	})
	return found, r.store.catchUp(ctx)
}

// firstDue returns when the first of the evaluations is to be made that keep rules from some row time, or zero.
func firstDue(barriers map[ruleIn]barrier, until int64) (first time.Time) {
	for _, b := range barriers {
		next := b.next()
		if b.until >= until || next == math.MaxInt64 {
			continue
		}
		if due := time.UnixMilli(b.group.timeOf(next)).Add(b.group.delay()); first.IsZero() || due.Before(first) {
			first = due
		}
	}
	return first
}

// lastTime returns the last time for which the pass may evaluate a rule.
func (p *pass) lastTime(r *Rule) int64 {
	last := min(p.until, p.group.lastRow())
	if b, there := p.barriers[ruleIn{p.group, r}]; there {
		return min(b.until, last)
	}
	return last
}

// waitsFor returns an error if a rule would overtake another.
func (p *pass) waitsFor(r *Rule, at int64) error {
	if b, there := p.barriers[ruleIn{p.group, r}]; there && b.until < at {
		return b.errWaiting()
	}
	for _, s := range p.latest.awaited(r) {
		owed := p.state.Rules[s.rule.key].Owed
		if s.group.key == p.group.key && p.latest.isOwedBy(s.rule.key, owed, at+p.group.offset()) && (owed < at || owed == at && s.first) {
			return s.errWaiting()
		}
	}
	return nil
}
