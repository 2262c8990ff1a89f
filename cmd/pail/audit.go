package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/user"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/alecthomas/kong"

	"pail/internal/audit"
	"pail/internal/base/wire"
	"pail/internal/inspect"
	"pail/internal/store/bucket"
)

type auditCommand struct {
	inspectFlags
	Queries bool      `help:"List queries, and not changes. Nodes store theirs every 10 s, and less often in a large cluster."`
	Tenant  []string  `help:"List only what concerns these tenants and no other."`
	Start   time.Time `placeholder:"TIME" help:"The oldest time, in RFC 3339. For queries it is otherwise an hour before the end."`
	End     time.Time `placeholder:"TIME" help:"List only what is older than this."`
	Limit   int       `default:"100" help:"How many of the newest to list (${default})."`
}

func (c *auditCommand) Run(ctx context.Context) error {
	search := audit.Search{Kind: audit.Changes, Tenants: c.Tenant, Operator: len(c.Tenant) == 0, Start: c.Start, End: c.End, Limit: c.Limit}
	if c.Queries {
		search.Kind = audit.Queries
	}
	return c.show(ctx, func(ctx context.Context, client *bucket.Client) (printable, error) {
		found, err := search.Run(ctx, client)
		return inspect.Events(found), err
	})
}

// AfterApply describes the command line, in case it changes the store. The bucket's URL is left out, since it may hold a secret.
func (f *bucketFlag) AfterApply(parsed *kong.Context) error {
	var words, arguments []string
	for _, step := range parsed.Path {
		switch {
		case step.Command != nil:
			words = append(words, step.Command.Name)
		case step.Positional != nil:
			arguments = append(arguments, textOf(step.Positional))
		}
	}
	for _, flag := range parsed.Flags() {
		if !flag.Target.IsZero() && flag.Name != "bucket" && flag.Name != "from" && flag.Name != "to" && flag.Name != "json" {
			arguments = append(arguments, "--"+flag.Name+"="+textOf(flag.Value))
		}
	}
	f.event = audit.Event{By: operator(), Action: "pail " + strings.Join(words, " "), Detail: strings.Join(arguments, " ")}
	return nil
}

func textOf(v *kong.Value) string {
	value := v.Target
	for value.Kind() == reflect.Pointer && !value.IsNil() {
		value = value.Elem()
	}
	if list, ok := value.Interface().([]string); ok {
		return strings.Join(list, ",")
	}
	return fmt.Sprint(value.Interface())
}

// operator is only this machine's word. The bucket's own log can say whose keys were used.
func operator() string {
	name := fmt.Sprint(os.Getuid())
	if u, err := user.Current(); err == nil {
		name = u.Username
	}
	host, _ := os.Hostname() // it is then left out
	return "bucket:" + name + "@" + host
}

// audit has the command's first write to the bucket preceded by an event, which the managers of some tenants will see.
// So a preview, or a change that is refused, leaves none.
func (f *bucketFlag) audit(tenants ...string) {
	f.audited = true
	f.event.Tenants = tenants
}

// witnessed is a bucket that takes no write until begin has succeeded.
type witnessed struct {
	bucket.Bucket
	begin func() error
}

func (w witnessed) Put(ctx context.Context, key string, data []byte, cond bucket.Condition) (string, error) {
	if err := w.begin(); err != nil {
		return "", err
	}
	return w.Bucket.Put(ctx, key, data, cond)
}

func (w witnessed) Delete(ctx context.Context, keys []string) error {
	if err := w.begin(); err != nil {
		return err
	}
	return w.Bucket.Delete(ctx, keys)
}

// useAudited calls use with a client whose first write is preceded by the command's event.
func (f *bucketFlag) useAudited(ctx context.Context, to connection, use func(context.Context, *bucket.Client) error) error {
	var change atomic.Pointer[audit.Change]
	begin := sync.OnceValue(func() error {
		begun, err := audit.Begin(ctx, to.client, f.event) // it goes on for as long as a write would
		change.Store(begun)
		return err
	})
	client := bucket.NewClient(witnessed{to.bucket, begin}, bucket.ClientOptions{Seed: random(), Watch: to.watch, Sound: wire.Sealed})
	defer client.Close()
	err := use(ctx, client)
	if begun := change.Load(); begun != nil {
		endChange(ctx, begun, cmp.Or(err, f.failure))
	}
	return err
}

func endChange(ctx context.Context, change *audit.Change, failure error) {
	outcome := "ok"
	if failure != nil {
		outcome = failure.Error()
	}
	if err := change.End(ctx, outcome); err != nil {
		fmt.Fprintln(os.Stderr, "pail: warning: the record of this change does not say how it has ended:", err)
	}
}
