package e2e

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// corePackages run the protocol, and never look inside what a client sent. A panic
// there leaves the protocol's state in doubt, so it ends the process, which is always safe.
var corePackages = []string{
	"access", "cluster", "cluster/peer", "cluster/strangers", "compact", "delivery", "health", "ingest", "node", "sched", "shard", "store/bucket", "store/catalog", "store/commit",
}

// guardedGoroutines names the functions elsewhere that start goroutines themselves, and what catches their panics.
var guardedGoroutines = map[string]string{
	"api/loki.begin":           "nothing needs to, since its timer only cancels a context",
	"api/httpd.serveHTTP2Conn": "nothing needs to, since it only tells the client to go elsewhere",
	"api/httpd.serveStream":    "nothing needs to, since it only gives back a charge",
	"api/httpd.take":           "nothing needs to, since its timer only ends a turn",
	"rules.Run":                "Ruler.poll, runner.step and runner.refresh",
	"rules.run":                "runner.send",
}

// TestGoroutinesCatchTheirPanics keeps all that works on requests and their data
// to round's goroutines. A new package is held to that unless it is listed above.
func TestGoroutinesCatchTheirPanics(t *testing.T) {
	tree := os.DirFS("../internal")
	checked := 0
	require.NoError(t, fs.WalkDir(tree, ".", func(name string, d fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if d.IsDir() && (name == "base/round" || strings.HasSuffix(name, "test")) {
			return fs.SkipDir
		}
		if !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return nil
		}
		source, err := fs.ReadFile(tree, name)
		require.NoError(t, err)
		assert.Empty(t, bareGoroutines(t, name, string(source)), "%s: use round.Group, round.Each, round.Map or round.Go, so that a panic fails one request", name)
		checked++
		return nil
	}))
	assert.Greater(t, checked, 200)
}

func TestBareGoroutinesAreFound(t *testing.T) {
	for _, source := range []string{
		`func f() { go f() }`,
		`func f() { time.AfterFunc(0, f) }`,
		`type t struct{ wg sync.WaitGroup }`,
		`import g "golang.org/x/sync/errgroup"`,
	} {
		assert.Len(t, bareGoroutines(t, "logql/x.go", "package logql\n"+source), 1, source)
	}
}

// bareGoroutines returns the places in a file that could start a goroutine without catching its panic.
func bareGoroutines(t *testing.T, name, source string) (places []string) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, name, source, 0)
	require.NoError(t, err)
	folder := path.Dir(name)
	core := slices.Contains(corePackages, folder)
	ast.Inspect(file, func(n ast.Node) bool {
		bare := false
		switch n := n.(type) {
		case *ast.ImportSpec:
			bare = n.Path.Value == `"golang.org/x/sync/errgroup"`
		case *ast.FuncDecl:
			return guardedGoroutines[folder+"."+n.Name.Name] == ""
		case *ast.GoStmt:
			bare = !core
		case *ast.SelectorExpr:
			bare = !core && (n.Sel.Name == "WaitGroup" || n.Sel.Name == "AfterFunc")
		}
		if bare {
			places = append(places, files.Position(n.Pos()).String())
		}
		return true
	})
	return places
}
