package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// job is one command.
type job struct {
	name    string
	dir     string
	command []string
	env     []string
	cores   int
	// timed says that it goes by the wall clock, and may fail if it is starved.
	timed bool
}

// suite is some packages' tests, built in one way.
type suite struct {
	packages *regexp.Regexp
	// tag, if set, is a build tag. The tests in files named *TAG_test.go then run, each as a job.
	tag  string
	race bool
}

var (
	everything = regexp.MustCompile(``)
	// sharing are the packages whose goroutines share state.
	sharing = regexp.MustCompile(`^(client|internal/(access.*|api|base/.*|cluster.*|compact|delivery|health|ingest|query|rules|sched|shard|store/.*))$`)
	// clocked are the packages whose tests start real nodes or servers, or measure time.
	clocked = regexp.MustCompile(`^(client|cmd/.*|deploy|e2e|internal/(cluster/peer|node|sched|store/bucket)|lab/(bench|check|known|launch|s3|traffic))$`)

	suites = map[string]suite{
		"quick": {packages: everything},
		"large": {packages: everything, tag: "large"},
		"speed": {packages: everything, tag: "speed"},
		"race":  {packages: sharing, race: true},
	}
	// targets are the suites that the Makefile runs.
	targets = map[string]job{
		"web":     {command: []string{"make", "test-web"}, cores: 4, timed: true},
		"interop": {command: []string{"make", "interop"}, cores: 4, timed: true},
		"bugs":    {command: []string{"make", "test-bugs"}, cores: 8},
		"lint":    {command: []string{"make", "lint"}, cores: 4},
		"spec":    {command: []string{"make", "spec"}, cores: 1},
	}
	// parts divides the quick tests of a package that would otherwise end long after the rest. Those of lab/sim run with -replay.
	parts = map[string][]string{
		"lab/sim":        {"-test.skip=^Test[A-R]", "-test.run=^TestA", "-test.run=^Test[B-R]"},
		"internal/rules": {"-test.skip=^TestA[A-Z]", "-test.run=^TestA[A-M]", "-test.run=^TestA[N-Z]"},
	}
	// wide are the jobs that run eight clusters at once, or lay out nodes on cores of their own.
	wide = regexp.MustCompile(`^quick e2e$|TestLargeOverload`)
	// patient are the long jobs that keep about one core busy, and have minutes for each step.
	patient = regexp.MustCompile(`TestHazard24|^large internal/(repair|logs|metrics|traces) `)

	testFunction = regexp.MustCompile(`(?m)^func (Test\w*)\(`)
)

func suiteNames() []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(suites)), maps.Keys(targets))
	slices.Sort(names)
	return names
}

// prepare lists the jobs of some suites, and builds their programs in a folder. If dirs are given, it keeps to those packages.
func prepare(ctx context.Context, built string, names, dirs []string) (jobs []job, err error) {
	builds := [][]string{{"build", "-o", built, "./cmd/..."}}
	for _, name := range names {
		if j, ok := targets[name]; ok {
			j.name = name
			j.env = []string{"TEST_BINARIES=" + built}
			jobs = append(jobs, j)
			continue
		}
		s, ok := suites[name]
		if !ok {
			return nil, fmt.Errorf("%q is not a suite: use %s", name, strings.Join(suiteNames(), ", "))
		}
		packages, err := s.list(ctx, dirs)
		if err != nil {
			return nil, err
		}
		flags := []string{"test", "-c", "-vet=off", "-tags=" + s.tag}
		if s.race {
			more, err := raceFlags(ctx, built)
			if err != nil {
				return nil, err
			}
			flags = append(flags, more...)
		}
		for _, dir := range packages {
			binary := filepath.Join(built, name+"-"+strings.ReplaceAll(dir, "/", "-")+".test")
			more, err := s.jobs(name, dir, binary)
			if err != nil {
				return nil, err
			}
			if len(more) > 0 {
				builds = append(builds, slices.Concat(flags, []string{"-o", binary, "./" + dir}))
			}
			for _, j := range more {
				j.env = []string{"TEST_BINARIES=" + built}
				jobs = append(jobs, j)
			}
		}
	}
	return jobs, build(ctx, builds)
}

// build runs go with each list of arguments. A few run at once, since linking takes one core.
func build(ctx context.Context, builds [][]string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(1, len(thisMachine().cores)/2))
	for i, args := range builds {
		run := func() error {
			cmd := exec.CommandContext(ctx, "go", args...)
			if slices.Contains(args, "-race") {
				cmd.Env = append(os.Environ(), "CGO_ENABLED=1")
			}
			if out, err := cmd.CombinedOutput(); err != nil {
				return fmt.Errorf("go %s: %w\n%s", strings.Join(args, " "), err, out)
			}
			return nil
		}
		if i > 0 {
			group.Go(run)
		} else if err := run(); err != nil { // it compiles what all the others need
			return err
		}
	}
	return group.Wait()
}

// list returns the directories of the suite's packages that have tests.
func (s suite) list(ctx context.Context, dirs []string) (found []string, err error) {
	cmd := exec.CommandContext(ctx, "go", "list", "-tags="+s.tag, "-f", "{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}", "./...")
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("list the packages: %w", err)
	}
	for path := range strings.FieldsSeq(string(out)) {
		_, dir, _ := strings.Cut(path, "/")
		asked := len(dirs) == 0 || slices.ContainsFunc(dirs, func(d string) bool { return filepath.Clean(d) == dir })
		if asked && s.packages.MatchString(dir) {
			found = append(found, dir)
		}
	}
	return found, nil
}

// jobs returns the suite's jobs in one package.
func (s suite) jobs(name, dir, binary string) (jobs []job, err error) {
	add := func(part string, flags ...string) {
		j := job{name: strings.TrimSpace(name + " " + dir + " " + part), dir: dir, cores: 4}
		j.command = append([]string{binary, "-test.timeout=30m", "-test.paniconexit0"}, flags...)
		j.timed = clocked.MatchString(dir)
		switch {
		case wide.MatchString(j.name):
			j.cores = 12
		case patient.MatchString(j.name):
			j.cores = 2
			j.timed = false
		}
		jobs = append(jobs, j)
	}
	switch {
	case s.tag != "":
		files, err := filepath.Glob(filepath.Join(dir, "*"+s.tag+"_test.go"))
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			source, err := os.ReadFile(file)
			if err != nil {
				return nil, err
			}
			for _, match := range testFunction.FindAllStringSubmatch(string(source), -1) {
				add(match[1], "-test.run=^"+match[1]+"$")
			}
		}
	case parts[dir] != nil:
		for _, flag := range parts[dir] {
			if dir == "lab/sim" {
				add(flag, flag, "-replay")
			} else {
				add(flag, flag)
			}
		}
	default:
		add("")
	}
	return jobs, nil
}
