package block

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"pail/internal/base/wire"
)

// A block is a Parquet file with a table of checksums before its footer:
//
//	body     the file up to its footer, seen as pages of pageSize bytes
//	table    tableMagic, a version byte, and the CRC-32C of each page
//	label    what the catalog says of the block, for when the catalog is lost
//	footer   Parquet's: the metadata, its length, "PAR1"
//
// Parquet counts offsets from the start, so other readers never notice the table.
// All but the body is the trailer, whose checksum is in the Meta.
const (
	pageSize      = 16 << 10
	tableMagic    = "PAILSUMS"
	formatVersion = 1
	tableHead     = len(tableMagic) + 1

	parquetMagic = "PAR1"
)

// table is the checksums of pages, four bytes each.
type table []byte

// add appends the checksums of data, which starts a page.
func (t table) add(data []byte) table {
	for page := range slices.Chunk(data, pageSize) {
		t = binary.LittleEndian.AppendUint32(t, wire.Checksum(page))
	}
	return t
}

// verify checks one page.
func (t table) verify(page int64, data []byte) error {
	if wire.Checksum(data) != binary.LittleEndian.Uint32(t[4*page:]) {
		return fmt.Errorf("wrong checksum in the page at offset %d", page*pageSize)
	}
	return nil
}

// seal takes the end of a Parquet file, from the start of a page, and the
// checksums of the pages before, and labels it with m. It returns the end of the
// block, and the length of the trailer in it.
func seal(end []byte, sums table, m Meta) (sealed []byte, trailer int, err error) {
	const fixed = 4 + len(parquetMagic)
	if len(end) < fixed || !bytes.HasSuffix(end, []byte(parquetMagic)) {
		return nil, 0, errors.New("it does not end as a Parquet file does")
	}
	footer := fixed + int(binary.LittleEndian.Uint32(end[len(end)-fixed:]))
	if footer > len(end) {
		return nil, 0, fmt.Errorf("its Parquet footer claims %d bytes, and at most %d are possible", footer, len(end))
	}
	body := len(end) - footer
	label := encodeLabel(m, int64(len(sums)/4)*pageSize+int64(body), end[body:])
	sealed = slices.Insert(end, body, slices.Concat([]byte(tableMagic), []byte{formatVersion}, sums.add(end[:body]), label)...)
	return sealed, len(sealed) - body, nil
}

const (
	// smallBlock is the size up to which a block is fetched whole.
	smallBlock = 512 << 10
	// readAhead is how much of the body comes with the trailer, at least.
	// Indexes are written last, and are wanted right after the footer.
	readAhead = 64 << 10
)

// ending is the last part of a block, verified: the trailer and the pages
// before it from endingOffset on. It is fetched and cached as one.
type ending struct {
	data []byte
	sums table
}

func (m *Meta) endingOffset() int64 {
	if m.Size <= smallBlock {
		return 0
	}
	return max(m.TrailerOffset-readAhead, 0) / pageSize * pageSize
}

// parseEnding verifies the bytes of the block from endingOffset on.
func (m *Meta) parseEnding(data []byte) (*ending, error) {
	from := m.endingOffset()
	if int64(len(data)) != m.Size-from {
		return nil, fmt.Errorf("it is not %d bytes long", m.Size)
	}
	body, trailer := data[:m.TrailerOffset-from], data[m.TrailerOffset-from:]
	tableEnd := int64(tableHead) + 4*int64((uint64(m.TrailerOffset)+pageSize-1)/pageSize)
	switch {
	case wire.Checksum(trailer) != m.TrailerChecksum:
		return nil, errors.New("wrong checksum in the trailer")
	case int64(len(trailer)) < tableEnd || !bytes.HasPrefix(trailer, []byte(tableMagic)):
		return nil, errors.New("it has no table of checksums")
	case trailer[tableHead-1] != formatVersion:
		return nil, fmt.Errorf("it %w", wire.OtherVersion(int(trailer[tableHead-1]), formatVersion))
	}
	e := &ending{data: data, sums: trailer[tableHead:tableEnd]}
	page := from / pageSize
	for content := range slices.Chunk(body, pageSize) {
		if err := e.sums.verify(page, content); err != nil {
			return nil, err
		}
		page++
	}
	return e, nil
}
