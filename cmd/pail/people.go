package main

import (
	"context"
	"errors"
	"fmt"

	"pail/internal/access"
	"pail/internal/issuer"
)

type issuerCommand struct {
	Set    issuerSetCommand    `cmd:"" help:"Take the tokens of an OpenID Connect issuer, in place of the last one's, and turn authentication on."`
	Remove issuerRemoveCommand `cmd:"" help:"Take no more tokens, and forget the groups. Authentication stays on."`
}

type issuerSetCommand struct {
	inspectFlags
	URL         string   `arg:"" help:"The issuer, exactly as its tokens name it in the claim iss."`
	ClientID    string   `required:"" help:"Pail's client id at the issuer, and so the audience of its tokens."`
	Audience    []string `help:"Other audiences whose tokens count too, such as Grafana's client id."`
	GroupsClaim string   `default:"groups" help:"The claim that lists a person's groups (${default})."`
	Scope       []string `help:"Scopes that the page asks for besides openid, email and profile, such as groups or offline_access."`
	Stdin       bool     `help:"Read a client secret from standard input. Without one, Pail is a public client."`
}

func (c *issuerSetCommand) Run(ctx context.Context) (err error) {
	settings := access.Issuer{URL: c.URL, ClientID: c.ClientID, Audiences: c.Audience, GroupsClaim: c.GroupsClaim, Scopes: c.Scope}
	if c.Stdin {
		if settings.ClientSecret, err = readSecret(); err != nil {
			return err
		} else if settings.ClientSecret == "" {
			return errors.New("standard input has no client secret: give one, or leave --stdin out")
		}
	}
	if err := settings.Check(); err != nil {
		return err
	}
	if _, err := issuer.Fetch(ctx, c.URL); err != nil {
		return fmt.Errorf("nothing was changed: cannot %w", err)
	}
	return c.changeCredentials(ctx, needNothing, changed(func(p *access.Policy) error {
		p.SetIssuer(settings)
		return nil
	}))
}

type issuerRemoveCommand struct{ inspectFlags }

func (c *issuerRemoveCommand) Run(ctx context.Context) error {
	found := false
	return c.changeCredentials(ctx, needPolicy, changed(func(p *access.Policy) error {
		if found = p.Issuer != nil || len(p.Groups) > 0 || found; !found {
			return errors.New("the store has no issuer")
		}
		p.Issuer, p.Groups = nil, nil
		return nil
	}))
}

type groupCommand struct {
	Add    groupAddCommand    `cmd:"" help:"Give rights to the people in one of the issuer's groups. Add it again for other rights in other tenants."`
	Remove groupRemoveCommand `cmd:"" help:"Take all rights from a group."`
}

type groupAddCommand struct {
	inspectFlags
	Name string `arg:"" help:"The group, exactly as tokens name it."`
	grantFlags
}

func (c *groupAddCommand) Run(ctx context.Context) error {
	group := c.credential(c.Name)
	c.audit(access.SplitTenants(group.Tenants())...)
	return c.changeCredentials(ctx, needPolicy, changed(func(p *access.Policy) error { return p.AddGroup(group) }))
}

type groupRemoveCommand struct {
	inspectFlags
	Name string `arg:"" help:"The group's name."`
}

func (c *groupRemoveCommand) Run(ctx context.Context) error {
	found := false
	return c.changeCredentials(ctx, needPolicy, changed(func(p *access.Policy) error {
		c.audit(tenantsOfAll(p.Groups, c.Name)...)
		if found = p.RemoveGroup(c.Name) || found; !found {
			return fmt.Errorf("there is no group called %s", c.Name)
		}
		return nil
	}))
}
