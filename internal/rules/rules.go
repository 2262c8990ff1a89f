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
// have been forgotten (restart.go), and holds a late alert for as long as it would have fired (outbox.go).
//
// What needs no group is in packages below: rulefile reads files, expression and template compile their parts, storable
// fits labels to the limits, bundle stores records, alertmanager sends alerts, and memory pays for it all.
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
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/zeebo/xxh3"

	"pail/internal/base/refusal"
	"pail/internal/metrics/query"
	"pail/internal/rules/expression"
	"pail/internal/rules/rulefile"
	"pail/internal/rules/template"
)

const (
	defaultInterval = time.Minute
	maxTenantRules  = 100_000
	maxTenantBytes  = 64 << 20
	maxComplaints   = 20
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
	expression.Compiled
	// queries says that its templates may make queries of their own.
	queries bool
	// broken says why a rule that is stored cannot be evaluated.
	broken error
	// removed marks what stands for a rule in a text that no longer has it.
	removed bool
}

// mayRead reports whether the rule's expression may read one of some metrics.
func (r *Rule) mayRead(names map[string]bool) bool {
	return slices.ContainsFunc(r.Reads, func(s expression.Selector) bool { return s.MaySelect(names) })
}

// Parse checks a file in Prometheus's format, and returns its groups.
func Parse(tenant, file string, text []byte) ([]*Group, error) {
	return Reading{}.Parse(tenant, file, text)
}

// Parse is the function Parse, for a file that is read in this way.
func (how Reading) Parse(tenant, file string, text []byte) ([]*Group, error) {
	f, err := parseNewFile(tenant, file, text, &rulefile.Growth{Room: math.MaxInt64}, how)
	return f.Groups, err
}

// parseNewFile refuses a file with any fault.
func parseNewFile(tenant, file string, text []byte, grown *rulefile.Growth, how Reading) (File, error) {
	f, err := parseGroups(tenant, file, text, grown)
	if err != nil {
		return File{}, err
	}
	var errs []error
	if err := rulefile.CheckWhole(text); err != nil {
		errs = append(errs, err)
	}
	for _, g := range f.Groups {
		if i := slices.IndexFunc(g.Rules, func(r *Rule) bool { return r.broken != nil || r.Ambiguous && !how.LogQL }); i >= 0 && len(errs) < maxComplaints {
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
	return parseGroups(tenant, file, text, &rulefile.Growth{Room: room})
}

func parseGroups(tenant, file string, text []byte, grown *rulefile.Growth) (File, error) {
	grown.Kept = 2 * int64(len(text))
	document, aligned, err := rulefile.Plain(text, grown)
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
	return File{Name: file, Text: text, Groups: groups, growth: grown.Bytes, kept: grown.Kept}, nil
}

func newGroup(tenant, file string, from rulefmt.RuleGroup, grown *rulefile.Growth) (*Group, error) {
	g := namedGroup(tenant, file, from.Name)
	g.Interval = cmp.Or(time.Duration(from.Interval), defaultInterval)
	g.Limit = from.Limit
	if from.QueryOffset != nil {
		g.QueryOffset = time.Duration(*from.QueryOffset)
	}
	if g.Interval < time.Second || g.Interval > expression.MaxInterval || g.QueryOffset > expression.MaxInterval {
		return g, fmt.Errorf("its interval must be at least 1s, and neither that nor query_offset over %s", model.Duration(expression.MaxInterval))
	}
	if err := grown.Add(rulefile.LabelBytes(from.Labels) * int64(len(from.Rules))); err != nil {
		return g, err
	}
	if err := grown.Keep(rulefile.GroupBytes + rulefile.RuleBytes*int64(len(from.Rules))); err != nil {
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
		if err := r.Compile(r.Expr, grown, languageOf(file)); err != nil {
			r.broken = refusal.Invalid.Errorf("%.*s", maxErrorBytes/2, err)
			r.Reads = nil
		}
		if err := grown.ErrRoom(); err != nil {
			return g, err
		}
		if r.Spans != nil {
			r.Spans.Window = g.Interval
			r.Reach = r.Spans.Window + r.Spans.Offset
			g.readsSpans = true
		}
		g.readsEvents = g.readsEvents || r.ReadsEvents()
		g.Rules = append(g.Rules, r)
	}
	g.setNumbers(g.numbersInOrder())
	g.stretches = takesStretches(g.Rules)
	return g, nil
}

// identity is what rules have in common if they write the same series, or send the same alerts, for the same answer.
func (r *Rule) identity() string { return fmt.Sprintf("%t%q%q", r.Alerting, r.Name, r.Labels) }

var errAmbiguous = errors.New(`it is valid as PromQL and as LogQL: for metrics, add __name__=~".+" to each selector that names no metric, and for logs, put |= "" after a selector, or load the file with --logql or ?language=logql`)

// eitherLanguage leaves the checking of expressions to Rule.compile.
type eitherLanguage struct{ parser.Parser }

func (eitherLanguage) ParseExpr(string) (parser.Expr, error) { return nil, nil }
