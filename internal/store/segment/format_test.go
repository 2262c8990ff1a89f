package segment

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

var anySlice = rapid.Custom(func(t *rapid.T) (s Slice) {
	for i := range rapid.IntRange(1, 20).Draw(t, "chunks") {
		kind, lo := rapid.IntRange(0, int(signal.Kinds)-1).Draw(t, "kind"), rapid.Uint64Range(0, 100).Draw(t, "lo")
		s[kind] = append(s[kind], signal.Chunk{
			Tenant: "t", Keys: keys.Range{Lo: lo, Hi: lo + rapid.Uint64Range(0, 20).Draw(t, "width")},
			Data: bytes.Repeat([]byte{byte(i)}, rapid.SampledFrom([]int{1, 100, sectionBytes, maxGap}).Draw(t, "size")),
		})
	}
	return s
})

// readBack reads an object as the segment that an entry describes.
func readBack(t *testing.T, entry, object []byte, want Ranges) (Slice, error) {
	client := bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{NoHedging: true})
	defer client.Close()
	index, _ := DecodeIndex(entry)
	_, err := client.Put(t.Context(), commit.ObjectKey(Folder, 0, index.Number), object, bucket.Condition{})
	require.NoError(t, err)
	return Read(t.Context(), client, commit.Record{Entries: [][]byte{entry}}, want)
}

func TestReadReturnsTheWantedChunks(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		s := anySlice.Draw(rt, "slice")
		object, sections := Build(s)
		var want Ranges
		for kind := range want {
			for _, lo := range rapid.SliceOfN(rapid.Uint64Range(0, 120), 0, 2).Draw(rt, "wanted") {
				want[kind] = append(want[kind], keys.Range{Lo: lo, Hi: lo + 10})
			}
		}
		var expected Slice
		expected.Append(s, want)
		got, err := readBack(t, Index{3, sections}.Encode(), object, want)
		require.NoError(rt, err)
		require.Equal(rt, expected, got)
	})
}

func TestWhatLiesBetweenDistantSectionsIsNotRead(t *testing.T) {
	var s Slice
	for key := range uint64(100) {
		s[signal.Logs] = append(s[signal.Logs], signal.Chunk{Keys: keys.Range{Lo: key, Hi: key}, Data: make([]byte, sectionBytes)})
	}
	_, sections := Build(s)
	runs := plan(commit.Record{}, []Index{{0, sections}}, Ranges{signal.Logs: {{Lo: 1, Hi: 1}, {Lo: 5, Hi: 5}, {Lo: 90, Hi: 91}}}.need)
	require.Len(t, runs, 2)
	require.Equal(t, sections[1:6], runs[0].sections)
	require.Equal(t, sections[90:92], runs[1].sections)
}

func FuzzIndex(f *testing.F) {
	object, sections := Build(Slice{signal.Logs: {{Tenant: "a", Data: []byte("x")}}, signal.Traces: {{Keys: keys.All}}})
	f.Add(Index{1, sections}.Encode(), object)
	f.Fuzz(func(t *testing.T, entry, object []byte) {
		if _, err := readBack(t, entry, object, Everything); err != nil {
			require.Equal(t, refusal.Damaged, refusal.Of(err))
		}
	})
}
