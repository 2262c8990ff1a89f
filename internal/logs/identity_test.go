package logs

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/logs/group"
)

// The serials are those that format 2 gave. With others, a retry of a write that it stored would count twice.
func TestAWriteKeepsTheIdentityThatItHadInFormat2(t *testing.T) {
	for stream, want := range map[string]uint64{
		`{"stream":{"a":"b"},"values":[["1","b"],["1","a"]]}`:                        0x4940b56613455553,
		`{"stream":{"a":"b"},"values":[["1","INFO paid",{"severity_number":"17"}]]}`: 0x9a5b1e3337558336,
		`{"stream":{"SeverityNumber":"17"},"values":[["1","paid"]]}`:                 0x5e928b55b9233adc,
	} {
		w, err := DecodeLokiJSON(sourceOf("t", "", nil), []byte(`{"streams":[`+stream+`]}`))
		require.NoError(t, err)
		require.NoError(t, group.Each(w.Chunks[0].Data, func(_ group.Stream, g group.Group) error {
			assert.Equal(t, want, g.Serial, stream)
			return nil
		}))
	}
}

func TestAPlainOTLPWriteKeepsTheIdentityThatItHadInFormat2(t *testing.T) {
	pair := func(key, text string) []byte {
		return slices.Concat(field(1, []byte(key)), field(2, field(1, []byte(text))))
	}
	record := field(2,
		[]byte{1<<3 | 1, 5, 0, 0, 0, 0, 0, 0, 0, 2 << 3, 17, 8<<3 | 5, 1, 0, 0, 0}, field(3, []byte("Warn")), field(5, field(1, []byte("paid"))),
		field(6, pair("thread.name", "main")), field(6, pair("1st", "é")), field(6, field(1, []byte("code.line")), field(2, []byte{3 << 3, 7})),
		field(9, []byte("0123456789abcdef")), field(10, []byte("01234567")), field(12, []byte("payment")))
	resource := field(1, field(1, pair("service.name", "cart")), field(1, pair("host.name", "h")))
	w, err := DecodeOTLP(sourceOf("t", "", nil), field(1, resource, field(2, field(1, field(1, []byte("lib"))), record)))
	require.NoError(t, err)
	_, g := group.At(w.Chunks[0].Data, 1)
	require.Equal(t, uint64(0x5ca80ae96ffde6cf), g.Serial)
}

func TestAnAnnexChangesNeitherTheStampNorTheSerialsOfTheOtherLines(t *testing.T) {
	clashing := line{map[string]string{"service_name": "job", "a.b": "1", "a_b": "2"}, nil, 0, "x"}
	identity := func(lines ...line) (stamp [16]byte, serial uint64) {
		w, err := DecodeLokiJSON(sourceOf("t", "a key", nil), pushJSON(t, lines...))
		require.NoError(t, err)
		if w.Stamp != nil {
			w.Stamp.Move(epoch)
			stamp = w.Stamp.ID
		}
		_, g := group.At(w.Chunks[0].Data, 1)
		return stamp, g.Serial
	}
	for _, at := range []int64{0, epoch} {
		plain := line{service("s"), nil, at, "paid"}
		wantStamp, wantSerial := identity(plain)
		stamp, serial := identity(plain, clashing)
		require.Equal(t, wantSerial, serial)
		require.True(t, at != 0 || stamp == wantStamp)
	}
}

// serialsWithExtras returns those of a write of two full groups, whose first has an extra of some bytes in each row.
func serialsWithExtras(t *testing.T, bytes int) (serials []uint64) {
	w, err := group.Build(sourceOf("t", "", nil), func(b *group.Builder) error {
		require.NoError(t, b.Begin(group.AppendPair(nil, []byte("a"), []byte("b")), nil))
		for _, size := range []int{bytes, 0} {
			for range group.MaxRows {
				require.NoError(t, b.Add(&group.Row{Time: uint64(epoch), Extra: group.AppendPair(nil, []byte("flags_2"), make([]byte, size))}))
			}
		}
		return nil
	})
	require.NoError(t, err)
	rows, err := New().Count(w.Chunks[0])
	require.NoError(t, err)
	require.Equal(t, 2*group.MaxRows, rows)
	require.NoError(t, group.Each(w.Chunks[0].Data, func(_ group.Stream, g group.Group) error {
		serials = append(serials, g.Serial)
		return nil
	}))
	return serials
}

func TestAGroupKeepsItsSerialHoweverLongItsExtras(t *testing.T) {
	require.Equal(t, serialsWithExtras(t, 0), serialsWithExtras(t, 1200))
	require.Equal(t, serialsWithExtras(t, 0), serialsWithExtras(t, 4000))
}
