package bucket_test

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"pail/internal/store/bucket"
)

// firstSpoilt damages the first reply to each kind of get.
type firstSpoilt struct {
	bucket.Bucket
	seen *sync.Map
}

func (s firstSpoilt) Get(ctx context.Context, key string, opt bucket.GetOptions) (bucket.Object, error) {
	object, err := s.Bucket.Get(ctx, key, opt)
	if _, again := s.seen.LoadOrStore(opt, nil); !again {
		object.Data = bytes.ToUpper(object.Data)
	}
	return object, err
}

func TestProbeCallsNoStoreUnfitForOneDamagedReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClient(t, firstSpoilt{bucket.NewMemory(), new(sync.Map)}, bucket.ClientOptions{NoHedging: true})
		assert.NoError(t, bucket.Probe(t.Context(), c, "probes/"))
	})
}

func TestAProxysBareNotFoundIsNoAbsentObjectOnGoogle(t *testing.T) {
	b := servedAs(t, google, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "Not Found", http.StatusNotFound) })
	_, err := b.Get(t.Context(), "key", bucket.GetOptions{})
	assert.NotErrorIs(t, err, bucket.ErrNotFound)
}
