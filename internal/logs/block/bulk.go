package block

import (
	"slices"

	"pail/internal/logs/logql"
)

// A shipper's groups often have a line or two. Where their ids are of no use, a scan hands over a run in bulk: by
// kind, which is a row's shared metadata and, if there are few combinations, its own. A count then decides once for each kind.
const (
	maxKinds = 4096
	// bulkRows bounds a batch whose rows have more than a time.
	bulkRows = 256
)

// takesBulk reports whether a query can take the rows of a run that have no copies without their groups.
func (f *File) takesBulk(q *Query, r *fetchedRun) bool {
	held, service := f.file.Block.Contents().Keys, uint64(r.stream.Service)<<32
	hasAllKeys := q.Keys.Contains(max(service, held.Lo)) && q.Keys.Contains(min(service|(1<<32-1), held.Hi))
	needsOthers := !f.file.Groups[r.rowGroup].Empty(otherValuesColumn) && f.needsOthers(q)
	return r.compared && !q.Ordered && !q.Limited && hasAllKeys && !needsOthers && !q.Without.mayBeIn(r.run)
}

// withoutDoubts takes them out of some rows, which are in order.
func (r *fetchedRun) withoutDoubts(rows []int32) (sure, doubted []int32) {
	if len(r.doubts) == 0 {
		return rows, nil
	}
	sure = rows[:0]
	doubts := r.doubts
	for _, row := range rows {
		for len(doubts) > 0 && doubts[0].row < row {
			doubts = doubts[1:]
		}
		if len(doubts) > 0 && doubts[0].row == row {
			doubted = append(doubted, row)
		} else {
			sure = append(sure, row)
		}
	}
	return sure, doubted
}

// handOverBulk returns the rows that it leaves, which are the doubts.
func (d *Decoder) handOverBulk(q *Query, r *fetchedRun, rows []int32, to Receiver) (doubted []int32, err error) {
	rows, doubted = r.withoutDoubts(rows)
	return doubted, d.eachKind(q, r, d.inWindow(q, r, rows), to.Single)
}

// inWindow drops the other rows.
func (d *Decoder) inWindow(q *Query, r *fetchedRun, rows []int32) []int32 {
	minTime, maxTime := q.Window.Bounds()
	if times := d.vectors[timeColumn].Ints; r.minTime < minTime || r.maxTime > maxTime {
		rows = slices.DeleteFunc(rows, func(row int32) bool { return times[row] < minTime || times[row] > maxTime })
	}
	return rows
}

// eachKind visits batches of some rows, each of one kind.
func (d *Decoder) eachKind(q *Query, r *fetchedRun, rows []int32, visit func(*logql.Batch) error) error {
	own := d.metadata
	defer func() { d.metadata = own }()
	var alike []int
	if d.findKinds(rows) {
		alike = own
		d.metadata = nil
	}
	size := bulkRows
	if len(d.metadata) == 0 && (!d.lines || r.keepAs != "") {
		size = maxRows
	}
	for kind := range d.divideBy(d.kinds, rows) {
		for part := range slices.Chunk(d.rowsOf(kind), size) {
			batch, err := d.batchOf(q, r.selected, part)
			if err != nil {
				return err
			}
			d.kindPairs = d.appendPairs(append(d.kindPairs[:0], batch.Shared...), alike, int(part[0]))
			batch.Shared = d.kindPairs
			if err := visit(batch); err != nil {
				return err
			}
		}
	}
	return nil
}

// findKinds sets d.kinds for some rows, and reports whether those of one kind have the same metadata of their own too.
func (d *Decoder) findKinds(rows []int32) (withOwn bool) {
	d.kinds = resized(d.kinds, d.pages.Rows)
	kinds, shared := 1, &d.vectors[sharedColumn]
	if d.shared {
		kinds = shared.Strings.Len()
	}
	for _, row := range rows {
		d.kinds[row] = 0
		if kinds > 1 {
			d.kinds[row] = int32(shared.Entry(int(row)))
		}
	}
	for _, column := range d.metadata {
		v := &d.vectors[column]
		if kinds *= v.Strings.Len() + 1; kinds > maxKinds {
			return false
		}
	}
	for _, column := range d.metadata {
		v := &d.vectors[column]
		values := int32(v.Strings.Len() + 1)
		for _, row := range rows {
			d.kinds[row] *= values
			if first, end := v.Row(int(row)); first < end {
				d.kinds[row] += int32(v.Entry(first) + 1)
			}
		}
	}
	return true
}
