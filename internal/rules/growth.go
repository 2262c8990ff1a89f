package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"go.yaml.in/yaml/v3"

	"pail/internal/sched/regex"
)

const (
	// maxGrowth bounds what a file stands for beyond its text.
	maxGrowth = 16 << 20
	// entryBytes is what a copy of a YAML node, a label's name or its value counts as, besides its text.
	entryBytes = 32
	// keptPart says that a regular expression counts as one part in so many of what compiling it takes.
	keptPart = 10
	// A parsed group and a rule take about this much besides their text, and LogQL so much for each byte of its own.
	groupBytes = 1 << 10
	ruleBytes  = 600
	logQLBytes = 40
	// maxKeys bounds a YAML mapping, because the decoder compares each key with every other.
	maxKeys = 1000
)

var errGrowth = fmt.Errorf("its aliases, group labels and regular expressions pass the limit of %d MiB once expanded: divide it", maxGrowth>>20)

var errNoRoom = errors.New("the tenant's rules would take more than their share of this node's memory: remove some, or raise --memory")

// growth counts the bytes that a file stands for without spelling them out: what its aliases name, a
// group's labels once for each rule, and compiled regular expressions. Each is counted before it is made.
type growth struct {
	bytes int64
	// kept is about all that the parsed file takes of a node's memory. It must not pass room.
	kept, room int64
	// pay, unless it is nil, is charged for compiling regular expressions. paid is for the costliest expression so far, and refused is its error.
	pay     func(bytes int64) error
	paid    int64
	refused error
}

type payerKey struct{}

// PaidBy returns a context in which a Library's changes are charged for the regular expressions that they compile.
func PaidBy(ctx context.Context, pay func(bytes int64) error) context.Context {
	return context.WithValue(ctx, payerKey{}, pay)
}

// keep counts what the parsed file will take.
func (g *growth) keep(bytes int64) error {
	g.kept += bytes
	return g.errRoom()
}

func (g *growth) errRoom() error {
	if g.kept > g.room {
		return errNoRoom
	}
	return nil
}

func (g *growth) add(bytes int64) error {
	g.bytes += bytes
	g.kept += bytes
	return g.err()
}

func (g *growth) err() error {
	if g.bytes > maxGrowth {
		return errGrowth
	}
	return g.errRoom()
}

// regexps returns the count for one expression. Most of what compiling it takes is free again for the next.
func (g *growth) regexps() *regex.Budget {
	var own int64
	return &regex.Budget{Pay: func(bytes int64) error {
		own += bytes
		if g.pay != nil && g.refused == nil {
			g.refused = g.pay(max(own-g.paid, bytes/keptPart))
			g.paid = max(g.paid, own)
		}
		return cmp.Or(g.refused, g.add(bytes/keptPart))
	}}
}

// addAliases counts what the aliases under n name, and returns the size of n once they are expanded.
// The sizes of the anchors so far are in anchors.
func (g *growth) addAliases(n *yaml.Node, anchors map[*yaml.Node]int64) (int64, error) {
	if n.Kind == yaml.AliasNode {
		size, ended := anchors[n.Alias]
		if !ended {
			return 0, fmt.Errorf("line %d: the anchor %s contains itself", n.Line, n.Value)
		}
		return size, g.add(size)
	}
	total := entryBytes + int64(len(n.Value))
	for _, child := range n.Content {
		size, err := g.addAliases(child, anchors)
		if err != nil {
			return 0, err
		}
		total += size
	}
	if n.Anchor != "" {
		anchors[n] = total
	}
	return total, nil
}

func labelBytes(set map[string]string) (size int64) {
	for name, text := range set {
		size += 2*entryBytes + int64(len(name)+len(text))
	}
	return size
}

// checkKeys refuses a mapping that is too wide, or repeats a key. The decoder would make an error for each pair of repeats.
func checkKeys(n *yaml.Node) error {
	if n.Kind != yaml.MappingNode {
		return nil
	}
	if len(n.Content) > 2*maxKeys {
		return fmt.Errorf("line %d passes the limit of %d keys in a mapping", n.Line, maxKeys)
	}
	seen := map[string]bool{}
	for i := 0; i < len(n.Content); i += 2 {
		key := n.Content[i]
		if seen[key.Value] {
			return fmt.Errorf("line %d: the key %.100q is repeated", key.Line, key.Value)
		}
		seen[key.Value] = true
	}
	return nil
}
