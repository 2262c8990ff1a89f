package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"pail/internal/access"
	"pail/internal/audit"
	"pail/internal/base/wire"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/migrate"
)

// bucketFlag is shared by the commands that open the bucket.
type bucketFlag struct {
	Bucket string `required:"" placeholder:"URL" help:"s3://name/prefix, with ?endpoint=http://host:port for other S3 servers, or gs://name/prefix, azblob://container/prefix?account=NAME or file:///dir."`

	// event describes the command, and is stored if that is audited and writes anything.
	event   audit.Event
	audited bool
	// failure is the outcome of a command that prints its result though it has failed.
	failure error
}

// need is what a command must find at the bucket's URL.
type need int

const (
	needStore   need = iota
	needPolicy       // a store, or the credentials and limits for one that no node has made yet
	needNothing      // but the user is told if there is no store
	needRepair       // a store, which the command upgrades by itself before it writes
)

// open calls use with a client of the bucket, if that holds what is needed.
func (f *bucketFlag) open(ctx context.Context, needed need, use func(context.Context, *bucket.Client) error) error {
	return f.connect(ctx, func(ctx context.Context, to connection) error {
		return f.enter(ctx, to, needed, use)
	})
}

// enter is open for a bucket that is connected. A store that has yet to be upgraded can only be read, and its policy looks as it will afterwards.
func (f *bucketFlag) enter(ctx context.Context, to connection, needed need, use func(context.Context, *bucket.Client) error) error {
	client := to.client
	old, err := catalog.AwaitsUpgrade(ctx, client)
	if err != nil {
		return err
	}
	if old && needed != needRepair {
		client = bucket.NewClient(readOnly{migrate.View{Bucket: to.bucket}, to.giveUp}, bucket.ClientOptions{Seed: random(), Watch: to.watch, Sound: wire.Sealed})
		defer client.Close()
	}
	if err := f.check(ctx, client, needed); err != nil {
		return err
	}
	if f.audited && client == to.client {
		return f.useAudited(ctx, to, use)
	}
	return use(ctx, client)
}

// connection is a bucket that a command has opened, which may hold no store.
type connection struct {
	bucket bucket.Bucket
	client *bucket.Client
	watch  *bucket.Watch
	giveUp context.CancelCauseFunc
}

// connect calls use with the bucket. Every command but serve goes through it.
//
// It tells the user of trouble with the bucket, and ends the context of use when
// a call is hopeless. So no job mistakes a store that is out of reach for a damaged one.
func (f *bucketFlag) connect(ctx context.Context, use func(context.Context, connection) error) error {
	b, err := bucket.Open(ctx, f.Bucket)
	if err != nil {
		return err
	}
	var watch bucket.Watch
	client := bucket.NewClient(b, bucket.ClientOptions{Seed: random(), Watch: &watch, Sound: wire.Sealed})
	defer client.Close()

	ctx, giveUp := context.WithCancelCause(ctx)
	var trouble atomic.Pointer[bucket.Trouble] // as last reported
	var watching sync.WaitGroup
	defer watching.Wait()
	defer giveUp(nil)
	watching.Go(func() {
		watch.Run(ctx, func(t *bucket.Trouble) {
			trouble.Store(t)
			if t != nil && t.Hopeless {
				giveUp(t)
			} else if t != nil {
				fmt.Fprintf(os.Stderr, "pail: still trying, but %v\n", f.explain(t))
			}
		})
	})

	err = use(ctx, connection{b, client, &watch, giveUp})
	if errors.Is(context.Cause(ctx), catalog.ErrOlder) {
		return catalog.ErrOlder
	}
	if t, gaveUp := errors.AsType[*bucket.Trouble](context.Cause(ctx)); gaveUp {
		return f.explain(t)
	}
	if t := trouble.Load(); t != nil && errors.Is(err, context.DeadlineExceeded) {
		return f.explain(t) // the job gave up first
	}
	if errors.Is(err, bucket.ErrDenied) {
		return f.explain(err)
	}
	return err
}

// readOnly is a store that has yet to be upgraded. It ends the command that would change it.
type readOnly struct {
	bucket.Bucket
	giveUp context.CancelCauseFunc
}

func (r readOnly) refuse() error {
	r.giveUp(catalog.ErrOlder)
	return catalog.ErrOlder
}

func (r readOnly) Put(context.Context, string, []byte, bucket.Condition) (string, error) {
	return "", r.refuse()
}

func (r readOnly) Delete(context.Context, []string) error { return r.refuse() }

func (r readOnly) StartUpload(context.Context, string) (bucket.Upload, error) { return nil, r.refuse() }

func (f *bucketFlag) explain(err error) error {
	return fmt.Errorf("%s (%s: %w)", bucket.Diagnose(err), f.Bucket, err)
}

// check keeps a mistyped URL from passing for an empty store.
func (f *bucketFlag) check(ctx context.Context, client *bucket.Client, needed need) error {
	found, err := catalog.Exists(ctx, client)
	if err != nil || found {
		return err
	}
	if needed == needPolicy {
		policy, err := access.Load(ctx, client)
		if err != nil {
			return err
		}
		found = policy.Version > 0
	}
	if !found && needed != needNothing {
		return fmt.Errorf("%w at %s: check the URL, or start the first node there with pail serve", catalog.ErrNoStore, f.Bucket)
	}
	fmt.Fprintf(os.Stderr, "pail: warning: there is no store at %s yet. These settings will hold for the one that its first node makes. "+
		"If you meant a store that is running, the URL is wrong, and that store is unchanged.\n", f.Bucket)
	return nil
}
