package main

import (
	"context"
	"strings"
	"time"

	"pail/internal/access"
)

type alertmanagerCommand struct {
	Set    alertmanagerSetCommand    `cmd:"" help:"Send a tenant's alerts to these Alertmanagers, and no longer to any other."`
	Remove alertmanagerRemoveCommand `cmd:"" help:"Send a tenant's alerts to those of the nodes' --alertmanager again."`
}

// secretURLs are shown without their secrets, as in the command's audit event.
type secretURLs []string

func (urls secretURLs) String() string {
	return strings.Join(access.Alertmanagers{URLs: urls}.Shown().URLs, ",")
}

type alertmanagerSetCommand struct {
	inspectFlags
	Tenant string     `arg:"" help:"The tenant."`
	URLs   secretURLs `arg:"" name:"url" sep:"none" help:"One for each member of its Alertmanager cluster. It may hold a user and a password."`
}

func (c *alertmanagerSetCommand) Run(ctx context.Context) error {
	return c.setAlertmanagers(ctx, needNothing, c.Tenant, c.URLs)
}

type alertmanagerRemoveCommand struct {
	inspectFlags
	Tenant string `arg:"" help:"The tenant."`
}

// Run takes a tenant that has none, too. If the policy has lost its setting, that says where its alerts go.
func (c *alertmanagerRemoveCommand) Run(ctx context.Context) error {
	return c.setAlertmanagers(ctx, needPolicy, c.Tenant, nil)
}

func (f *inspectFlags) setAlertmanagers(ctx context.Context, needed need, tenant string, urls []string) error {
	f.audit(tenant)
	return f.changeCredentials(ctx, needed, changed(func(p *access.Policy) error { return p.SetAlertmanagers(tenant, urls, time.Now()) }))
}
