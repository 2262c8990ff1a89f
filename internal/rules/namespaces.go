package rules

import (
	"context"
	"slices"
	"strings"

	"pail/internal/rules/rulefile"
)

// API is another system's ruler API. Each of its namespaces is a file, whose name begins with the API's.
// So a tool that deletes the namespaces which it does not know leaves the other API's rules alone, and Pail's own.
type API string

// These are the ruler APIs.
const (
	Mimir API = "mimir/"
	Loki  API = "loki/"
)

var languages = map[API]string{Mimir: "promql", Loki: "logql"}

// File returns the name of a namespace's file.
func (a API) File(namespace string) string { return string(a) + namespace }

// languageOf returns the language of a file's API, if it has one.
func languageOf(file string) string { return languages[API(file[:strings.IndexByte(file, '/')+1])] }

// Namespace returns a file's name without that of its API.
func Namespace(file string) string {
	if languageOf(file) != "" {
		_, file, _ = strings.Cut(file, "/")
	}
	return file
}

// GroupTexts returns the file's groups as they were written.
func (f File) GroupTexts() ([]rulefile.GroupText, error) {
	return rulefile.Groups(f.Name, f.Text)
}

// TextsBytes is about the most memory that GroupTexts takes.
func (f File) TextsBytes() int64 {
	return rulefile.ParseBytes(f.Text) + 2*(int64(len(f.Text))+f.growth)
}

// SetGroup stores a group in a file, in place of any with its name.
func (l *Library) SetGroup(ctx context.Context, tenant, file string, text []byte) (Loaded, error) {
	g, err := rulefile.SoleGroup(text)
	if err != nil {
		return Loaded{}, err
	}
	name := g.Name()
	shelf, err := l.editGroups(ctx, tenant, file, name, g)
	if err != nil {
		return Loaded{}, err
	}
	return shelf.loaded(ctx, func(g *Group) bool { return g.File == file && g.Name == name }), nil
}

// DeleteGroup takes a group from a file, and deletes the file with its last.
func (l *Library) DeleteGroup(ctx context.Context, tenant, file, name string) error {
	_, err := l.editGroups(ctx, tenant, file, name)
	return err
}

func (l *Library) editGroups(ctx context.Context, tenant, file, name string, instead ...rulefile.GroupText) (*Shelf, error) {
	return l.change(ctx, tenant, func(s *Shelf) ([]File, error) {
		old, _ := s.File(file)
		groups, err := old.GroupTexts()
		if i := slices.IndexFunc(groups, func(g rulefile.GroupText) bool { return g.Name() == name }); i >= 0 {
			groups = slices.Replace(groups, i, i+1, instead...)
		} else {
			groups = append(groups, instead...)
		}
		var text []byte
		if err == nil && len(groups) > 0 {
			text, err = rulefile.FileOf(groups)
		}
		if err != nil {
			return nil, err
		}
		f, err := newFile(ctx, tenant, file, text, Reading{})
		return []File{f}, err
	})
}
