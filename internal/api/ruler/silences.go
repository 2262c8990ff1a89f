package ruler

import (
	"context"
	"encoding/json"
	"errors"
	"net/url"
	"time"

	"github.com/prometheus/common/model"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/rules/alertmanager"
)

var (
	listParameters    = api.Parameters{Advice: "the list has all of the tenant's silences, and takes none"}
	silenceParameters = api.Parameters{Obeyed: []string{"labels", "duration", "comment"}, Advice: "a silence has labels, duration and comment"}
)

// form returns the URL's parameters, unless one is unknown.
func (c call) form(known *api.Parameters) (_ url.Values, err error) {
	if c.r.Form, err = url.ParseQuery(c.r.URL.RawQuery); err != nil {
		return nil, refusal.Invalid.Errorf("the request's parameters: %w", err)
	}
	return c.r.Form, known.Check(c.r)
}

func (c call) listSilences(ctx context.Context) (any, error) {
	if _, err := c.form(&listParameters); err != nil {
		return nil, err
	}
	all, err := c.Silences(ctx, c.tenant)
	return append([]alertmanager.Silence{}, all...), err
}

// addSilence takes its parameters from the URL, which the audit event keeps.
func (c call) addSilence(ctx context.Context) (any, error) {
	form, err := c.form(&silenceParameters)
	if err != nil {
		return nil, err
	}
	s := alertmanager.Silence{By: c.server.Author(c.r), Comment: form.Get("comment")}
	if err := json.Unmarshal([]byte(form.Get("labels")), &s.Labels); err != nil {
		return nil, refusal.Invalid.Errorf(`the URL's parameter labels must be JSON, such as {"alertname":"NoTraffic"}`)
	}
	lasts, err := model.ParseDuration(form.Get("duration"))
	if err != nil {
		return nil, refusal.Invalid.Errorf("the URL's parameter duration must be one, such as 2h")
	}
	id, err := c.Silence(ctx, c.tenant, s, time.Duration(lasts))
	return map[string]string{"id": id}, err
}

func (c call) endSilence(ctx context.Context) (any, error) {
	err := c.EndSilence(ctx, c.tenant, c.r.PathValue("id"))
	if errors.Is(err, alertmanager.ErrNoSilence) {
		return nil, notFound(err.Error())
	}
	return nil, err
}
