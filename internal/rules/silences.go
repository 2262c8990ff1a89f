package rules

import (
	"context"
	"errors"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/rules/alertmanager"
)

// Silences returns a tenant's, those that end first before the others.
func (r *Ruler) Silences(ctx context.Context, tenant string) (all []alertmanager.Silence, err error) {
	if d := r.destinationOf(tenant); len(d.alertmanagers) == 0 && !d.unknown {
		return nil, nil
	}
	err = r.withAlertmanager(ctx, tenant, func(ctx context.Context, m *alertmanager.Client) (err error) {
		all, err = m.Silences(ctx, tenant)
		return err
	})
	return all, err
}

// Silence makes one that lasts from now on, and returns its id. It takes Labels, By and Comment from s.
func (r *Ruler) Silence(ctx context.Context, tenant string, s alertmanager.Silence, lasts time.Duration) (id string, err error) {
	draft, err := alertmanager.DraftSilence(tenant, s, r.latestNow().UTC(), lasts)
	if err != nil {
		return "", err
	}
	err = r.withAlertmanager(ctx, tenant, func(ctx context.Context, m *alertmanager.Client) (err error) {
		id, err = m.AddSilence(ctx, tenant, draft)
		return err
	})
	return id, err
}

// EndSilence ends one of those that Silences returns.
func (r *Ruler) EndSilence(ctx context.Context, tenant, id string) error {
	return r.withAlertmanager(ctx, tenant, func(ctx context.Context, m *alertmanager.Client) error {
		return m.EndSilence(ctx, tenant, id)
	})
}

// withAlertmanager calls use with a tenant's Alertmanagers by turns, until one has answered. Its errors name none, since tenants see them.
func (r *Ruler) withAlertmanager(ctx context.Context, tenant string, use func(context.Context, *alertmanager.Client) error) error {
	release, err := r.silencing.Take(ctx, tenant, 1)
	if err != nil {
		return refusal.Busy.Errorf("the tenant's other requests about silences take too long: try again")
	}
	defer release()
	sure := r.isSure()
	d := r.destinationOf(tenant)
	switch {
	case d.isLost():
		return refusal.Invalid.Errorf("%s", SettingLost)
	case !sure || d.unknown:
		return refusal.Unavailable.Errorf("%w: try another", errWithheld)
	case len(d.alertmanagers) == 0:
		return refusal.Invalid.Errorf("this node has no Alertmanager for the tenant: start it with --alertmanager, or give the tenant its own with `pail access alertmanager`")
	}
	for _, m := range d.alertmanagers {
		err := m.InTurn(ctx, use)
		if err == nil || errors.Is(err, alertmanager.ErrNoSilence) || refusal.Of(err) == refusal.Invalid {
			return err
		}
		r.Log.Warn("cannot ask Alertmanager about silences", "tenant", tenant, "err", err)
	}
	return refusal.Unavailable.Errorf("the tenant's Alertmanager does not answer about silences: try again, or see this node's log")
}
