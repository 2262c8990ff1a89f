package template

import (
	"fmt"
	"strings"
	"text/template/parse"
)

const (
	chargeFunc = "charge"
	variables  = "{{$labels := .Labels}}{{$value := .Value}}{{$externalLabels := .ExternalLabels}}{{$externalURL := .ExternalURL}}"
)

// meter returns a template that gives what text does, but passes every value and all its
// output through chargeFunc, and calls that in every round of a loop and every call of a
// template. A running template can be stopped in no other way.
func meter(text string) (string, error) {
	main, trees := parse.New(""), map[string]*parse.Tree{}
	main.Mode = parse.SkipFuncCheck
	if _, err := main.Parse(variables+text, "", "", trees); err != nil {
		return "", err
	}
	var out meterer
	out.WriteString(variables)
	out.nodes(main.Root.Nodes[strings.Count(variables, "{{"):])
	for name, tree := range trees {
		if tree != main {
			out.printf("{{define %q}}", name)
			out.body(tree.Root)
			out.printf("{{end}}")
		}
	}
	return out.String(), nil
}

type meterer struct{ strings.Builder }

func (m *meterer) printf(format string, args ...any) { fmt.Fprintf(&m.Builder, format, args...) }

func (m *meterer) body(list *parse.ListNode) {
	m.printf(`{{%s ""}}`, chargeFunc)
	m.nodes(list.Nodes)
}

func (m *meterer) nodes(nodes []parse.Node) {
	for _, node := range nodes {
		switch n := node.(type) {
		case *parse.TextNode:
			m.printf("{{%s %q}}", chargeFunc, n.Text)
		case *parse.ActionNode:
			m.action("", n.Pipe)
		case *parse.TemplateNode:
			m.action(fmt.Sprintf("template %q ", n.Name), n.Pipe)
		case *parse.IfNode:
			m.branch("if ", n.BranchNode)
		case *parse.RangeNode:
			m.branch("range ", n.BranchNode)
		case *parse.WithNode:
			m.branch("with ", n.BranchNode)
		case *parse.BreakNode, *parse.ContinueNode:
			m.WriteString(n.String())
		}
	}
}

func (m *meterer) branch(keyword string, n parse.BranchNode) {
	m.action(keyword, n.Pipe)
	if m.body(n.List); n.ElseList != nil {
		m.printf("{{else}}")
		m.body(n.ElseList)
	}
	m.printf("{{end}}")
}

func (m *meterer) action(keyword string, pipe *parse.PipeNode) {
	if m.WriteString("{{" + keyword); pipe != nil {
		m.pipe(pipe)
	}
	m.printf("}}")
}

func (m *meterer) pipe(p *parse.PipeNode) {
	for i, variable := range p.Decl {
		switch {
		case i < len(p.Decl)-1:
			m.printf("%s, ", variable)
		case p.IsAssign:
			m.printf("%s = ", variable)
		default:
			m.printf("%s := ", variable)
		}
	}
	for i, command := range p.Cmds {
		if i > 0 {
			m.printf(" | ")
		}
		for j, arg := range command.Args {
			m.operand(arg, j > 0)
			m.printf(" ")
		}
		m.printf("| %s", chargeFunc)
	}
}

func (m *meterer) operand(node parse.Node, isArgument bool) {
	switch node.(type) {
	case *parse.NumberNode, *parse.BoolNode, *parse.NilNode, *parse.PipeNode: // small, or charged inside
	default:
		if isArgument {
			m.printf("(%s ", chargeFunc)
			defer m.printf(")")
		}
	}
	switch n := node.(type) {
	case *parse.PipeNode:
		m.printf("(")
		m.pipe(n)
		m.printf(")")
	case *parse.ChainNode:
		m.operand(n.Node, false)
		m.printf(".%s", strings.Join(n.Field, "."))
	default:
		m.WriteString(n.String())
	}
}
