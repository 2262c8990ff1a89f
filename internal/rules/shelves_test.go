package rules

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// editedShelf returns a shelf whose one file has been loaded so many times.
func editedShelf(t *testing.T, edits int, expr string) *Shelf {
	shelf := new(Shelf)
	for i := range edits {
		f, err := parseFile(tenant, "f", fmt.Appendf(nil, "groups: [{name: g, rules: [{record: r%d, expr: %q}]}]", i, expr))
		require.NoError(t, err)
		shelf, _ = shelf.with([]File{f}, time.UnixMilli(int64(1+i)))
	}
	return shelf
}

// Any part of the stored object would keep all of it, for as long as its file is not changed.
func TestAShelfKeepsNothingOfItsObject(t *testing.T) {
	stored := editedShelf(t, 3, "up")
	for name, room := range map[string]int64{"parsed": 1 << 30, "without room": 0} {
		object := stored.encode(tenant)
		shelf, err := decodeWithin(tenant, "key", object, new(Shelf), room, 1<<30)
		require.NoError(t, err)
		clear(object)
		assert.Equal(t, stored.encode(tenant), shelf.encode(tenant), name)

		next, err := decodeWithin(tenant, "next", stored.encode(tenant), shelf, room, 1<<30)
		require.NoError(t, err)
		assert.Same(t, &shelf.past[0].data[0], &next.past[0].data[0], "%s: shelves share their earlier texts", name)
	}
}

func TestEncodingAShelfLeavesNoGarbage(t *testing.T) {
	shelf := editedShelf(t, maxPastTexts, "up # "+strings.Repeat("a", 100_000))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	object := shelf.encode(tenant)
	runtime.ReadMemStats(&after)
	assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(object))*3/2)
}
