package rules

import (
	"context"
	"slices"
)

// When a group's query_offset is raised, its recording rules go back in time and forget the series that they recorded last.
// They come upon those again, unless the offset is lowered first. So an evaluation that jumps over their last samples looks them up.

// overtakenSeries returns the series that a rule left when its offset was raised, if one of its evaluations has just jumped over them.
func (p *pass) overtakenSeries(ctx context.Context, key string, at int64) (found []stray, err error) {
	for _, w := range p.overtakenTexts(key, at) {
		left, err := p.leftAtEdit(ctx, w)
		if p.waitsForStrays(key, err) {
			return nil, err
		}
		found = append(found, left...)
	}
	return found, nil
}

// overtakenTexts returns a rule as it was before each raise of its offset, if a lower one skips the rows that it had reached by then.
func (p *pass) overtakenTexts(key string, at int64) (overtaken []recorder) {
	settled := p.lastEvaluation(key, at) - followedWithin.Milliseconds()
	highest := p.group.QueryOffset
	for _, text := range p.latest.textsSince(settled) {
		if text.edited < at {
			highest = max(highest, text.QueryOffset)
		}
	}
	if highest == p.group.QueryOffset {
		return nil
	}
	to := p.dataTime(at).UnixMilli()
	from := max(settled-(highest+followedWithin).Milliseconds(), to-lookback.Milliseconds())
	texts := p.latest.textsSince(0)
	for i, text := range texts[:len(texts)-1] {
		w := recorder{p.latest, text, text.rule(key)}
		raised := text.until < at && text.QueryOffset < texts[i+1].QueryOffset
		reached := w.dataTime(text.until)
		if raised && w.rule != nil && !w.rule.Alerting && from <= reached && reached < to {
			overtaken = append(overtaken, w)
		}
	}
	return overtaken
}

// beforeLowering returns a rule as it was with a higher offset, if the node that made an evaluation may not have heard of the edit.
// It leaves out a text with another expression, whose series may be another rule's by now.
func (p *pass) beforeLowering(key string, last int64) (unheard []recorder) {
	present := p.group.rule(key)
	for _, text := range p.latest.textsSince(last - followedWithin.Milliseconds()) {
		was := text.rule(key)
		lowered := text.until < last && text.QueryOffset > p.latest.textAt(last).QueryOffset
		if lowered && present != nil && was != nil && was.Expr == present.Expr {
			unheard = append(unheard, recorder{p.latest, text, was})
		}
	}
	return unheard
}

// leftAtEdit returns the series whose last sample is from one of a text's last evaluations, and which that still gives.
func (p *pass) leftAtEdit(ctx context.Context, w recorder) ([]stray, error) {
	reached := w.dataTime(w.text.until)
	isOwnTime := func(t int64) bool {
		return slices.ContainsFunc(w.group.textsSince(0), func(text *Group) bool { return recorder{group: w.group, text: text}.recordsAt(t) })
	}
	stored, err := p.storedSeries(ctx, w, reached-w.text.Interval.Milliseconds(), p.until, isOwnTime)
	if err != nil {
		return nil, err
	}
	stored = slices.DeleteFunc(stored, func(s stray) bool { return s.last > reached+followedWithin.Milliseconds() || !w.recordsAt(s.last) })
	given := map[int64]map[uint64]bool{} // by time
	for _, s := range stored {
		if given[s.last] != nil {
			continue
		}
		series, err := p.seriesAt(ctx, w, s.last)
		if err != nil {
			return nil, err
		}
		given[s.last] = hashesOf(series)
	}
	own := slices.DeleteFunc(stored, func(s stray) bool { return !given[s.last][s.series.Hash()] })
	return p.withoutOthers(ctx, w, own)
}
