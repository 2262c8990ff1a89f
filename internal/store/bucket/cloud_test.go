package bucket_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
)

// These lack only an endpoint. One without TLS makes no SDK look for credentials.
const (
	google = "gs://pail/under?endpoint="
	azure  = "azblob://pail/under?account=test&endpoint="
)

func servedAs(t *testing.T, cloud string, handler http.HandlerFunc) bucket.Bucket {
	t.Setenv("AZURE_STORAGE_KEY", "")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		assert.Empty(t, r.Header.Get("Authorization"))
		handler(w, r)
	}))
	t.Cleanup(server.Close)
	return open(t, cloud+server.URL)
}

func TestBadURLsOfCloudsAreRefusedWithTheirCause(t *testing.T) {
	const here = "http://127.0.0.1:1"
	t.Setenv("AZURE_STORAGE_ACCOUNT", "")
	t.Setenv("AZURE_STORAGE_KEY", "a secret that is not base64")
	for url, cause := range map[string]string{
		"gs:///x":                            "is none of",
		"azblob://id:secret@pail":            "is none of",
		google + "host:4443":                 "is not like http://host:port",
		google + here + "&region=x":          `unknown parameter "region"`,
		"azblob://pail?endpoint=" + here:     "name the storage account",
		"azblob://pail?account=a.example%2F": "name the storage account",
		azure + here:                         "AZURE_STORAGE_KEY",
	} {
		_, err := bucket.Open(t.Context(), url)
		require.ErrorContains(t, err, cause, url)
		assert.NotContains(t, err.Error(), "secret")
	}
}

func TestGooglesEndpointMayNameItsAPI(t *testing.T) {
	paths := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { paths <- r.URL.EscapedPath() }))
	defer server.Close()
	for _, end := range []string{"", "/", "/storage/v1", "/storage/v1/"} {
		require.NoError(t, open(t, google+server.URL+end).Delete(t.Context(), []string{"key"}))
		assert.Equal(t, "/storage/v1/b/pail/o/under%2Fkey", <-paths)
	}
}

// The emulators give few of these.
func TestRepliesOfCloudsAreClassified(t *testing.T) {
	const busy = "The object pail/under/key exceeded the rate limit for object mutation operations (create, update, and delete)."
	notFound, conflict, denied, slowDown := bucket.ErrNotFound, bucket.ErrConflict, bucket.ErrDenied, bucket.ErrSlowDown
	for _, c := range []struct {
		cloud                string
		status               int
		said                 string
		get, create, replace error // nil is an unclear reply
		problem              string
	}{
		{google, 200, "", nil, nil, nil, ""},
		{google, 404, "No such object: pail/under/key", notFound, denied, denied, ""},
		{google, 404, "The specified bucket does not exist.", denied, denied, denied, "does not exist"},
		{google, 404, "<html>no route</html>", nil, nil, nil, ""},
		{google, 404, "", nil, nil, nil, ""},
		{google, 412, "", nil, conflict, conflict, ""},
		{google, 400, `Provided CRC32C "a" doesn't match calculated CRC32C "b".`, nil, nil, nil, ""},
		{google, 401, "", denied, denied, denied, "denies access"},
		{google, 403, "", denied, denied, denied, "denies access"},
		{google, 408, "", nil, nil, nil, ""},
		{google, 429, busy, nil, bucket.ErrBusy, bucket.ErrBusy, ""},
		{google, 429, "", slowDown, slowDown, slowDown, "overloaded"},
		{google, 500, "", nil, nil, nil, "errors of its own"},
		{google, 503, "", slowDown, slowDown, slowDown, "overloaded"},
		{azure, 200, "", nil, nil, nil, ""},
		{azure, 201, "", nil, nil, nil, ""},
		{azure, 404, "", nil, nil, nil, ""},
		{azure, 404, "BlobNotFound", notFound, conflict, conflict, ""},
		{azure, 404, "ContainerNotFound", denied, denied, denied, "does not exist"},
		{azure, 409, "BlobAlreadyExists", nil, conflict, conflict, ""},
		{azure, 412, "ConditionNotMet", nil, conflict, conflict, ""},
		{azure, 412, "LeaseIdMissing", nil, nil, nil, ""},
		{azure, 400, "Md5Mismatch", nil, nil, nil, ""},
		{azure, 403, "AuthenticationFailed", denied, denied, denied, "credentials"},
		{azure, 403, "AuthorizationPermissionMismatch", denied, denied, denied, "denies access"},
		{azure, 500, "OperationTimedOut", nil, nil, nil, "errors of its own"},
		{azure, 503, "ServerBusy", slowDown, slowDown, slowDown, "overloaded"},
	} {
		var requests atomic.Int64
		b := servedAs(t, c.cloud, func(w http.ResponseWriter, _ *http.Request) {
			requests.Add(1)
			w.Header().Set("X-Ms-Error-Code", c.said)
			w.WriteHeader(c.status)
			_, _ = fmt.Fprintf(w, `{"error": {"code": %d, "message": %q}}`, c.status, c.said)
		})
		_, getErr := b.Get(t.Context(), "key", whole)
		_, createErr := b.Put(t.Context(), "key", []byte("x"), ifAbsent)
		_, replaceErr := b.Put(t.Context(), "key", []byte("x"), bucket.Condition{IfMatch: "7"})
		want := []error{c.get, c.create, c.replace}
		for i, err := range []error{getErr, createErr, replaceErr} {
			require.Error(t, err, "%v", c)
			for _, meaning := range []error{notFound, conflict, bucket.ErrBusy, denied, slowDown} {
				assert.Equal(t, meaning == want[i], errors.Is(err, meaning), "request %d of %v: %v", i, c, err)
			}
			assert.Contains(t, bucket.Diagnose(err).Problem, c.problem)
		}
		assert.EqualValues(t, 3, requests.Load(), "the SDK must not retry")
	}
}

// fake-gcs-server ignores the condition of a get.
func TestGoogleIsAskedByGeneration(t *testing.T) {
	asked := make(chan url.Values, 1)
	b := servedAs(t, google, func(w http.ResponseWriter, r *http.Request) {
		asked <- r.URL.Query()
		w.Header().Set("X-Goog-Generation", "7")
		w.WriteHeader(http.StatusNotModified)
	})
	_, err := b.Get(t.Context(), "key", bucket.GetOptions{IfNoneMatch: "7"})
	require.ErrorIs(t, err, bucket.ErrNotModified)
	assert.Equal(t, "7", (<-asked).Get("ifGenerationNotMatch"))
	_, _ = b.Put(t.Context(), "key", nil, bucket.Condition{IfMatch: `"no number"`})
	assert.Equal(t, "1", (<-asked).Get("ifGenerationMatch"), "0 would create the key")
}

// listingOf spells a page with one key, and the token of the next.
func listingOf(cloud, key, next string) string {
	if cloud == google {
		return fmt.Sprintf(`{"kind": "storage#objects", "items": [{"name": "under/%s", "updated": "2026-01-02T03:04:05.678Z"}], "nextPageToken": %q}`, key, next)
	}
	return fmt.Sprintf(`<EnumerationResults><Blobs><Blob><Name>under/%s</Name><Properties><Content-Length>1</Content-Length>`+
		`<Last-Modified>Fri, 02 Jan 2026 03:04:05 GMT</Last-Modified></Properties></Blob></Blobs><NextMarker>%s</NextMarker></EnumerationResults>`, key, next)
}

func TestAShortPageOfACloudIsNotTheEnd(t *testing.T) {
	for _, cloud := range []string{google, azure} {
		client := bucket.NewClient(servedAs(t, cloud, func(w http.ResponseWriter, r *http.Request) {
			query := r.URL.Query()
			assert.Equal(t, "under/a/1", query.Get("startOffset")+query.Get("startFrom"))
			pages := map[string]string{"": listingOf(cloud, "a/1", "second"), "second": listingOf(cloud, "a/2", "")}
			_, _ = io.WriteString(w, pages[query.Get("pageToken")+query.Get("marker")])
		}), bucket.ClientOptions{NoHedging: true})
		entries, err := client.ListAll(t.Context(), "a/", "a/1")
		require.NoError(t, err)
		assert.Equal(t, []string{"a/2"}, keysOf(entries))
	}
}

func TestACloudsBodyCutAnywhereIsAnError(t *testing.T) {
	for _, cloud := range []string{google, azure} {
		body := listingOf(cloud, "a", "")
		var cut atomic.Int64
		b := servedAs(t, cloud, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Etag", "7")
			w.Header().Set("X-Goog-Generation", "7")
			w.Header().Set("Content-Length", fmt.Sprint(len(body)))
			_, _ = io.WriteString(w, body[:cut.Load()])
		})
		for n := range len(body) + 1 {
			cut.Store(int64(n))
			_, getErr := b.Get(t.Context(), "key", whole)
			_, listErr := b.List(t.Context(), "", "")
			require.Equal(t, n < len(body), getErr != nil, "%d: %v", n, getErr)
			require.Equal(t, n < len(body), listErr != nil, "%d: %v", n, listErr)
		}
	}
}

func TestEachLoadOfACloudHasConnectionsOfItsOwn(t *testing.T) {
	for _, cloud := range []string{google, azure} {
		from := make(chan string, 1)
		b := servedAs(t, cloud, func(w http.ResponseWriter, r *http.Request) {
			from <- r.RemoteAddr
			w.WriteHeader(http.StatusForbidden)
		})
		_, _ = b.Put(t.Context(), "key", nil, always)
		connections := map[string]bool{<-from: true}
		for _, load := range []bucket.Load{bucket.Records, bucket.Segments, bucket.Blocks} {
			_, _ = b.Get(t.Context(), "key", bucket.GetOptions{Load: load})
			connections[<-from] = true
		}
		assert.Len(t, connections, 4, cloud)
	}
}

// checkManyParts has more parts than Google joins at once. Only the clouds take such small ones.
func checkManyParts(t *testing.T, b bucket.Bucket) {
	var keys []string
	for _, parts := range []int{1, 31, 32, 33, 70} {
		key := fmt.Sprintf("big/%02d", parts)
		keys = append(keys, key)
		upload, err := b.StartUpload(t.Context(), key)
		require.NoError(t, err)
		var want strings.Builder
		for n := 1; n <= parts; n++ {
			require.NoError(t, upload.PutPart(t.Context(), n, fmt.Appendln(nil, n)))
			fmt.Fprintln(&want, n)
		}
		require.NoError(t, upload.Complete(t.Context()))
		require.NoError(t, upload.Abort(t.Context()))
		object, err := b.Get(t.Context(), key, whole)
		require.NoError(t, err)
		assert.Equal(t, want.String(), string(object.Data))
	}
	page, err := b.List(t.Context(), "", "")
	require.NoError(t, err)
	assert.Equal(t, keys, keysOf(page.Entries))
}
