package block

import (
	"encoding/binary"
	"slices"
	"strings"

	"pail/internal/base/wire"
	"pail/internal/columns"
	"pail/internal/logs/logql/pipeline"
	"pail/internal/signal/pack"
)

// secondsWriter makes the lists of one row group after another.
type secondsWriter struct {
	plain        wire.Writer
	listed       []int   // columns
	kinds, finer []uint8 // by row
	examples     []int   // a row of each kind
	byKind       [maxListedKinds][]int64
	steps        []byte
}

// encode returns nothing for a row group whose names or values would make it large.
func (w *secondsWriter) encode(full *openGroup, all []columns.Column) []byte {
	w.plain.B = w.plain.B[:0]
	w.plain.Uint(hasKinds)
	w.plain.Count(full.sharedNames.Len())
	for i := range full.sharedNames.Len() {
		w.plain.Bytes(full.sharedNames.At(i))
	}
	if len(w.plain.B) > maxNamesBytes {
		return nil
	}
	w.findKinds(full, all)
	w.plain.Count(len(w.listed))
	for _, column := range w.listed {
		w.plain.Text(strings.TrimPrefix(all[column].Name, metadataPrefix))
	}
	w.plain.Count(len(w.examples))
	for _, row := range w.examples {
		for _, column := range w.listed {
			w.plain.Bytes(valueAt(&full.vectors[column], row))
		}
	}
	streams := full.vectors[streamColumn].Index
	for first := 0; first < len(streams); {
		end, _ := slices.BinarySearch(streams, streams[first]+1)
		w.addRun(full.vectors[timeColumn].Ints, first, end)
		first = end
	}
	if len(w.plain.B) > maxSecondsBytes {
		return nil
	}
	return pack.Compress(nil, w.plain.B)
}

func (w *secondsWriter) findKinds(full *openGroup, all []columns.Column) {
	w.kinds = resized(w.kinds, full.rows)
	clear(w.kinds)
	w.examples = append(w.examples[:0], 0)
	w.listed = w.listed[:0]
	try := func(column int) {
		v := &full.vectors[column]
		if v.Strings.Len() > 0 && !pipeline.IsHidden(strings.TrimPrefix(all[column].Name, metadataPrefix)) && w.divideKinds(v) {
			w.listed = append(w.listed, column)
		}
	}
	try(levelColumn)
	for column := firstMetadata; column < len(all); column++ {
		if column != levelColumn {
			try(column)
		}
	}
}

// divideKinds divides them by a column. If they would be too many, or its values long, it changes nothing and reports false.
func (w *secondsWriter) divideKinds(v *columns.Vector) bool {
	var values [maxListedKinds]int32
	var examples [maxListedKinds]int
	// The parts of each old kind are a chain, whose links count from 1.
	var firstPart, nextPart [maxListedKinds]uint8
	parts := uint8(0)
	w.finer = resized(w.finer, len(w.kinds))
	for row, kind := range w.kinds {
		value, link := v.Index[row], &firstPart[kind]
		for *link != 0 && values[*link-1] != value {
			link = &nextPart[*link-1]
		}
		if *link == 0 {
			if parts == maxListedKinds || len(valueAt(v, row)) > maxNameBytes {
				return false
			}
			values[parts] = value
			examples[parts] = row
			parts++
			*link = parts
		}
		w.finer[row] = *link - 1
	}
	w.kinds, w.finer = w.finer, w.kinds
	w.examples = append(w.examples[:0], examples[:parts]...)
	return true
}

func (w *secondsWriter) addRun(times []int64, first, end int) {
	for row := first; row < end; row++ {
		list := &w.byKind[w.kinds[row]]
		*list = append(*list, (times[row]-1)/second)
	}
	for kind, list := range w.byKind[:len(w.examples)] {
		if len(list) == 0 {
			continue
		}
		slices.Sort(list)
		w.steps = w.steps[:0]
		last := int64(0)
		for _, s := range list {
			w.steps = binary.AppendUvarint(w.steps, uint64(s-last))
			last = s
		}
		w.plain.Uint(uint64(first))
		w.plain.Uint(uint64(kind))
		w.plain.Bytes(w.steps)
		w.byKind[kind] = list[:0]
	}
}
