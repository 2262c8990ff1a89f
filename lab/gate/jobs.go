package main

import (
	"context"
	"fmt"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// allCores is the width of a job that takes the whole machine.
const allCores = math.MaxInt16

// job is one command.
type job struct {
	name    string
	dir     string
	command []string
	env     []string
	cores   int
	// timed says that it goes by the wall clock, and may fail if it is starved.
	timed bool
	// after is the name of the job that builds what this one needs.
	after string
	// builds says that it only compiles.
	builds bool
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
	clocked = regexp.MustCompile(`^(client|cmd/.*|deploy|e2e|internal/(api/httpd|cluster/peer|node|sched|store/bucket)|lab/(bench|check|known|launch|s3|traffic))$`)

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
		"witness": {command: []string{"make", "test-witness"}, cores: 2},
	}
	// parts divides the quick tests of a package that would otherwise end long after the rest. Those of lab/sim run with -replay.
	parts = map[string][]string{
		"lab/sim":        {"-test.skip=^Test[A-R]", "-test.run=^TestA", "-test.run=^Test[B-R]"},
		"internal/rules": {"-test.skip=^TestA[A-Z]", "-test.run=^TestA[A-M]", "-test.run=^TestA[N-Z]"},
	}
	// wide are the jobs that run eight clusters at once, or lay out nodes on cores of their own.
	wide = regexp.MustCompile(`^quick e2e$|TestLargeOverload`)
	// patient are the long jobs that keep about one core busy.
	patient = regexp.MustCompile(`TestHazard24|^large internal/(repair|logs|metrics|traces) `)

	testFunction = regexp.MustCompile(`(?m)^func (Test\w*)\(`)
)

func suiteNames() []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(suites)), maps.Keys(targets))
	slices.Sort(names)
	return names
}

// programs is the first job. It compiles what all the others need.
const programs = "build pail and pail-lab"

// prepare lists the jobs of some suites, with those that build their programs in a folder. If dirs are given, it keeps to those packages.
func prepare(ctx context.Context, built string, names, dirs []string) ([]job, error) {
	jobs := []job{{name: programs, command: []string{"go", "build", "-o", built, "./cmd/..."}, cores: allCores, builds: true}}
	for _, name := range names {
		if j, ok := targets[name]; ok {
			j.name = name
			j.after = programs
			jobs = append(jobs, j)
			continue
		}
		s, ok := suites[name]
		if !ok {
			return nil, fmt.Errorf("%q is not a suite: use %s", name, strings.Join(suiteNames(), ", "))
		}
		more, err := s.prepare(ctx, name, built, dirs)
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, more...)
	}
	for i := range jobs {
		jobs[i].env = append(jobs[i].env, "TEST_BINARIES="+built)
	}
	return jobs, nil
}

// prepare lists the suite's jobs, each after the one that builds its package's tests.
func (s suite) prepare(ctx context.Context, name, built string, dirs []string) (jobs []job, err error) {
	packages, err := s.list(ctx, dirs)
	if err != nil || len(packages) == 0 {
		return nil, err
	}
	flags := []string{"-tags=" + s.tag}
	build := job{after: programs, cores: 2, builds: true}
	if s.race {
		more, err := raceFlags(ctx, built)
		if err != nil {
			return nil, err
		}
		flags = append(flags, more...)
		build.env = []string{"CGO_ENABLED=1"}
		// Builds that run side by side would each compile the libraries that they share.
		shared := build
		shared.name = "build the libraries of " + name
		shared.command = slices.Concat([]string{"go", "build"}, flags, []string{"./internal/node"})
		shared.cores = 12
		jobs = append(jobs, shared)
		build.after = shared.name
	}
	for _, dir := range packages {
		binary := filepath.Join(built, name+"-"+strings.ReplaceAll(dir, "/", "-")+".test")
		tests, err := s.jobs(name, dir, binary)
		if err != nil {
			return nil, err
		}
		if len(tests) == 0 {
			continue
		}
		build.name = "build " + name + " " + dir
		build.command = slices.Concat([]string{"go", "test", "-c", "-vet=off"}, flags, []string{"-o", binary, "./" + dir})
		jobs = append(jobs, build)
		for _, j := range tests {
			j.after = build.name
			jobs = append(jobs, j)
		}
	}
	return jobs, nil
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
