// Command gate runs the project's checks side by side, each on cores of its own. `make test` calls it.
//
//	go run ./lab/gate [-suites quick,large] [DIRECTORY...]
//
// It builds every test binary once, starts the longest jobs first, and starts each as soon as its own program is built.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"time"
)

func main() {
	suites := flag.String("suites", "quick", "what to run, joined by commas: "+strings.Join(suiteNames(), ", "))
	// record keeps the order of the jobs good. It is off because it changes a committed file. Turn it on, on a quiet machine,
	// after adding a job that takes minutes. See journal/gate.md.
	record := flag.Bool("record", false, "write how long each job took to "+secondsFile)
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx, strings.Split(*suites, ","), flag.Args(), *record)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "gate:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, suites, dirs []string, record bool) error {
	began := time.Now()
	built, err := os.MkdirTemp("", "pail-gate-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(built) }() // a leftover temporary directory fails nothing
	jobs, err := prepare(ctx, built, suites, dirs)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(jobs, func(j job) bool { return !j.builds }) {
		return errors.New("there are no such tests")
	}

	seconds := readSeconds()
	seconds.sort(jobs)
	var passed int
	var failed []string
	for r := range schedule(ctx, jobs, thisMachine(), execute) {
		verdict := "ok  "
		switch {
		case r.err != nil:
			verdict = "FAIL"
			failed = append(failed, r.name)
			fmt.Printf("%s\n%v\n", r.output, r.err)
		case r.builds:
			continue
		default:
			passed++
		}
		fmt.Printf("%s %4.0f s, %4.0f s of CPU  %s\n", verdict, r.took.Seconds(), r.cpu.Seconds(), r.name)
		seconds[r.name] = int(r.took.Seconds())
	}
	fmt.Printf("took %s\n%d passed, %d failed\n", time.Since(began).Round(time.Second), passed, len(failed))
	if record {
		err = seconds.write()
	}
	if len(failed) > 0 {
		err = errors.Join(err, fmt.Errorf("these failed:\n%s", strings.Join(failed, "\n")))
	}
	return err
}
