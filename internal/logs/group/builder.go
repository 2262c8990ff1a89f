package group

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/unixtime"
	"pail/internal/base/wire"
	"pail/internal/logs/logql"
	"pail/internal/signal"
)

const (
	// maxWriteBytes limits a write once its shared metadata and nested names are
	// spelt out, which can be far more than was sent.
	maxWriteBytes = 256 << 20
	// overhead is what a row, an origin or a group counts towards that limit.
	overhead   = 64
	maxPooled  = 2 << 20
	chargeStep = 256 << 10
	// hiddenBytes is the most that the pairs of a row's place and arrival take.
	hiddenBytes = 56
)

var errTooLarge = refusal.TooLarge.Errorf("the logs pass the limit of %d MiB once decoded: send smaller batches", maxWriteBytes>>20)

// ErrLongRow rejects a row that a decoder has given up before its end. A part of a
// row may take many times its size once it is spelt out or listed.
var ErrLongRow = fmt.Errorf("a line with its labels and metadata passes the limit of %d bytes", MaxRowBytes)

// Row is one line on its way into a Builder.
type Row struct {
	// Time is in Unix nanoseconds. Zero asks for the time of arrival.
	Time uint64
	// Observed is not stored, but tells apart writes that are otherwise equal.
	Observed    uint64
	Line, Pairs []byte
	// Extra has more pairs, which override those. It is no part of the write's id, so what a
	// decoder adds here does not make a retry of what an earlier release stored into a new write.
	Extra []byte
	// Originals has pairs that keep what the others have lost of a name or a value: see IsOriginal. They are no part of
	// the id either, and are left out with a warning if there is no room for them.
	Originals []byte
}

// span locates bytes in a Builder's content.
type span struct{ start, end uint32 }

// bare returns the bytes at s without their length.
func (s span) bare(content []byte) []byte {
	for content[s.start] >= 0x80 {
		s.start++
	}
	return content[s.start+1 : s.end : s.end]
}

// origin is a stream and the metadata that some of its rows share.
type origin struct {
	stream, shared span
	keys           keys.Range
	// first is the first origin that has the same stream.
	first   uint32
	inAnnex bool
}

type row struct {
	time        int64
	pairs, line span // each with its length in front
	origin      uint32
	// place numbers from 1, as they were sent, the rows that share a stream and a time. For any other it is zero.
	place uint32
	extra span // in Builder.extras
	// mayShareTime says that the write before or after may have lines of the same stream and time.
	mayShareTime bool
	// isEnclosed says that the write has earlier and later lines of the stream.
	isEnclosed bool
}

// Builder turns the rows of one request into a write.
type Builder struct {
	src        signal.Source
	write      signal.Write
	size, paid int
	held       int   // by Hold
	refused    error // by the source, which is no fault of the request
	// content is the request in a form that does not depend on how it was
	// encoded. The write's id is its hash.
	content  wire.Writer
	extras   []byte
	origins  []origin
	byText   map[string]uint32
	byStream map[string]uint32
	current  uint32
	rows     []row
	// Whether any row has no time, and whether any has one.
	timeless, timed bool
	shipped         bool // see Ship
	annexes         bool // see Annex
	annex           []span

	screen screen

	encoder encoder
	stream  Stream
	chunks  []signal.Chunk // by piece
}

var builders = sync.Pool{New: func() any { return &Builder{byText: map[string]uint32{}, byStream: map[string]uint32{}} }}

// Build returns the write whose rows fill gives to the Builder.
// An error without a class from fill means that the request is invalid.
func Build(src signal.Source, fill func(*Builder) error) (signal.Write, error) {
	b := builders.Get().(*Builder)
	defer b.release()
	b.src, b.write, b.size, b.paid, b.timeless = src, signal.Write{Kind: signal.Logs}, 0, 0, false
	b.held = 0
	b.refused = nil
	b.timed = false
	b.shipped = false
	b.annexes = false
	b.annex = nil
	b.screen = screen{}
	b.content.Byte(byte(signal.Logs))
	b.content.Text(src.Tenant)
	b.content.Text(src.IdempotencyKey)
	switch err := fill(b); {
	case b.refused != nil:
		return signal.Write{}, b.refused
	case refusal.Of(err) != refusal.Unavailable:
		return signal.Write{}, err
	case err != nil:
		return signal.Write{}, refusal.Invalid.Errorf("read the logs: %w", err)
	}
	if err := b.finish(); err != nil {
		return signal.Write{}, err
	}
	return b.write, nil
}

func (b *Builder) release() {
	if b.size > maxPooled || b.encoder.metadata.size() > maxPooled {
		return
	}
	b.content.B, b.origins, b.rows, b.write = b.content.B[:0], b.origins[:0], b.rows[:0], signal.Write{}
	b.extras = b.extras[:0]
	b.src = signal.Source{}
	b.screen = screen{}
	clear(b.byText)
	clear(b.byStream)
	builders.Put(b)
}

// Spend counts bytes of decoding against the limit on a write.
func (b *Builder) Spend(bytes int) error {
	if b.size += bytes + overhead; b.size > maxWriteBytes {
		return errTooLarge
	}
	if due := b.size - b.paid; due > chargeStep {
		b.paid = b.size
		return b.charge(2 * due) // a slice grows by being copied
	}
	return nil
}

// Hold charges for a decoder's scratch memory, if that is more than it has been.
func (b *Builder) Hold(bytes int) error {
	due := bytes - b.held
	if due < chargeStep {
		return nil
	}
	b.held = bytes
	return b.charge(due)
}

func (b *Builder) charge(bytes int) error {
	err := b.src.Charge(bytes)
	b.refused = cmp.Or(b.refused, err)
	return err
}

func (b *Builder) keep(v []byte) span {
	start := len(b.content.B)
	b.content.Bytes(v)
	return span{uint32(start), uint32(len(b.content.B))}
}

// Begin sets the stream and the shared metadata of the rows that follow, both
// as encoded pairs. The stream's must be sorted by name, each name once.
func (b *Builder) Begin(stream, shared []byte) error {
	if err := b.Spend(len(stream) + len(shared)); err != nil {
		return err
	}
	start := len(b.content.B)
	b.content.Byte('s')
	o := origin{stream: b.keep(stream), shared: b.keep(shared), inAnnex: b.annexes}
	text := b.content.B[o.stream.start:]
	number, known := b.byText[string(text)]
	if !known {
		number, o.keys = uint32(len(b.origins)), b.src.Hasher.Service(b.src.Tenant, string(serviceOf(stream)))
		key := string(text)
		ofStream := key[:o.stream.end-o.stream.start]
		if o.first, known = b.byStream[ofStream]; !known {
			o.first = number
			b.byStream[ofStream] = number
		}
		b.origins, b.byText[key] = append(b.origins, o), number
	}
	b.current = number
	b.noteAnnex(start)
	return nil
}

func serviceOf(stream []byte) []byte {
	for r := (wire.Reader{B: stream}); len(r.B) > 0; {
		if name, value := r.Bytes(), r.Bytes(); string(name) == logql.ServiceLabel {
			return value
		}
	}
	return nil
}

// Add adds a row after a call to Begin, or rejects it if it can never be valid.
func (b *Builder) Add(r *Row) error {
	if len(r.Line) > MaxRowBytes {
		b.Reject(ErrLongRow.Error())
		return nil
	}
	line, o := validText(r.Line), &b.origins[b.current]
	size := len(line) + len(r.Pairs)
	if err := b.Spend(size + len(r.Extra) + len(r.Originals)); err != nil {
		return err
	}
	switch size += int(o.shared.end - o.stream.start); {
	case !unixtime.WasTaken(int64(r.Time)): // for the other wrong times, see screen
		b.Reject(unixtime.Check(int64(r.Time), time.Nanosecond).Error())
	case r.Time > math.MaxInt64:
		b.Reject("a line's time is before 1970 or after 2262")
	case size > MaxRowBytes, size+len(r.Extra) > maxColumnBytes-hiddenBytes:
		b.Reject(fmt.Sprintf("a line with its labels and metadata has %d bytes, and the limit is %d", size+len(r.Extra), MaxRowBytes))
	default:
		b.keepRow(r, line)
	}
	return nil
}

// keepRow is given the row's line as valid text.
func (b *Builder) keepRow(r *Row, line []byte) {
	b.rows = append(b.rows, row{})
	kept := &b.rows[len(b.rows)-1]
	kept.time, kept.origin = int64(r.Time), b.current
	start := len(b.content.B)
	b.content.B = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(append(b.content.B, 'r'), r.Time), r.Observed)
	kept.pairs = b.keep(r.Pairs)
	kept.line = b.keep(line)
	b.noteAnnex(start)
	if len(r.Extra)+len(r.Originals) > 0 || len(line) != len(r.Line) {
		kept.extra.start = uint32(len(b.extras))
		b.extras = append(append(b.extras, r.Extra...), r.Originals...)
		if len(line) != len(r.Line) { // U+FFFD is longer than the byte that it replaces
			b.extras = AppendPair(b.extras, []byte(BytesName), base64.StdEncoding.AppendEncode(nil, r.Line))
		}
		kept.extra.end = uint32(len(b.extras))
	}
	b.timeless = b.timeless || r.Time == 0
	b.timed = b.timed || r.Time != 0
}

// Reject counts a row that can never be valid.
func (b *Builder) Reject(reason string) {
	if b.write.Rejected++; b.write.Rejected == 1 {
		b.write.Reason = reason
	}
}

// MayBeOld is signal.Standing.MayBeOld.
func (b *Builder) MayBeOld(nanos uint64) bool { return b.src.MayBeOld(int64(nanos)) }

// Ship says that the rows may come again in another write, and then count once. An Idempotency-Key says that they will not.
func (b *Builder) Ship() { b.shipped = b.src.IdempotencyKey == "" }

// Warn tells the sender of something that cost no row, unless there is more to tell.
func (b *Builder) Warn(text string) { b.write.Reason = cmp.Or(b.write.Reason, text) }

// hash returns the write's id.
func (b *Builder) hash() [16]byte {
	if b.timeless && !b.knowsRetries() {
		b.content.Text(rand.Text())
	}
	return b.src.Hasher.ID(b.content.B)
}

// knowsRetries reports whether anything tells a copy of the write from a new one with the same lines.
func (b *Builder) knowsRetries() bool { return b.timed || b.src.IdempotencyKey != "" }

// needsStamp reports whether the write's copies have to agree on a time.
func (b *Builder) needsStamp() bool { return b.timeless && b.knowsRetries() }

// firstID returns that of the first group, without the key's high half.
func firstID(sum [16]byte) ID {
	return ID{Key: uint64(binary.BigEndian.Uint32(sum[:])), Serial: binary.BigEndian.Uint64(sum[4:])}
}

func (b *Builder) finish() error {
	b.held = 0 // from here on, the encoder's
	arrival := time.Now().UnixNano()
	rest, annex, stampID, err := b.numberings(b.hash())
	if err != nil {
		return err
	}
	b.sortRows()
	b.chunks = slices.Grow(b.chunks[:0], len(b.src.Cuts)+1)[:len(b.src.Cuts)+1]
	for i := range b.chunks {
		b.chunks[i].Data = b.chunks[i].Data[:0]
	}
	var places []place
	stamp := b.stamps(arrival)
	for left := b.rows; len(left) > 0; {
		rows := left[:groupLength(left)]
		left = left[len(rows):]
		of := &rest
		if b.origins[rows[0].origin].inAnnex {
			of = &annex
		}
		id := of.take(arrival)
		untimed := rows[0].time == 0
		if untimed {
			for i := range rows {
				rows[i].time = stamp(rows[i])
			}
		}
		kept, err := b.screenGroup(rows)
		if err != nil {
			return err
		}
		if kept == 0 {
			continue
		}
		b.write.Rows += kept
		b.write.Services.Next(serviceOf(b.origins[rows[0].origin].stream.bare(b.content.B))).Rows += kept
		at, err := b.encode(id, rows, untimed)
		if err != nil {
			return err
		}
		if of.isStamped {
			at.untimed = untimed
			places = append(places, at)
		}
	}
	byPiece := b.takeChunks()
	if b.needsStamp() {
		b.write.Stamp = newStamp(stampID, arrival, byPiece, places)
	}
	if b.screen.covered > 0 {
		b.write.RejectDeleted(b.screen.covered, b.screen.first)
	}
	if b.timeless && !b.knowsRetries() {
		b.write.AlwaysNew = true
		b.Warn("the lines have no times, so a retry of this write would count again: send timestamps, or an Idempotency-Key")
	}
	return nil
}

// takeChunks copies the chunks into the write. If that needs a stamp, it also
// returns their bytes by piece.
func (b *Builder) takeChunks() (byPiece [][]byte) {
	for _, c := range b.chunks {
		var data []byte
		if len(c.Data) > 0 {
			data = slices.Clone(c.Data)
			b.write.Chunks = append(b.write.Chunks, signal.Chunk{Tenant: b.src.Tenant, Keys: c.Keys, Data: data})
		}
		if b.needsStamp() {
			byPiece = append(byPiece, data)
		}
	}
	return byPiece
}

// groupLength returns how many of the sorted rows make the next group.
func groupLength(rows []row) int {
	first, size := rows[0], 0
	for i, r := range rows {
		if i == MaxRows || size >= maxBytes || r.origin != first.origin || r.time-first.time > MaxSpan || first.time == 0 && r.time != 0 {
			return i
		}
		size += int(r.line.end - r.pairs.start)
	}
	return len(rows)
}

// encode appends one group to the chunk of its piece.
func (b *Builder) encode(id ID, rows []row, untimed bool) (place, error) {
	o := &b.origins[rows[0].origin]
	if err := b.Spend(int(o.shared.end - o.stream.start)); err != nil {
		return place{}, err
	}
	if b.shipped && !untimed && slices.ContainsFunc(rows, func(r row) bool { return !IsCoarse(r.time) }) {
		id.Key = shippedKey(o.stream.bare(b.content.B))
	}
	id.Key |= o.keys.Lo
	sharedExtras := b.fitExtras(rows)
	g := Group{Header{id, rows[0].time, rows[len(rows)-1].time, len(rows)}, b.encoder.encode(b.content.B, b.extras, o.shared, sharedExtras, rows, b.src.Arrival)}
	if err := b.Hold(b.encoder.metadata.size()); err != nil {
		return place{}, err
	}
	piece := b.src.Cuts.Piece(id.Key)
	c := &b.chunks[piece]
	if len(c.Data) == 0 {
		c.Keys, c.Data = keys.One(id.Key), append(c.Data, version)
	}
	w := wire.Writer{B: c.Data}
	b.stream = appendStream(b.stream[:0], o.stream.bare(b.content.B))
	offset := g.write(&w, b.stream)
	c.Keys, c.Data = c.Keys.Hull(keys.One(id.Key)), w.B
	return place{piece: piece, offset: offset}, nil
}
