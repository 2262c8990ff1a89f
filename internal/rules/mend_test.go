package rules

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
)

// onceBlind answers one read of the shelves as if there were none.
type onceBlind struct {
	bucket.Bucket
	left atomic.Int64 // reads until then
}

func (b *onceBlind) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	if strings.HasPrefix(key, shelvesFolder) && b.left.Add(-1) == 0 {
		return bucket.Object{}, bucket.ErrNotFound
	}
	return b.Bucket.Get(ctx, key, opt)
}

func (b *onceBlind) List(ctx context.Context, prefix, after string) (bucket.Page, error) {
	if b.left.Add(-1) == 0 {
		return bucket.Page{}, nil
	}
	return b.Bucket.List(ctx, prefix, after)
}

func TestAMendingDropsNoFilesOnOneReplyOrForAnEarlierIndex(t *testing.T) {
	for wrong := range int64(8) {
		for _, earlier := range []bool{false, true} {
			withRig(t, func(r *rig) {
				ctx := r.t.Context()
				r.load(hot)
				index, err := r.client.Get(ctx, IndexKey, bucket.GetOptions{})
				require.NoError(r.t, err)
				named, err := r.client.ListAll(ctx, shelvesFolder, "")
				require.NoError(r.t, err)
				require.NoError(r.t, r.library.Change(ctx, tenant, map[string][]byte{"more": fileWith("up")}))
				require.NoError(r.t, r.client.Delete(ctx, []string{named[0].Key}))
				if !earlier {
					index.Data = []byte("garbage")
				}
				store := &onceBlind{Bucket: bucket.NewMemory()}
				client := bucket.NewClient(store, bucket.ClientOptions{NoHedging: true})
				defer client.Close()
				shelves, err := r.client.ListAll(ctx, shelvesFolder, "")
				require.NoError(r.t, err)
				shelf, err := r.client.Get(ctx, shelves[0].Key, bucket.GetOptions{})
				require.NoError(r.t, err)
				for key, data := range map[string][]byte{IndexKey: index.Data, shelves[0].Key: shelf.Data} {
					_, err = client.Put(ctx, key, data, bucket.Condition{})
					require.NoError(r.t, err)
				}

				store.left.Store(wrong)
				mending, err := PlanMending(ctx, client)
				require.NoError(r.t, err)
				require.Equal(r.t, []string{tenant}, mending.Kept, "read %d", wrong)
			})
		}
	}
}
