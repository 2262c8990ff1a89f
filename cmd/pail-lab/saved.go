package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"time"

	"pail/lab/bench"
	"pail/lab/fleet"
	"pail/lab/launch"
)

// savedFlags let many runs start from one aged store. The store's times cannot be moved to the present,
// so every process's clock is set back to the moment at which it was saved. That takes a build of their own.
type savedFlags struct {
	// SavedStore saves ageing anew, which at scale 0.1 takes over 7 minutes of 32 cores by estimate. It is off because it needs
	// the source, and its figures were not compared with a freshly aged store's. Set it for many runs of one scale. See
	// journal/ageing.md.
	SavedStore string `help:"Start from the aged store in this directory, which is left as it is. If there is none, age one there first. It needs Go, and Pail's source as the working directory." placeholder:"DIR" type:"path"`
	Source     string `help:"With --saved-store, build the nodes from the source in this directory." default:"." placeholder:"DIR"`
}

func (f savedFlags) objects() string { return filepath.Join(f.SavedStore, "objects") }
func (f savedFlags) history() string { return filepath.Join(f.SavedStore, "history.json") }

func (c *benchCommand) runFromSavedStore(ctx context.Context) error {
	if len(c.IngestURLs) > 0 || c.Nodes.Pail != "" || c.Start != 0 || c.Age.History != "" || c.Age.RushOnly {
		return errors.New("--saved-store goes with none of --ingest-urls, --start, --history, --rush-only and --pail: use --source for another version")
	}
	clock, err := launch.OwnClock()
	if err != nil {
		return err
	}
	if clock == nil {
		return c.Saved.rerunWithClock(ctx)
	}
	history, err := bench.LoadHistory(c.Saved.history(), 0, 1)
	if err == nil && !history.Begun() {
		c.Scale = cmp.Or(c.Scale, standardScale)
		history, err = c.saveStore(ctx)
	}
	if err != nil {
		return err
	}
	if flags := c.unlike(history); len(flags) > 0 {
		return fmt.Errorf("%s was aged with %s: leave out the flags that differ, or use another directory", c.Saved.SavedStore, strings.Join(flags, ", "))
	}
	c.Scale = history.Fleet.Scale
	history.Fleet.Repeated = c.Repeated // it changes no row
	history.Settled = false             // the new nodes' caches are empty
	fmt.Fprintf(os.Stderr, "starting from the saved store, with every clock set back to %s\n", history.End().Format(time.DateTime))
	clock.Set(time.Until(history.End()))
	c.storeArgs = []string{"--from", c.Saved.objects()}
	_, err = c.run(ctx, history)
	return err
}

// unlike returns what a store was aged with, for each flag that is given and says otherwise.
func (c *benchCommand) unlike(h *bench.History) (flags []string) {
	differs := func(flag string, given bool, asked, saved any) {
		if given && !reflect.DeepEqual(asked, saved) {
			flags = append(flags, fmt.Sprintf("%s %v and not %v", flag, saved, asked))
		}
	}
	differs("--scale", c.Scale != 0, c.Scale, h.Fleet.Scale)
	differs("--seed", c.Seed != 0, c.Seed, h.Fleet.Seed)
	differs("--largest", c.Uneven.Largest != 0, c.Uneven.Largest, h.Fleet.Largest)
	differs("--hot-service", c.HotService, c.HotService, h.Fleet.HotService)
	differs("--mixed", c.Mixed, c.Mixed, h.Fleet.Mixed)
	signals := signalsNamed(c.Signals)
	differs("--signals", len(signals) < len(fleet.Signals), signals, h.Signals)
	aged := signalsNamed(c.Age.AgeSignals)
	given := len(aged) < len(fleet.Signals)
	aged = slices.DeleteFunc(aged, func(s fleet.Signal) bool { return !slices.Contains(h.Signals, s) })
	differs("--age-signals", given, aged, slices.DeleteFunc(slices.Clone(h.Signals), func(s fleet.Signal) bool { return h.First[s] > 0 }))
	age := time.Duration(h.Seconds) * time.Second
	differs("--age", c.Age.Age != nil && (c.age() > age || c.age() == 0), c.age(), age)
	return flags
}

// saveStore ages a store on disk. Its history is written last, so one that is unfinished is never used.
func (c *benchCommand) saveStore(ctx context.Context) (*bench.History, error) {
	if c.age() == 0 {
		return nil, fmt.Errorf("%s holds no store yet: give --age", c.Saved.SavedStore)
	}
	if _, err := os.Stat(c.Saved.objects()); err == nil {
		return nil, fmt.Errorf("%s is unfinished, or still being aged: remove it or wait", c.Saved.SavedStore)
	}
	ageing := benchCommand{
		Scale: c.Scale, Seed: c.Seed, HotService: c.HotService, Mixed: c.Mixed, Signals: c.Signals, Seconds: 1, Profile: "none",
		Ingesters: c.ingesters(), Queriers: c.queriers(), OneNode: c.OneNode, StoreMemory: c.StoreMemory, Nodes: c.Nodes,
		Age:       ageFlags{Age: new(c.age()), AgeSignals: c.Age.AgeSignals},
		Uneven:    unevenFlags{Largest: c.Uneven.Largest},
		Scenarios: scenarioFlags{Minute: c.Scenarios.Minute},
		storeArgs: []string{"--dir", c.Saved.objects()}, quiet: true,
	}
	history, err := ageing.run(ctx, nil)
	if err != nil {
		return nil, err
	}
	return history, history.Save(c.Saved.history(), 0, 1)
}

// rerunWithClock runs this same command in builds of pail-lab and pail whose clock can be set.
func (f savedFlags) rerunWithClock(ctx context.Context) (err error) {
	dir, err := os.MkdirTemp("", "pail-clocked-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	fmt.Fprintln(os.Stderr, "building with a clock that can be set")
	lab := filepath.Join(dir, "pail-lab")
	if err := launch.BuildWithClockIn(ctx, ".", "pail/cmd/pail-lab", lab); err != nil {
		return err
	}
	if err := launch.BuildWithClockIn(ctx, f.Source, "pail/cmd/pail", filepath.Join(dir, "pail")); err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, lab, os.Args[1:]...)
	cmd.Stdout = os.Stdout
	cmd.Stderr = os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return launch.RunWithClock(cmd, filepath.Join(dir, "clock"))
}
