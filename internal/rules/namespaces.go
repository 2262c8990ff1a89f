package rules

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"pail/internal/base/refusal"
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

// GroupText is a group as it was written.
type GroupText struct{ node *yaml.Node }

// Name returns the group's name.
func (g GroupText) Name() string { return field(g.node, "name").Value }

// MarshalYAML implements yaml.Marshaler.
func (g GroupText) MarshalYAML() (any, error) { return g.node, nil }

// GroupTexts returns the file's groups as they were written.
func (f File) GroupTexts() ([]GroupText, error) {
	grown := growth{room: math.MaxInt64}
	roots, err := documents(f.Text, &grown)
	if err != nil || grown.bytes > maxInlined {
		return nil, refusal.Invalid.Errorf("rule file %s: %w", f.Name, cmp.Or(err, errInlined))
	}
	return groupTextsIn(roots)
}

// TextsBytes is about the most memory that GroupTexts takes.
func (f File) TextsBytes() int64 { return ParseBytes(f.Text) + 2*(int64(len(f.Text))+f.growth) }

// SetGroup stores a group in a file, in place of any with its name.
func (l *Library) SetGroup(ctx context.Context, tenant, file string, text []byte) (Loaded, error) {
	grown := growth{room: math.MaxInt64}
	roots, err := documents(text, &grown)
	if roots = slices.DeleteFunc(roots, isNull); err != nil || grown.bytes > maxInlined {
		return Loaded{}, refusal.Invalid.Errorf("rule group: %w", cmp.Or(err, errInlined))
	} else if len(roots) != 1 || field(roots[0], "name").Value == "" {
		return Loaded{}, refusal.Invalid.Errorf("the request's body must be one rule group, with its name")
	}
	g := GroupText{inlined(roots[0])}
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

func (l *Library) editGroups(ctx context.Context, tenant, file, name string, instead ...GroupText) (*Shelf, error) {
	return l.change(ctx, tenant, func(s *Shelf) ([]File, error) {
		old, _ := s.File(file)
		groups, err := old.GroupTexts()
		if i := slices.IndexFunc(groups, func(g GroupText) bool { return g.Name() == name }); i >= 0 {
			groups = slices.Replace(groups, i, i+1, instead...)
		} else {
			groups = append(groups, instead...)
		}
		var text []byte
		if err == nil && len(groups) > 0 {
			text, err = fileOf(groups)
		}
		if err != nil {
			return nil, err
		}
		f, err := newFile(ctx, tenant, file, text, Reading{})
		return []File{f}, err
	})
}
