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
	// markPattern is the start of a mark, up to its ids.
	markPattern  = regexp.MustCompile(`known\.(Bug|Flaky)\(t, "[^"]*"`)
	entryPattern = regexp.MustCompile(`^# ([A-Za-z0-9, -]+): (.*)\n\nStatus: (fixed|partly fixed|open|limit|unexplained)\n`)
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
		case strings.HasSuffix(name, "_test.go"):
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
// It is a limit if no fix is possible, or if it needs a bucket that breaks its contract.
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

// listed returns the ids that a page of the manual names.
func listed(t *testing.T, page string) (ids []string) {
	for _, link := range listedPattern.FindAllStringSubmatch(read(t, page), -1) {
		ids = append(ids, link[1]+link[2])
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func TestTheKnownIssuesAreTheMarkedTestsThatShowNoLimit(t *testing.T) {
	want := marked(t)
	for _, e := range entries(t) {
		for _, id := range idPattern.FindAllString(e.ids, -1) {
			switch e.status {
			case "unexplained":
				want[id] = true
			case "limit":
				delete(want, id)
			}
		}
	}
	assert.ElementsMatch(t, slices.Collect(maps.Keys(want)), listed(t, "docs/known-issues.md"), "A is the marks, and B docs/known-issues.md")
}

func TestThePageOfLimitsHasEachLimitAndNoBug(t *testing.T) {
	onPage := listed(t, "docs/limits.md")
	for _, e := range entries(t) {
		named := slices.ContainsFunc(idPattern.FindAllString(e.ids, -1), func(id string) bool { return slices.Contains(onPage, id) })
		assert.Equal(t, e.status == "limit", named, "whether docs/limits.md names %s, whose status is %s", e.file, e.status)
	}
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
		if e.status != "limit" { // whose test may instead assert the behaviour that is stated
			assert.Equal(t, e.status == "open" || e.status == "partly fixed", hasMark, "whether %s, which is %s, has a marked test", e.file, e.status)
		}
	}
	assert.Empty(t, unknown, "these have no file in journal/bugs")
}

func TestTheIndexOfBugsIsUpToDate(t *testing.T) {
	all := entries(t)
	var index strings.Builder
	index.WriteString("# Bugs\n\nOne file for each: how it showed, its cause, its fix, its test and what the fix cost.\n")
	index.WriteString("`go test ./lab/known -update` writes this page.\n")
	for _, status := range []string{"open", "partly fixed", "unexplained", "limit", "fixed"} {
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
