package ruler

import (
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/api"
	"pail/internal/rules"
)

// view writes groups, rules and alerts in Prometheus's JSON. It does so field by field, since a list may have 100,000 rules.
type view struct {
	excludeAlerts bool
	// undelivered, unless it is empty, says why nobody is told of alerts.
	undelivered string
}

func (v view) writeGroup(w *api.JSONWriter, s rules.Status, wanted []int) {
	var micros int64
	for _, result := range s.Results {
		micros += max(result.Micros, 0)
	}
	evaluated := timeText(s.Evaluated)
	writeText(w, `{"name":`, s.Name)
	writeText(w, `,"file":`, rules.Namespace(s.File))
	writeNumber(w, `,"interval":`, s.Interval.Seconds())
	writeNumber(w, `,"limit":`, float64(s.Limit))
	writeNumber(w, `,"evaluationTime":`, float64(micros)/1e6)
	writeText(w, `,"lastEvaluation":`, evaluated)
	w.Raw(`,"rules":`)
	writeList(w, len(wanted), func(i int) { v.writeRule(w, s.Rules[wanted[i]], s.Results[wanted[i]], evaluated) })
	w.Raw("}")
}

var never = timeText(time.Time{})

func (v view) writeRule(w *api.JSONWriter, r *rules.Rule, result rules.Result, evaluated string) {
	kind := "recording"
	if r.Alerting {
		kind = "alerting"
	}
	if result.Micros < 0 {
		evaluated = never
	}
	writeText(w, `{"type":`, kind)
	writeText(w, `,"name":`, r.Name)
	writeText(w, `,"query":`, r.Expr)
	writeText(w, `,"language":`, r.Language())
	writeMap(w, `,"labels":`, r.Labels)
	writeText(w, `,"health":`, healthOf(result))
	writeUnlessEmpty(w, `,"lastError":`, result.Error)
	writeNumber(w, `,"evaluationTime":`, float64(max(result.Micros, 0))/1e6)
	writeText(w, `,"lastEvaluation":`, evaluated)
	if r.Alerting {
		v.writeAlerting(w, r, result)
	}
	w.Raw("}")
}

// writeAlerting writes the fields that only an alerting rule has.
func (v view) writeAlerting(w *api.JSONWriter, r *rules.Rule, result rules.Result) {
	writeText(w, `,"state":`, stateOf(result))
	writeNumber(w, `,"duration":`, r.For.Seconds())
	writeNumber(w, `,"keepFiringFor":`, r.KeepFiringFor.Seconds())
	writeMap(w, `,"annotations":`, r.Annotations)
	writeUnlessEmpty(w, `,"ignoresLateRows":`, result.Unfollowed)
	writeUnlessEmpty(w, `,"undelivered":`, v.undelivered)
	w.Raw(`,"alerts":`)
	if v.excludeAlerts {
		w.Raw("null")
	} else {
		writeList(w, len(result.Alerts), func(i int) { writeAlert(w, &result.Alerts[i]) })
	}
}

func healthOf(result rules.Result) string {
	switch {
	case result.Error != "":
		return "err"
	case result.Micros < 0:
		return "unknown"
	}
	return "ok"
}

// stateOf never calls a rule inactive that is not well.
func stateOf(result rules.Result) string {
	switch {
	case slices.ContainsFunc(result.Alerts, func(a rules.Alert) bool { return a.State() == "firing" }):
		return "firing"
	case len(result.Alerts) > 0:
		return "pending"
	case healthOf(result) != "ok":
		return "unknown"
	}
	return "inactive"
}

func writeAlert(w *api.JSONWriter, a *rules.Alert) {
	var commas api.Commas
	w.Raw(`{"labels":{`)
	a.Labels.Range(func(l labels.Label) { writePair(w, &commas, l.Name, l.Value) })
	writeMap(w, `},"annotations":`, a.Annotations)
	writeText(w, `,"state":`, a.State())
	writeText(w, `,"activeAt":`, timeText(time.UnixMilli(a.ActiveAt)))
	if a.AbsentAt != 0 {
		writeText(w, `,"keepFiringSince":`, timeText(time.UnixMilli(a.AbsentAt)))
	}
	writeText(w, `,"value":`, a.Value)
	w.Raw("}")
}

func timeText(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

// writeText writes a value after what opens its field. So do the next three.
func writeText(w *api.JSONWriter, opening, text string) {
	w.Raw(opening)
	w.String(text)
}

func writeUnlessEmpty(w *api.JSONWriter, opening, text string) {
	if text != "" {
		writeText(w, opening, text)
	}
}

func writeNumber(w *api.JSONWriter, opening string, n float64) {
	w.Raw(opening)
	w.Float(n)
}

func writeMap(w *api.JSONWriter, opening string, set map[string]string) {
	var commas api.Commas
	w.Raw(opening)
	w.Raw("{")
	for _, name := range slices.Sorted(maps.Keys(set)) {
		writePair(w, &commas, name, set[name])
	}
	w.Raw("}")
}

func writePair(w *api.JSONWriter, commas *api.Commas, name, value string) {
	commas.Next(w)
	w.String(name)
	writeText(w, ":", value)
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
