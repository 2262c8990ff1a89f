package rules

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/rules/alertmanager"
)

// maxLinkBytes bounds what a link adds to each alert. A longer one leads to the list of alerts instead.
const maxLinkBytes = 4 << 10

// External is how the store is known outside. Templates have it as $ExternalURL and $ExternalLabels.
type External struct {
	URL    url.URL
	Labels map[string]string
}

// NewExternal checks the URL of the store's page, which may be empty, and the labels for its alerts.
func NewExternal(page string, added map[string]string) (External, error) {
	u, err := url.Parse(strings.TrimRight(page, "/"))
	if err != nil || page != "" && (u.Host == "" || u.User != nil || u.Scheme != "http" && u.Scheme != "https") {
		return External{}, errors.New("--external-url must be like https://pail.example.com")
	}
	for name, text := range added {
		if !model.UTF8Validation.IsValidLabelName(name) || name == alertmanager.TenantLabel || !model.LabelValue(text).IsValid() {
			return External{}, fmt.Errorf("--external-label cannot add %q", name)
		}
	}
	return External{*u, added}, nil
}

// describe returns a group's alerts as they are sent: with the external labels, and with links to their rules' queries.
func (e External) describe(g *Group, alerts []Alert) []alertmanager.Alert {
	byName := map[string][]*Rule{}
	if e.URL.Host != "" {
		for _, text := range slices.Backward(g.textsSince(0)) {
			for _, r := range text.Rules {
				byName[r.Name] = append(byName[r.Name], r)
			}
		}
	}
	described := make([]alertmanager.Alert, len(alerts))
	for i, a := range alerts {
		described[i] = alertmanager.Alert{Annotations: a.Annotations, FiredAt: a.FiredAt, ResolvedAt: a.ResolvedAt, Doubt: a.Doubt}
		if k := slices.IndexFunc(byName[a.name()], func(r *Rule) bool { return r.owns(a) }); k >= 0 {
			described[i].Link = e.linkTo(byName[a.name()][k])
		}
		b := labels.NewBuilder(a.Labels)
		for name, text := range e.Labels {
			if !a.Labels.Has(name) {
				b.Set(name, text)
			}
		}
		described[i].Labels = b.Labels()
	}
	return described
}

func (e External) linkTo(r *Rule) string {
	view, text := "metrics", r.Expr
	if r.Logs != nil {
		view = "logs"
	} else if r.Spans != nil {
		view, text = "traces", r.Spans.Text()
	}
	if view += "?q=" + url.QueryEscape(text); len(view) > maxLinkBytes {
		view = "alerts"
	}
	return e.URL.String() + "/#/" + view
}
