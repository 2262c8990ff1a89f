// Package rulefile turns the text of a rule file, in any dialect, into one that Prometheus's parser can safely be given.
//
// Plain takes these steps:
//
//  1. It decodes the YAML, and refuses what would cost far more than its size: large aliases, deep nesting and wide mappings.
//  2. It takes the groups out of the wrappers of the Prometheus Operator, Mimir and Loki.
//  3. It drops or renames the fields that Prometheus does not have, and refuses those that Pail cannot honour.
//
// A Growth counts what the file stands for, before each part is made. A file that is already plain is left as it is,
// so that errors name its own lines. CheckWhole is only for a file that is being loaded, so a stored one stays readable.
package rulefile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"

	"pail/internal/rules/template"
)

// maxInlined bounds what aliases may add to a text that is written out again, which takes many times that in memory.
const maxInlined = 1 << 20

var errInlined = fmt.Errorf("its aliases pass the limit of %d MiB once expanded: divide it", maxInlined>>20)

// foreignFields are those of a group that Prometheus does not have.
var foreignFields = []string{"evaluation_delay", "align_evaluation_time_on_interval", "source_tenants", "remote_write", "partial_response_strategy"}

// Plain turns a file for Mimir, Loki, Thanos or the Prometheus Operator into one for Prometheus. It also returns the groups that are aligned.
func Plain(text []byte, grown *Growth) (plain []byte, aligned map[string]bool, err error) {
	text = asYAML(text)
	roots, err := documents(text, grown)
	switch sole := slices.IndexFunc(roots, func(n *yaml.Node) bool { return !isNull(n) }); {
	case err != nil || sole < 0 || len(roots) == 1 && isPlain(roots[0]): // so that errors have its own lines
		return text, nil, err
	case sole == len(roots)-1 && isPlain(roots[sole]):
		plain, err = yaml.Marshal(roots[sole])
		return plain, nil, err
	case grown.Bytes > maxInlined:
		return nil, nil, errInlined
	}
	groups, err := groupTextsIn(roots)
	if err != nil {
		return nil, nil, err
	}
	aligned = map[string]bool{}
	for _, g := range groups {
		if aligned[g.Name()], err = g.dropForeign(); err != nil {
			return nil, nil, fmt.Errorf("group %q: %w", g.Name(), err)
		}
	}
	plain, err = FileOf(groups)
	return plain, aligned, err
}

var jsonString = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// asYAML spells the escapes of a text that is JSON as YAML does, which knows neither \/ nor pairs of surrogates.
func asYAML(text []byte) []byte {
	hasEscapes := func(text []byte) bool {
		return bytes.Contains(text, []byte(`\u`)) || bytes.Contains(text, []byte(`\/`))
	}
	if !hasEscapes(text) || !json.Valid(text) {
		return text
	}
	return jsonString.ReplaceAllFunc(text, func(quoted []byte) []byte {
		var s string
		if !hasEscapes(quoted) || json.Unmarshal(quoted, &s) != nil {
			return quoted
		}
		return strconv.AppendQuote(nil, s)
	})
}

// documents returns the roots of a text's YAML documents, up to the last that is not empty. It refuses what a decoder must not be given.
func documents(text []byte, grown *Growth) (roots []*yaml.Node, err error) {
	for d, filled := yaml.NewDecoder(bytes.NewReader(asYAML(text))), 0; ; {
		var document yaml.Node
		if err := d.Decode(&document); errors.Is(err, io.EOF) {
			return roots[:filled], nil
		} else if err != nil {
			return nil, err
		}
		if _, err := grown.addAliases(&document, map[*yaml.Node]int64{}); err != nil {
			return nil, err
		}
		if make(depths).of(&document) > MaxLevels {
			return nil, fmt.Errorf("it passes the limit of %d levels of nesting", MaxLevels)
		}
		if err := checkNodes(&document); err != nil {
			return nil, err
		}
		if roots = append(roots, document.Content[0]); !isNull(document.Content[0]) {
			filled = len(roots)
		}
	}
}

func isNull(n *yaml.Node) bool { return n.ShortTag() == "!!null" }

// field returns the value of a mapping's key, or the zero node.
func field(n *yaml.Node, key string) *yaml.Node {
	var fields map[string]yaml.Node
	_ = n.Decode(&fields) // anything else has no fields
	found := fields[key]
	if found.Kind == yaml.AliasNode {
		return found.Alias
	}
	return &found
}

func isWrapped(root *yaml.Node) bool {
	return !field(root, "kind").IsZero() || !field(root, "namespace").IsZero()
}

func isPlain(root *yaml.Node) bool {
	return !isWrapped(root) && !slices.ContainsFunc(field(root, "groups").Content, func(g *yaml.Node) bool {
		return slices.ContainsFunc(foreignFields, func(key string) bool { return !field(g, key).IsZero() })
	})
}

// dropEmptyDurations takes them from a resource's group and its rules, where they stand for none.
func dropEmptyDurations(n *yaml.Node) {
	if n.Kind != yaml.MappingNode {
		return
	}
	var kept []*yaml.Node
	for pair := range slices.Chunk(n.Content, 2) {
		switch pair[0].Value {
		case "rules":
			for _, rule := range pair[1].Content {
				dropEmptyDurations(rule)
			}
		case "interval", "query_offset", "for", "keep_firing_for":
			if pair[1].Kind == yaml.ScalarNode && pair[1].Value == "" {
				continue
			}
		}
		kept = append(kept, pair...)
	}
	n.Content = kept
}

// CheckWhole refuses a file of which some part would not be read, or that has nothing at all, as when the command that was to write it has failed.
// Either would take rules away in silence. It is only for a file that is being loaded.
func CheckWhole(text []byte) error {
	if text != nil && len(bytes.TrimSpace(text)) == 0 {
		return errors.New(`it is empty: to remove its rules, delete it, or load "groups: []"`)
	}
	roots, err := documents(text, &Growth{Room: math.MaxInt64})
	return cmp.Or(err, checkDocuments(roots))
}

func checkDocuments(roots []*yaml.Node) (err error) {
	for i := 0; i < len(roots) && err == nil; i++ {
		switch root, items := roots[i], field(roots[i], "items"); field(root, "kind").Value {
		case "":
			err = checkFields(root, "namespace", "groups")
		case "PrometheusRule":
			err = cmp.Or(checkFields(root, "apiVersion", "kind", "metadata", "spec", "status"), checkFields(field(root, "spec"), "groups"))
		default:
			if items.IsZero() || items.Kind != yaml.SequenceNode && !isNull(items) {
				return fmt.Errorf("the document at line %d has no list named items", root.Line)
			}
			err = cmp.Or(checkFields(root, "apiVersion", "kind", "metadata", "items"), checkDocuments(items.Content))
		}
	}
	return err
}

func checkFields(n *yaml.Node, known ...string) error {
	var fields map[string]yaml.Node
	err := n.Decode(&fields)
	for _, key := range slices.Sorted(maps.Keys(fields)) {
		if !slices.Contains(known, key) {
			return fmt.Errorf("line %d: the field %.100q does not belong beside %s: check its spelling and indentation", fields[key].Line, key, strings.Join(known, ", "))
		}
	}
	return err
}

// dropForeign leaves a group only the fields of Prometheus. Thanos's strategy needs nothing, since no answer is ever partial.
func (g GroupText) dropForeign() (aligned bool, err error) {
	var foreign struct {
		Aligned     bool           `yaml:"align_evaluation_time_on_interval"`
		Delay       model.Duration `yaml:"evaluation_delay"`
		Offset      model.Duration `yaml:"query_offset"`
		Tenants     []string       `yaml:"source_tenants"`
		RemoteWrite []yaml.Node    `yaml:"remote_write"`
	}
	switch err := g.node.Decode(&foreign); {
	case err != nil:
		return false, err
	case len(foreign.Tenants) > 0:
		return false, errors.New("a rule reads only its own tenant: take out source_tenants, and load the group into each of them")
	case len(foreign.RemoteWrite) > 0:
		return false, errors.New("what a rule records is stored in Pail: take out remote_write")
	case foreign.Delay != 0 && foreign.Offset != 0 && foreign.Delay != foreign.Offset:
		return false, errors.New("evaluation_delay is another name for query_offset, and the two differ: keep one")
	}
	var kept []*yaml.Node
	for pair := range slices.Chunk(g.node.Content, 2) {
		if pair[0].Value != "query_offset" && !slices.Contains(foreignFields, pair[0].Value) {
			kept = append(kept, pair...)
		}
	}
	offset := max(foreign.Delay, foreign.Offset).String()
	g.node.Content = append(kept, &yaml.Node{Kind: yaml.ScalarNode, Value: "query_offset"}, &yaml.Node{Kind: yaml.ScalarNode, Value: offset})
	return foreign.Aligned, nil
}

// ParseBytes is about the most memory that Parse takes for the YAML nodes of a file. A node can be two bytes of it.
func ParseBytes(text []byte) (total int64) {
	const nodeBytes = 500
	if bytes.HasPrefix(text, []byte("\xff\xfe")) || bytes.HasPrefix(text, []byte("\xfe\xff")) {
		text, _ = unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewDecoder().Bytes(text) // it replaces what is invalid
	}
	for _, opener := range []string{"\n", "\r", "\u0085", "\u2028", "\u2029", ",", "[", "{", "- ", "? ", "-\t", "?\t"} {
		total += nodeBytes * int64(bytes.Count(text, []byte(opener)))
	}
	return total - nodeBytes*int64(bytes.Count(text, []byte("\r\n")))
}

// checkNodes refuses bad keys, and a template with more actions than one of the greatest size can have.
// Parsing it recurses as deep as they nest, on every node that loads the file.
func checkNodes(n *yaml.Node) error {
	if err := checkKeys(n); err != nil {
		return err
	}
	if strings.Count(n.Value, "{{") > template.MaxBytes/len("{{.}}") {
		return fmt.Errorf("line %d passes the limit of %d KiB for a template", n.Line, template.MaxBytes>>10)
	}
	for _, child := range n.Content {
		if err := checkNodes(child); err != nil {
			return err
		}
	}
	return nil
}
