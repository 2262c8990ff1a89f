package e2e

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	// connectingTypes may be pointed to, but whoever has a value of one has made it.
	connectingTypes = regexp.MustCompile(`^(http\.(Client|Transport)|http2\.Transport|(net|tls)\.Dialer|httputil\.ReverseProxy)$`)
	connectingNames = regexp.MustCompile(`^(http\.(Default(Client|Transport)|Get|Head|Post|PostForm)|(net|tls)\.Dial.*|grpc\.(NewClient|Dial.*)|\w+\.NewBuildableClient)$`)
)

// librariesClients are the clients that a library must make itself. Each is given its settings, or its dialer, by the package outgoing.
var librariesClients = map[string]string{
	"internal/store/bucket/s3config.go": "awshttp.NewBuildableClient",
	"internal/cluster/peer/grpc.go":     "grpc.NewClient",
}

// TestOnlyOnePackageMakesConnections holds the product to the package outgoing, whose connections are given up when they go silent.
func TestOnlyOnePackageMakesConnections(t *testing.T) {
	tree := os.DirFS("..")
	checked := 0
	for _, root := range []string{"internal", "client", "cmd/pail"} {
		require.NoError(t, fs.WalkDir(tree, root, func(name string, d fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			if d.IsDir() && (name == "internal/base/outgoing" || strings.HasSuffix(name, "test")) {
				return fs.SkipDir
			}
			if !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
				return nil
			}
			source, err := fs.ReadFile(tree, name)
			require.NoError(t, err)
			assert.Equal(t, librariesClients[name], strings.Join(ownConnections(t, string(source)), ", "), "%s: use the package outgoing", name)
			checked++
			return nil
		}))
	}
	assert.Greater(t, checked, 200)
}

func TestConnectionsMadeElsewhereAreFound(t *testing.T) {
	for _, source := range []string{
		`var c = &http.Client{}`, `var c = new(http.Transport)`, `type t struct{ c http.Client }`, `var c = http.DefaultClient`,
		`func f() { http.Get("") }`, `func f() { net.Dial("", "") }`, `var d tls.Dialer`,
	} {
		assert.Len(t, ownConnections(t, "package x\n"+source), 1, source)
	}
}

// ownConnections returns the names in a file by which it could connect on its own terms.
func ownConnections(t *testing.T, source string) (names []string) {
	file, err := parser.ParseFile(token.NewFileSet(), "", source, 0)
	require.NoError(t, err)
	nameOf := func(n ast.Node) string {
		if s, ok := n.(*ast.SelectorExpr); ok {
			if pkg, ok := s.X.(*ast.Ident); ok {
				return pkg.Name + "." + s.Sel.Name
			}
		}
		return ""
	}
	ast.Inspect(file, func(n ast.Node) bool {
		if pointer, ok := n.(*ast.StarExpr); ok && connectingTypes.MatchString(nameOf(pointer.X)) {
			return false
		}
		if name := nameOf(n); connectingTypes.MatchString(name) || connectingNames.MatchString(name) {
			names = append(names, name)
		}
		return true
	})
	return names
}
