package block

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/columns"
	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// Verify implements signal.Signal.
func Verify(ctx context.Context, h *keys.Hasher, b signal.Block) (signal.Contents, error) {
	f, err := open(ctx, b)
	if err != nil {
		return signal.Contents{}, err
	}
	r := newReader(f, f.allGroups())
	defer r.close()
	v := verifier{keyer: keyer{hasher: h}}
	var head headWriter
	var sieves columns.SieveWalker
	for group := -1; r.advance(ctx); {
		if r.next == 1 {
			group++
			sieve, err := sieves.Of(ctx, f.File, group)
			if err != nil {
				return signal.Contents{}, err
			}
			if !termsOf(&r.rows[labelsColumn]).AllPass(sieve) {
				return signal.Contents{}, damaged("sieves", errors.New("one leaves out a label"))
			}
		}
		if err := v.check(&r.Row, &f.extents[group]); err != nil {
			return signal.Contents{}, damaged("rows", err)
		}
		if r.Tenant != head.tenant {
			if err := f.verifyHead(ctx, &head); err != nil {
				return signal.Contents{}, err
			}
			head = headWriter{tenant: r.Tenant}
		}
		head.add(&r.Family, r.Set, seen{r.MinTime, r.MaxTime}, maxHeadBytes)
	}
	if r.err != nil {
		return v.contents, r.err
	}
	return v.contents, f.verifyHead(ctx, &head)
}

// verifyHead compares a tenant's head, if it has one, with that which its rows make.
func (f *file) verifyHead(ctx context.Context, made *headWriter) error {
	heads, err := f.heads(ctx)
	at, has := heads[made.tenant]
	if !has || made.rows == 0 {
		return err
	}
	names, err := f.section(ctx, at, columns.AnyRoom)
	agrees := len(names) == len(made.labels)
	for i := 0; i < len(names) && agrees && err == nil; i++ {
		l := made.labels[string(names[i].text)]
		if agrees = l != nil && l.seen == names[i].seen; !agrees || names[i].values.Length == 0 || l.unlisted {
			continue
		}
		var values []headEntry
		values, err = f.section(ctx, names[i].values, columns.AnyRoom)
		agrees = len(values) == len(l.times) && !slices.ContainsFunc(values, func(e headEntry) bool {
			number := l.values.Find(e.text)
			return number < 0 || l.times[number] != e.seen
		})
	}
	if err == nil && !agrees {
		return damaged("head", errors.New("it does not list the labels of the rows"))
	}
	return err
}

type verifier struct {
	tally
	keyer
	previous Row
	points   series.Points
	codec    series.Codec
}

func (v *verifier) check(r *Row, e *extent) error {
	v.points.Reset()
	if err := r.Decode(&v.codec, &v.points); err != nil {
		return err
	}
	count := v.points.Len()
	v.points.Normalize()
	minTime, maxTime := v.points.Span()
	p := &v.previous
	switch {
	case count != v.points.Len() || minTime != r.MinTime || maxTime != r.MaxTime:
		return errors.New("one repeats a point, or misstates its times")
	case r.Compare(&e.first) < 0 || r.Compare(&e.last) > 0:
		return errors.New("one is not where the index says")
	case v.contents.Rows > 0 && cmp.Or(p.Compare(&r.Family), bytes.Compare(p.Set, r.Set), cmp.Compare(p.MaxTime, r.MinTime)) > 0:
		return errors.New("they are out of order")
	}
	p.Family = r.Family
	p.Set = append(p.Set[:0], r.Set...)
	p.MaxTime = maxTime
	v.add(r.Tenant, v.keyOf(&r.Family, r.Set), minTime, maxTime, count)
	return v.points.Check(r.Stream)
}
