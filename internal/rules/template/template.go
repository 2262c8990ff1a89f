// Package template expands the templates in alerts' labels and annotations, as Prometheus does, within limits.
//
// A template is first rewritten to pass every value and every round of a loop through a counter (meter.go). Prometheus's
// own expander then runs that. Functions that can do far more than the size of their arguments pay before they run.
//
// The limits are on work and never on time, so every node gives an alert the same labels.
// A template that fails or is stopped gives its error as its text, and the alert still fires.
package template

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"reflect"
	"regexp"
	"regexp/syntax"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql"
	prometheus "github.com/prometheus/prometheus/template"

	"pail/internal/base/refusal"
	"pail/internal/sched"
	"pail/internal/sched/regex"
)

// A unit of work is about a byte that a template reads or makes.
const (
	MaxBytes        = 16 << 10
	maxMessageBytes = 1000 // of an error that stands in for a template
	maxPatternBytes = 1 << 10
	MaxWork         = 2 << 20   // for one template and one series
	MaxGroupWork    = 256 << 20 // for all of one evaluation of a group
	stepWork        = 64
	valueWork       = 16
	queryWork       = 16 << 10
)

var (
	ErrWork      = refusal.OverLimit.Errorf("it passes the limit of %d MiB of work for a template", MaxWork>>20)
	ErrGroupWork = refusal.OverLimit.Errorf("the group's templates pass the limit of %d MiB of work for an evaluation", MaxGroupWork>>20)
)

// Expander fills in the templates of one evaluation of a group. It is for one goroutine.
type Expander struct {
	// ExternalURL and ExternalLabels are what templates have under those names.
	ExternalURL    url.URL
	ExternalLabels map[string]string

	spent   int
	metered map[string]string // by the template's text
}

// Querier answers the queries of one run of one template.
type Querier interface {
	// Query answers an instant query in PromQL.
	Query(ctx context.Context, text string, at time.Time) (promql.Vector, error)
	// Hold pays for the memory of an answer that the template will be given.
	Hold(found promql.Vector) error
	// End follows the run. An error says that its result must not be used, even as a message.
	End() error
}

// Expand fills in templates for one series. One that fails gives its error, so that the alert still fires.
// It calls begin before it runs each.
func (e *Expander) Expand(ctx context.Context, templates map[string]string, s promql.Sample, at int64, begin func() Querier) (map[string]string, error) {
	expanded := maps.Clone(templates)
	for name, text := range templates {
		if e.spent += valueWork; strings.Contains(text, "{{") {
			x := &expansion{Expander: e, querier: begin()}
			result, err := x.run(ctx, name, text, s, at)
			e.spent += min(x.work, MaxWork)
			if refused := x.querier.End(); refused != nil {
				return nil, refused
			} else if err != nil {
				result = fmt.Sprintf("<cannot expand the template: %.*s>", maxMessageBytes, err)
			}
			expanded[name] = strings.ToValidUTF8(result, "\uFFFD")
		}
		if e.spent > MaxGroupWork {
			return nil, ErrGroupWork
		} else if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	return expanded, nil
}

// expansion is one run of one template.
type expansion struct {
	*Expander
	querier Querier
	work    int
}

func (x *expansion) run(ctx context.Context, name, text string, s promql.Sample, at int64) (result string, err error) {
	if len(text) > MaxBytes {
		return "", refusal.OverLimit.Errorf("it passes the limit of %d KiB for a template", MaxBytes>>10)
	}
	if err := sched.Yield(ctx); err != nil {
		return "", err
	}
	x.work = valueWork * len(text) // it is parsed for every series
	if x.metered == nil {
		x.metered = map[string]string{}
	}
	if x.metered[text] == "" {
		if x.metered[text], err = meter(text); err != nil {
			return "", err
		}
	}
	data := prometheus.AlertTemplateData(s.Metric.Map(), x.ExternalLabels, x.ExternalURL.String(), s)
	t := prometheus.NewTemplateExpander(ctx, x.metered[text], name, data, model.Time(at), x.query, &x.ExternalURL, nil)
	t.Funcs(map[string]any{chargeFunc: x.charge, "printf": x.printf, "match": x.match, "reReplaceAll": x.reReplaceAll})
	if result, err = t.Expand(); x.work > MaxWork {
		return "", ErrWork
	}
	return result, err
}

// spend counts the product of some numbers as work.
func (x *expansion) spend(factors ...int) error {
	product := 1
	for _, f := range factors {
		product = min(product*min(f, MaxWork+1), MaxWork+1)
	}
	if x.work += product; x.work > MaxWork {
		return ErrWork
	}
	return nil
}

// charge is given every value that a metered template uses or makes.
func (x *expansion) charge(v any) (any, error) {
	return v, x.spend(stepWork + sizeOf(reflect.ValueOf(v), MaxWork))
}

// sizeOf returns about how long a value is when printed. It stops counting past a limit.
func sizeOf(v reflect.Value, limit int) int {
	size := valueWork
	switch v.Kind() {
	case reflect.String:
		size += v.Len()
	case reflect.Pointer, reflect.Interface:
		size += sizeOf(v.Elem(), limit-size)
	case reflect.Struct:
		for i := 0; i < v.NumField() && size <= limit; i++ {
			size += sizeOf(v.Field(i), limit-size)
		}
	case reflect.Slice:
		for i := 0; i < v.Len() && size <= limit; i++ {
			size += sizeOf(v.Index(i), limit-size)
		}
	case reflect.Map:
		for i := v.MapRange(); size <= limit && i.Next(); {
			size += sizeOf(i.Key(), limit-size) + sizeOf(i.Value(), limit-size)
		}
	}
	return size
}

func (x *expansion) query(ctx context.Context, text string, at time.Time) (promql.Vector, error) {
	if err := x.spend(queryWork); err != nil {
		return nil, err
	}
	found, err := x.querier.Query(ctx, text, at)
	for i := 0; i < len(found) && err == nil; i++ {
		err = x.spend(valueWork + int(found[i].Metric.ByteSize()))
	}
	if err == nil {
		err = x.querier.Hold(found)
	}
	return found, err
}

// The functions below can make or do far more than their arguments' size, so they pay first.

var verbFlags = regexp.MustCompile(`%[-+# .*\[\]0-9]*`)

func (x *expansion) printf(format string, args ...any) (string, error) {
	largest := 0
	for _, arg := range args {
		largest = max(largest, sizeOf(reflect.ValueOf(arg), MaxWork))
	}
	for _, flags := range verbFlags.FindAllString(format, -1) {
		padding := 0 // of every element of the argument
		for digits := range strings.FieldsFuncSeq(flags, func(r rune) bool { return r < '0' || r > '9' }) {
			n, _ := strconv.Atoi(digits) // the largest int if it is too long
			padding += min(n, MaxWork)
		}
		for i := 0; i < len(args) && strings.Contains(flags, "*"); i++ {
			if v := reflect.ValueOf(args[i]); v.CanInt() {
				padding += int(min(max(v.Int(), -v.Int(), 0), MaxWork))
			} else if v.CanUint() {
				padding += int(min(v.Uint(), MaxWork))
			}
		}
		if err := x.spend(largest, 1+padding/valueWork); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf(format, args...), nil
}

// compile pays for a regular expression, and for searching a text some times over.
func (x *expansion) compile(pattern, text string, searches int) (*regexp.Regexp, error) {
	if len(pattern) > maxPatternBytes {
		return nil, refusal.OverLimit.Errorf("a regular expression passes the limit of %d bytes", maxPatternBytes)
	}
	parsed, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return nil, err
	}
	if err := x.spend(programSize(parsed), stepWork+len(text), searches); err != nil {
		return nil, err
	}
	if err := regex.CheckGroups(parsed); err != nil {
		return nil, err
	}
	return regexp.Compile(pattern)
}

// programSize returns about how many instructions a regular expression compiles to.
func programSize(re *syntax.Regexp) int {
	size := 1 + len(re.Rune)
	for _, sub := range re.Sub {
		size += programSize(sub)
	}
	return size * max(1, re.Min, re.Max)
}

func (x *expansion) match(pattern, text string) (bool, error) {
	re, err := x.compile(pattern, text, 1)
	return err == nil && re.MatchString(text), err
}

func (x *expansion) reReplaceAll(pattern, replacement, text string) (string, error) {
	// At worst every match searches the rest of the text, but most search little.
	re, err := x.compile(pattern, text, 1+len(text)/stepWork)
	if err == nil {
		err = x.spend(1+len(text), len(replacement))
	}
	if err != nil {
		return "", err
	}
	return re.ReplaceAllString(text, replacement), nil
}

var queryCall = regexp.MustCompile(`\{\{([^}]|\}[^}])*\bquery\b`)

// MayQuery reports whether any of some templates may call query.
func MayQuery(templates map[string]string) bool {
	for _, text := range templates {
		if strings.Contains(text, "query") && queryCall.MatchString(text) {
			return true
		}
	}
	return false
}
