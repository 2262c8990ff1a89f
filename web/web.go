// Package web serves the page that this directory builds, from inside the binary.
//
// The page holds no data, so anyone may load it. Its policy lets it load and ask
// nothing from another origin, and lets no string become markup or script. A
// binary that was built without the page says how to build it.
package web

import (
	"bytes"
	"embed"
	"io/fs"
	"mime"
	"net/http"
	"path"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"

	"pail/internal/api"
)

//go:embed static
var static embed.FS

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// Register adds the page's routes.
func Register(s *api.Server) { register(s, static) }

func register(s *api.Server, files fs.FS) {
	index := "static/built/index.html"
	if _, err := fs.Stat(files, index); err != nil {
		index = "static/unbuilt.html"
	}
	zipped := compressed(files)
	route := func(pattern, caching string, name func(*http.Request) string) {
		s.Handle(pattern, api.Public, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", policy)
			w.Header().Set("X-Content-Type-Options", "nosniff")
			w.Header().Set("Referrer-Policy", "no-referrer")
			w.Header().Set("Cache-Control", caching) // ServeFileFS drops it from an error
			w.Header().Set("Vary", "Accept-Encoding")
			if content := zipped[name(r)]; content != nil && strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
				w.Header().Set("Content-Encoding", "gzip")
				w.Header().Set("Content-Type", mime.TypeByExtension(path.Ext(name(r))))
				_, _ = w.Write(content()) // an error means that the client has gone
				return
			}
			http.ServeFileFS(w, r, files, name(r))
		})
	}
	route("GET /{$}", "no-cache", func(*http.Request) string { return index })
	// An asset's name has the hash of its content.
	route("GET /assets/{name}", "max-age=31536000, immutable", func(r *http.Request) string { return "static/built/assets/" + r.PathValue("name") })
}

// compressed returns each file's gzip, which is made when it is first asked for. A compressor
// for each request would hold a megabyte for as long as a stranger chose not to read.
func compressed(files fs.FS) map[string]func() []byte {
	zipped := map[string]func() []byte{}
	// Nothing here can fail: the files are in the binary, and a Buffer takes everything.
	_ = fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || mime.TypeByExtension(path.Ext(name)) == "" {
			return err
		}
		zipped[name] = sync.OnceValue(func() []byte {
			var out bytes.Buffer
			content, _ := fs.ReadFile(files, name)
			w := gzip.NewWriter(&out)
			_, _ = w.Write(content)
			_ = w.Close()
			return out.Bytes()
		})
		return nil
	})
	return zipped
}
