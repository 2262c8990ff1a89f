// Package rules keeps tenants' alerting and recording rules in the bucket, evaluates them, and notifies Alertmanagers.
//
// Each group has one record, in an object that is replaced with If-Match (package bundle). It holds each rule's cursor, alerts and live series,
// the samples of the last pass, and the ledger of episodes. A node takes a group forward in these steps (runner.go, commit.go):
//
//  1. It makes a strong read.
//  2. It makes the evaluations that are due, in memory (pass.go). Their times follow from the group's texts alone (schedule.go).
//  3. It replaces the record. After any error it reads that back, and goes on from whatever is there.
//  4. It publishes: it commits the samples with a state line, which is a copy of the record's state (lines.go).
//  5. It sends Alertmanagers what they are owed (outbox.go). Their receipts go in the next record. A tenant may have its own (destination.go).
//
// A node that takes a group over reads the record, and resumes at step 4. So who evaluates a group is only a matter of cost
// (standby.go). A quiet pass, which changes no alert and gives no sample, only checks in step 3 that the record is unchanged.
//
// A tenant's files are one shelf, which also keeps its groups' earlier texts for a day (library.go, past.go). Each row time has
// one text, so an evaluation that is made late gives what it would have given on time. The texts alone say which rules read each
// other (sources.go), and which has moved to another group (heirs.go). An heir takes its series and alerts from the old record (moves.go).
// Rules with one name and labels divide those by what each gives (namesakes.go). An edit adds row times where it would leave a hole (seams.go),
// and a rule that comes into a paused group owes the rows that this has passed (newcomers.go).
//
// A rule whose evaluation fails through no fault of its own owes it, and the rest of its group goes on (owed.go).
// So does one that waits for the rows which an outage has held up (outage.go).
//
// Followers make an alerting rule's evaluations again, minutes and hours later, for rows that came late (follower.go, look.go, rerun.go).
// An episode that they find and the ledger lacks becomes owed (ledger.go). A young alert's end waits for one such look (ends.go).
// They also go over a rule's earlier groups and names (ancestors.go), and mark what they find where something else has changed the rows (gaps.go, deletions.go).
//
// What can be neither made nor owed is written off, and fires a built-in alert (writeoffs.go). A node that cannot commit sends that from memory (stalls.go).
//
// Alertmanager believes the last request, forgets all when it restarts, and says nothing of an alert that it had only briefly. So a
// node reads the record before it sends (confirm.go), ends again what it may have revived (retract.go), announces again what may
// have been forgotten (restart.go), and holds a late alert for as long as it would have fired (hold.go).
//
// The invariants are:
//
//  1. An evaluation takes effect once or not at all.
//  2. Nothing is published or sent before a record holds it, but for the alert that says that the node cannot commit.
//  3. A record is replaced only after its samples are published.
//  4. A record's cursors only move forward.
//  5. No rule sees a sample from later in the order of time, group and place, except from a group with a longer query_offset (sources.go, progress.go).
//  6. An episode that no Alertmanager has taken stays owed.
//  7. The record that moves a cursor past an evaluation or a replay holds its outcome, or its write-off.
//  8. Pages come at least once. One that may be false or repeated is marked, and never dropped.
package rules

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/zeebo/xxh3"
	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"

	"pail/internal/base/refusal"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/syntax"
	"pail/internal/metrics/query"
	"pail/internal/rules/template"
	"pail/internal/sched/regex"
)

const (
	defaultInterval = time.Minute
	maxInterval     = 7 * 24 * time.Hour
	maxTenantRules  = 100_000
	maxTenantBytes  = 64 << 20
	maxComplaints   = 20
	// maxTriedNames bounds the metrics that are tried, one by one, against a selector that does not spell out a name.
	maxTriedNames = 256
)

// Group is rules that are evaluated in order, at the same times. It never changes.
type Group struct {
	Tenant, File, Name    string
	Interval, QueryOffset time.Duration
	Limit                 int
	Rules                 []*Rule

	// id and key are the same for as long as the tenant, the file and the name are.
	id  groupID
	key groupKey
	age
	// until is 0, or for an earlier text of a group the last time at which it was in force.
	until int64
	// overran is, in a follower's copy of an earlier text, the row time up to which a node went on with it.
	overran int64
	byKey   map[string]*Rule
	// deleted marks what is left of a group while its alerts are resolved.
	deleted bool
	// skipped marks the copy of a text for the rows that a lower offset would skip.
	skipped bool
	// aligned says that its times are multiples of its interval.
	aligned bool
	// stretches says that its rules can be answered for many times at once.
	stretches bool
	// readsEvents says that some rule reads lines or spans, and readsSpans the latter.
	readsEvents, readsSpans bool

	// Only a Ruler's own copy of a group has these.
	past      []*Group            // its earlier texts, in order
	seams     []seam              // in order
	newcomers map[string]newcomer // by key
	sources   map[*Rule][]source  // of the rules of all its texts
	written   map[string]bool     // the metrics that its tenant's rules write
	shared    map[string]bool     // those of them that several groups write
	local     *local
	// readers has, for a rule, those that read it and come before it at equal times. precedesSource says that one of its own is such a reader in another group.
	readers        map[*Rule][]source
	precedesSource bool
	// movedOut has the rules of its earlier texts whose series another has taken over. movedIn has, by key, those whose series its own have.
	movedOut   map[*Rule]bool
	movedIn    map[string][]placement
	heirs      []placement            // of those in movedOut
	renamed    map[string][]placement // by key, the ancestors that it has not moved from
	divisions  map[string][]*division // by key
	precedents map[string][]precedent // by key
	// successors are the rules that began anew in other groups, after its own like them had ended. predecessors are the reverse.
	successors, predecessors []placement
}

// groupID spreads groups over times, nodes and streams. A tenant can choose names that give another's id.
type groupID [16]byte

// groupKey tells a group from all others, whatever names a tenant chooses.
type groupKey [16]byte

func namedGroup(tenant, file, name string) *Group {
	names := fmt.Appendf(nil, "%q%q%q", tenant, file, name)
	sum := sha256.Sum256(names)
	return &Group{Tenant: tenant, File: file, Name: name, id: xxh3.Hash128(names).Bytes(), key: groupKey(sum[:])}
}

// Rule is an alerting or a recording rule.
type Rule struct {
	Name, Expr          string
	Alerting            bool
	For, KeepFiringFor  time.Duration
	Labels, Annotations map[string]string

	// key tells the rule from the others of its group. It outlasts a change of
	// the expression, the durations or the annotations, and so do the rule's alerts.
	key    string
	place  int   // in its group
	number int64 // among those with its identity
	// since is when a rule with this name was first loaded, in Unix milliseconds. It is evaluated for no earlier time.
	since int64
	logs  syntax.Expr // nil but for LogQL
	spans *spanMetric // nil but for TraceQL
	reads []selector
	// queries says that its templates may make queries of their own.
	queries bool
	// broken says why a rule that is stored cannot be evaluated.
	broken error
	// ambiguous says that its author may have meant either language. It is loaded only as LogQL, by name, and if it is stored it is LogQL.
	ambiguous bool
	// repeatable is as isRepeatable gives it, and reach is how far back the rule reads.
	repeatable bool
	reach      time.Duration
	// stepwise says that a follower needs a query for each of its evaluations.
	stepwise bool
	// removed marks what stands for a rule in a text that no longer has it.
	removed bool
}

// selector is what is kept of one in PromQL: its matchers of the metric's name, and those of the others that are cheap to try.
type selector struct {
	names, others []*regex.Matcher
	reach         time.Duration // how far back it reads
}

func newSelector(matchers []*labels.Matcher) (s selector, err error) {
	for _, given := range matchers {
		ofName := given.Name == model.MetricNameLabel || given.Name == model.AlertNameLabel
		if !ofName && given.Type != labels.MatchEqual && given.Type != labels.MatchNotEqual {
			continue
		}
		m, err := regex.From(given)
		if err != nil {
			return s, err
		}
		if m.Name == model.MetricNameLabel {
			s.names = append(s.names, m)
		} else {
			s.others = append(s.others, m)
		}
	}
	return s, nil
}

func (s selector) spelledName() (name string, ok bool) {
	for _, m := range s.names {
		if m.Type == labels.MatchEqual {
			return m.Value, true
		}
	}
	return "", false
}

func (s selector) selects(name string) bool {
	return !slices.ContainsFunc(s.names, func(m *regex.Matcher) bool { return !m.MayMatch(name) })
}

// Language returns "promql", "logql" or "traceql".
func (r *Rule) Language() string {
	switch {
	case r.logs != nil:
		return "logql"
	case r.spans != nil:
		return "traceql"
	}
	return "promql"
}

// readsEvents reports whether the rule reads lines or spans, which count only in the windows that hold them.
func (r *Rule) readsEvents() bool { return r.logs != nil || r.spans != nil }

// mayRead reports whether the rule's expression may read one of some metrics.
func (r *Rule) mayRead(names map[string]bool) bool {
	return slices.ContainsFunc(r.reads, func(s selector) bool { return s.maySelect(names) })
}

func (s selector) maySelect(names map[string]bool) bool {
	if name, ok := s.spelledName(); ok {
		return names[name] && s.selects(name)
	}
	if len(names) > maxTriedNames {
		return true
	}
	for name := range names {
		if s.selects(name) {
			return true
		}
	}
	return false
}

// Parse checks a file in Prometheus's format, and returns its groups.
func Parse(tenant, file string, text []byte) ([]*Group, error) {
	return Reading{}.Parse(tenant, file, text)
}

// Parse is the function Parse, for a file that is read in this way.
func (how Reading) Parse(tenant, file string, text []byte) ([]*Group, error) {
	f, err := parseNewFile(tenant, file, text, &growth{room: math.MaxInt64}, how)
	return f.Groups, err
}

// parseNewFile refuses a file with any fault.
func parseNewFile(tenant, file string, text []byte, grown *growth, how Reading) (File, error) {
	f, err := parseGroups(tenant, file, text, grown)
	if err != nil {
		return File{}, err
	}
	var errs []error
	if err := checkWhole(text); err != nil {
		errs = append(errs, err)
	}
	for _, g := range f.Groups {
		if i := slices.IndexFunc(g.Rules, func(r *Rule) bool { return r.broken != nil || r.ambiguous && !how.LogQL }); i >= 0 && len(errs) < maxComplaints {
			errs = append(errs, fmt.Errorf("group %q: rule %q: %w", g.Name, g.Rules[i].Name, cmp.Or(g.Rules[i].broken, errAmbiguous)))
		}
	}
	if len(errs) > 0 {
		return File{}, refusal.Invalid.Errorf("rule file %s: %w", file, errors.Join(errs...))
	}
	return f, nil
}

// parseRules takes a file even if some of its expressions are refused. Those rules are broken.
// It refuses one that would take more than some room.
func parseRules(tenant, file string, text []byte, room int64) (File, error) {
	return parseGroups(tenant, file, text, &growth{room: room})
}

func parseGroups(tenant, file string, text []byte, grown *growth) (File, error) {
	grown.kept = 2 * int64(len(text))
	document, aligned, err := plainFile(text, grown)
	if err != nil {
		return File{}, refusal.Invalid.Errorf("rule file %s: %w", file, err)
	}
	parsed, errs := rulefmt.Parse(document, false, model.UTF8Validation, eitherLanguage{query.Parser}, slog.New(slog.DiscardHandler))
	var groups []*Group
	for i := 0; len(errs) == 0 && i < len(parsed.Groups); i++ {
		g, err := newGroup(tenant, file, parsed.Groups[i], grown)
		g.aligned = aligned[g.Name]
		if groups = append(groups, g); err != nil {
			errs = append(errs, fmt.Errorf("group %q: %w", g.Name, err))
		}
	}
	if len(errs) > 0 {
		return File{}, refusal.Invalid.Errorf("rule file %s: %w", file, errors.Join(errs[:min(len(errs), maxComplaints)]...))
	}
	return File{Name: file, Text: text, Groups: groups, growth: grown.bytes, kept: grown.kept}, nil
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

func newGroup(tenant, file string, from rulefmt.RuleGroup, grown *growth) (*Group, error) {
	g := namedGroup(tenant, file, from.Name)
	g.Interval = cmp.Or(time.Duration(from.Interval), defaultInterval)
	g.Limit = from.Limit
	if from.QueryOffset != nil {
		g.QueryOffset = time.Duration(*from.QueryOffset)
	}
	if g.Interval < time.Second || g.Interval > maxInterval || g.QueryOffset > maxInterval {
		return g, fmt.Errorf("its interval must be at least 1s, and neither that nor query_offset over %s", model.Duration(maxInterval))
	}
	if err := grown.add(labelBytes(from.Labels) * int64(len(from.Rules))); err != nil {
		return g, err
	}
	if err := grown.keep(groupBytes + ruleBytes*int64(len(from.Rules))); err != nil {
		return g, err
	}
	for _, f := range from.Rules {
		r := &Rule{
			Name: cmp.Or(f.Alert, f.Record), Alerting: f.Alert != "", Expr: strings.TrimSpace(f.Expr),
			For: time.Duration(f.For), KeepFiringFor: time.Duration(f.KeepFiringFor), Labels: map[string]string{}, Annotations: f.Annotations,
		}
		maps.Copy(r.Labels, from.Labels)
		maps.Copy(r.Labels, f.Labels)
		r.place = len(g.Rules)
		r.queries = r.Alerting && (template.MayQuery(r.Labels) || template.MayQuery(r.Annotations))
		if err := r.compile(grown, languageOf(file)); err != nil {
			r.broken = refusal.Invalid.Errorf("%.*s", maxErrorBytes/2, err)
			r.reads = nil
		}
		if err := grown.errRoom(); err != nil {
			return g, err
		}
		if r.spans != nil {
			r.spans.window = g.Interval
			r.reach = r.spans.window + r.spans.offset
			g.readsSpans = true
		}
		g.readsEvents = g.readsEvents || r.readsEvents()
		g.Rules = append(g.Rules, r)
	}
	g.setNumbers(g.numbersInOrder())
	g.stretches = takesStretches(g.Rules)
	return g, nil
}

// identity is what rules have in common if they write the same series, or send the same alerts, for the same answer.
func (r *Rule) identity() string { return fmt.Sprintf("%t%q%q", r.Alerting, r.Name, r.Labels) }

var errAmbiguous = errors.New(`it is valid as PromQL and as LogQL: for metrics, add __name__=~".+" to each selector that names no metric, and for logs, put |= "" after a selector, or load the file with --logql or ?language=logql`)

// compile finds the expression's language. The few expressions that are valid in both, such as
// count_over_time({job="a"}[5m]), are PromQL if every selector says something of the metric's
// name, and otherwise ambiguous. A file may also settle that, by its language.
func (r *Rule) compile(grown *growth, language string) error {
	if err := query.CheckText(grown.regexps(), r.Expr); err != nil {
		return err
	}
	expr, err := query.Parser.ParseExpr(r.Expr)
	var selectors [][]*labels.Matcher
	if err == nil {
		selectors = selectorsOf(expr)
	}
	nameless := false
	for _, matchers := range selectors {
		s, err := newSelector(matchers)
		if err != nil {
			return err
		}
		r.reads = append(r.reads, s)
		nameless = nameless || len(s.names) == 0
	}
	if err != nil || nameless && language != "promql" {
		if err := grown.keep(logQLBytes * int64(len(r.Expr))); err != nil {
			return err
		}
		logs, logsErr := logql.ParseWithin(r.Expr, grown.regexps())
		if err := grown.err(); err != nil {
			return err
		}
		if _, lines := logs.(*syntax.LogQuery); logsErr == nil && !lines {
			r.logs, r.reads = logs, nil
			r.ambiguous = language == "" && err == nil
			r.repeatable, r.reach = isRepeatableInLogs(logs)
			return nil
		} else if err != nil && logsErr == nil {
			return errors.New("it gives log lines, and a rule needs numbers: put it in count_over_time or rate")
		} else if err != nil {
			return r.compileTraceQL(grown, fmt.Errorf("it is neither PromQL (%w) nor LogQL (%w)", err, logsErr))
		}
	}
	if t := expr.Type(); t != parser.ValueTypeVector && t != parser.ValueTypeScalar {
		return fmt.Errorf("it gives a %s, and a rule needs an instant vector or a scalar", parser.DocumentedType(t))
	}
	repeatable, reaches := isRepeatable(expr)
	r.repeatable = repeatable
	for i, reach := range reaches {
		r.reads[i].reach = reach
		r.reach = max(r.reach, reach)
	}
	for i := len(reaches); i < len(r.reads); i++ {
		r.reads[i].reach = r.reach
	}
	r.stepwise = isStepwise(r.Expr, expr)
	return nil
}

// selectorsOf returns an expression's selectors, and after them one for each call of info, which reads series as far back as its argument does.
func selectorsOf(expr parser.Expr) [][]*labels.Matcher {
	selectors := parser.ExtractSelectors(expr)
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if call, ok := node.(*parser.Call); ok && call.Func.Name == "info" {
			selectors = append(selectors, infoNames(call))
		}
		return nil
	})
	return selectors
}

// infoNames returns the matchers of the metrics from which a call of info takes labels.
func infoNames(call *parser.Call) (names []*labels.Matcher) {
	for _, arg := range call.Args[1:] {
		for _, m := range slices.Concat(parser.ExtractSelectors(arg)...) {
			if m.Name == model.MetricNameLabel {
				names = append(names, m)
			}
		}
	}
	if len(names) == 0 {
		names = append(names, labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "target_info"))
	}
	return names
}

// eitherLanguage leaves the checking of expressions to Rule.compile.
type eitherLanguage struct{ parser.Parser }

func (eitherLanguage) ParseExpr(string) (parser.Expr, error) { return nil, nil }
