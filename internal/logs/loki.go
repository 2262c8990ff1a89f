package logs

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/signal"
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
	keys                            knownKeys
	// tooLong says that some were left out of pairs.
	tooLong bool
	// plain has the same pairs, unless some need repair.
	plain      plainPairs
	needRepair bool

	originals originals
	// afterStream is their height once the current stream's labels have been read.
	afterStream height
}

var pushDecoders = sync.Pool{New: func() any { return new(pushDecoder) }}

// decodePush returns the write whose streams read gives to the decoder.
func decodePush(src signal.Source, read func(*pushDecoder) error) (signal.Write, error) {
	return group.Build(src, func(b *group.Builder) error {
		b.Ship()
		d := pushDecoders.Get().(*pushDecoder)
		d.builder, d.labeller.builder = b, b
		err := read(d)
		d.release()
		return err
	})
}

// release leaves d and the keys that it knows to another request, unless it has grown large.
func (d *pushDecoder) release() {
	pairs := cap(d.list) + cap(d.speller.hashes)
	if pairs*speltBytes+cap(d.pairs)+cap(d.sorted)+cap(d.name)+cap(d.line)+cap(d.text)+d.originals.size() > maxPooledBytes {
		return
	}
	d.builder, d.labeller.builder = nil, nil
	d.dropPairs()
	clear(d.plain[:cap(d.plain)]) // they may hold pairs that were outgrown
	d.originals.lost = ""
	pushDecoders.Put(d)
}

func (d *pushDecoder) addLabel(name, value []byte) {
	if len(name) == 0 {
		d.refused = "a stream has a label without a name"
	}
	d.addMetadata(name, value)
}

func (d *pushDecoder) addMetadata(key, value []byte) {
	name := d.keys.nameOf(key)
	if pairs := d.speller.gatherPlain(d.pairs, name, value); pairs != nil {
		d.pairs = pairs
		d.needRepair = d.needRepair || !d.plain.insert(plainPair{name, pairs[len(pairs)-len(value):]})
		return
	}
	d.needRepair = true
	d.name = group.AppendName(d.name[:0], key)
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
	d.plain = d.plain[:0]
	d.needRepair = false
}

// takePairs returns the gathered pairs in order of name, and tells the labeller of them.
func (d *pushDecoder) takePairs() []byte {
	if d.needRepair {
		d.list, d.sorted = group.ReadPairs(d.list[:0], d.pairs), d.sorted[:0]
		slices.SortStableFunc(d.list, byName)
		for _, p := range d.list {
			d.sorted = group.AppendValidPair(d.sorted, p.Name, p.Value)
		}
		d.labeller.own.Set(d.list)
	} else {
		d.sorted, _ = d.plain.encode(d.sorted[:0], &d.labeller.own)
	}
	d.sorted = slices.Grow(d.sorted, levelBytes)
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
	if d.needRepair && !d.tooLong {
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
	return d.labeller.add(&group.Row{Time: uint64(time), Line: line, Pairs: pairs, Originals: originals}, 0)
}
