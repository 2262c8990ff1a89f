package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"pail/client/render"
	"pail/internal/access"
	"pail/internal/inspect"
	"pail/internal/rules"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

type rulesCommand struct {
	Check  rulesCheckCommand  `cmd:"" help:"Check rule files without loading them."`
	Load   rulesLoadCommand   `cmd:"" help:"Check rule files and store them, each in place of any with the same base name."`
	List   rulesListCommand   `cmd:"" help:"List the stored files and their groups."`
	Show   rulesShowCommand   `cmd:"" help:"Print a stored file."`
	Delete rulesDeleteCommand `cmd:"" help:"Delete stored files, which resolves their alerts."`
}

// libraryFlags is shared by the commands that work on one tenant's stored rules.
type libraryFlags struct {
	bucketFlag
	Tenant string `default:"default" help:"Whose rules (${default})."`
}

// open gives use the store's bucket and its library.
func (f *libraryFlags) open(ctx context.Context, use func(context.Context, *bucket.Client, *rules.Library) error) error {
	if err := access.CheckName("--tenant", f.Tenant); err != nil {
		return err
	}
	f.audit(f.Tenant)
	return f.bucketFlag.open(ctx, needStore, func(ctx context.Context, client *bucket.Client) error {
		library := rules.NewLibrary(ctx, client, random)
		library.Behind = func(ctx context.Context) (time.Duration, bool) { return inspect.ClockBehindStore(ctx, client) }
		return use(ctx, client, library)
	})
}

// with gives use the library, and the tenant's files as they are before.
func (f *libraryFlags) with(ctx context.Context, use func(context.Context, *rules.Library, *rules.Shelf) error) error {
	return f.open(ctx, func(ctx context.Context, _ *bucket.Client, library *rules.Library) error {
		shelf, err := library.Shelf(ctx, f.Tenant)
		if err != nil {
			return err
		}
		return use(ctx, library, shelf)
	})
}

func describeGroups(file string, groups []*rules.Group) {
	for _, g := range groups {
		languages := map[string]int{}
		for _, r := range g.Rules {
			languages[r.Language()]++
		}
		counts := fmt.Sprintf("%d PromQL and %d LogQL", languages["promql"], languages["logql"])
		if languages["traceql"] > 0 {
			counts = fmt.Sprintf("%d PromQL, %d LogQL and %d TraceQL", languages["promql"], languages["logql"], languages["traceql"])
		}
		fmt.Printf("%s: %s: every %s, %s rules\n", render.Plain(file, ""), render.Plain(g.Name, ""), g.Interval, counts)
	}
}

type rulesCheckCommand struct {
	LogQL bool     `name:"logql" help:"Take an expression that is valid as PromQL and as LogQL for LogQL. It is otherwise refused."`
	Files []string `arg:"" type:"existingfile" help:"Files in Prometheus's format."`
}

func (c *rulesCheckCommand) reading() rules.Reading { return rules.Reading{LogQL: c.LogQL} }

// read checks the files, and returns their texts by base name, and their groups.
func (c *rulesCheckCommand) read() (texts map[string][]byte, all []*rules.Group, err error) {
	texts = map[string][]byte{}
	for _, path := range c.Files {
		name := filepath.Base(path)
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, nil, err
		} else if texts[name] != nil {
			return nil, nil, fmt.Errorf("two files are named %s: rename one", name)
		}
		groups, err := c.reading().Parse("", name, text)
		if err != nil {
			return nil, nil, err
		}
		texts[name] = text
		all = append(all, groups...)
		describeGroups(name, groups)
	}
	return texts, all, nil
}

func (c *rulesCheckCommand) Run() error {
	_, groups, err := c.read()
	warnOfRules(rules.Checked(groups).Warnings(nil, ""))
	return err
}

func warnOfRules(warnings []string) {
	for _, warning := range warnings {
		fmt.Fprintln(os.Stderr, "warning:", render.Plain(warning, ""))
	}
}

type rulesLoadCommand struct {
	libraryFlags
	rulesCheckCommand
}

func (c *rulesLoadCommand) Run(ctx context.Context) error {
	texts, _, err := c.read()
	if err != nil {
		return err
	}
	return c.open(ctx, func(ctx context.Context, client *bucket.Client, library *rules.Library) error {
		loaded, err := library.Load(ctx, c.Tenant, texts, c.reading())
		if err != nil {
			return err
		}
		if cp, undelivered, err := c.prospects(ctx, client); err == nil {
			warnOfRules(loaded.Warnings(cp, undelivered))
		} else {
			warnOfRules(append(loaded.Warnings(nil, ""), fmt.Sprint("the rules are stored, but it is not known whether a node has an Alertmanager: ", err)))
		}
		return nil
	})
}

// prospects returns the store's checkpoint, and why nobody is told of the tenant's alerts, if that is so.
func (c *rulesLoadCommand) prospects(ctx context.Context, client *bucket.Client) (_ *catalog.Checkpoint, undelivered string, err error) {
	cat, err := catalog.Open(ctx, client)
	if err != nil {
		return nil, "", err
	}
	policy, err := access.Load(ctx, client)
	if own := policy.AlertmanagersOf(c.Tenant); own.Suspended {
		undelivered = rules.SettingLost
	} else if len(own.URLs) == 0 {
		undelivered = rules.Undelivered(cat.Roster())
	}
	return cat.Current(), undelivered, err
}

type rulesListCommand struct{ libraryFlags }

func (c *rulesListCommand) Run(ctx context.Context) error {
	return c.with(ctx, func(_ context.Context, _ *rules.Library, shelf *rules.Shelf) error {
		for _, f := range shelf.Files {
			describeGroups(f.Name, f.Groups)
		}
		return nil
	})
}

func storedFile(shelf *rules.Shelf, name string) (rules.File, error) {
	f, ok := shelf.File(name)
	if !ok {
		return f, fmt.Errorf("the tenant has no rule file named %s: see pail rules list", name)
	}
	return f, nil
}

type rulesShowCommand struct {
	libraryFlags
	Name string `arg:"" help:"The file's name."`
}

func (c *rulesShowCommand) Run(ctx context.Context) error {
	return c.with(ctx, func(_ context.Context, _ *rules.Library, shelf *rules.Shelf) error {
		f, err := storedFile(shelf, c.Name)
		if err == nil {
			_, err = os.Stdout.WriteString(render.YAML(f.Text))
		}
		return err
	})
}

type rulesDeleteCommand struct {
	libraryFlags
	Names []string `arg:"" help:"The files' names."`
}

func (c *rulesDeleteCommand) Run(ctx context.Context) error {
	return c.with(ctx, func(ctx context.Context, library *rules.Library, shelf *rules.Shelf) error {
		texts := map[string][]byte{}
		for _, name := range c.Names {
			if _, err := storedFile(shelf, name); err != nil {
				return err
			}
			texts[name] = nil
		}
		return library.Change(ctx, c.Tenant, texts)
	})
}
