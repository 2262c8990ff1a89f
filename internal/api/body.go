package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"pail/internal/api/gunzip"
	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/sched"
)

const (
	// MaxBodyBytes limits a write, both as sent and once decompressed.
	MaxBodyBytes = 32 << 20
	bodyTimeout  = 30 * time.Second
	minBuffer    = 128 << 10
	maxPooled    = 2 << 20
)

var (
	errTooLarge = refusal.TooLarge.Errorf("the body passes the limit of %d MiB, as sent or decompressed: send smaller batches", MaxBodyBytes>>20)

	buffers     = sync.Pool{New: func() any { return new([]byte) }}
	zstdReaders = sync.Pool{New: func() any {
		// With a concurrency of one the decoder starts no goroutines, and these options cannot fail.
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxBodyBytes))
		return d
	}}
)

// buffer is a pooled byte slice whose growth is charged to a request.
type buffer struct {
	account *account
	charged int64
	data    *[]byte
}

func newBuffer(a *account) *buffer {
	data := buffers.Get().(*[]byte)
	*data = (*data)[:0]
	return &buffer{account: a, data: data}
}

// reserve makes room for size bytes in all.
func (b *buffer) reserve(size int) error {
	if err := b.account.charge(int64(size) - b.charged); err != nil {
		return err
	}
	b.charged = int64(size)
	if cap(*b.data) < size {
		*b.data = append(make([]byte, 0, size), *b.data...)
	}
	return nil
}

func (b *buffer) release() {
	b.account.release(b.charged)
	if cap(*b.data) <= maxPooled {
		buffers.Put(b.data)
	}
}

// readFrom reads r to its end. declared is how long it is said to be, or negative.
func (b *buffer) readFrom(r io.Reader, declared int64) error {
	for {
		size := len(*b.data)
		if size > MaxBodyBytes {
			return errTooLarge
		}
		if int64(size) == b.charged {
			next := min(2*size, MaxBodyBytes+1)
			if int64(size) <= declared {
				next = min(next, int(declared)+1) // one more, in which to find the end
			}
			if err := b.reserve(max(next, minBuffer)); err != nil {
				return err
			}
		}
		n, err := r.Read((*b.data)[size:b.charged])
		*b.data = (*b.data)[:size+n]
		if err == io.EOF && size+n <= MaxBodyBytes {
			return nil
		} else if err != nil && err != io.EOF {
			return err
		}
	}
}

// readBody returns the request's body, decompressed, and has then been given a core. The body is valid
// until release. It is charged as its bytes arrive, so a slow client holds no more than it has sent.
func readBody(ctx context.Context, w http.ResponseWriter, r *http.Request, a *account, snappy bool) (body []byte, release func(), err error) {
	if r.ContentLength > MaxBodyBytes {
		return nil, nil, errTooLarge
	}
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(bodyTimeout)) // not every transport has deadlines
	buf := newBuffer(a)
	err = buf.readFrom(r.Body, r.ContentLength)
	if err == nil {
		_ = control.SetReadDeadline(time.Time{})
	} else if errors.Is(err, io.ErrUnexpectedEOF) {
		err = refusal.Invalid.Errorf("the body ended before its declared length")
	}
	if err == nil {
		err = sched.Yield(ctx)
	}
	if err != nil {
		buf.release()
		return nil, nil, err
	}
	encoding := strings.ToLower(r.Header.Get("Content-Encoding"))
	if encoding != "" && encoding != "identity" && encoding != "snappy" {
		buf, err = buf.decompress(encoding)
	}
	if err == nil && (snappy || encoding == "snappy") {
		buf, err = buf.decompress("snappy")
	}
	if err != nil {
		buf.release()
		return nil, nil, err
	}
	return *buf.data, buf.release, nil
}

// discard reads a body that will not be used, so that its sender gets to read the reply.
func discard(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout))
	_, _ = io.CopyN(io.Discard, r.Body, MaxBodyBytes)
}

// decompress releases b and returns a new buffer, even with an error.
func (b *buffer) decompress(encoding string) (out *buffer, err error) {
	defer round.Catch(&err) // so that the caller gives back the buffer
	defer b.release()
	out = newBuffer(b.account)
	switch encoding {
	case "gzip":
		err = out.gunzip(*b.data)
	case "zstd":
		zr := zstdReaders.Get().(*zstd.Decoder)
		defer zstdReaders.Put(zr)
		if err = zr.Reset(bytes.NewReader(*b.data)); err == nil {
			err = out.readFrom(zr, -1)
		}
	case "snappy":
		err = out.unsnappy(*b.data)
	default:
		return out, refusal.Invalid.Errorf("Content-Encoding %q: use gzip, zstd or snappy: %w", encoding, errors.ErrUnsupported)
	}
	if errors.Is(err, zstd.ErrDecoderSizeExceeded) || errors.Is(err, zstd.ErrWindowSizeExceeded) {
		err = errTooLarge
	} else if err != nil && refusal.Of(err) == refusal.Unavailable {
		err = refusal.Invalid.Errorf("the body is not valid %s: %w", encoding, err)
	}
	return out, err
}

func (b *buffer) gunzip(src []byte) error {
	content, err := gunzip.Decode(src, func(filled []byte) ([]byte, error) {
		if len(filled) > MaxBodyBytes {
			return nil, errTooLarge
		}
		*b.data = (*b.data)[:len(filled)]
		if err := b.reserve(min(max(2*int(b.charged), minBuffer), MaxBodyBytes+gunzip.Slack)); err != nil {
			return nil, err
		}
		return (*b.data)[:b.charged], nil
	})
	if len(content) > MaxBodyBytes {
		return errTooLarge
	}
	*b.data = (*b.data)[:len(content)]
	return err
}

func (b *buffer) unsnappy(block []byte) error {
	size, err := s2.DecodedLen(block)
	if err != nil {
		return fmt.Errorf("read its length: %w", err)
	}
	if size > MaxBodyBytes {
		return errTooLarge
	}
	if err := b.reserve(size); err != nil {
		return err
	}
	*b.data, err = s2.Decode((*b.data)[:size], block)
	return err
}
