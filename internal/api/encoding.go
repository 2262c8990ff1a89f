package api

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
)

const (
	maxEncodings = 3
	// snappyMagic begins snappy's framed format, whose blocks have up to snappyBlock bytes.
	snappyMagic = "\xff\x06\x00\x00sNaPpY"
	snappyBlock = 64 << 10
	// lz4Bytes is the most that its reader holds: two blocks of 8 MiB.
	lz4Bytes = 16 << 20
)

// emptyLz4Frames is a run of legacy frames without content. The reader calls itself for each, so a long run would
// overflow the stack. No encoder makes one, not even as content, which it would compress.
var emptyLz4Frames = bytes.Repeat([]byte("\x02\x21\x4c\x18"), 1000)

var gzipReaders = sync.Pool{New: func() any { return new(gzip.Reader) }}

var zstdReaders = sync.Pool{New: func() any {
	// With a concurrency of one the decoder starts no goroutines, and these options cannot fail.
	d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxBodyBytes))
	return d
}}

var decompressors = map[string]func(*buffer, []byte) error{
	"gzip":    (*buffer).gunzip,
	"deflate": (*buffer).inflate,
	"zlib":    (*buffer).inflate,
	"zstd":    (*buffer).unzstd,
	"snappy":  (*buffer).unsnappy,
	"lz4":     (*buffer).unlz4,
}

// Encodings lists the ways in which a write may be compressed.
func Encodings() []string { return slices.Sorted(maps.Keys(decompressors)) }

// encodingsOf returns how a body was compressed, the innermost first. That is snappy if its protocol says so.
func encodingsOf(h http.Header, snappy bool) (encodings []string, err error) {
	for name := range strings.SplitSeq(strings.Join(h.Values("Content-Encoding"), ","), ",") {
		switch name = strings.TrimPrefix(strings.ToLower(strings.TrimSpace(name)), "x-"); name {
		case "", "identity", "none", "utf-8":
		case "snappy-framed":
			encodings = append(encodings, "snappy")
		default:
			encodings = append(encodings, name)
		}
		if len(encodings) > maxEncodings {
			return nil, refusal.Invalid.Errorf("Content-Encoding passes the limit of %d encodings: %w", maxEncodings, errors.ErrUnsupported)
		}
	}
	if snappy && !slices.Contains(encodings, "snappy") {
		encodings = slices.Insert(encodings, 0, "snappy")
	}
	return encodings, nil
}

// decompress releases b and returns a new buffer, even with an error.
func (b *buffer) decompress(encoding string) (out *buffer, err error) {
	defer round.Catch(&err) // so that the caller gives back the buffer
	defer b.release()
	out = newBuffer(b.account)
	decompressor, known := decompressors[encoding]
	if !known {
		return out, refusal.Invalid.Errorf("Content-Encoding %.50q: use gzip, zstd, snappy, deflate or lz4: %w", encoding, errors.ErrUnsupported)
	}
	err = decompressor(out, *b.data)
	if err != nil && refusal.Of(err) == refusal.Unavailable {
		err = refusal.Invalid.Errorf("the body is not valid %s: %w", encoding, err)
	}
	return out, err
}

func (b *buffer) gunzip(src []byte) error {
	r := gzipReaders.Get().(*gzip.Reader)
	defer gzipReaders.Put(r)
	if err := r.Reset(bytes.NewReader(src)); err != nil {
		return err
	}
	return b.readFrom(r, -1)
}

// inflate takes zlib's format, which is what HTTP means by deflate, and the bare one that some clients send under that name.
func (b *buffer) inflate(src []byte) error {
	rest := bytes.NewReader(src)
	var r io.Reader
	r, err := zlib.NewReader(rest)
	if err != nil {
		rest.Reset(src)
		r = flate.NewReader(rest)
	}
	if err := b.readFrom(r, -1); err != nil || rest.Len() == 0 {
		return err
	}
	return errors.New("more follows its end")
}

func (b *buffer) unzstd(src []byte) error {
	var frame zstd.Header
	_ = frame.Decode(src) // the reader refuses a bad one
	// The reader keeps a window of what it has decoded, which in a frame of one segment is all of it.
	window := int64(min(cmp.Or(frame.WindowSize, frame.FrameContentSize), MaxBodyBytes))
	if err := b.account.charge(window); err != nil {
		return err
	}
	defer b.account.release(window)
	r := zstdReaders.Get().(*zstd.Decoder)
	defer zstdReaders.Put(r)
	err := r.Reset(bytes.NewReader(src))
	if err == nil {
		err = b.readFrom(r, -1)
	}
	if errors.Is(err, zstd.ErrDecoderSizeExceeded) || errors.Is(err, zstd.ErrWindowSizeExceeded) {
		return errTooLarge
	}
	return err
}

// unsnappy takes one block or the framed format, which go by the same name.
func (b *buffer) unsnappy(src []byte) error {
	if bytes.HasPrefix(src, []byte(snappyMagic)) {
		return b.readFrom(s2.NewReader(bytes.NewReader(src), s2.ReaderMaxBlockSize(snappyBlock)), -1)
	}
	size, err := s2.DecodedLen(src)
	if err != nil {
		return fmt.Errorf("read its length: %w", err)
	}
	if size > MaxBodyBytes {
		return errTooLarge
	}
	if err := b.reserve(size); err != nil {
		return err
	}
	*b.data, err = s2.Decode((*b.data)[:size], src)
	return err
}

func (b *buffer) unlz4(src []byte) error {
	if bytes.Contains(src, emptyLz4Frames) {
		return errors.New("it has a thousand empty frames in a row")
	}
	if err := b.account.charge(lz4Bytes); err != nil {
		return err
	}
	defer b.account.release(lz4Bytes)
	return b.readFrom(lz4.NewReader(bytes.NewReader(src)), -1)
}
