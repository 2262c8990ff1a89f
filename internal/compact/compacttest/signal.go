package compacttest

import (
	"cmp"
	"context"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/signal"
)

// Row is all that the core ever knows of a row.
type Row struct {
	Tenant string
	Key    uint64
	Time   int64 // Unix milliseconds
}

// Compare orders rows.
func (r Row) Compare(o Row) int {
	return cmp.Or(cmp.Compare(r.Time, o.Time), cmp.Compare(r.Key, o.Key), cmp.Compare(r.Tenant, o.Tenant))
}

// Signals has the same plain signal, whose rows are Rows, for every kind.
var Signals = signal.Set{rowSignal{}, rowSignal{}, rowSignal{}}

// rowSignal keeps repeated rows, so that a test sees what the core stored twice.
type rowSignal struct{ signal.Signal }

// emptyFooter ends a file as Parquet does.
const emptyFooter = "\x00\x00\x00\x00PAR1"

func encodeRows(rows []Row) []byte {
	var w wire.Writer
	wire.WriteList(&w, rows, func(r Row, w *wire.Writer) { w.Text(r.Tenant); w.Fixed(r.Key); w.Int(r.Time) })
	return w.B
}

func decodeRows(data []byte) ([]Row, error) {
	r := wire.NewReader(data)
	rows := wire.ReadList(r, func(r *wire.Reader) Row { return Row{r.Text(), r.Fixed(), r.Int()} })
	if err := r.Err(); err != nil {
		return nil, refusal.Damaged.Errorf("decode rows: %w", err)
	}
	return rows, nil
}

func describe(rows []Row) (c signal.Contents) {
	for _, r := range rows {
		c.Include(signal.Contents{Keys: keys.One(r.Key), MinTime: r.Time, MaxTime: r.Time, Rows: 1, Tenants: signal.TenantOf(r.Tenant)})
	}
	return c
}

// WriteBlock writes rows as one block, or none if there are none.
func WriteBlock(ctx context.Context, rows []Row, out signal.BlockSink) error {
	if len(rows) == 0 {
		return nil
	}
	w := out.NewBlock(ctx)
	if _, err := w.Write(append(encodeRows(rows), emptyFooter...)); err != nil {
		return err
	}
	return w.Finish(describe(rows))
}

func readBlock(ctx context.Context, b signal.Block) ([]Row, error) {
	data, err := b.Read(ctx, signal.Span{Length: b.Size()})
	if err != nil {
		return nil, err
	}
	return decodeRows(data[0])
}

func rowsIn(r keys.Range, chunks []signal.Chunk) (all []Row, err error) {
	for _, c := range chunks {
		rows, err := decodeRows(c.Data)
		if err != nil {
			return nil, err
		}
		all = append(all, slices.DeleteFunc(rows, func(row Row) bool { return !r.Contains(row.Key) })...)
	}
	return all, nil
}

func (rowSignal) Flush(ctx context.Context, r keys.Range, chunks []signal.Chunk, out signal.BlockSink) error {
	rows, err := rowsIn(r, chunks)
	slices.SortFunc(rows, Row.Compare)
	var classes [signal.Latenesses][]Row
	for _, row := range rows {
		class := signal.LatenessOf(row.Time, rows[len(rows)/2].Time)
		classes[class] = append(classes[class], row)
	}
	for _, class := range classes {
		if err == nil {
			err = WriteBlock(ctx, class, out)
		}
	}
	return err
}

func (rowSignal) Merge(ctx context.Context, inputs []signal.Block, horizon func(string) int64, out signal.BlockSink) error {
	var all []Row
	for _, b := range inputs {
		rows, err := readBlock(ctx, b)
		if err != nil {
			return err
		}
		all = append(all, slices.DeleteFunc(rows, func(r Row) bool { return r.Time < horizon(r.Tenant) })...)
	}
	return WriteBlock(ctx, all, out)
}

// MergeMemory is what a block of Signals weighs.
const MergeMemory = 1 << 20

func (rowSignal) Weigh(_ context.Context, b signal.Block) (signal.Weight, error) {
	return signal.Weight{Memory: MergeMemory, Unpacked: b.Size()}, nil
}

func (rowSignal) Verify(ctx context.Context, b signal.Block) (signal.Contents, error) {
	rows, err := readBlock(ctx, b)
	return describe(rows), err
}

func (rowSignal) Count(c signal.Chunk) (int, error) {
	rows, err := decodeRows(c.Data)
	return len(rows), err
}

// covered takes no notice of selectors.
func (r Row) covered(d signal.Deletion) bool {
	minTime, maxTime := d.Millis()
	return r.Tenant == d.Tenant && minTime <= r.Time && r.Time <= maxTime
}

func (rowSignal) Purge(ctx context.Context, b signal.Block, deletions []signal.Deletion, out signal.BlockSink) error {
	rows, err := readBlock(ctx, b)
	if err != nil {
		return err
	}
	return WriteBlock(ctx, slices.DeleteFunc(rows, func(r Row) bool { return slices.ContainsFunc(deletions, r.covered) }), out)
}

// emptyTail can only search blocks.
type emptyTail struct {
	signal.Tail
	compacted []signal.Block
}

func (rowSignal) NewTail(_ keys.Range, compacted []signal.Block) signal.Tail {
	return emptyTail{compacted: compacted}
}

func (t emptyTail) Cover(ctx context.Context, _ signal.View, d signal.Deletion, found func(signal.Covered) error) error {
	for _, b := range t.compacted {
		rows, err := readBlock(ctx, b)
		for _, r := range rows {
			if err == nil && r.covered(d) {
				err = found(signal.Covered{Rows: 1, MinTime: r.Time, MaxTime: r.Time})
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
