package fleet

import (
	"encoding/binary"
	"net/http"

	"github.com/klauspost/compress/s2"
)

// Stretch names a host's writes of one signal in the seconds from First up to End.
type Stretch struct {
	Signal     Signal
	Host       int
	First, End int
}

// StretchRoute is Route for the request that AppendStretch makes.
func (f *Fleet) StretchRoute(s Stretch) (string, http.Header) {
	path, h := f.Route(s.Signal, s.Host)
	if !f.isRemoteWrite(s.Signal, s.Host) {
		h.Del("Content-Encoding")
	}
	return path, h
}

// AppendStretch appends one request with the rows of all those writes, and counts them.
// Nothing is compressed, which spares both sides much of their work.
func (f *Fleet) AppendStretch(dst []byte, s Stretch) (body []byte, rows int) {
	m := &message{dst}
	if f.isRemoteWrite(s.Signal, s.Host) {
		m.b = append(m.b, make([]byte, snappyHeaderBytes)...)
	}
	for _, in := range f.hosts[s.Host].instances {
		for second := s.First; second < s.End; second++ {
			rows += f.appendInstance(m, s.Signal, in, second)
		}
	}
	if f.isRemoteWrite(s.Signal, s.Host) {
		return frameAsSnappy(m.b, len(dst)), rows
	}
	return m.b, rows
}

// AppendSnappyStretch is AppendStretch for a network, where bytes cost more than compressing them. Its Content-Encoding is snappy.
func (f *Fleet) AppendSnappyStretch(dst []byte, s Stretch) (body []byte, rows int) {
	c := compressors.Get().(*compressor)
	defer compressors.Put(c)
	c.raw, rows = f.AppendStretch(c.raw[:0], s)
	if rows == 0 {
		return dst, 0
	}
	raw := c.raw
	if f.isRemoteWrite(s.Signal, s.Host) {
		raw = raw[snappyHeaderBytes:]
	}
	c.block = s2.EncodeSnappy(c.block[:cap(c.block)], raw)
	return append(dst, c.block...), rows
}

// snappyHeaderBytes holds the length of a block as a varint of five bytes, and then the tag and length of a literal.
const snappyHeaderBytes = 10

// frameAsSnappy fills in the header at start, so that what follows it is a snappy
// block of one literal. Remote write has no form without snappy.
func frameAsSnappy(b []byte, start int) []byte {
	const longLiteral = 63 << 2
	size := uint32(len(b) - start - snappyHeaderBytes)
	if size == 0 {
		return b[:start+1]
	}
	header := b[start:]
	for i := range 4 {
		header[i] = byte(size>>(7*i)) | 0x80
	}
	header[4] = byte(size >> 28)
	header[5] = longLiteral
	binary.LittleEndian.PutUint32(header[6:], size-1)
	return b
}
