package api

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/pierrec/lz4/v4"
	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
)

func packer[W io.WriteCloser](t *testing.T, open func(io.Writer) W) func([]byte) []byte {
	return func(content []byte) []byte {
		var packed bytes.Buffer
		w := open(&packed)
		_, err := w.Write(content)
		require.NoError(t, errors.Join(err, w.Close()))
		return packed.Bytes()
	}
}

func readEncoded(t *testing.T, encoding string, sent []byte) ([]byte, error) {
	r := httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(sent))
	r.Header.Set("Content-Encoding", encoding)
	a := &account{limit: 2*MaxBodyBytes + minBuffer}
	body, release, err := readBody(t.Context(), httptest.NewRecorder(), r, a, false)
	if body = bytes.Clone(body); err == nil {
		release()
	}
	require.Zero(t, a.charged)
	return body, err
}

func TestAGzipBodyThatIsCutOrDamagedIsRefusedUnlessItIsStillValid(t *testing.T) {
	content := bytes.Repeat([]byte("some lines "), 50)
	member := packer(t, func(to io.Writer) *gzip.Writer {
		w := gzip.NewWriter(to)
		w.Header = gzip.Header{Name: "name", Comment: "comment", Extra: []byte("extra")}
		return w
	})(content)
	sent := bytes.Repeat(member, 2)
	for end := range len(sent) {
		if _, err := readEncoded(t, "gzip", sent[:end]); end != len(member) {
			require.Equal(t, refusal.Invalid, refusal.Of(err), end)
		}
	}
	taken := 0 // since no checksum covers a header
	for bit := range 8 * len(sent) {
		sent[bit/8] ^= 1 << (bit % 8)
		if body, err := readEncoded(t, "gzip", sent); err == nil {
			standard, err := gzip.NewReader(bytes.NewReader(sent))
			require.NoError(t, err)
			want, err := io.ReadAll(standard)
			require.NoError(t, err)
			require.Equal(t, want, body)
			taken++
		}
		sent[bit/8] ^= 1 << (bit % 8)
	}
	require.Positive(t, taken)
}

func TestEveryEncodingIsReadWholeAndWithinTheLimit(t *testing.T) {
	gzipped := packer(t, gzip.NewWriter)
	block := func(content []byte) []byte { return s2.EncodeSnappy(nil, content) }
	framed := packer(t, func(w io.Writer) *s2.Writer { return s2.NewWriter(w, s2.WriterSnappyCompat()) })
	bare := packer(t, func(w io.Writer) *flate.Writer {
		bare, _ := flate.NewWriter(w, flate.BestSpeed) // the level is valid
		return bare
	})
	content, vast := bytes.Repeat([]byte("some lines "), 20_000), make([]byte, MaxBodyBytes+1)
	for _, c := range []struct {
		encoding string
		pack     func([]byte) []byte
	}{
		{"X-GZIP", gzipped}, {"gzip, identity", gzipped}, {"deflate", packer(t, zlib.NewWriter)}, {"zlib", packer(t, zlib.NewWriter)}, {"deflate", bare},
		{"snappy", block}, {"snappy", framed}, {"x-snappy-framed", framed}, {"lz4", packer(t, lz4.NewWriter)},
		{"snappy, gzip", func(content []byte) []byte { return gzipped(block(content)) }},
	} {
		read := func(sent []byte) ([]byte, error) { return readEncoded(t, c.encoding, sent) }
		sent := c.pack(content)
		body, err := read(sent)
		require.NoError(t, err, c.encoding)
		require.True(t, bytes.Equal(content, body), c.encoding)
		_, err = read(sent[:len(sent)/2])
		require.Equal(t, refusal.Invalid, refusal.Of(err), c.encoding)
		_, err = read(c.pack(vast))
		require.Equal(t, refusal.TooLarge, refusal.Of(err), c.encoding)
	}
}

func TestAZstdWindowIsCharged(t *testing.T) {
	// A frame with a window of 16 MiB, whose one block is one byte.
	frame := []byte("\x28\xb5\x2f\xfd\x00\x70\x09\x00\x00x")
	for limit, fits := range map[int64]bool{8 << 20: false, 32 << 20: true} {
		r := httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(frame))
		r.Header.Set("Content-Encoding", "zstd")
		_, _, err := readBody(t.Context(), httptest.NewRecorder(), r, &account{limit: limit}, false)
		require.Equal(t, fits, err == nil, "%v", err)
	}
}

func TestARunOfEmptyLz4FramesIsRefusedWhereverItBegins(t *testing.T) {
	content := []byte("some lines")
	legacy := packer(t, func(to io.Writer) *lz4.Writer {
		w := lz4.NewWriter(to)
		require.NoError(t, w.Apply(lz4.LegacyOption(true)))
		return w
	})(content)
	body, err := readEncoded(t, "lz4", legacy)
	require.NoError(t, err)
	require.Equal(t, content, body)

	run := bytes.Repeat(legacy[:4], 1<<20)
	for _, before := range [][]byte{nil, legacy, packer(t, lz4.NewWriter)(content)} {
		_, err := readEncoded(t, "lz4", slices.Concat(before, run))
		require.Equal(t, refusal.Invalid, refusal.Of(err))
		require.ErrorContains(t, err, "empty frames")
	}
}
