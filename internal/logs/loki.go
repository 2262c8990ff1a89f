package logs

import (
	"cmp"
	"errors"
	"slices"

	"pail/internal/logs/group"
	"pail/internal/logs/logql"
)

// pushDecoder is what the two encodings of a Loki push share, so that both give
// the same write.
type pushDecoder struct {
	builder  *group.Builder
	labeller labeller
	// refused says why the rows of the current stream are rejected, if they are.
	refused string
	// pairs gathers a stream's labels or a row's metadata, as they come.
	pairs, sorted, name, text, line []byte
	list                            []logql.Pair
	speller                         speller
	// tooLong says that some were left out of pairs.
	tooLong bool

	originals originals
	// afterStream is their height once the current stream's labels have been read.
	afterStream height
}

func newPushDecoder(b *group.Builder) *pushDecoder {
	b.Ship()
	return &pushDecoder{builder: b, labeller: labeller{builder: b}}
}

func (d *pushDecoder) addLabel(name, value []byte) {
	if d.name = group.AppendName(d.name[:0], name); len(name) == 0 {
		d.refused = "a stream has a label without a name"
	}
	d.gather(name, value)
}

func (d *pushDecoder) addMetadata(name, value []byte) {
	d.name = group.AppendName(d.name[:0], name)
	d.gather(name, value)
}

// gather adds a pair whose key has become d.name.
func (d *pushDecoder) gather(key, value []byte) {
	var err error
	d.pairs, err = d.speller.gather(d.pairs, d.name, value, spellingOf(asSent, key, d.name))
	d.tooLong = d.tooLong || err != nil
	if !d.tooLong {
		d.originals.note(key, value)
	}
}

// openStream comes before a stream's labels are gathered.
func (d *pushDecoder) openStream() {
	d.refused = ""
	d.originals.returnTo(height{})
}

// openRow comes before a row's metadata is gathered.
func (d *pushDecoder) openRow() { d.originals.returnTo(d.afterStream) }

func (d *pushDecoder) dropPairs() {
	d.pairs = d.pairs[:0]
	d.speller.reset()
	d.tooLong = false
}

// takePairs returns the gathered pairs in order of name.
func (d *pushDecoder) takePairs() []byte {
	d.list, d.sorted = group.ReadPairs(d.list[:0], d.pairs), d.sorted[:0]
	slices.SortStableFunc(d.list, byName)
	for _, p := range d.list {
		d.sorted = group.AppendPair(d.sorted, p.Name, p.Value)
	}
	d.dropPairs()
	return d.sorted
}

// beginStream makes the gathered pairs the labels of the rows that follow.
func (d *pushDecoder) beginStream() error {
	d.afterStream = d.originals.height()
	repeated, clashes := d.speller.repeats()
	if clashes && !repeated {
		if err := d.keepApart(); err != nil {
			return err
		}
	}
	if d.tooLong {
		d.refused = group.ErrLongRow.Error()
		d.dropPairs()
	}
	stream := d.takePairs()
	switch {
	case d.refused != "":
	case repeated:
		d.refused = "a stream has two labels with the same name"
	case len(stream) == 0:
		d.refused = "a stream has no labels"
	default:
		d.builder.Annex(clashes)
		return d.labeller.begin(stream, nil)
	}
	return nil
}

// keepApart renames the gathered pairs whose names clash.
func (d *pushDecoder) keepApart() (err error) {
	if !d.tooLong {
		d.pairs, err = d.speller.keepApart(d.pairs, d.builder)
	}
	if errors.Is(err, group.ErrLongRow) {
		d.tooLong = true
		return nil
	}
	return err
}

// addRow adds a line with the gathered pairs as its metadata.
func (d *pushDecoder) addRow(time int64, line []byte) error {
	if err := d.keepApart(); err != nil {
		return err
	}
	if d.refused != "" || d.tooLong {
		d.builder.Reject(cmp.Or(d.refused, group.ErrLongRow.Error()))
		d.dropPairs()
		return nil
	}
	pairs := d.takePairs()
	// A slice grows by being copied.
	if err := d.builder.Hold(2 * cap(d.list) * group.PairBytes); err != nil {
		return err
	}
	originals, err := d.originals.forRow(d.builder)
	if err != nil {
		return err
	}
	d.labeller.own.Set(d.list)
	return d.labeller.add(group.Row{Time: uint64(time), Line: line, Pairs: pairs, Originals: originals}, 0)
}
