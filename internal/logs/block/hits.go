package block

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"unsafe"

	"pail/internal/base/wire"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/pipeline"
)

// A search for something rare fetches and decodes a whole row group for a line or two, or for none.
// So where a query's hints leave few rows of a run, the block's memo keeps those rows, and the same
// search need not read the row group again. People refresh a search, page through it and share it.
//
// Hits depend only on the block and on what the query selects. Its window, its keys and the
// tests that make a retry count once are applied to them afresh by each scan.
const (
	maxHitRows  = 64
	maxHitBytes = 64 << 10
)

// hit is the rows of one group that may pass a query's hints. It never changes.
// If its batch is Sorted, it has instead the rows of one kind, and nothing else.
type hit struct {
	header group.Header
	batch  logql.Batch
	rows   []int32
}

// hitsName returns what stands for all that q's hits depend on, when these columns are read.
// It is empty if they are not to be kept.
func hitsName(q *Query, columns []int) string {
	if !q.HasHints() || q.Uncached || q.Copies != nil { // hits have no origins
		return ""
	}
	var w wire.Writer
	text := func(s string, w *wire.Writer) { w.Text(s) }
	w.Count(len(q.Matchers))
	for _, m := range q.Matchers {
		w.Text(m.String())
	}
	w.Count(len(q.Equals))
	for _, l := range q.Equals {
		w.Text(l.Name)
		w.Text(l.Value)
	}
	wire.WriteList(&w, q.Contains, text)
	wire.WriteList(&w, q.Clues, func(c pipeline.Clue, w *wire.Writer) {
		w.Texts(c.Texts)
		w.Bool(c.AnyCase)
		w.Text(c.Field)
	})
	wire.WriteList(&w, q.Metadata, text)
	w.Bool(q.AllMetadata)
	w.Bool(q.SomeLabels)
	for _, column := range columns {
		w.Count(column)
	}
	sum := sha256.Sum256(w.B)
	return "hits " + string(sum[:])
}

func (s *Stretch) nameOf(r *run) string {
	name := binary.AppendUvarint([]byte(s.hitsName), uint64(r.rowGroup))
	return string(binary.AppendUvarint(name, uint64(r.first)))
}

// recall returns the hits of a run, if they are known.
func (s *Stretch) recall(r *run) (hits []hit, known bool) {
	if s.hitsName == "" {
		return nil, false
	}
	memo, known := s.file.file.Block.Recall(s.nameOf(r))
	hits, _ = memo.([]hit)
	return hits, known
}

// remember keeps the candidate rows of a run, if they are few. The decoder has prepared their columns.
func (s *Stretch) remember(d *Decoder, r selected, rows []int32) error {
	if s.hitsName == "" || len(rows) > maxHitRows {
		return nil
	}
	hits, bytes, err := s.hitsOf(d, r, rows, maxHitBytes)
	if err == nil && bytes <= maxHitBytes {
		s.file.file.Block.Remember(s.nameOf(r.run), hits, bytes)
	}
	return err
}

// hitsOf copies some rows of a run, and returns their memory too. It stops once that would pass most.
func (s *Stretch) hitsOf(d *Decoder, r selected, rows []int32, most int64) (hits []hit, bytes int64, err error) {
	if len(rows) == 0 {
		return nil, 0, nil
	}
	if err := d.decode(groupColumn); err != nil {
		return nil, 0, err
	}
	for i := range d.divide(rows) {
		own := d.rowsOf(i)
		header, err := d.header(&r.stream.Stream, r.run, own)
		if err != nil {
			return nil, 0, err
		}
		batch, err := d.batchOf(s.query, r, own)
		if err != nil {
			return nil, 0, err
		}
		if bytes += (&hit{header, *batch, own}).bytes(); bytes > most {
			break
		}
		hits = append(hits, hit{header, cloneBatch(batch), slices.Clone(own)})
	}
	return hits, bytes, nil
}

func (h *hit) bytes() int64 {
	b := &h.batch
	rows := 8*len(b.Times) + 24*len(b.Lines) + 4*len(b.Ends) + 4*len(h.rows)
	return int64(unsafe.Sizeof(hit{})) + int64(b.Stream.ByteSize()) + int64(rows) + bytesOfBatch(b)
}

func cloneBatch(b *logql.Batch) logql.Batch {
	clone := logql.Batch{
		Stream: b.Stream, Shared: slices.Clone(b.Shared), Times: slices.Clone(b.Times),
		Lines: slices.Clone(b.Lines), Pairs: slices.Clone(b.Pairs), Ends: slices.Clone(b.Ends),
	}
	texts := make([]byte, 0, bytesOfBatch(b)-int64(group.PairBytes*(len(b.Shared)+len(b.Pairs))))
	own := func(text *[]byte) {
		texts = append(texts, *text...)
		*text = slices.Clip(texts[len(texts)-len(*text):])
	}
	for i := range clone.Lines {
		own(&clone.Lines[i])
	}
	for _, pairs := range [][]logql.Pair{clone.Shared, clone.Pairs} {
		for i := range pairs {
			own(&pairs[i].Name)
			own(&pairs[i].Value)
		}
	}
	return clone
}

// handOverHits is Decoder.handOver for rows that were remembered.
func (r *fetchedRun) handOverHits(q *Query, to Receiver) error {
	for i := range r.hits {
		if q.Backward {
			i = len(r.hits) - 1 - i
		}
		var err error
		if r.hits[i].batch.Sorted {
			err = to.Single(&r.hits[i].batch)
		} else if q.wants(&r.hits[i].header) {
			hit := r.hits[i]
			err = r.give(&hit.header, &hit.batch, hit.rows, to)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
