package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/common/model"

	"pail/internal/audit"
	"pail/internal/backup"
	"pail/internal/node"
	"pail/internal/store/bucket"
)

// progressEvery is how often a backup or a restore says how far it has come.
const progressEvery = 2 * time.Second

type backupCommand struct {
	inspectFlags
	To       string         `required:"" placeholder:"URL" help:"Where this store's backups go: a URL like that of --bucket, in any cloud."`
	KeepLast uint           `placeholder:"N" help:"Drop all but this many backups, unless --keep-for keeps them. Without either flag, none is dropped."`
	KeepFor  model.Duration `placeholder:"DURATION" help:"Drop the backups that are older than this, such as 7d, unless --keep-last keeps them."`
	Verify   bool           `help:"Also read all that the last backup holds, and copy again what is damaged."`
}

func (c *backupCommand) Run(ctx context.Context) error {
	return c.copy(ctx, c.Bucket, c.To, func(ctx context.Context, from connection, to *bucket.Client) (result printable, err error) {
		err = c.enter(ctx, from, needStore, func(ctx context.Context, store *bucket.Client) (err error) {
			result, err = backup.Run(ctx, store, to, backup.Options{
				KeepLast: int(c.KeepLast), KeepFor: time.Duration(c.KeepFor), Verify: c.Verify, Random: random, Progress: newProgress(),
			})
			return err
		})
		return result, err
	})
}

type restoreCommand struct {
	inspectFlags
	From string    `required:"" placeholder:"URL" help:"Where the backups are. --bucket is the empty prefix for the new store."`
	At   time.Time `placeholder:"TIME" help:"Take the last backup from before this time, such as 2026-01-02T15:04:05Z, instead of the newest."`
	// These have no variables, so that no environment can accept a loss or let revoked credentials in.
	Salvage         bool `env:"-" help:"Take a sync tool's copy, a bucket that was rolled back, or a damaged store or backup. Keep what can be read, and name what is missing."`
	KeepCredentials bool `env:"-" help:"Keep the credentials, issuer and groups of the newest backup, though some may have been revoked since."`
	OldNodesEnded   bool `env:"-" help:"Allow a prefix where the old store has lived, since you have ended all its nodes. One that is only frozen or cut off can delete restored rows there."`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	opt := backup.RestoreOptions{At: c.At, KeepCredentials: c.KeepCredentials, OldNodesEnded: c.OldNodesEnded, Random: random, Progress: newProgress()}
	return c.copy(ctx, c.From, c.Bucket, func(ctx context.Context, from connection, to *bucket.Client) (restored printable, err error) {
		if c.Salvage {
			fmt.Fprintln(os.Stderr, "pail: reading every object of the source, before any is copied")
			restored, err = backup.Salvage(ctx, from.client, to, node.Signals, opt)
		} else {
			restored, err = backup.Restore(ctx, from.client, to, opt)
		}
		if err != nil {
			return nil, err
		}
		// This event follows its change, since the target had to be empty.
		if change, err := audit.Begin(ctx, to, c.event); err == nil {
			endChange(ctx, change, nil)
		} else {
			fmt.Fprintln(os.Stderr, "pail: warning: the new store has no record of this restore:", errors.Unwrap(err))
		}
		return restored, nil
	})
}

// copy opens two buckets, and prints what do returns.
func (f *inspectFlags) copy(ctx context.Context, fromURL, toURL string, do func(ctx context.Context, from connection, to *bucket.Client) (printable, error)) error {
	source, target := &bucketFlag{Bucket: fromURL}, &bucketFlag{Bucket: toURL}
	return source.connect(ctx, func(ctx context.Context, from connection) error {
		err := target.connect(ctx, func(ctx context.Context, to connection) error {
			result, err := do(ctx, from, to.client)
			if errors.Is(err, bucket.ErrDenied) && to.watch.Trouble() == nil {
				return final(source.explain(err))
			} else if err != nil {
				return err
			}
			return f.print(result)
		})
		return final(err)
	})
}

// final hides the cause of an error, so that it is not explained again as the other bucket's.
func final(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(err.Error())
}

func newProgress() func(backup.Progress) {
	var told time.Time
	return func(p backup.Progress) {
		begun := p.Copied.Objects > 0 || p.CommitsLeft > 0 || p.BlockBytesLeft > 0
		if begun && time.Since(told) >= progressEvery {
			told = time.Now()
			fmt.Fprintf(os.Stderr, "pail: %s\n", p)
		}
	}
}
