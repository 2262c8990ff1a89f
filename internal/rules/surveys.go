package rules

import (
	"context"
	"time"
)

// An alert's labels may not tell whether a deletion has caused it. But if the same time gave no such alert just after the
// deletion, rows must have come since. So followers survey a rule's gaps once, the latest times first.

// survey says that the row times after From and up to To gave no alert that the deletions with ids below Unseen may have caused.
type survey struct {
	Unseen uint64 `json:"unseen"`
	From   int64  `json:"from"`
	To     int64  `json:"to"`
	// Edit is the last that had given its rule an ancestor. It says nothing of later ones.
	Edit int64 `json:"edit,omitempty"`
	// Stopped says that it has met such an alert.
	Stopped bool `json:"stopped,omitempty"`
}

// clears reports whether a gap alone cannot have caused a finding.
func (s survey) clears(g gap, f finding) bool {
	return g.Last < s.Unseen && s.From < max(f.from, g.From) && max(f.from, g.From) <= s.To
}

// next returns the survey to go on with, and its next window between two row times. That is empty if there is nothing to do.
func (s survey) next(gaps []gap, unseen uint64, edit, oldest, last int64) (survey, window) {
	from, to := last, max(oldest, edit+2*maxStretch.Milliseconds()) // its ancestors' gaps bear on it too
	for _, g := range gaps {
		from, to = min(from, g.From-1), max(to, g.To)
		if g.Last >= s.Unseen || edit != s.Edit {
			s = survey{Unseen: unseen, Edit: edit}
		}
	}
	if to = min(to, last); s.To == 0 {
		s.From, s.To = to, to
	}
	if from = max(from, oldest, s.From-maxStretch.Milliseconds()); from < s.From {
		return s, window{from: from, to: s.From}
	}
	return s, window{from: s.To, to: min(to, s.To+maxStretch.Milliseconds())}
}

// surveyOn takes a rule's survey one look further.
func (r *runner) surveyOn(ctx context.Context, f follower, rule *Rule, t *report) {
	result, gaps := f.state.Rules[rule.key], f.state.Gaps[rule.key]
	if len(gaps) == 0 {
		return
	}
	s, w := result.Survey.next(gaps, f.state.Edition.Unseen, f.group.lastAncestry(rule.key), f.due-(MaxLateness+time.Hour).Milliseconds(), result.Last)
	if s.Stopped || w.from >= w.to {
		return
	}
	f.suspectUntil = new(int64)
	_, failed, err := r.lookInTurn(ctx, f, rule, w, false)
	if mayPass(err) {
		return
	}
	if failed > 0 && *f.suspectUntil == 0 {
		err = errUnsure
	}
	if s.Stopped = err != nil || *f.suspectUntil != 0; !s.Stopped {
		s.To = max(s.To, w.to)
	}
	if err == nil {
		s.From = min(s.From, max(w.from, *f.suspectUntil))
	}
	t.surveys[rule.key] = s
}
