package block

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"pail/internal/columns"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/signal"
	"pail/internal/signal/pack"
)

// addConstants fills the columns that have one value for a whole group.
func (w *writer) addConstants(id group.ID, rows *logql.Batch) {
	n := len(rows.Times)
	ids := &w.vectors[groupColumn].Strings
	ids.Data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(ids.Data, uint32(id.Key)), id.Serial)
	ids.End()
	for _, column := range [...]int{tenantColumn, streamColumn, groupColumn} {
		v := &w.vectors[column]
		v.Index = appendCopies(v.Index, int32(v.Strings.Len()-1), n)
	}
	w.text = appendObject(w.text[:0], rows.Shared)
	known := w.shared.Len()
	w.vectors[sharedColumn].Index = appendCopies(w.vectors[sharedColumn].Index, w.shared.Add(w.text), n)
	if w.shared.Len() == known {
		return
	}
	w.size += len(w.text)
	w.pairs.shared += len(rows.Shared)
	for _, p := range rows.Shared {
		w.sharedNames.Add(p.Name)
		if isIndexed(string(p.Name), p.Value) {
			w.sharedTerms.Append(p.Value)
		}
	}
}

func appendCopies(s []int32, value int32, n int) []int32 {
	s = slices.Grow(s, n)[:len(s)+n]
	for i := len(s) - n; i < len(s); i++ {
		s[i] = value
	}
	return s
}

// endRows ends rows of v until it has n. Most columns are empty in most rows, so
// they are left alone until they next get a value.
func endRows(v *columns.Vector, n int) {
	if len(v.Ends) < n {
		v.Ends = appendCopies(v.Ends, int32(v.Len()), n-len(v.Ends))
	}
}

// appendObject appends pairs as JSON.
func appendObject(dst []byte, pairs []logql.Pair) []byte {
	dst = append(dst, '{')
	for i, p := range pairs {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = group.AppendQuoted(append(group.AppendQuoted(dst, p.Name), ':'), p.Value)
	}
	return append(dst, '}')
}

// addRows fills the columns that have a value for each row. For those of names, see named.go.
func (w *writer) addRows(rows *logql.Batch) {
	w.pairs.mostInGroup = max(w.pairs.mostInGroup, len(rows.Pairs))
	w.vectors[timeColumn].Ints = append(w.vectors[timeColumn].Ints, rows.Times...)
	numbers, firsts := w.repeats.number(rows.Pairs)
	w.places = resized(w.places, len(firsts))
	for number, first := range firsts {
		w.places[number] = w.addValue(&rows.Pairs[first], w.rows+len(rows.Lines))
	}
	pair := 0
	for i, line := range rows.Lines {
		w.vectors[lineColumn].AppendBytes(line)
		w.size += len(line)
		for end := pair + len(rows.Metadata(i)); pair < end; pair++ {
			w.size += len(rows.Pairs[pair].Value) + 4
			if at := w.places[numbers[pair]]; at.column == otherValuesColumn {
				w.addOther(&rows.Pairs[pair])
			} else {
				w.vectors[at.column].Index[w.rows] = at.entry // if the row has this name twice, the later value counts
			}
		}
		w.rows++
	}
}

// place is where a row group has a value of metadata. The entry counts from one.
type place struct{ column, entry int32 }

// addValue adds a value to its name's column, if there is one, for a group that ends before some row.
func (w *writer) addValue(p *logql.Pair, end int) place {
	column := w.columnOf(p.Name)
	v := &w.vectors[column]
	if column != otherValuesColumn {
		v.AppendBytes(p.Value)
		addZeros(&v.Index, end)
	}
	return place{int32(column), int32(v.Strings.Len())}
}

// addOther gives the next row a pair whose name has no column.
func (w *writer) addOther(p *logql.Pair) {
	names, values := &w.vectors[otherNamesColumn], &w.vectors[otherValuesColumn]
	endRows(names, w.rows)
	names.AppendBytes(p.Name)
	endRows(values, w.rows)
	values.AppendBytes(p.Value)
	w.size += len(p.Name)
	w.pairs.other++
}

// hasRoomForColumn never turns true again for a name, so all of a name's values
// lie in one column. A new column adds to the footer for every earlier row group too.
func (w *writer) hasRoomForColumn(name []byte) bool {
	const chunkBytes = 64 // in the footer, besides the name
	added := int64(w.rowGroups+1) * int64(chunkBytes+len(name))
	return len(w.vectors) < maxColumns && w.file.FooterBytes()+added < signal.MaxFooterBytes && !w.hasColumnInAnyCase(name)
}

// hasColumnInAnyCase is asked because SQL engines ignore the case of a column's name.
func (w *writer) hasColumnInAnyCase(name []byte) bool {
	for other := range w.columns {
		if len(other) == len(name) && strings.EqualFold(other, string(name)) {
			return true
		}
	}
	return false
}

// columnOf returns the column for a name, which it adds if there is room.
func (w *writer) columnOf(name []byte) int {
	if len(name) > maxNameBytes {
		return otherValuesColumn
	}
	last := &w.recentNames[pack.Glance(name)>>56]
	if len(name) > 0 && bytes.Equal(last.name, name) {
		return last.column
	}
	column, known := w.columns[string(name)]
	if !known && !w.hasRoomForColumn(name) {
		column = otherValuesColumn
	} else if !known {
		column, w.vectors = len(w.vectors), w.vectors[:len(w.vectors)+1]
		w.columns[string(name)] = column
		w.file.AddColumn(metadataColumn(string(name), false))
		w.measureFooter()
	}
	last.name, last.column = append(last.name[:0], name...), column
	return column
}
