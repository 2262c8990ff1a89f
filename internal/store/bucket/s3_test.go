package bucket_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
)

func served(t testing.TB, handler http.HandlerFunc) bucket.Bucket {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return open(t, "s3://pail?endpoint="+server.URL)
}

func TestBadURLsAreRefused(t *testing.T) {
	for _, url := range []string{"", "/dir", "file://relative/dir", "s3:///x", "s3://a?endpiont=x", "s3://a?endpoint=host:9000", "s3://id:secret@a"} {
		_, err := bucket.Open(t.Context(), url)
		require.Error(t, err, url)
		assert.NotContains(t, err.Error(), "secret")
	}
}

func TestS3RequestsAreLean(t *testing.T) {
	for id, signature := range map[string]string{"": "^$", "someone": "Credential=someone/"} {
		t.Setenv("AWS_ACCESS_KEY_ID", id)
		t.Setenv("AWS_SECRET_ACCESS_KEY", id)
		t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(t.TempDir(), "none"))
		took := timed(func() {
			put(t, served(t, func(_ http.ResponseWriter, r *http.Request) {
				size, _ := io.Copy(io.Discard, r.Body)
				assert.EqualValues(t, 3<<20, size)
				assert.Equal(t, "/pail/key", r.URL.Path)
				assert.Regexp(t, signature, r.Header.Get("Authorization"))
				assert.Equal(t, "UNSIGNED-PAYLOAD", r.Header.Get("X-Amz-Content-Sha256"))
				assert.Empty(t, r.Header.Get("Expect")+r.Header.Get("X-Amz-Checksum-Crc32"))
			}), "key", string(make([]byte, 3<<20)), always)
		})
		assert.Less(t, took, 3*time.Second)
	}
}

func TestS3RepliesAreClassified(t *testing.T) {
	meanings := []error{bucket.ErrNotFound, bucket.ErrConflict, bucket.ErrBusy, bucket.ErrDenied, bucket.ErrSlowDown}
	for _, c := range []struct {
		status   int
		code     string
		get, put error // nil is an unclear reply
	}{
		{404, "NoSuchKey", bucket.ErrNotFound, bucket.ErrConflict},
		{404, "NoSuchBucket", bucket.ErrDenied, bucket.ErrDenied},
		{404, "", nil, nil},
		{403, "AccessDenied", bucket.ErrDenied, bucket.ErrDenied},
		{400, "RequestTimeout", nil, nil},
		{409, "ConditionalRequestConflict", nil, bucket.ErrBusy},
		{400, "ThrottlingException", bucket.ErrSlowDown, bucket.ErrSlowDown},
		{400, "KMS.ThrottlingException", bucket.ErrSlowDown, bucket.ErrSlowDown},
		{400, "KMS.DisabledException", bucket.ErrDenied, bucket.ErrDenied},
		{500, "InternalError", nil, nil},
		{503, "SlowDown", bucket.ErrSlowDown, bucket.ErrSlowDown},
	} {
		requests := make(chan struct{}, 10)
		b := served(t, func(w http.ResponseWriter, _ *http.Request) {
			requests <- struct{}{}
			w.WriteHeader(c.status)
			_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", c.code)
		})
		_, getErr := b.Get(t.Context(), "key", whole)
		_, putErr := b.Put(t.Context(), "key", nil, bucket.Condition{IfMatch: `"1"`})
		require.Error(t, getErr)
		require.Error(t, putErr)
		for _, meaning := range meanings {
			assert.Equal(t, meaning == c.get, errors.Is(getErr, meaning), "get, %v: %v", c, meaning)
			assert.Equal(t, meaning == c.put, errors.Is(putErr, meaning), "put, %v: %v", c, meaning)
		}
		assert.Len(t, requests, 2, "the SDK must not retry")
	}
}

func TestS3BodyCutAnywhereIsAnError(t *testing.T) {
	const body = `<?xml version="1.0"?><ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>a</Key></Contents></ListBucketResult>`
	for cut := range len(body) {
		b := served(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", fmt.Sprint(len(body)))
			_, _ = io.WriteString(w, body[:cut])
		})
		_, err := b.Get(t.Context(), "key", whole)
		require.Error(t, err, cut)
		_, err = b.List(t.Context(), "", "")
		require.Error(t, err, cut)
	}
}

// The reset of a connection throws away what it has yet to send.
func TestAPutThatIsGivenUpMidwayNeverPassesForAShorterOne(t *testing.T) {
	const size = 16 << 20
	for _, taken := range []int64{0, 1, 1 << 20, size - 1} {
		ctx, giveUp := context.WithCancel(t.Context())
		returned := make(chan struct{})
		ended := make(chan struct{})
		b := served(t, func(_ http.ResponseWriter, r *http.Request) {
			defer close(ended)
			_, _ = io.CopyN(io.Discard, r.Body, taken)
			giveUp()
			<-returned
			if rest, err := io.Copy(io.Discard, r.Body); err == nil {
				assert.EqualValues(t, size, taken+rest)
			}
		})
		_, err := b.Put(ctx, "key", make([]byte, size), always)
		close(returned)
		<-ended
		require.Error(t, err)
	}
}

// On one core, this is the CPU of the client and of a server that does nothing.
func BenchmarkSmallS3Requests(b *testing.B) {
	store := served(b, func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })
	b.ReportAllocs()
	for b.Loop() {
		_, putErr := store.Put(b.Context(), "key", []byte("a record"), bucket.Condition{IfAbsent: true})
		_, getErr := store.Get(b.Context(), "key", whole)
		require.NoError(b, errors.Join(putErr, getErr))
	}
}

func TestAStoreWithoutVersionsIsSeenToHideDeletions(t *testing.T) {
	for _, versions := range []bool{false, true} {
		c := newClient(t, served(t, func(w http.ResponseWriter, r *http.Request) {
			switch r.Method {
			case http.MethodGet:
				w.Header().Set("X-Amz-Delete-Marker", fmt.Sprint(versions))
				w.WriteHeader(http.StatusNotFound)
				_, _ = fmt.Fprint(w, "<Error><Code>NoSuchKey</Code></Error>")
			case http.MethodPost:
				_, _ = fmt.Fprint(w, "<DeleteResult></DeleteResult>")
			}
		}), bucket.ClientOptions{})
		hides, err := bucket.HidesDeletions(t.Context(), c, "key")
		require.NoError(t, err)
		assert.Equal(t, !versions, hides)
	}
}
