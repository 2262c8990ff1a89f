package tail

import (
	"encoding/binary"

	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// record is the points of one commit at one timestamp, as a scrape sends them:
// the commit, the record's size, the time, and then each point's slot and value.
// A log is records end to end.
type record []byte

const (
	recordHeader = 16
	slotBytes    = 2
	// fullLog is the size from which a part of a log takes no more records.
	fullLog = 1 << 20
)

var le = binary.LittleEndian

func (r record) commit() signal.Ref { return signal.Ref(le.Uint32(r)) }

func (r record) time() int64 { return int64(le.Uint64(r[8:])) }

// nextRecord splits off the first record of a log.
func nextRecord(log []byte) (r record, rest []byte) {
	size := le.Uint32(log[4:])
	return log[:size], log[size:]
}

// logPart returns one of the len(g.fullLogs)+1 parts of the log.
func (g *group) logPart(i int) []byte {
	if i < len(g.fullLogs) {
		return g.fullLogs[i]
	}
	return g.log
}

// nextPoint splits off the first of a record's points.
func nextPoint(points []byte) (slot int, value, rest []byte) {
	end := slotBytes + series.ValueLen(points[slotBytes:])
	return int(le.Uint16(points)), points[slotBytes:end], points[end:]
}

// eachSlot calls do with the two bytes of the slot of every point in a log.
func eachSlot(log []byte, do func(slot []byte)) {
	for r := record(nil); len(log) > 0; {
		r, log = nextRecord(log)
		for points := r[recordHeader:]; len(points) > 0; _, _, points = nextPoint(points) {
			do(points[:slotBytes])
		}
	}
}

// pileBytes returns the memory that it takes to sort the points of records by slot,
// or 0 if that is plainly little.
func pileBytes(records []record) (bytes int) {
	const little = 256 << 10
	size := 0
	for _, r := range records {
		size += len(r)
	}
	if size <= little {
		return 0
	}
	for _, r := range records {
		eachSlot(r, func([]byte) { bytes += series.PiledBytes })
	}
	return bytes
}

// planPiles cuts the slots into ranges whose points are sorted one range at a time, since a backfill may leave millions in
// a log. It returns where each range but the first begins, and the memory of the largest, or 0 if that is plainly little.
func planPiles(records []record) (cuts []int, bytes int) {
	const fewestPoints, passes = 100_000, 24
	total := pileBytes(records) / series.PiledBytes
	if total <= fewestPoints {
		return nil, total * series.PiledBytes
	}
	var counts [groupSize]int
	for _, r := range records {
		eachSlot(r, func(slot []byte) { counts[le.Uint16(slot)]++ })
	}
	piled := 0
	for slot, count := range counts {
		if piled > 0 && piled+count > max(total/passes, fewestPoints) {
			cuts = append(cuts, slot)
			piled = 0
		}
		piled += count
		bytes = max(bytes, piled*series.PiledBytes)
	}
	return cuts, bytes
}

// logWriter appends points of one commit. It extends its last record in place,
// so endRecord must come before the service is unlocked.
type logWriter struct {
	commit signal.Ref

	// These are of the last record.
	group *group
	start int
	time  int64
}

// append returns by how much the log's memory has grown.
func (w *logWriter) append(g *group, t int64, slot int, value []byte) int64 {
	log := g.log
	if g != w.group || t != w.time {
		w.endRecord()
		if len(log) >= fullLog {
			g.fullLogs = append(g.fullLogs, log)
			g.log = nil
			log = nil
		}
		*w = logWriter{w.commit, g, len(log), t}
		log = le.AppendUint64(le.AppendUint64(log, uint64(w.commit)), uint64(t))
	}
	log = append(le.AppendUint16(log, uint16(slot)), value...)
	le.PutUint32(log[w.start+4:], uint32(len(log)-w.start))
	grown := cap(log) - cap(g.log)
	g.log = log
	return int64(grown)
}

// endRecord gives the last record, if there is one, to its group's sheet.
func (w *logWriter) endRecord() {
	if g := w.group; g != nil && g.sheet != nil && !g.sheet.add(g.log[w.start:]) {
		g.sheet = nil
	}
	w.group = nil
}
