package pipeline

import (
	"errors"
	"strings"
	"text/template"

	"pail/internal/logs/logql/syntax"
	"pail/internal/sched/regex"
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

// templates runs those of one pipeline, within each row's budget.
type templates struct {
	row     *Row
	data    map[string]string
	regexps map[string]*regex.Regexp
}

func (p *Pipeline) template(text string) (*template.Template, error) {
	const emptyBytes, bytesPerByte = 4 << 10, 128
	if p.templates == nil {
		p.templates = &templates{data: map[string]string{}, regexps: map[string]*regex.Regexp{}}
	}
	p.ReadsAll = true
	p.ReadsLine = p.ReadsLine || strings.Contains(text, "__line__")
	p.Bytes += int64(emptyBytes + bytesPerByte*len(text))
	t, err := template.New("format").Option("missingkey=zero").Funcs(p.templates.functions(text)).Parse(text)
	if err != nil {
		return nil, err
	}
	if len(t.Templates()) > 1 {
		return nil, errors.New("define and block are not supported in templates")
	}
	t.Funcs(template.FuncMap{payFunction: p.templates.payFor})
	return t, meter(t.Root, 0)
}

// spend takes n from the row's budget.
func (f *templates) spend(n int) error {
	r := f.row
	n = min(max(n, 0), templateBudget) + stepCost
	r.spent += n
	if r.spent > templateBudget {
		r.overLimit(templateBudget, "bytes of work in templates")
	}
	r.work(n + stepWork + nameWork*len(f.data))
	r.pay(0)
	return r.err
}

// Write adds to the output.
func (f *templates) Write(b []byte) (int, error) {
	if err := f.spend(len(b)); err != nil {
		return 0, err
	}
	f.row.join(view(b))
	return len(b), f.row.err
}

// see sets the labels that templates will see.
func (f *templates) see(r *Row) {
	f.row = r
	clear(f.data)
	r.load()
	for _, l := range r.labels {
		f.data[l.Name] = l.Value
	}
	r.payForLabels() // which {{.}} prints before it writes them
}

// run marks the row if the template fails.
func (f *templates) run(t *template.Template) (output string, ok bool) {
	if !f.row.step() {
		return "", false
	}
	start := len(f.row.scratch)
	if err := t.Execute(f, f.data); err != nil {
		f.row.mark(templateError, err.Error())
		return "", false
	}
	return view(f.row.scratch[start:]), true
}

func (p *Pipeline) lineFormat(s *syntax.LineFormat) (stage, error) {
	t, err := p.template(s.Template)
	return func(r *Row) bool {
		p.templates.see(r)
		if line, ok := p.templates.run(t); ok {
			r.Line = line
		}
		return true
	}, err
}

// labelFormat's templates all see the labels from before the stage.
func (p *Pipeline) labelFormat(s *syntax.LabelFormat) (_ stage, err error) {
	parsed := make([]*template.Template, len(s.Assignments))
	hasTemplates := false
	for i, a := range s.Assignments {
		if a.From != "" {
			p.Read(a.From)
			continue
		}
		hasTemplates = true
		if parsed[i], err = p.template(a.Template); err != nil {
			return nil, err
		}
	}
	return func(r *Row) bool {
		if hasTemplates {
			p.templates.see(r)
		}
		for i, a := range s.Assignments {
			if !r.step() {
				break
			}
			if parsed[i] == nil {
				r.rename(a.From, a.Label)
			} else if value, ok := p.templates.run(parsed[i]); ok && value == "" {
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
