package bucket

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestADiskThatFillsUpRefusesRowsFirstAndTheCatalogLast(t *testing.T) {
	keys := []string{"segments/a", "blocks/a", "commits/a", "catalog/current", "witness", "probes/a"}
	for free, refused := range map[int64]int{5 << 20: 0, 4 << 20: 1, 512 << 10: 2} {
		d, err := openDirectory(t.TempDir())
		require.NoError(t, err)
		d.space = func(string) (int64, int64, error) { return free, 16 << 20, nil }
		for i, key := range keys {
			_, err := d.Put(t.Context(), key, []byte("x"), Condition{})
			if i < refused {
				assert.ErrorIs(t, err, syscall.ENOSPC, key)
			} else {
				assert.NoError(t, err, key)
			}
		}
	}
}
