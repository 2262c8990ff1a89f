package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/wire"
	"pail/internal/store/catalog"
)

func TestVersionGivesTheReleaseTheCommitAndTheFormat(t *testing.T) {
	assert.Regexp(t, `^pail \S+, commit \w+.*, format version 5, call version 5$`, newSite(t).pail("--version"))
}

func TestEveryCommandSaysThatANewerStoreNeedsANewerPail(t *testing.T) {
	t.Parallel()
	nextFormat := func(w *wire.Writer) {
		w.Uint(uint64(catalog.Newest() + 1))
		w.Text("what only a later build can read")
	}
	for key, format := range map[string]wire.Format{
		catalog.StoreKey:      {Magic: "PailStore", Version: 4},
		catalog.CheckpointKey: {Magic: "PailCat", Version: 6},
		catalog.WitnessKey:    {Magic: "PailWitness", Version: 9},
	} {
		t.Run(key, func(t *testing.T) {
			s := newSite(t)
			require.NoError(t, os.CopyFS(s.dir(), os.DirFS("testdata/old-stores/b2bf69e/bucket")))
			require.NoError(t, os.WriteFile(filepath.Join(s.dir(), key), format.Seal(nextFormat), 0o600))
			for _, args := range append(s.storeCommands(), []string{"doctor"}, []string{"repair", "--apply"}, []string{"serve", "--listen", "127.0.0.1:0"}) {
				said := s.refused(args...)
				assert.Contains(t, said, "this store needs a newer Pail", args)
				assert.NotContains(t, said, "damage", args)
			}
		})
	}
}

// Only a build that knows the format can tell what such a store must hold.
func TestANodeDoesNotJudgeTheIdentityOfANewerStore(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(path string) error{
		"missing": os.Remove,
		"corrupt": func(path string) error { return os.WriteFile(path, []byte("junk"), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			require.NoError(t, os.CopyFS(s.dir(), os.DirFS("testdata/old-stores/b2bf69e/bucket")))
			newer := wire.Format{Magic: "PailCat", Version: 6}.Seal(func(w *wire.Writer) { w.Uint(uint64(catalog.Newest() + 1)) })
			require.NoError(t, os.WriteFile(filepath.Join(s.dir(), catalog.CheckpointKey), newer, 0o600))
			require.NoError(t, lose(filepath.Join(s.dir(), catalog.StoreKey)))
			said := s.refused("serve", "--listen", "127.0.0.1:0")
			assert.Contains(t, said, "this store needs a newer Pail")
			assert.NotContains(t, said, "damage")
		})
	}
}
