package migrate

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// The folders of cmd/pail/testdata/old-stores. Each holds a store that a build was killed on.
const (
	format1      = "6aee70d"
	format2      = "b2bf69e"
	format3      = "8170ebf0"
	earlyFormat4 = "872a33df"
	format4      = "9c8b5b76"
)

// rig is an old store in virtual time.
type rig struct {
	*bucket.Memory
	t       *testing.T
	ctx     context.Context
	client  *bucket.Client
	catalog *catalog.Catalog
	// before, unless it is nil, runs before each get and put. afterPut may turn the reply to a put that succeeded into an error.
	before   func(ctx context.Context, verb, key string)
	afterPut func(key string) error

	mu  sync.Mutex
	log strings.Builder
}

func withOldStore(t *testing.T, folder string, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{Memory: bucket.NewMemory(), t: t, ctx: t.Context()}
		r.client = bucket.NewClient(r, bucket.ClientOptions{NoHedging: true})
		defer r.client.Close()
		files := os.DirFS("../../../cmd/pail/testdata/old-stores/" + folder + "/bucket")
		require.NoError(t, fs.WalkDir(files, ".", func(key string, d fs.DirEntry, err error) error {
			if err != nil || d.IsDir() {
				return err
			}
			data, err := fs.ReadFile(files, key)
			r.overwrite(key, data)
			return err
		}))
		r.catalog = r.open()
		test(t, r)
	})
}

func forEachOldStore(t *testing.T, test func(t *testing.T, folder string)) {
	for _, folder := range []string{format1, format2, format3, earlyFormat4, format4} {
		t.Run(folder, func(t *testing.T) {
			t.Parallel()
			test(t, folder)
		})
	}
}

func (r *rig) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	if r.before != nil {
		r.before(ctx, "get", key)
	}
	return r.Memory.Get(ctx, key, opt)
}

func (r *rig) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if r.before != nil {
		r.before(ctx, "put", key)
	}
	etag, err := r.Memory.Put(ctx, key, data, cond)
	if err == nil && r.afterPut != nil {
		err = r.afterPut(key)
	}
	return etag, err
}

// Write takes what the migrations log.
func (r *rig) Write(line []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.log.Write(line)
}

// open returns the catalog of another node.
func (r *rig) open() *catalog.Catalog {
	c, err := catalog.Open(r.ctx, r.client)
	require.NoError(r.t, err)
	return c
}

func (r *rig) migration() Migration {
	return Migration{Client: r.client, Random: rand.Uint64, Log: slog.New(slog.NewTextHandler(r, nil))}
}

var errOldNode = errors.New("an old node was seen")

// upgrade is the start of a new node, which expects no old one.
func (r *rig) upgrade(ctx context.Context) error {
	return r.migration().Upgrade(ctx, r.open(), func() error { return errOldNode })
}

func (r *rig) stored(key string) []byte {
	object, err := r.Memory.Get(r.ctx, key, bucket.GetOptions{})
	require.NoError(r.t, err)
	return object.Data
}

func (r *rig) overwrite(key string, data []byte) {
	_, err := r.Memory.Put(r.ctx, key, data, bucket.Condition{})
	require.NoError(r.t, err)
}
