package dataset

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"pail/lab/launch"
)

// Options are the flags that the commands of all data sets share.
type Options struct {
	Pail      string         `placeholder:"FILE" help:"The pail binary, if it is not beside this one."`
	Peer      string         `placeholder:"FILE" type:"path" help:"The peer's binary, which interop/compare/install builds. Without it Pail runs alone."`
	MemoryGiB int64          `name:"memory-gib" default:"8" help:"The node's memory."`
	NodeArg   []string       `placeholder:"FLAG" sep:"none" help:"Give the node this flag too, as in --node-arg=--cache-dir=DIR. Repeatable."`
	Profile   string         `default:"s3" help:"The stand-in's profile while questions are asked."`
	Settle    time.Duration  `default:"80s" help:"How long Pail must have had nothing to merge before the first question. Its last merges wait for 75 s."`
	Runs      int            `default:"3" help:"Timed runs of each question, after two to warm up. The median counts."`
	Cached    bool           `help:"Let Pail use its caches of results, as it does by default for other clients."`
	Only      *regexp.Regexp `placeholder:"REGEXP" help:"Ask only the questions whose 'kind name' matches."`
	Cold      *regexp.Regexp `placeholder:"REGEXP" help:"Also ask those that match this right after a restart."`
	Keep      string         `placeholder:"DIR" type:"path" help:"Keep what was loaded here. A later run with the same sizes loads nothing."`
	JSON      bool           `help:"Print the report as JSON."`
}

// loaded is what a directory has been given.
type loaded struct {
	End  time.Time
	Rows int64
}

// run is the systems under test.
type run struct {
	Options
	cluster    *launch.Cluster
	node, peer *launch.Process
	progress   io.Writer
}

// Run measures the set that build makes, whose data ends at the time it is given. It fails if an answer is wrong.
func Run(ctx context.Context, o Options, build func(end time.Time) Set) error {
	report, err := Measure(ctx, o, "", build, os.Stderr)
	if err != nil {
		return err
	}
	if o.JSON {
		err = json.NewEncoder(os.Stdout).Encode(report)
	} else {
		err = report.print(os.Stdout)
	}
	return errors.Join(err, report.Wrong())
}

// Measure is Run without the printing. lab is the pail-lab binary, or empty for the running one.
func Measure(ctx context.Context, o Options, lab string, build func(end time.Time) Set, progress io.Writer) (_ *Report, err error) {
	if o.Keep == "" {
		if o.Keep, err = os.MkdirTemp("", "pail-lab-data-"); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(o.Keep)) }()
	}
	state, err := readLoaded(o.Keep)
	if err != nil {
		return nil, err
	}
	set := build(state.End)
	r := run{Options: o, progress: progress}
	r.cluster, err = launch.Start(ctx, launch.Config{
		Pail: o.Pail, Lab: lab, Combined: 1, NodeArgs: r.NodeArg, Memory: o.MemoryGiB << 30, StoreArgs: []string{"--dir", filepath.Join(o.Keep, "bucket")},
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, errors.Join(r.cluster.Crashes()...), r.cluster.Close()) }()
	r.node = r.cluster.Nodes()[0]
	endPeer, err := r.startPeer(ctx, set.Peer)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, endPeer()) }()
	if state.Rows == 0 {
		if state.Rows, err = r.load(ctx, set); err != nil {
			return nil, err
		}
		text, _ := json.Marshal(state) // a time and a number always encode
		if err := os.WriteFile(filepath.Join(o.Keep, loadedFile), text, 0o644); err != nil {
			return nil, err
		}
	}
	return r.askAll(ctx, set, state.Rows)
}

const loadedFile = "loaded.json"

func readLoaded(dir string) (state loaded, err error) {
	text, err := os.ReadFile(filepath.Join(dir, loadedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return loaded{End: time.Now().Truncate(time.Minute)}, os.MkdirAll(dir, 0o755)
	}
	if err == nil {
		err = json.Unmarshal(text, &state)
	}
	return state, err
}

func (r *run) peerDir() string { return filepath.Join(r.Keep, "peer") }

func (r *run) startPeer(ctx context.Context, p Peer) (end func() error, err error) {
	if r.Peer == "" {
		return func() error { return nil }, nil
	}
	address, reservation, err := launch.ReserveAddress()
	if err != nil {
		return nil, err
	}
	defer func() { _ = reservation.Close() }() // the peer holds the port by then
	r.peer, end, err = launch.StartPeer(ctx, p.Name, "http://"+address, append([]string{r.Peer}, p.Args(address, r.peerDir())...))
	return end, err
}
