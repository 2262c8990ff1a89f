package bucket

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestAReplyWithLessThanItsRangeIsAFailedRequest(t *testing.T) {
	read := func(contentRange, body string) error {
		reply := &http.Response{Header: http.Header{"Content-Range": {contentRange}}, Body: io.NopCloser(strings.NewReader(body)), ContentLength: int64(len(body))}
		_, err := objectIn(t.Context(), reply, "key", "etag", GetOptions{Offset: 2, Length: 4})
		return err
	}
	require.NoError(t, read("bytes 2-5/10", "cdef"))
	require.NoError(t, read("bytes 2-3/4", "cd"), "the object ends there")
	require.NoError(t, read("bytes 2-3/*", "cd"))
	require.ErrorIs(t, read("bytes 2-5/10", "cd"), ErrSpoiltReply)
	require.ErrorIs(t, read("bytes 2-3/10", "cd"), ErrSpoiltReply)
	require.ErrorIs(t, read("bytes 2-5/10", ""), ErrSpoiltReply)
}

// cutting gives at most three bytes in a reply.
type cutting struct{ Bucket }

func (c cutting) Get(ctx context.Context, key string, opt GetOptions) (Object, error) {
	object, err := c.Bucket.Get(ctx, key, opt)
	object.Data = object.Data[:min(len(object.Data), 3)]
	return object, err
}

func TestAWholeObjectIsNotBlamedForRepliesThatAreCutAlike(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewClient(cutting{NewMemory()}, ClientOptions{NoHedging: true})
		defer c.Close()
		for stored, want := range map[string]error{"sound": errCutReply, "sou": nil, "": nil} {
			_, err := c.Put(t.Context(), "key", []byte(stored), Condition{})
			require.NoError(t, err)
			_, err = c.GetSound(t.Context(), "key", GetOptions{}, func(data []byte) bool { return string(data) == "sound" })
			require.Equal(t, want, err, stored)
		}
	})
}

// retagging changes the ETags of gets.
type retagging struct {
	Bucket
	change func(string) string
}

func (r retagging) Get(ctx context.Context, key string, opt GetOptions) (Object, error) {
	object, err := r.Bucket.Get(ctx, key, opt)
	object.ETag = r.change(object.ETag)
	return object, err
}

func TestAPutThatIsRefusedForAWeakOrMissingETagIsNoConflict(t *testing.T) {
	for _, change := range []func(string) string{func(etag string) string { return "W/" + etag }, func(string) string { return "" }} {
		synctest.Test(t, func(t *testing.T) {
			c := NewClient(retagging{NewMemory(), change}, ClientOptions{NoHedging: true})
			defer c.Close()
			_, err := c.Put(t.Context(), "key", []byte("first"), Condition{})
			require.NoError(t, err)
			object, err := c.Get(t.Context(), "key", GetOptions{})
			require.NoError(t, err)
			_, err = c.Put(t.Context(), "key", []byte("second"), Condition{IfMatch: object.ETag, IfAbsent: object.ETag == ""})
			require.ErrorIs(t, err, ErrUnfit)
			require.NotErrorIs(t, err, ErrConflict)
		})
	}
}

func TestPutsUnderAnETagThatOnlyReadsKnowComeToAnEnd(t *testing.T) {
	for suffix, want := range map[string]error{"-gzip": ErrUnfit, "": ErrConflict} {
		synctest.Test(t, func(t *testing.T) {
			c := NewClient(retagging{NewMemory(), func(etag string) string { return etag + suffix }}, ClientOptions{NoHedging: true})
			defer c.Close()
			_, err := c.Put(t.Context(), "key", []byte("first"), Condition{})
			require.NoError(t, err)
			for i := range 2 * futileAfter {
				object, failed := c.Get(t.Context(), "key", GetOptions{})
				require.NoError(t, failed)
				if suffix == "" { // a rival comes first each time
					_, err = c.Put(t.Context(), "key", []byte{byte(i)}, Condition{})
					require.NoError(t, err)
				}
				_, err = c.Put(t.Context(), "key", []byte("second"), Condition{IfMatch: object.ETag})
			}
			require.ErrorIs(t, err, want)
		})
	}
}
