package rulefile

import "go.yaml.in/yaml/v3"

// MaxLevels bounds a text that is written out again, since each of its lines is indented by its depth.
const MaxLevels = 32

// depths has how deep each anchor's node is, once its aliases are expanded.
type depths map[*yaml.Node]int

func (d depths) of(n *yaml.Node) (depth int) {
	if n.Kind == yaml.AliasNode {
		return d[n.Alias]
	}
	for i, child := range n.Content {
		if n.Kind == yaml.MappingNode && i%2 == 1 && n.Content[i-1].Tag == "!!merge" {
			depth = max(depth, d.ofMerged(child))
		} else {
			depth = max(depth, 1+d.of(child))
		}
	}
	if n.Anchor != "" {
		d[n] = depth
	}
	return depth
}

// ofMerged adds no level for aliases, so that each of many groups may build on the last.
func (d depths) ofMerged(n *yaml.Node) (depth int) {
	merged := []*yaml.Node{n}
	if n.Kind == yaml.SequenceNode && n.Anchor == "" {
		merged = n.Content
	}
	for _, one := range merged {
		if one.Kind == yaml.AliasNode {
			depth = max(depth, d.of(one))
		} else {
			depth = max(depth, 1+d.of(one))
		}
	}
	return depth
}
