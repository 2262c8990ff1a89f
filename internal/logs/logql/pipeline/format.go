package pipeline

import (
	"errors"
	"fmt"
	"strings"
	"text/template"
	"text/template/parse"

	"pail/internal/logs/logql/syntax"
)

const (
	// templateBudget is how many bytes the templates of a pipeline may pass to
	// functions and write, for one row. A call or an iteration of a loop costs stepCost.
	templateBudget = 8 << 20
	stepCost       = 256
	// maxLoops bounds their nesting, since each is metered by the size of all that it holds.
	maxLoops      = 16
	templateError = "TemplateFormatErr"
)

var errBudget = errors.New("the template does too much work")

// formatter runs one template within the row's budget.
type formatter struct {
	template *template.Template
	row      *Row
	data     map[string]string
}

func (p *Pipeline) formatter(text string) (*formatter, error) {
	p.ReadsAll = true
	p.ReadsLine = p.ReadsLine || strings.Contains(text, "__line__")
	f := &formatter{data: map[string]string{}}
	t, err := template.New("format").Option("missingkey=zero").Funcs(f.functions(text)).Parse(text)
	if err != nil {
		return nil, err
	}
	if f.template = t; len(t.Templates()) > 1 {
		return nil, errors.New("define and block are not supported in templates")
	}
	return f, meter(t.Root, 0)
}

// meter makes each loop write at every iteration, so that Write can stop it. The list is inside some loops.
func meter(list *parse.ListNode, loops int) error {
	if list == nil {
		return nil
	}
	for _, node := range list.Nodes {
		var branch *parse.BranchNode
		inner := loops
		switch n := node.(type) {
		case *parse.TemplateNode:
			return errors.New("the template action is not supported in templates")
		case *parse.IfNode:
			branch = &n.BranchNode
		case *parse.WithNode:
			branch = &n.BranchNode
		case *parse.RangeNode:
			branch = &n.BranchNode
			inner++
			if inner > maxLoops {
				return fmt.Errorf("a template passes the limit of %d nested loops", maxLoops)
			}
			marks := make([]parse.Node, 1+len(n.List.String())/stepCost)
			for i := range marks {
				marks[i] = &parse.TextNode{NodeType: parse.NodeText}
			}
			n.List.Nodes = append(marks, n.List.Nodes...)
		default:
			continue
		}
		if err := errors.Join(meter(branch.List, inner), meter(branch.ElseList, loops)); err != nil {
			return err
		}
	}
	return nil
}

// spend takes n from the row's budget.
func (f *formatter) spend(n int) error {
	if f.row.spent += min(max(n, 0), templateBudget) + stepCost; f.row.spent > templateBudget {
		f.row.overLimit(templateBudget, "bytes of work in templates")
		return errBudget
	}
	return nil
}

// Write adds to the output.
func (f *formatter) Write(b []byte) (int, error) {
	if err := f.spend(len(b)); err != nil {
		return 0, err
	}
	f.row.scratch = append(f.row.scratch, b...)
	return len(b), nil
}

// see sets the labels that the template will see.
func (f *formatter) see(r *Row) {
	f.row = r
	clear(f.data)
	r.load()
	for _, l := range r.labels {
		f.data[l.Name] = l.Value
	}
}

// run marks the row if the template fails.
func (f *formatter) run() (output string, ok bool) {
	start := len(f.row.scratch)
	if err := f.template.Execute(f, f.data); err != nil {
		f.row.mark(templateError, err.Error())
		return "", false
	}
	return view(f.row.scratch[start:]), true
}

func (p *Pipeline) lineFormat(s *syntax.LineFormat) (stage, error) {
	f, err := p.formatter(s.Template)
	return func(r *Row) bool {
		f.see(r)
		if line, ok := f.run(); ok {
			r.Line = line
		}
		return true
	}, err
}

// labelFormat's templates all see the labels from before the stage.
func (p *Pipeline) labelFormat(s *syntax.LabelFormat) (_ stage, err error) {
	formatters := make([]*formatter, len(s.Assignments))
	for i, a := range s.Assignments {
		if a.From != "" {
			p.Read(a.From)
		} else if formatters[i], err = p.formatter(a.Template); err != nil {
			return nil, err
		}
	}
	return func(r *Row) bool {
		for _, f := range formatters {
			if f != nil {
				f.see(r)
			}
		}
		for i, a := range s.Assignments {
			if formatters[i] == nil {
				r.rename(a.From, a.Label)
			} else if value, ok := formatters[i].run(); ok && value == "" {
				r.remove(a.Label)
			} else if ok {
				r.set(a.Label, value)
			}
		}
		return true
	}, nil
}

func (r *Row) rename(from, to string) {
	if value := r.Get(from); value != "" {
		r.remove(from)
		r.set(to, value)
	}
}

// decolorize removes control sequences: escape, "[", parameters and a final letter.
func decolorize(r *Row) bool {
	const introducer = "\x1b["
	text, rest, found := strings.Cut(r.Line, introducer)
	if !found {
		return true
	}
	start := len(r.scratch)
	for r.join(text); found; r.join(text) {
		if after := strings.TrimLeft(rest, "0123456789;:?"); after != "" && '@' <= after[0] && after[0] <= '~' {
			rest = after[1:]
		} else {
			r.join(introducer)
		}
		text, rest, found = strings.Cut(rest, introducer)
	}
	r.Line = view(r.scratch[start:])
	return true
}
