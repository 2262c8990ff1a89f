package logs

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/logs/group"
	"pail/internal/signal"
)

func TestAKnownKeyIsGatheredAsAnyOtherWouldBe(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var known knownKeys
	values := []string{"", "v", "né", "\xc3", strings.Repeat("v", 128), strings.Repeat("v", group.MaxRowBytes-9)}
	const pairs = 10 * maxKnownKeys
	plain := 0
	for range pairs {
		start := []string{"", "a.b", "1st", "é", "\x80", strings.Repeat("9", 110+r.IntN(15)), "the.same.start."}[r.IntN(7)]
		key := []byte(start + []string{"", fmt.Sprint(r.IntN(3*maxKnownKeys), strings.Repeat(".end", r.IntN(9)))}[min(r.IntN(9), 1)])
		value := []byte(values[r.IntN(len(values)-min(r.IntN(200), 1))])
		var quick, slow speller
		got := quick.gatherPlain(nil, known.nameOf(key), value)
		if got == nil {
			require.Empty(t, quick.hashes)
			continue
		}
		plain++
		name := group.AppendName(nil, key)
		want, err := slow.gather(nil, name, value, spellingOf(asSent, key, name))
		require.NoError(t, err)
		require.Equal(t, want, got)
		require.Equal(t, slow, quick)
		var o originals
		o.note(key, value)
		require.Equal(t, originals{}, o)
	}
	require.Greater(t, plain, pairs/4)
}

func TestAPushIsDecodedAlikeAfterOneThatFailedMidway(t *testing.T) {
	pair := func(name, value string) []byte { return field(3, field(1, []byte(name)), field(2, []byte(value))) }
	entry := field(2, field(1, protowire.AppendVarint([]byte{1 << 3}, uint64(epoch/1e9))), field(2, []byte("line")), pair("user", "ann"))
	decode := func(entries ...[]byte) (signal.Write, error) {
		return DecodeLokiProto(sourceOf("t", "", nil), field(1, field(1, []byte(`{app="cart"}`)), slices.Concat(entries...)))
	}
	want, err := decode(entry)
	require.NoError(t, err)
	for range 20 {
		_, err := decode(entry, field(2, pair("left", "over"), pair("\xff", "\xff"), []byte{0xff}))
		require.Error(t, err)
		got, err := decode(entry)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}

func TestThePlainPairsOfAPushAreThoseThatRepairWouldGive(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	keys := []string{"", "a", "a.b", "a_b", "é", "level", "detected_level", "severity_number", "one.long.prefix.x", "one.long.prefix.y"}
	values := []string{"", "warn", "17", "\xc3", strings.Repeat("v", 200)}
	var quick, slow pushDecoder
	const rows = 5000
	plain := 0
	_, err := group.Build(sourceOf("t", "", nil), func(b *group.Builder) error {
		quick.builder, slow.builder = b, b
		for range rows {
			slow.needRepair = true
			for range r.IntN(1 << r.IntN(8)) {
				key, value := []byte(fmt.Sprint("k", r.IntN(9000))), []byte("v")
				if r.IntN(8) == 0 {
					key, value = []byte(keys[r.IntN(len(keys))]), []byte(values[r.IntN(len(values))])
				}
				quick.addMetadata(key, value)
				slow.addMetadata(key, value)
			}
			if !quick.needRepair {
				plain++
			}
			require.NoError(t, errors.Join(quick.keepApart(), slow.keepApart()))
			require.Equal(t, string(slow.takePairs()), string(quick.takePairs()))
			require.Equal(t, fmt.Sprint(slow.labeller.own), fmt.Sprint(quick.labeller.own))
		}
		return nil
	})
	require.NoError(t, err)
	require.InDelta(t, 0.7*rows, plain, 0.25*rows)
}
