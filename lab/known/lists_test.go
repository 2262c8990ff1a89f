package known

import (
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// update saves writing the index by hand. It is off so that a stale index fails the test. Turn it on after a change to
// journal/bugs. The gain was not measured. See journal/bugs/README.md.
var update = flag.Bool("update", false, "write the index of journal/bugs")

const (
	// id is like WRI-1, rules-1 or K1.
	id        = `[A-Za-z]+-?\d+`
	root      = "../.."
	indexPath = "journal/bugs/README.md"
)

var (
	idPattern = regexp.MustCompile(id)
	// listedPattern is an id as the text of a link, or one like WRI-1 anywhere.
	listedPattern = regexp.MustCompile(`\[(` + id + `)\]|\b([A-Z]{3}-\d+)\b`)
	// markPattern is a mark in Go, or in the page's tests.
	markPattern  = regexp.MustCompile(`known\.Bug\(t, .*\)|knownBug\('[^']*'`)
	entryPattern = regexp.MustCompile(`^# ([A-Za-z0-9, -]+): (.*)\n\nStatus: (fixed|partly fixed|open|unexplained)\n`)
)

func read(t *testing.T, name string) string {
	text, err := fs.ReadFile(os.DirFS(root), name)
	require.NoError(t, err)
	return string(text)
}

// marked returns the ids that some test is marked with.
func marked(t *testing.T) map[string]bool {
	ids := map[string]bool{}
	require.NoError(t, fs.WalkDir(os.DirFS(root), ".", func(name string, d fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case d.IsDir() && slices.Contains([]string{"node_modules", ".git", ".tools", ".data"}, d.Name()):
			return fs.SkipDir
		case strings.HasSuffix(name, "_test.go"), strings.HasPrefix(name, "web/test/"):
			for _, mark := range markPattern.FindAllString(read(t, name), -1) {
				for _, id := range idPattern.FindAllString(mark, -1) {
					ids[id] = true
				}
			}
		}
		return nil
	}))
	return ids
}

// entry is one file of journal/bugs. It is unexplained if it is of a failure that was seen once, and that no test can show.
type entry struct{ file, ids, title, status string }

func entries(t *testing.T) (all []entry) {
	names, err := fs.Glob(os.DirFS(root), "journal/bugs/*-*.md")
	require.NoError(t, err)
	for _, name := range names {
		m := entryPattern.FindStringSubmatch(read(t, name))
		if assert.NotNil(t, m, "%s must begin with its ids, its title and its status", name) {
			all = append(all, entry{file: path.Base(name), ids: m[1], title: m[2], status: m[3]})
		}
	}
	return all
}

func TestTheKnownIssuesAreTheMarkedTests(t *testing.T) {
	var listed []string
	for _, link := range listedPattern.FindAllStringSubmatch(read(t, "docs/known-issues.md"), -1) {
		listed = append(listed, link[1]+link[2])
	}
	slices.Sort(listed)
	want := marked(t)
	for _, e := range entries(t) {
		if e.status == "unexplained" {
			want[e.ids] = true
		}
	}
	assert.ElementsMatch(t, slices.Collect(maps.Keys(want)), slices.Compact(listed), "A is the marks, and B docs/known-issues.md")
}

func TestTheJournalHasAsOpenWhatIsMarked(t *testing.T) {
	marks := marked(t)
	unknown := maps.Clone(marks)
	for _, e := range entries(t) {
		hasMark := false
		for _, id := range idPattern.FindAllString(e.ids, -1) {
			hasMark = hasMark || marks[id]
			delete(unknown, id)
		}
		assert.Equal(t, e.status == "open" || e.status == "partly fixed", hasMark, "whether %s, which is %s, has a marked test", e.file, e.status)
	}
	assert.Empty(t, unknown, "these have no file in journal/bugs")
}

func TestTheIndexOfBugsIsUpToDate(t *testing.T) {
	all := entries(t)
	var index strings.Builder
	index.WriteString("# Bugs\n\nOne file for each: how it showed, its cause, its fix, its test and what the fix cost.\n")
	index.WriteString("`go test ./lab/known -update` writes this page.\n")
	for _, status := range []string{"open", "partly fixed", "unexplained", "fixed"} {
		fmt.Fprintf(&index, "\n## %s%s\n\n", strings.ToUpper(status[:1]), status[1:])
		if !slices.ContainsFunc(all, func(e entry) bool { return e.status == status }) {
			index.WriteString("None.\n")
		}
		for _, e := range all {
			if e.status == status {
				fmt.Fprintf(&index, "- [%s](%s): %s\n", e.ids, e.file, e.title)
			}
		}
	}
	if *update {
		require.NoError(t, os.WriteFile(path.Join(root, indexPath), []byte(index.String()), 0o600))
	}
	require.Equal(t, index.String(), read(t, indexPath), "run go test ./lab/known -update")
}
