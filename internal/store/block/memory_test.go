package block

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/sched"
	"pail/internal/store/bucket"
)

// slowUploads is a store that takes a second for each part, and counts the bytes that it has.
type slowUploads struct {
	bucket.Bucket
	stored *atomic.Int64
}

func (s slowUploads) StartUpload(ctx context.Context, key string) (bucket.Upload, error) {
	upload, err := s.Bucket.StartUpload(ctx, key)
	return slowUpload{upload, s.stored}, err
}

type slowUpload struct {
	bucket.Upload
	stored *atomic.Int64
}

func (u slowUpload) PutPart(ctx context.Context, n int, data []byte) error {
	time.Sleep(time.Second)
	defer u.stored.Add(int64(len(data)))
	return u.Upload.PutPart(ctx, n, data)
}

func TestAWriterOnASmallNodeHoldsFewParts(t *testing.T) {
	const footer = 5000
	for _, body := range []int{1000, partSize - 100, partSize, 6*partSize - 100} {
		synctest.Test(t, func(t *testing.T) {
			store := slowUploads{bucket.NewMemory(), new(atomic.Int64)}
			client := bucket.NewClient(store, bucket.ClientOptions{NoHedging: true})
			defer client.Close()
			s := sched.New(sched.Config{Cores: 2, Memory: 512 << 20})
			sink := newSink(client)
			defer sink.Discard()

			data := file(body, footer)
			w := sink.NewBlock(s.Context(t.Context()))
			var written, most int64
			for _, piece := range append(slices.Collect(slices.Chunk(data[:body], 1_000_003)), data[body:]) {
				n, err := w.Write(piece)
				require.NoError(t, err)
				written += int64(n)
				most = max(most, written-store.stored.Load())
			}
			require.NoError(t, w.Finish(someContents))
			assert.LessOrEqual(t, most, WriterBytes(written, s.TaskBytes()))
			assert.LessOrEqual(t, most, s.TaskBytes()*3/8)

			meta := sink.Finished()[0]
			object := stored(t, store, meta)
			require.True(t, bytes.HasPrefix(object, data[:body]) && bytes.HasSuffix(object, data[body:]))
			require.NoError(t, Check(t.Context(), OpenUncached(client, meta)))
		})
	}
}
