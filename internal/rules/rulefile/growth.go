package rulefile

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
	// EntryBytes is what a copy of a YAML node, a label's name or its value counts as, besides its text.
	EntryBytes = 32
	// KeptPart says that a regular expression counts as one part in so many of what compiling it takes.
	KeptPart = 10
	// A parsed group and a rule take about this much besides their text.
	GroupBytes = 1 << 10
	RuleBytes  = 600
	// maxKeys bounds a YAML mapping, because the decoder compares each key with every other.
	maxKeys = 1000
)

var errGrowth = fmt.Errorf("its aliases, group labels and regular expressions pass the limit of %d MiB once expanded: divide it", maxGrowth>>20)

var ErrNoRoom = errors.New("the tenant's rules would take more than their share of this node's memory: remove some, or raise --memory")

// Growth counts the bytes that a file stands for without spelling them out: what its aliases name, a
// group's labels once for each rule, and compiled regular expressions. Each is counted before it is made.
type Growth struct {
	Bytes int64
	// Kept is about all that the parsed file takes of a node's memory. It must not pass room.
	Kept, Room int64
	// Pay, unless it is nil, is charged for compiling regular expressions. paid is for the costliest expression so far, and refused is its error.
	Pay     func(bytes int64) error
	paid    int64
	Refused error
}

type payerKey struct{}

// PaidBy returns a context in which a Library's changes are charged for the regular expressions that they compile.
func PaidBy(ctx context.Context, pay func(bytes int64) error) context.Context {
	return context.WithValue(ctx, payerKey{}, pay)
}

// PayerIn returns what PaidBy was given, or nil.
func PayerIn(ctx context.Context) func(bytes int64) error {
	pay, _ := ctx.Value(payerKey{}).(func(int64) error)
	return pay
}

// Keep counts what the parsed file will take.
func (g *Growth) Keep(bytes int64) error {
	g.Kept += bytes
	return g.ErrRoom()
}

func (g *Growth) ErrRoom() error {
	if g.Kept > g.Room {
		return ErrNoRoom
	}
	return nil
}

func (g *Growth) Add(bytes int64) error {
	g.Bytes += bytes
	g.Kept += bytes
	return g.Err()
}

func (g *Growth) Err() error {
	if g.Bytes > maxGrowth {
		return errGrowth
	}
	return g.ErrRoom()
}

// Regexps returns the count for one expression. Most of what compiling it takes is free again for the next.
func (g *Growth) Regexps() *regex.Budget {
	var own int64
	return &regex.Budget{Pay: func(bytes int64) error {
		own += bytes
		if g.Pay != nil && g.Refused == nil {
			g.Refused = g.Pay(max(own-g.paid, bytes/KeptPart))
			g.paid = max(g.paid, own)
		}
		return cmp.Or(g.Refused, g.Add(bytes/KeptPart))
	}}
}

// addAliases counts what the aliases under n name, and returns the size of n once they are expanded.
// The sizes of the anchors so far are in anchors.
func (g *Growth) addAliases(n *yaml.Node, anchors map[*yaml.Node]int64) (int64, error) {
	if n.Kind == yaml.AliasNode {
		size, ended := anchors[n.Alias]
		if !ended {
			return 0, fmt.Errorf("line %d: the anchor %s contains itself", n.Line, n.Value)
		}
		return size, g.Add(size)
	}
	total := EntryBytes + int64(len(n.Value))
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

func LabelBytes(set map[string]string) (size int64) {
	for name, text := range set {
		size += 2*EntryBytes + int64(len(name)+len(text))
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
