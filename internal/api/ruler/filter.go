package ruler

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/refusal"
	"pail/internal/metrics/query"
	"pail/internal/rules"
	"pail/internal/sched/regex"
)

// filter is the parameters of /api/v1/rules, which mean what they do in Prometheus.
type filter struct {
	kind                 string // alert, record, or empty for both
	names, groups, files []string
	selectors            [][]*regex.Matcher
	excludeAlerts        bool
	// limit, unless it is 0, is the most groups of a page, which begins at the group that token names.
	limit int
	token string
}

func parseFilter(form url.Values, regexps *regex.Budget) (f filter, err error) {
	f = filter{
		kind: strings.ToLower(form.Get("type")), token: form.Get("group_next_token"),
		names: listIn(form, "rule_name"), groups: listIn(form, "rule_group"), files: listIn(form, "file"),
	}
	if f.kind != "" && f.kind != "alert" && f.kind != "record" {
		return f, refusal.Invalid.Errorf("type is %q: use alert or record", f.kind)
	}
	if text := form.Get("exclude_alerts"); text != "" {
		if f.excludeAlerts, err = strconv.ParseBool(strings.ToLower(text)); err != nil {
			return f, refusal.Invalid.Errorf("exclude_alerts is %q: use true or false", text)
		}
	}
	if text := form.Get("group_limit"); text != "" {
		if f.limit, err = strconv.Atoi(text); err != nil || f.limit < 1 {
			return f, refusal.Invalid.Errorf("group_limit is %q: use a whole number above 0", text)
		}
	} else if f.token != "" {
		return f, refusal.Invalid.Errorf("group_next_token needs group_limit too")
	}
	f.selectors, err = parseSelectors(listIn(form, "match"), regexps)
	return f, err
}

// listIn returns the values of a repeated parameter that are not empty. Without its brackets it would else filter nothing.
func listIn(form url.Values, name string) []string {
	return slices.DeleteFunc(slices.Concat(form[name+"[]"], form[name]), func(value string) bool { return value == "" })
}

func parseSelectors(texts []string, regexps *regex.Budget) ([][]*regex.Matcher, error) {
	if err := query.CheckText(regexps, texts...); err != nil {
		return nil, err
	}
	parsed, err := query.Parser.ParseMetricSelectors(texts)
	if err != nil {
		return nil, refusal.Invalid.Errorf("match[]: %w", err)
	}
	selectors := make([][]*regex.Matcher, len(parsed))
	for i, given := range parsed {
		if !slices.ContainsFunc(given, func(m *labels.Matcher) bool { return !m.Matches("") }) {
			return nil, refusal.Invalid.Errorf("match[] must contain at least one non-empty matcher")
		}
		for _, one := range given {
			m, err := regex.From(one)
			if err != nil {
				return nil, err
			}
			selectors[i] = append(selectors[i], m)
		}
	}
	return selectors, nil
}

func allows(values []string, value string) bool {
	return len(values) == 0 || slices.Contains(values, value)
}

// placesIn returns those of the rules in a group that are wanted.
func (f filter) placesIn(ctx context.Context, g *rules.Group) (places []int, err error) {
	if !allows(f.files, rules.Namespace(g.File)) || !allows(f.groups, g.Name) {
		return nil, nil
	}
	for i, r := range g.Rules {
		if !allows(f.names, r.Name) || f.kind != "" && r.Alerting != (f.kind == "alert") {
			continue
		}
		if selected, err := f.selects(ctx, r.Labels); err != nil {
			return nil, err
		} else if selected {
			places = append(places, i)
		}
	}
	return places, nil
}

// selects reports whether a rule's labels, as they are written, pass any selector.
func (f filter) selects(ctx context.Context, set map[string]string) (passes bool, err error) {
	for _, selector := range f.selectors {
		passes = true
		for i := 0; i < len(selector) && passes && err == nil; i++ {
			passes, err = selector[i].Matches(ctx, set[selector[i].Name])
		}
		if passes || err != nil {
			return passes, err
		}
	}
	return len(f.selectors) == 0, nil
}

// page is the groups of one answer. It is offered all of a tenant's, in order.
type page struct {
	filter
	// places has, for each group that it has taken, those of the wanted rules.
	places [][]int
	// next is the token of the following page, or empty.
	next string
	err  error
}

// takes reports whether a group is on the page.
func (p *page) takes(ctx context.Context, g *rules.Group) bool {
	if p.err != nil || p.next != "" || p.token != "" && p.token != tokenOf(g) {
		return false
	}
	p.token = ""
	var places []int
	if places, p.err = p.placesIn(ctx, g); len(places) == 0 {
		return false
	}
	if p.limit > 0 && len(p.places) == p.limit {
		p.next = tokenOf(g)
		return false
	}
	p.places = append(p.places, places)
	return true
}

// check says why the page is not whole, once it has been offered all groups.
func (p *page) check() error {
	if p.err == nil && p.token != "" {
		return refusal.Invalid.Errorf("group_next_token names no group, so the rules may have changed: begin at the first page again")
	}
	return p.err
}

func tokenOf(g *rules.Group) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q%q", g.File, g.Name)))
}
