package ruler

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"go.yaml.in/yaml/v3"

	"pail/internal/api"
	"pail/internal/rules"
	"pail/internal/rules/rulefile"
)

// Grafana tells by these words that a 404 comes from a ruler.
const (
	errNoGroups = notFound("no rule groups found")
	errNoGroup  = notFound("group does not exist")
)

// accepted is the reply to a deletion.
var accepted = changed{status: http.StatusAccepted}

// namespaces is a request to Mimir's or Loki's ruler API.
type namespaces struct {
	call
	api rules.API
}

func (n namespaces) file() string { return n.api.File(n.r.PathValue("namespace")) }

// files returns that of the request's namespace, or those of all if it names none.
func (n namespaces) files(ctx context.Context) ([]rules.File, error) {
	shelf, err := n.Library.Shelf(ctx, n.tenant)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(shelf.Files), func(f rules.File) bool {
		return f.Name != n.api.File(rules.Namespace(f.Name)) || n.r.PathValue("namespace") != "" && f.Name != n.file()
	}), nil
}

// groups returns those of the request's namespace, and pays for them.
func (n namespaces) groups(ctx context.Context) ([]rulefile.GroupText, error) {
	files, err := n.files(ctx)
	if err != nil || len(files) == 0 {
		return nil, err
	}
	return groupsIn(files[0], api.Payer(n.r))
}

func groupsIn(f rules.File, pay func(bytes int64) error) ([]rulefile.GroupText, error) {
	if err := pay(f.TextsBytes()); err != nil {
		return nil, err
	}
	return f.GroupTexts()
}

func (n namespaces) list(ctx context.Context) (any, error) {
	files, err := n.files(ctx)
	switch {
	case err != nil:
		return nil, err
	case len(files) > 0:
		return listOf(files, api.Payer(n.r))
	case n.api == rules.Loki || n.r.PathValue("namespace") != "":
		return nil, errNoGroups
	}
	return text("{}\n"), nil
}

// listOf parses one namespace at a time, since that takes many times the memory of its text.
func listOf(files []rules.File, pay func(bytes int64) error) (body text, err error) {
	for _, f := range files {
		groups, err := groupsIn(f, pay)
		if err != nil {
			return nil, err
		}
		entry, err := yaml.Marshal(map[string][]rulefile.GroupText{rules.Namespace(f.Name): groups})
		if err := cmp.Or(err, pay(2*int64(len(entry))-f.TextsBytes())); err != nil {
			return nil, err
		}
		body = append(body, entry...)
	}
	return body, nil
}

func (n namespaces) getGroup(ctx context.Context) (any, error) {
	found, err := n.groups(ctx)
	if err != nil {
		return nil, err
	}
	for _, g := range found {
		if g.Name() == n.r.PathValue("group") {
			body, err := yaml.Marshal(g)
			return text(body), err
		}
	}
	return nil, errNoGroup
}

func (n namespaces) setGroup(ctx context.Context) (any, error) {
	body, err := n.body()
	if err != nil {
		return nil, err
	}
	if _, err := n.groups(ctx); err != nil { // which pays for those that are stored with it
		return nil, err
	}
	loaded, err := n.Library.SetGroup(ctx, n.tenant, n.file(), body)
	return changed{http.StatusAccepted, n.warnings(loaded)}, err
}

func (n namespaces) deleteGroup(ctx context.Context) (any, error) {
	if _, err := n.getGroup(ctx); err != nil {
		return nil, err
	}
	return accepted, n.Library.DeleteGroup(ctx, n.tenant, n.file(), n.r.PathValue("group"))
}

func (n namespaces) deleteAll(ctx context.Context) (any, error) {
	return accepted, n.Library.Change(ctx, n.tenant, map[string][]byte{n.file(): nil})
}
