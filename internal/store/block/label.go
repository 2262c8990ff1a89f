package block

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/store/bucket"
)

// A block's label is what the catalog says of it, kept in the block itself so
// that a lost catalog can be rebuilt. It is a Meta of the body alone, with the
// checksum of the Parquet footer, and is followed by its own length.
var labelFormat = wire.Format{Magic: "PailLabel", Version: 1}

func encodeLabel(m Meta, body int64, footer []byte) []byte {
	m.Size = body
	m.TrailerOffset = body
	m.TrailerChecksum = wire.Checksum(footer)
	label := labelFormat.Seal(m.Encode)
	return binary.LittleEndian.AppendUint32(label, uint32(len(label)))
}

// Stop is the id of an object that is no block. The package migrate puts it, and whoever lists blocks passes over it.
var Stop = ID{}

// Describe returns the Meta of a stored block from the block alone, but for its
// Weight. It reads only the trailer, and does not verify the body.
func Describe(ctx context.Context, client *bucket.Client, id ID, size int64) (m Meta, err error) {
	end := &suffix{ctx: ctx, client: client, key: id.Key(), size: size}
	footer := 8 + end.lengthAt(8)
	label := end.lengthAt(footer + 4)
	data := end.last(footer + 4 + label)
	if end.err != nil {
		return m, end.err
	}
	err = labelFormat.Open(data[:label], func(r *wire.Reader) { m = DecodeMeta(r) })
	if err == nil && (m.ID != id || m.TrailerChecksum != wire.Checksum(data[label+4:])) {
		err = errors.New("it does not fit the block")
	}
	if err != nil {
		return m, refusal.Damaged.Errorf("the label of %s: %w", id.Key(), err)
	}
	m.Size = size
	m.TrailerChecksum = wire.Checksum(end.last(size - m.TrailerOffset))
	return m, end.err
}

// suffix reads ever more of an object's end. It keeps its first error.
type suffix struct {
	ctx    context.Context
	client *bucket.Client
	key    string
	size   int64
	data   []byte
	err    error
}

// last returns the object's last n bytes, or nil after an error.
func (s *suffix) last(n int64) []byte {
	if s.err == nil && n > int64(len(s.data)) {
		length := min(n+readAhead, s.size)
		object, err := s.client.Get(s.ctx, s.key, bucket.GetOptions{Offset: s.size - length, Length: length, Load: bucket.Blocks})
		s.data = object.Data
		if err != nil {
			s.err = fmt.Errorf("read %s: %w", s.key, err)
		}
	}
	if s.err == nil && (n < 0 || n > int64(len(s.data))) {
		s.err = refusal.Damaged.Errorf("%s does not end as a block does", s.key)
	}
	if s.err != nil {
		return nil
	}
	return s.data[int64(len(s.data))-n:]
}

// lengthAt returns the number that begins n bytes before the end.
func (s *suffix) lengthAt(n int64) int64 {
	data := s.last(n)
	if data == nil {
		return 0
	}
	return int64(binary.LittleEndian.Uint32(data))
}
