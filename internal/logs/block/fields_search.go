package block

import (
	"context"
	"slices"

	"pail/internal/logs/logql/pipeline"
)

// A search returns whole rows, so it parses those that it keeps. But it tries its filters on the stored fields first, once for each value.

// testsFields leaves out a search with hints, which rule out rows as cheaply and have their hits remembered.
func (q *Query) testsFields() bool { return len(q.FieldTests) > 0 && !q.HasHints() }

func (q *Query) needsField(name string) bool {
	if q.TakesFields {
		return q.Needs(name)
	}
	return slices.ContainsFunc(q.FieldTests, func(t pipeline.FieldTest) bool { return t.Name == name })
}

// keepPassing drops the rows whose fields fail a test. It keeps the doubts, since the copies of a group are ranked by all their rows.
func (d *Decoder) keepPassing(ctx context.Context, q *Query, r *fetchedRun, rows []int32) ([]int32, error) {
	if err := d.decodeFields(r.fields); err != nil {
		return nil, err
	}
	sure, doubted := r.withoutDoubts(rows)
	for _, test := range q.FieldTests {
		// No stored field has the name of any shared metadata.
		at := slices.IndexFunc(r.fields.names, func(name []byte) bool { return string(name) == test.Name })
		if at < 0 || d.file.mayOwn(r.selected, test.Name) {
			continue
		}
		var err error
		if sure, err = d.keepPassingTest(ctx, test, at, sure); err != nil {
			return nil, err
		}
	}
	rows = append(sure, doubted...)
	slices.Sort(rows)
	return rows, nil
}

func (d *Decoder) keepPassingTest(ctx context.Context, test pipeline.FieldTest, field int, rows []int32) ([]int32, error) {
	const (
		untried = iota
		passed
		failed
	)
	passes, err := test.Judge(ctx)
	if err != nil {
		return nil, err
	}
	v := &d.vectors[len(d.file.names)+field]
	verdicts := make([]uint8, 1+v.Strings.Len()) // the first is for no value
	kept := rows[:0]
	for _, row := range rows {
		var value []byte
		verdict := &verdicts[0]
		if at, next := v.Row(int(row)); at < next {
			verdict = &verdicts[1+v.Entry(at)]
			value = v.Bytes(at)
		}
		if *verdict == untried {
			ok, err := passes(value)
			if err != nil {
				return nil, err
			}
			*verdict = failed
			if ok {
				*verdict = passed
			}
		}
		if *verdict == passed || d.fields.states[row] != parsedRow {
			kept = append(kept, row)
		}
	}
	return kept, nil
}
