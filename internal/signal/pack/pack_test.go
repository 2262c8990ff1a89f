package pack

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

func TestRoundTripInSuccessiveBubbles(t *testing.T) {
	for range 2 {
		synctest.Test(t, func(t *testing.T) {
			for level := range levels {
				for _, size := range []int{0, 1, 200, 5000, 1 << 16, 1 << 17, 3 << 20} {
					src := bytes.Repeat([]byte("pail "), size)[:size]
					frame := level.Compress([]byte("x"), src, size/3, size/2)[1:]
					got, err := Decompress([]byte("y"), frame, size)
					require.NoError(t, err)
					require.True(t, bytes.Equal(append([]byte("y"), src...), got))
					if size > 0 {
						_, err = Decompress(nil, frame, size-1)
						require.Error(t, err)
					}
				}
			}
		})
	}
}

func FuzzDecompress(f *testing.F) {
	frame := Compress(nil, bytes.Repeat([]byte("pail"), 200))
	f.Add(frame)
	f.Add(bytes.Repeat(frame, 2))
	f.Fuzz(func(t *testing.T, frame []byte) {
		out, _ := Decompress(nil, frame, 1000)
		require.LessOrEqual(t, len(out), 1000)
	})
}

func FuzzFieldsAgreeWithProtowire(f *testing.F) {
	f.Add([]byte("\x0a\x02hi\x10\x96\x01\x1912345678\x251234\x82\x01\x00"))
	f.Add([]byte("\x0a\x03hi"))
	f.Add([]byte("\x02\x00"))
	f.Add([]byte("\x08\x80\x00\x08\x80\x80\x01\x0a\x81\x00a\x08\x80"))
	f.Fuzz(func(t *testing.T, b []byte) {
		fields := Message(b)
		for fields.Next() {
			num, typ, n := protowire.ConsumeField(b)
			require.Equal(t, []any{num, typ, b[:n]}, []any{fields.Num, fields.Type, fields.Raw()})
			if typ == protowire.BytesType {
				_, _, tag := protowire.ConsumeTag(b)
				want, _ := protowire.ConsumeBytes(b[tag:])
				require.Equal(t, want, fields.Bytes())
			}
			switch _, _, tag := protowire.ConsumeTag(b); typ {
			case protowire.VarintType:
				want, _ := protowire.ConsumeVarint(b[tag:])
				require.Equal(t, want, fields.Uint())
			case protowire.Fixed64Type:
				want, _ := protowire.ConsumeFixed64(b[tag:])
				require.Equal(t, want, fields.Fixed64())
			}
			b = b[n:]
		}
		require.Equal(t, len(b) == 0, fields.Err() == nil)
	})
}

func TestWrongWireTypeEndsTheWalk(t *testing.T) {
	f := Message([]byte("\x08\x05\x08\x06"))
	require.True(t, f.Next())
	require.Empty(t, f.Bytes())
	require.False(t, f.Next())
	require.ErrorIs(t, f.Err(), ErrProtobuf)
}
