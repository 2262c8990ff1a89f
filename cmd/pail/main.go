// Command pail is a database for metrics, logs and traces whose only durable
// state is one bucket.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"pail/client/render"
)

// commands lists the subcommands. Each has a method Run(context.Context) error,
// whose context ends on SIGINT or SIGTERM.
type commands struct {
	Version kong.VersionFlag `env:"-" help:"Print the release, the commit and the format version."`

	Serve     serveCommand     `cmd:"" help:"Run a node. Nodes given the same bucket form a cluster."`
	Query     queryCommand     `cmd:"" help:"Ask a node a PromQL query."`
	Logs      logsCommand      `cmd:"" help:"Print or follow the log lines that match a LogQL query."`
	Trace     traceCommand     `cmd:"" help:"Print a trace."`
	Traces    tracesCommand    `cmd:"" help:"List the newest traces that match a TraceQL query."`
	Export    exportCommand    `cmd:"" help:"Print all the samples, log lines or spans that match a selector, from one snapshot."`
	Import    importCommand    `cmd:"" help:"Send a node what pail export has printed, or the metrics of Prometheus's or Thanos's blocks, or of a remote read endpoint. Running it again counts nothing twice."`
	Files     filesCommand     `cmd:"" help:"Print where the live blocks are, for SQL engines."`
	Doctor    doctorCommand    `cmd:"" help:"Try all that Pail needs of a bucket, measure its delays, and recommend settings. Exits non-zero if Pail cannot run there."`
	Fsck      fsckCommand      `cmd:"" help:"Check every reference, checksum and row count. Exits non-zero on damage."`
	Repair    repairCommand    `cmd:"" help:"Say how a damaged store would be mended and what would be lost. With --apply, do that."`
	Backup    backupCommand    `cmd:"" help:"Copy a live store to another bucket, and only what the last backup there lacks."`
	Restore   restoreCommand   `cmd:"" help:"Make a new store from a backup. With --salvage, make it from a torn copy or a damaged store."`
	Status    statusCommand    `cmd:"" help:"Show zones, lanes, shards, backlog, blocks and the month's bill."`
	Usage     usageCommand     `cmd:"" help:"Show what each tenant and service has written, read and been refused in a month."`
	Audit     auditCommand     `cmd:"" help:"List who has changed rules, access, retention or rows. With --queries, list who has asked what."`
	Queries   queriesCommand   `cmd:"" help:"List or stop the queries that are running on any node."`
	Retention retentionCommand `cmd:"" help:"Show or set how long rows are kept."`
	Delete    deleteCommand    `cmd:"" help:"Count the series, lines, traces or whole tenant that a deletion would remove. With --apply, remove them."`
	Rules     rulesCommand     `cmd:"" help:"Check, load, list or delete alerting and recording rules."`
	Access    accessCommand    `cmd:"" help:"Show or change credentials and tenants' limits."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	cli := kong.Parse(&commands{},
		kong.Name("pail"),
		kong.Description("Metrics, logs and traces in one bucket."),
		kong.Vars{"version": version()},
		kong.DefaultEnvars("PAIL"),
		kong.ShortUsageOnError(),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	if err := cli.Run(); err != nil {
		cli.FatalIfErrorf(plainError{err})
	}
}

// plainError is safe to print, though its message may quote what a tenant has stored.
type plainError struct{ error }

func (e plainError) Error() string { return render.Plain(e.error.Error(), "\n\t") }

func (e plainError) Unwrap() error { return e.error }
