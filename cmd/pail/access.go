package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"

	"pail/internal/access"
	"pail/internal/base/round"
	"pail/internal/inspect"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

type accessCommand struct {
	List   accessListCommand   `cmd:"" default:"withargs" help:"Show the credentials and limits."`
	Add    accessAddCommand    `cmd:"" help:"Add a credential, print its secret, and turn authentication on."`
	Remove accessRemoveCommand `cmd:"" help:"Revoke a credential. Authentication stays on, even after the last."`
	Issuer issuerCommand       `cmd:"" help:"Set or remove the OpenID Connect issuer with which people sign in."`
	Group  groupCommand        `cmd:"" help:"Give rights to one of the issuer's groups, or take them away."`
	Off    accessOffCommand    `cmd:"" help:"Revoke every credential, group and issuer, and turn authentication off."`
	Limit  accessLimitCommand  `cmd:"" help:"Set a tenant's limits. Those not given stay as they are, and 0 removes one."`

	Alertmanager alertmanagerCommand `cmd:"" help:"Give a tenant its own Alertmanagers, or take them away."`
}

type accessListCommand struct{ inspectFlags }

func (c *accessListCommand) Run(ctx context.Context) error {
	return c.showWith(ctx, needPolicy, func(ctx context.Context, client *bucket.Client) (printable, error) {
		p, err := access.Load(ctx, client)
		return inspect.AccessOf(p), err
	})
}

// changed returns a finder that changes the policy, and finds the result.
func changed(change func(*access.Policy) error) finder {
	return func(ctx context.Context, client *bucket.Client) (printable, error) {
		p, err := access.Change(ctx, client, change)
		return inspect.AccessOf(p), err
	}
}

// grantFlags say what a credential or a group may do.
type grantFlags struct {
	Tenant []string      `default:"default" help:"The tenant that it acts as, or several with commas between (${default})."`
	Rights access.Rights `required:"" help:"read, write, rules, manage, monitor or admin. Join several with commas."`
	Match  []string      `sep:"none" placeholder:"SELECTOR" help:"Read only the rows that match, such as '{team=\"web\"}'. Repeat it to allow those of several selectors."`
}

func (f *grantFlags) credential(name string) access.Credential {
	c := access.NewCredential(name, strings.Join(f.Tenant, access.Separator), f.Rights)
	c.Match = f.Match
	return c
}

type accessAddCommand struct {
	inspectFlags
	Name string `arg:"" help:"The credential's name, which is also its user name in basic authentication."`
	grantFlags
	Expires *string `placeholder:"DURATION" help:"For how long it holds, such as 12h or 90d. Without this, it holds until it is removed."`
	// Stdin lets a secret that was made elsewhere be used. It is off because a secret is hashed only once, which is safe for
	// Pail's 130 random bits and not for a password. Turn it on if your own tool makes random secrets. The gain was not measured.
	// See journal/access.md.
	Stdin bool `help:"Read the secret from standard input instead of making one. It should be random."`
}

// newCredential is the only place where a secret is ever shown.
type newCredential struct {
	access.Credential
	Secret string `json:"secret,omitempty"`
}

func (n newCredential) WriteText(out io.Writer) (err error) {
	fmt.Fprintf(os.Stderr, "Added %s: %s for tenant %s. Only a hash of the secret is kept.\n", n.Name, n.Rights, n.Tenants())
	if n.Secret != "" {
		_, err = fmt.Fprintln(out, n.Secret)
	}
	return err
}

func readSecret() (string, error) {
	given, err := io.ReadAll(io.LimitReader(os.Stdin, 4<<10))
	if err != nil {
		return "", fmt.Errorf("read the secret: %w", err)
	}
	return strings.TrimSpace(string(given)), nil
}

func (c *accessAddCommand) Run(ctx context.Context) (err error) {
	added := newCredential{c.credential(c.Name), access.NewSecret()}
	if c.Expires != nil {
		lasts, err := model.ParseDuration(*c.Expires)
		if err != nil || lasts <= 0 {
			return fmt.Errorf("--expires is %q: give a duration above zero, such as 12h or 90d", *c.Expires)
		}
		added.Expires = time.Now().Add(time.Duration(lasts)).Round(time.Second).UTC()
	}
	c.audit(access.SplitTenants(added.Tenants())...)
	secret := added.Secret
	if c.Stdin {
		added.Secret = ""
		if secret, err = readSecret(); err != nil {
			return err
		}
	}
	err = c.changeCredentials(ctx, needNothing, func(ctx context.Context, client *bucket.Client) (printable, error) {
		_, err := access.Change(ctx, client, func(p *access.Policy) error { return p.AddCredential(added.Credential, secret) })
		return added, err
	})
	if err != nil || !c.Stdin {
		return err
	}
	return c.open(ctx, needNothing, c.confirm)
}

// confirm fails if the credential does not hold after all. Just after a restore, only running nodes know that its secret was revoked.
func (c *accessAddCommand) confirm(ctx context.Context, client *bucket.Client) error {
	p, err := access.Load(ctx, client)
	if err == nil && !slices.ContainsFunc(p.Credentials, func(held access.Credential) bool { return held.Name == c.Name }) {
		err = fmt.Errorf("the credential %s counts as revoked, by another command or from before a restore: add it again", c.Name)
	}
	return err
}

// changeCredentials is showWith, but returns only once every node must obey the change.
// The result is printed first, so that an interruption loses no secret.
func (f *inspectFlags) changeCredentials(ctx context.Context, needed need, change finder) error {
	mayRun := true
	f.audited = true
	err := f.showWith(ctx, needed, func(ctx context.Context, client *bucket.Client) (printable, error) {
		result, err := change(ctx, client)
		if err != nil {
			return nil, err
		}
		// A node reads the policy after it has found or made the store.
		if exists, err := catalog.Exists(ctx, client); err == nil {
			mayRun = exists
		}
		return result, nil
	})
	if err != nil || !mayRun {
		return err
	}
	fmt.Fprintf(os.Stderr, "Waiting %s, until every node knows.\n", access.Lease)
	if !round.Sleep(ctx, access.Lease) {
		return fmt.Errorf("the change is stored, but some nodes may not know of it for %s", access.Lease)
	}
	return nil
}

type accessRemoveCommand struct {
	inspectFlags
	Name string `arg:"" help:"The credential's name."`
}

func (c *accessRemoveCommand) Run(ctx context.Context) error {
	found := false
	return c.changeCredentials(ctx, needPolicy, changed(func(p *access.Policy) error {
		c.audit(tenantsOfAll(p.Credentials, c.Name)...)
		if found = p.Remove(c.Name) || found; !found {
			return fmt.Errorf("there is no credential called %s", c.Name)
		}
		return nil
	}))
}

// tenantsOfAll returns the tenants of the credentials or groups with a name.
func tenantsOfAll(all []access.Credential, name string) (tenants []string) {
	for _, c := range all {
		if c.Name == name {
			tenants = append(tenants, access.SplitTenants(c.Tenants())...)
		}
	}
	return tenants
}

type accessOffCommand struct{ inspectFlags }

func (c *accessOffCommand) Run(ctx context.Context) error {
	return c.changeCredentials(ctx, needPolicy, changed(func(p *access.Policy) error {
		p.RevokeAll()
		p.Authentication = false
		return nil
	}))
}

type accessLimitCommand struct {
	inspectFlags
	Tenant string `arg:"" help:"The tenant, or '*' to set the default for the tenants that have no such limit."`
	// Each limit is off until it is set. access.Limits says what each gains and when to set it, from journal/access.md and
	// journal/series-limit.md.
	Rate      *int64  `placeholder:"ROWS" help:"Samples, lines and spans a second, in the whole cluster."`
	Series    *int64  `placeholder:"N" help:"Active series, in the whole cluster."`
	QuerySize *string `placeholder:"SIZE" help:"The memory that one query may hold on any node, such as 256MiB."`
}

func (c *accessLimitCommand) Run(ctx context.Context) error {
	if c.audit(); c.Tenant != access.AnyTenant {
		c.audit(c.Tenant)
	}
	return c.showWith(ctx, needNothing, changed(func(p *access.Policy) error {
		limits := p.Limits[c.Tenant]
		if c.Rate != nil {
			limits.RowsPerSecond = *c.Rate
		}
		if c.Series != nil {
			limits.Series = *c.Series
		}
		if c.QuerySize != nil {
			size, err := humanize.ParseBytes(*c.QuerySize)
			if err != nil {
				return fmt.Errorf("--query-size: %w: give a size such as 256MiB", err)
			}
			limits.QueryBytes = int64(min(size, math.MaxInt64))
		}
		p.SetLimits(c.Tenant, limits)
		return nil
	}))
}
