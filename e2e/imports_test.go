package e2e

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// layers maps each folder in the last listing of CONTRIBUTING.md to its line there.
type layers map[string]int

func readLayers(t *testing.T, tree fs.FS) layers {
	page, err := fs.ReadFile(tree, "CONTRIBUTING.md")
	require.NoError(t, err)
	parts := strings.Split(string(page), "```")
	f := layers{}
	for depth, line := range strings.Split(parts[len(parts)-2], "\n") {
		folders, _, _ := strings.Cut(line, "  ")
		for folder := range strings.FieldsSeq(folders) {
			f[path.Clean(folder)] = depth
		}
	}
	return f
}

// folder returns the innermost listed folder that holds a package, or ".".
func (f layers) folder(pkg string) string {
	pkg = strings.TrimPrefix(pkg, "internal/")
	for pkg != "." && f[pkg] == 0 {
		pkg = path.Dir(pkg)
	}
	return pkg
}

// productImports returns what each package imports, leaving out all that only tests use.
func productImports(t *testing.T, tree fs.FS) map[string][]string {
	imports := map[string][]string{}
	for _, root := range []string{"cmd", "client", "internal", "lab", "web"} {
		require.NoError(t, fs.WalkDir(tree, root, func(name string, d fs.DirEntry, err error) error {
			if err != nil {
				return err
			} else if d.IsDir() && (strings.HasSuffix(name, "test") || d.Name() == "node_modules") {
				return fs.SkipDir
			} else if !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
				return nil
			}
			source, err := fs.ReadFile(tree, name)
			require.NoError(t, err)
			file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.ImportsOnly)
			require.NoError(t, err)
			pkg := path.Dir(name)
			imports[pkg] = append(imports[pkg], "") // a package that imports nothing needs a layer too
			for _, spec := range file.Imports {
				imports[pkg] = append(imports[pkg], strings.Trim(spec.Path.Value, `"`))
			}
			return nil
		}))
	}
	return imports
}

func TestImportsRunDownward(t *testing.T) {
	const outgoing = "internal/base/outgoing"
	tree := os.DirFS("..")
	layers, used := readLayers(t, tree), map[string]bool{}
	for pkg, imports := range productImports(t, tree) {
		from := layers.folder(pkg)
		used[from] = true
		if !assert.NotEqual(t, ".", from, "%s is on no layer of CONTRIBUTING.md", pkg) {
			continue
		}
		for _, imported := range imports {
			if ours, ok := strings.CutPrefix(imported, "pail/"); ok {
				to := layers.folder(ours)
				assert.True(t, to == from || layers[to] > layers[from], "%s imports %s, which is not on a lower layer", pkg, ours)
				assert.False(t, strings.HasSuffix(ours, "test"), "%s imports %s, which is for tests", pkg, ours)
				assert.False(t, to == "lab" && from != "lab" && pkg != "cmd/pail-lab", "%s imports the test bench", pkg)
			}
			if imported == "net/http" || imported == "google.golang.org/grpc" || imported == "pail/"+outgoing {
				assert.True(t, layers[from] <= layers["rules"] || from == "store/bucket" || pkg == outgoing, "%s imports %s", pkg, imported)
			}
		}
	}
	for folder := range layers {
		assert.True(t, used[folder], "CONTRIBUTING.md lists %s/, which holds no package", folder)
	}
}
