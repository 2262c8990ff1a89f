package rules

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/round"
	"pail/internal/sched"
	"pail/internal/signal"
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

// gated is a Backend whose reads wait until it is opened.
type gated struct {
	Backend
	open chan struct{}
}

func (b gated) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	round.Wait(ctx, b.open, time.Hour)
	return b.Backend.Read(ctx, q, run)
}

func manyGroups(count int, expr string) string {
	return "groups:\n" + numbered(count, "- {name: g#, interval: 10s, rules: [{record: r#, expr: "+expr+"}]}\n")
}

func TestGroupsThatWaitForMemoryKeepNoOldTextsAndOneStackEach(t *testing.T) {
	withRig(t, func(r *rig) {
		const groups, mostPasses = 300, 20
		loadFile(r, manyGroups(groups, "a"))
		node := r.newRuler()
		node.store = store{gated{r, make(chan struct{})}}
		s := sched.New(sched.Config{Cores: 2, Memory: 96 << 20})
		goroutines := runtime.NumGoroutine()
		r.nodes.Go(func() { node.Run(s.Context(r.t.Context())) })
		time.Sleep(time.Second)
		synctest.Wait()
		assert.Less(r.t, runtime.NumGoroutine()-goroutines, groups+3*mostPasses)

		shelf := weak.Make(node.Library.known(tenant))
		var texts []weak.Pointer[Group]
		for _, g := range node.allGroups() {
			texts = append(texts, weak.Make(g))
		}
		require.Len(r.t, texts, groups)
		loadFile(r, manyGroups(groups, "b"))
		time.Sleep(pollEvery)
		synctest.Wait()
		runtime.GC()
		assert.True(r.t, shelf.Value() == nil, "the old shelf is gone")
		kept := slices.DeleteFunc(texts, func(g weak.Pointer[Group]) bool { return g.Value() == nil })
		assert.LessOrEqual(r.t, len(kept), mostPasses)
	})
}
