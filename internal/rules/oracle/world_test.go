package oracle

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// world is all that happens to the rules. Its times count from when the first file is loaded.
type world struct {
	seed   uint64 // of the delays, and of which calls a fault takes
	nodes  int
	file   file
	edits  []edit
	rows   []row
	faults []fault
	lasts  time.Duration
	// racing lets a node go on with its old rules after an edit, so that it is left to chance which text an evaluation has.
	racing bool
	// hidden has a proxy hide Alertmanager's status.
	hidden bool
	// begins is when the first nodes start.
	begins    time.Duration
	deletions []deletion
}

func (w world) calm() world {
	w.nodes, w.faults, w.hidden, w.begins = 1, nil, false, 0
	w.rows = slices.Clone(w.rows)
	for i := range w.rows {
		w.rows[i].late = 0
	}
	return w
}

// longestOffset returns how much earlier than its evaluation a row time can be.
func (w world) longestOffset() (longest time.Duration) {
	for _, g := range slices.Concat(w.files()...) {
		longest = max(longest, g.offset)
	}
	return longest
}

func (w world) hasLateRows() bool {
	return slices.ContainsFunc(w.rows, func(r row) bool { return r.late > 0 })
}

// onlyCausesAreLate reports whether a rule that only grows gives no more without the late rows than with them.
func (w world) onlyCausesAreLate() bool {
	return !slices.ContainsFunc(w.rows, func(r row) bool { return r.late > 0 && r.kind != hot && r.kind != line })
}

func (w world) has(kinds ...faultKind) bool {
	return slices.ContainsFunc(w.faults, func(f fault) bool { return slices.Contains(kinds, f.kind) })
}

// had reports whether a fault of some kinds was on at any moment of a time.
func (w world) had(during span, kinds ...faultKind) bool {
	return slices.ContainsFunc(w.faults, func(f fault) bool { return slices.Contains(kinds, f.kind) && during.overlaps(span{f.from, f.until}) })
}

func (w world) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%d nodes for %v; edits race: %v; status hidden: %v\n%v", w.nodes, w.lasts, w.racing, w.hidden, w.file)
	for _, e := range w.edits {
		fmt.Fprintf(&b, "at %v, %s:\n%v", e.at, e.what, e.file)
	}
	for i, r := range w.rows {
		if before := w.rows[max(i-1, 0)]; i == 0 || r.kind == line || r.oven != before.oven || r.kind != before.kind || (r.late > 0) != (before.late > 0) {
			fmt.Fprintf(&b, "at %v, oven %s%s: %s, %v late\n", r.at, r.oven, r.replica, r.kind, r.late)
		}
	}
	for _, d := range w.deletions {
		fmt.Fprintf(&b, "at %v, oven %s: %v is deleted\n", d.at, d.oven, d.span)
	}
	for _, f := range w.faults {
		fmt.Fprintf(&b, "from %v to %v, node %d: %s (step %d)\n", f.from, f.until, f.node, f.kind, f.step)
	}
	return b.String()
}

type edit struct {
	at   time.Duration
	what string
	file file
}

type rowKind string

const (
	hot  rowKind = "hot"  // the sample heat = 1
	cool rowKind = "cool" // heat = 0
	gone rowKind = "gone" // heat's stale marker
	line rowKind = "line"
)

type row struct {
	at   time.Duration
	oven string
	kind rowKind
	late time.Duration
	// replica is its sender, if that is one of a pair.
	replica string
}

type file []group

type group struct {
	name             string
	interval, offset time.Duration
	rules            []rule
}

func (f file) clone() file {
	f = slices.Clone(f)
	for i := range f {
		f[i].rules = slices.Clone(f[i].rules)
	}
	return f
}

// find returns the place of a rule's group, and the rule or nil.
func (f file) find(name string) (int, *rule) {
	for i, g := range f {
		if k := slices.IndexFunc(g.rules, func(r rule) bool { return r.name == name }); k >= 0 {
			return i, &g.rules[k]
		}
	}
	return 0, nil
}

// String returns YAML. The groups come in the order of their names, which says nothing of who reads whom.
func (f file) String() string {
	var b strings.Builder
	for _, g := range slices.SortedFunc(slices.Values(f), func(a, b group) int { return strings.Compare(a.name, b.name) }) {
		if len(g.rules) == 0 {
			continue
		}
		fmt.Fprintf(&b, "- name: %s\n  interval: %v\n  query_offset: %v\n  rules:\n", g.name, g.interval, g.offset)
		for _, r := range g.rules {
			fmt.Fprintf(&b, "  - %v\n", r)
		}
	}
	if b.Len() == 0 {
		return "groups: []\n"
	}
	return "groups:\n" + b.String()
}

// form is the shape of an expression in x and y, each of which has at most one series for an oven.
type form string

const (
	above   form = "%[1]s > 0"
	double  form = "%[1]s * 2"
	both    form = "%[1]s > 0 and on (oven) %[2]s"
	unless  form = "%[1]s > 0 unless on (oven) %[2]s"
	absence form = "absent(%[1]s > 0)"
	always  form = "vector(1)%.0[1]s"
)

type rule struct {
	name       string
	alerts     bool
	form       form
	x, y       input
	wait, keep time.Duration // for and keep_firing_for
	tag        string        // a label
}

func (r rule) inputs() []input {
	if r.form == both || r.form == unless {
		return []input{r.x, r.y}
	}
	return []input{r.x}
}

func (r rule) String() string {
	text := fmt.Sprintf("expr: '"+string(r.form)+"'", r.x, r.y)
	if r.tag != "" {
		text += fmt.Sprintf(", labels: {tag: %s}", r.tag)
	}
	if r.alerts {
		return fmt.Sprintf("{alert: %s, %s, for: %v, keep_firing_for: %v}", r.name, text, r.wait, r.keep)
	}
	return fmt.Sprintf("{record: %s, %s}", r.name, text)
}

// reading is a way to read the rows, or what a rule writes.
type reading string

const (
	heat     reading = "heat%s"
	lines    reading = `sum by (oven) (count_over_time({service_name="shop"} |= "oops" [20s]))%s`
	latest   reading = "sum by (oven) (%s)"
	recently reading = "sum by (oven) (count_over_time(%s[30s]))"
	active   reading = `sum by (oven) (ALERTS{alertname="%s"})`
	firing   reading = `sum by (oven) (ALERTS{alertname="%s", alertstate="firing"})`

	linesRange  = 20 * time.Second
	recentRange = 30 * time.Second
)

type input struct {
	reading reading
	rule    string // or, for a reading of some ovens, their letters
}

func (in input) String() string { return fmt.Sprintf(string(in.reading), in.rule) }

// onlyGrows reports whether more rows can only add to what a rule gives.
func (f file) onlyGrows(name string, seen map[string]bool) bool {
	_, r := f.find(name)
	if r == nil || seen[name] {
		return true
	}
	seen[name] = true
	return r.form != unless && r.form != absence && !slices.ContainsFunc(r.inputs(), func(in input) bool { return !f.onlyGrows(in.rule, seen) })
}

// readsForward reports whether some group reads one that comes after it in f, which may close a cycle.
func (f file) readsForward() bool {
	for i, g := range f {
		for _, r := range g.rules {
			for _, in := range r.inputs() {
				if source, _ := f.find(in.rule); source > i {
					return true
				}
			}
		}
	}
	return false
}
