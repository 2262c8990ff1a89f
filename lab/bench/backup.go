package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pail/lab/launch"
)

// Backups says where a run's backups go, and where the last of them is restored.
type Backups struct {
	To, RestoreTo string
	// Every is the time from the start of one to that of the next, unless it takes longer.
	Every time.Duration
}

// BackupReport describes the backups that were begun under load.
type BackupReport struct {
	Seconds        []float64 `json:"seconds"`
	RestoreSeconds float64   `json:"restore_seconds"`
	// Restored counts the rows of the last seconds before the last backup began.
	Restored *Loss `json:"restored"`
}

// period is the time within which a backup was made.
type period struct{ began, ended time.Time }

// backUpRepeatedly makes backups while the load is measured. One that fails is a violation.
func (r *run) backUpRepeatedly(ctx context.Context) {
	for due := r.opens; due.Before(r.closes) && sleepUntil(ctx, due) && time.Now().Before(r.closes); {
		began := time.Now()
		due = began.Add(r.Backups.Every)
		if err := r.Cluster.RunPail(ctx, "backup", "--bucket", r.Cluster.BucketURL(), "--to", r.Backups.To, "--keep-last", "2"); err != nil {
			r.violation(audit, err.Error())
			return
		}
		r.backups = append(r.backups, period{began, time.Now()})
		r.say("a backup took %.1f s", time.Since(began).Seconds())
	}
}

// auditBackup replaces the nodes by some on the restored backup, and audits those. It must come last.
func (r *run) auditBackup(ctx context.Context) error {
	if len(r.backups) == 0 {
		return errors.New("no backup was made")
	}
	r.backupReport = new(BackupReport)
	for _, b := range r.backups {
		r.backupReport.Seconds = append(r.backupReport.Seconds, b.ended.Sub(b.began).Seconds())
	}
	for _, p := range r.Cluster.Nodes() {
		p.Kill()
	}
	began := time.Now()
	if err := r.Cluster.RunPail(ctx, "restore", "--from", r.Backups.To, "--bucket", r.Backups.RestoreTo); err != nil {
		return err
	}
	r.backupReport.RestoreSeconds = time.Since(began).Seconds()
	if err := r.Cluster.RunPail(ctx, "fsck", "--bucket", r.Backups.RestoreTo); err != nil {
		return err
	}
	var urls []string
	for range r.Queriers {
		p, err := r.Cluster.Add(ctx, launch.Query, "--bucket", r.Backups.RestoreTo)
		if err != nil {
			return fmt.Errorf("start a node on the restored store: %w", err)
		}
		urls = append(urls, p.URL)
	}
	r.say("the last backup is restored")
	r.readers = newPool(urls)
	last := r.backups[len(r.backups)-1]
	r.ledger.frozen = &last
	audited := r.audit(ctx)
	r.backupReport.Restored = r.countLoss(ctx, last.began)
	if !audited || r.backupReport.Restored == nil {
		return errors.New("the restored store did not answer the whole audit")
	}
	return nil
}
