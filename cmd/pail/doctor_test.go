package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/doctor"
	"pail/internal/store/bucket"
	"pail/lab/s3"
)

// behind returns the URL of a stand-in whose requests first pass a proxy, which says whether it has answered them.
func behind(t *testing.T, proxy func(http.ResponseWriter, *http.Request) bool) string {
	sound, err := s3.New(s3.Options{})
	require.NoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !proxy(w, r) {
			sound.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return "s3://pail?endpoint=" + server.URL
}

func TestDoctorSaysWhatAStoreLacks(t *testing.T) {
	s := newSite(t)
	dropping := func(headers ...string) string {
		return behind(t, func(_ http.ResponseWriter, r *http.Request) bool {
			for _, name := range headers {
				r.Header.Del(name)
			}
			return false
		})
	}
	denying := func(method, parameter string) string {
		return behind(t, func(w http.ResponseWriter, r *http.Request) bool {
			denied := r.Method == method || r.URL.Query().Has(parameter)
			if denied {
				s3Error(http.StatusForbidden, "AccessDenied")(w, r)
			}
			return denied
		})
	}
	for want, url := range map[string]string{
		"does not enforce conditional writes": dropping("If-None-Match"),
		"denies access.*delet":                denying(http.MethodDelete, "delete"),
		"denies access.*Multipart":            denying("", "uploads"),
		"denies access.*List":                 denying("", "list-type"),
	} {
		assert.Regexp(t, want, s.refused("doctor", "--duration", "0s", "--bucket", url))
	}
	const careless = "does not verify checksums"
	assert.Contains(t, s.pail("doctor", "--duration", "0s", "--bucket", dropping("Content-MD5", "X-Amz-Checksum-Crc32c")), careless)
	assert.NotContains(t, s.pail("doctor", "--duration", "0s", "--bucket", dropping()), careless)
	assert.Contains(t, s.pail("doctor", "--duration", "0s", "--bucket", dropping()), "versioning is off")
}

func TestDoctorLeavesAnOlderStoreAsItWas(t *testing.T) {
	s := newSite(t)
	require.NoError(t, os.CopyFS(s.dir(), os.DirFS("testdata/old-stores/b2bf69e/bucket")))
	b, err := bucket.Open(t.Context(), s.bucket)
	require.NoError(t, err)
	before, err := b.List(t.Context(), "", "")
	require.NoError(t, err)

	var report doctor.Report
	require.NoError(t, json.Unmarshal([]byte(s.pail("doctor", "--duration", "0s", "--json")), &report))
	assert.Positive(t, report.Put.P50)
	after, err := b.List(t.Context(), "", "")
	require.NoError(t, err)
	assert.Subset(t, after.Entries, before.Entries)
}
