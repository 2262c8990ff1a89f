package ruler

import (
	"context"
	"encoding/json"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/rules"
)

// group is written with its rules, and an alerting rule with its alerts, one at a time.
type group struct {
	Name           string    `json:"name"`
	File           string    `json:"file"`
	Interval       float64   `json:"interval"`
	Limit          int       `json:"limit"`
	EvaluationTime float64   `json:"evaluationTime"`
	LastEvaluation time.Time `json:"lastEvaluation"`
}

type rule struct {
	Type           string        `json:"type"`
	Name           string        `json:"name"`
	Query          string        `json:"query"`
	Language       string        `json:"language"`
	Labels         labels.Labels `json:"labels"`
	Health         string        `json:"health"`
	LastError      string        `json:"lastError,omitempty"`
	EvaluationTime float64       `json:"evaluationTime"`
	LastEvaluation time.Time     `json:"lastEvaluation"`
	*alerting
}

// alerting is what only an alerting rule has.
type alerting struct {
	State         string        `json:"state"`
	Duration      float64       `json:"duration"`
	KeepFiringFor float64       `json:"keepFiringFor"`
	Annotations   labels.Labels `json:"annotations"`
	// IgnoresLateRows says why rows that come after an evaluation cannot fire it.
	IgnoresLateRows string `json:"ignoresLateRows,omitempty"`
}

type alert struct {
	Labels          labels.Labels `json:"labels"`
	Annotations     labels.Labels `json:"annotations"`
	State           string        `json:"state"`
	ActiveAt        time.Time     `json:"activeAt"`
	KeepFiringSince time.Time     `json:"keepFiringSince,omitzero"`
	Value           string        `json:"value"`
}

// filter is the parameters of /api/v1/rules.
type filter struct {
	url.Values
	excludeAlerts bool
}

func (f filter) allows(parameter, value string) bool {
	return len(f.Values[parameter]) == 0 || slices.Contains(f.Values[parameter], value)
}

func (f filter) wants(r *rules.Rule) bool {
	return f.allows("rule_name[]", r.Name) && (f.Get("type") == "" || r.Alerting == (f.Get("type") == "alert"))
}

func (c call) rules(ctx context.Context) (any, error) {
	f := filter{Values: c.r.URL.Query()}
	if kind := f.Get("type"); kind != "" && kind != "alert" && kind != "record" {
		return nil, refusal.Invalid.Errorf("type is %q: use alert or record", kind)
	}
	f.excludeAlerts, _ = strconv.ParseBool(f.Get("exclude_alerts")) // anything else is false
	statuses, err := c.statuses(ctx, func(g *rules.Group) bool {
		return f.allows("file[]", rules.Namespace(g.File)) && f.allows("rule_group[]", g.Name) && slices.ContainsFunc(g.Rules, f.wants)
	})
	return listing(func(w *api.JSONWriter) {
		w.Raw(`{"groups":`)
		writeList(w, len(statuses), func(i int) { f.writeGroup(w, statuses[i]) })
		w.Raw("}")
	}), err
}

// statuses pays for what a reply is made from, which a slow reader keeps long after the groups have gone on.
func (c call) statuses(ctx context.Context, wanted func(*rules.Group) bool) ([]rules.Status, error) {
	statuses, err := c.Status(ctx, c.tenant, wanted)
	if err != nil {
		return nil, err
	}
	var bytes int64
	for _, s := range statuses {
		bytes += s.Bytes()
	}
	return statuses, api.Payer(c.r)(bytes)
}

func (f filter) writeGroup(w *api.JSONWriter, s rules.Status) {
	g := group{Name: s.Name, File: rules.Namespace(s.File), Interval: s.Interval.Seconds(), Limit: s.Limit, LastEvaluation: s.Evaluated}
	var wanted []int
	for i, r := range s.Rules {
		g.EvaluationTime += float64(max(s.Results[i].Micros, 0)) / 1e6
		if f.wants(r) {
			wanted = append(wanted, i)
		}
	}
	beginObject(w, g, "rules")
	writeList(w, len(wanted), func(i int) { f.writeRule(w, s.Rules[wanted[i]], s.Results[wanted[i]], s.Evaluated) })
	w.Raw("}")
}

func (f filter) writeRule(w *api.JSONWriter, r *rules.Rule, result rules.Result, evaluated time.Time) {
	shown := ruleOf(r, result, evaluated)
	if !r.Alerting {
		w.Value(shown)
		return
	}
	beginObject(w, shown, "alerts")
	if f.excludeAlerts {
		w.Raw("null")
	} else {
		writeList(w, len(result.Alerts), func(i int) { w.Value(alertOf(&result.Alerts[i])) })
	}
	w.Raw("}")
}

// beginObject writes the fields of a struct, and the name of one more.
func beginObject(w *api.JSONWriter, fields any, last string) {
	text, _ := json.Marshal(fields) // they are texts, times and finite numbers
	w.Raw(string(text[:len(text)-1]) + `,"` + last + `":`)
}

func writeList(w *api.JSONWriter, length int, writeItem func(i int)) {
	w.Raw("[")
	for i := 0; i < length && w.Err() == nil; i++ {
		if i > 0 {
			w.Raw(",")
		}
		writeItem(i)
	}
	w.Raw("]")
}

func ruleOf(r *rules.Rule, result rules.Result, evaluated time.Time) rule {
	out := rule{Type: "recording", Name: r.Name, Query: r.Expr, Language: r.Language(), Labels: labels.FromMap(r.Labels), Health: "unknown", LastError: result.Error}
	if result.Micros >= 0 {
		out.Health, out.EvaluationTime, out.LastEvaluation = "ok", float64(result.Micros)/1e6, evaluated
	}
	if result.Error != "" {
		out.Health = "err"
	}
	if !r.Alerting {
		return out
	}
	out.Type, out.alerting = "alerting", &alerting{"inactive", r.For.Seconds(), r.KeepFiringFor.Seconds(), labels.FromMap(r.Annotations), result.Unfollowed}
	if out.Health != "ok" {
		out.State = "unknown"
	}
	for _, a := range result.Alerts {
		if out.State != "firing" {
			out.State = a.State()
		}
	}
	return out
}

func alertOf(a *rules.Alert) alert {
	out := alert{Labels: a.Labels, Annotations: labels.FromMap(a.Annotations), State: a.State(), ActiveAt: time.UnixMilli(a.ActiveAt).UTC(), Value: a.Value}
	if a.AbsentAt != 0 {
		out.KeepFiringSince = time.UnixMilli(a.AbsentAt).UTC()
	}
	return out
}

func (c call) alerts(ctx context.Context) (any, error) {
	statuses, err := c.statuses(ctx, func(g *rules.Group) bool {
		return g.Unread() || slices.ContainsFunc(g.Rules, func(r *rules.Rule) bool { return r.Alerting })
	})
	if err != nil {
		return nil, err
	}
	return listAlerts(statuses)
}

func listAlerts(statuses []rules.Status) (listing, error) {
	var alerts []*rules.Alert
	for _, s := range statuses {
		if s.Unread() {
			return nil, refusal.Busy.Errorf("this node cannot list the alerts of the rule file %s, so ask a query node with more memory: %s", s.File, s.Results[0].Error)
		}
		for _, result := range s.Results {
			for i := range result.Alerts {
				alerts = append(alerts, &result.Alerts[i])
			}
		}
	}
	return func(w *api.JSONWriter) {
		w.Raw(`{"alerts":`)
		writeList(w, len(alerts), func(i int) { w.Value(alertOf(alerts[i])) })
		w.Raw("}")
	}, nil
}
