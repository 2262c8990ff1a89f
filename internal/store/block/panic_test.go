package block

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
)

func TestWhoeverWaitsForALoadThatPanicsTakesItOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := setUp(0)
		defer client.Close()
		b := NewCache(client, 1<<20).Open(write(t, newSink(client), file(100, 100)))
		var first round.Group
		first.Go(func() error {
			_, err := b.Memo(t.Context(), "index", func(context.Context) (any, int64, error) {
				time.Sleep(time.Second)
				panic("a bug in a decoder")
			})
			return err
		})
		synctest.Wait()
		value, err := b.Memo(t.Context(), "index", func(context.Context) (any, int64, error) { return "second", 1, nil })
		require.NoError(t, err)
		assert.Equal(t, "second", value)
		assert.Equal(t, refusal.Bug, refusal.Of(first.Wait()))
	})
}

func TestPagesWhoseReadPanicsCanBeReadAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := setUp(0)
		defer client.Close()
		meta := write(t, newSink(client), file(3<<20, 100))
		cache := NewCache(client, 1<<30)
		cache.set(endingOf(meta.ID), "not an ending", 0)
		_, err := cache.Open(meta).Read(t.Context(), span(0, 100))
		require.Equal(t, refusal.Bug, refusal.Of(err))

		cache.items.InvalidateAll()
		_, err = cache.Open(meta).Read(t.Context(), span(0, 100))
		assert.NoError(t, err)
	})
}
