package rulefile

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"pail/internal/base/refusal"
)

// GroupText is a group as it was written.
type GroupText struct{ node *yaml.Node }

// Name returns the group's name.
func (g GroupText) Name() string { return field(g.node, "name").Value }

// MarshalYAML implements yaml.Marshaler.
func (g GroupText) MarshalYAML() (any, error) { return g.node, nil }

// groupTextsIn returns copies of the groups in some documents.
func groupTextsIn(roots []*yaml.Node) (groups []GroupText, err error) {
	roots = slices.DeleteFunc(slices.Clone(roots), isNull)
	for i, root := range roots {
		switch kind := field(root, "kind").Value; {
		case kind == "List" || kind == "PrometheusRuleList":
			items, err := groupTextsIn(field(root, "items").Content)
			if groups = append(groups, items...); err != nil {
				return nil, err
			}
			continue
		case kind == "PrometheusRule":
			root = field(root, "spec")
		case kind != "":
			return nil, fmt.Errorf("line %d: a %.100s is no PrometheusRule", root.Line, kind)
		case i > 0 && !isWrapped(root):
			return nil, fmt.Errorf("it has several YAML documents: put the groups from line %d in the first", root.Line)
		}
		list := field(root, "groups")
		if list.IsZero() || list.Kind != yaml.SequenceNode && !isNull(list) {
			return nil, fmt.Errorf("the document at line %d has no list named groups", roots[i].Line)
		}
		for _, g := range list.Content {
			if g = inlined(g); root != roots[i] {
				dropEmptyDurations(g)
			}
			groups = append(groups, GroupText{g})
		}
	}
	return groups, nil
}

// inlined returns a copy of a node with no aliases and no merge keys, so that it can stand alone.
func inlined(n *yaml.Node) *yaml.Node {
	if n.Kind == yaml.AliasNode {
		return inlined(n.Alias)
	}
	c := &yaml.Node{Kind: n.Kind, Style: n.Style &^ yaml.FoldedStyle, Tag: n.Tag, Value: n.Value}
	var merged map[string]yaml.Node
	if slices.ContainsFunc(n.Content, func(key *yaml.Node) bool { return key.Tag == "!!merge" }) && n.Decode(&merged) == nil {
		for _, key := range slices.Sorted(maps.Keys(merged)) {
			c.Content = append(c.Content, &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: key}, inlined(new(merged[key])))
		}
		return c
	}
	if strings.Contains(n.Value, "\n") && strings.TrimLeft(n.Value, " \t\n") != n.Value { // the encoder would indent it wrongly
		c.Style = yaml.DoubleQuotedStyle
	}
	for _, child := range n.Content {
		c.Content = append(c.Content, inlined(child))
	}
	return c
}

// FileOf returns the text of a file that has some groups.
func FileOf(groups []GroupText) ([]byte, error) {
	return yaml.Marshal(map[string][]GroupText{"groups": groups})
}

// Groups returns the groups of a file as they were written. Its name is for errors.
func Groups(name string, text []byte) ([]GroupText, error) {
	grown := Growth{Room: math.MaxInt64}
	roots, err := documents(text, &grown)
	if err != nil || grown.Bytes > maxInlined {
		return nil, refusal.Invalid.Errorf("rule file %s: %w", name, cmp.Or(err, errInlined))
	}
	return groupTextsIn(roots)
}

// SoleGroup reads a text that is one group, as the ruler APIs of Mimir and Loki send it.
func SoleGroup(text []byte) (GroupText, error) {
	grown := Growth{Room: math.MaxInt64}
	roots, err := documents(text, &grown)
	if roots = slices.DeleteFunc(roots, isNull); err != nil || grown.Bytes > maxInlined {
		return GroupText{}, refusal.Invalid.Errorf("rule group: %w", cmp.Or(err, errInlined))
	} else if len(roots) != 1 || field(roots[0], "name").Value == "" {
		return GroupText{}, refusal.Invalid.Errorf("the request's body must be one rule group, with its name")
	}
	return GroupText{inlined(roots[0])}, nil
}
