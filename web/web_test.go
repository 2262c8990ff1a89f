package web

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"

	"pail/internal/api"
)

func get(files fstest.MapFS, path string) *httptest.ResponseRecorder {
	s, w := api.NewServer(nil, nil), httptest.NewRecorder()
	register(s, files)
	s.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w
}

func TestServesThePageOrSaysHowToBuildIt(t *testing.T) {
	files := fstest.MapFS{"static/unbuilt.html": {Data: []byte("unbuilt")}}
	assert.Equal(t, "unbuilt", get(files, "/").Body.String())

	files["static/built/index.html"] = &fstest.MapFile{Data: []byte("page")}
	files["static/built/assets/a.js"] = &fstest.MapFile{Data: []byte("script")}
	page, script, missing := get(files, "/"), get(files, "/assets/a.js"), get(files, "/assets/b.js")
	assert.Equal(t, "page", page.Body.String())
	assert.Contains(t, page.Header().Get("Content-Security-Policy"), "default-src 'none'")
	assert.Equal(t, "no-cache", page.Header().Get("Cache-Control"))
	assert.Equal(t, "script", script.Body.String())
	assert.Contains(t, script.Header().Get("Cache-Control"), "immutable")
	assert.Equal(t, http.StatusNotFound, missing.Code)
	assert.Empty(t, missing.Header().Get("Cache-Control"), "another node may have it")
	assert.Equal(t, http.StatusNotFound, get(files, "/api/v1/misspelt").Code, "only / is the page")
}
