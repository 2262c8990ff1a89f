package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"pail/lab/bench"
	"pail/lab/fleet"
	"pail/lab/launch"
)

const standardScale = 0.1

type benchCommand struct {
	Scale   float64       `help:"The fleet's size. 1 is 8,000 hosts. By default it is 0.1, or 0.04 with --uneven." placeholder:"F"`
	Seconds int           `help:"How long to measure. The rules' windows take 300 s to fill." default:"330"`
	Warmup  time.Duration `help:"Load before that, which is checked but not measured." default:"5s"`
	Profile string        `help:"The stand-in's profile: none, s3, quick, stalls (the default), hostile, together, narrow or down."`
	Seed    uint64        `help:"Chooses the fleet and its data. Random by default."`
	// HotService shows whether one service's logs overload a shard. It is off because the standard fleet has no such service. Turn
	// it on after a change to splitting or placement. The gain was not measured, and no journal entry covers the flag.
	// docs/performance.md has a run with it.
	HotService bool     `help:"One service sends half of all logs."`
	Signals    []string `help:"Write and read only these." enum:"metrics,logs,traces" default:"metrics,logs,traces"`
	// Mixed shows what the standard fleet hides: the cost and the answers of OTLP, pairs, resets, markers and queries that no cache has
	// seen. It is off so that the standard figures can be compared. Turn it on after a change to how metrics are read, and add
	// Repeated for what is kept between queries. See journal/benchmark.md.
	Mixed    bool    `help:"Send metrics by OTLP and from pairs too, with resets and staleness markers, and never repeat a rule or a panel."`
	Repeated float64 `placeholder:"F" help:"With --mixed, this share of the rules and panels do repeat."`
	// RulesPerMinute shows what stored rules cost, and whether any evaluation is missed: none of 18,630 was, at scale 0.02. It is
	// off because it adds to the standard load. Set it after a change to rules. See journal/alert-state.md.
	RulesPerMinute int `placeholder:"N" help:"Also store this many rules, each evaluated once a minute, and count the evaluations missed."`
	// Settle shows whether garbage is swept. It is off because it lengthens the run. Set it after a change to sweeping or merges.
	// The gain was not measured, and no journal entry covers it: see lab/bench/README.md.
	Settle time.Duration `help:"After the load, wait this long and count the objects left."`
	JSON   bool          `help:"Print JSON instead of a table."`

	Uneven unevenFlags `group:"Uneven machines" embed:""`

	Scenarios scenarioFlags `group:"Scenarios" embed:""`

	Age   ageFlags   `group:"An aged store" embed:""`
	Saved savedFlags `group:"An aged store" embed:""`

	// The kills, pauses and restarts below show what a fault costs the main job, and KillAll whether acknowledged rows survive.
	// They are off because the standard figures are of healthy nodes. Turn one on after a change to recovery. They gain coverage,
	// which was not measured. journal/peers.md covers KillAll, and no entry decides the others: see lab/bench/README.md.
	KillEvery  time.Duration `group:"Faults" help:"SIGKILL and replace a node this often."`
	PauseEvery time.Duration `group:"Faults" help:"SIGSTOP a node this often."`
	PauseFor   time.Duration `group:"Faults" help:"How long each pause lasts." default:"15s"`
	Aim        []bench.Aim   `group:"Faults" help:"Whom those kills and pauses hit, by turns: ${enum}." enum:"any,flushers,readers,leader" default:"any"`
	// HealthChecks has clients leave a hung node within 0.6 s. It is off because no node hangs in a standard run. Turn it on when
	// something else pauses nodes. The gain was not measured, and no journal entry covers it: see lab/bench/README.md.
	HealthChecks   bool          `group:"Faults" help:"Leave a node that hangs, as a load balancer would. --pause-every implies it."`
	KillQueriersAt time.Duration `group:"Faults" help:"SIGKILL and replace all query nodes at once, this long after the warm-up."`
	RollingRestart bool          `group:"Faults" help:"SIGTERM and replace each node in turn."`
	KillAll        bool          `group:"Faults" help:"SIGKILL every node and peer as the load ends, and count the acknowledged rows lost."`

	// These show what backups cost the main job, and whether they are whole. They are off because the standard figures are without
	// them. Give them after a change to backups or sweeping. See journal/backup.md.
	BackupTo    string        `group:"Backups" and:"backup" placeholder:"URL" help:"Back the store up to this empty prefix while the load is measured."`
	RestoreTo   string        `group:"Backups" and:"backup" placeholder:"URL" help:"In the end, restore the last backup to this empty prefix, and audit it."`
	BackupEvery time.Duration `group:"Backups" help:"How often a backup begins." default:"30s"`

	Peers peerFlags `group:"Peers" embed:""`

	Ingesters int `group:"Launched nodes" help:"How many ingesters. By default 200 times the scale."`
	Queriers  int `group:"Launched nodes" help:"How many query nodes. By default 60 times the scale, and at least 2."`
	// OneNode compares like with like beside the peers. It is off because it flatters Pail: 214,000 samples per core-second
	// against a cluster's 132,000. Turn it on for such a comparison. See journal/peers.md.
	OneNode bool `group:"Launched nodes" help:"Run a single node with both roles instead."`
	// StoreMemory bounds the stand-in's memory: with 0.8 GB allowed its peak in a rush was 1.4. Without ageing it is off, so that
	// no disk is in the figures. Set it when a run's objects do not fit in memory. See journal/ageing.md.
	StoreMemory string    `group:"Launched nodes" placeholder:"SIZE" help:"The stand-in keeps older objects than fit in this in temporary files. With --age it is 80GB times the scale, and otherwise unlimited."`
	Nodes       nodeFlags `group:"Launched nodes" embed:""`

	IngestURLs  []string `group:"Existing nodes" name:"ingest-urls" and:"existing" help:"Write to these nodes instead of launching any."`
	QueryURLs   []string `group:"Existing nodes" name:"query-urls" and:"existing" help:"Read from these nodes."`
	S3URL       string   `group:"Existing nodes" name:"s3-url" env:"PAIL_S3_URL" help:"Their stand-in, for its request counts and --profile."`
	TrafficURLs []string `group:"Existing nodes" name:"traffic-urls" help:"The pail-lab traffic of each of their machines, for the bytes between zones."`
	Part        string   `group:"Existing nodes" placeholder:"I/N" help:"Be generator I (from 0) of N, which share a --seed and a --start."`
	// AnswersMB lets the merge judge answers that no generator can alone: it cleared 1,312 doubts of 4,866 answers in 0.2 s. It is
	// off because the reports grow by megabytes. Set it with --part if writes may be given up. See journal/benchmark.md.
	AnswersMB int64 `group:"Existing nodes" name:"answers-mb" placeholder:"MB" help:"With --part, add up to this much of the doubted answers to the report, for merge to judge."`
	Start     int64 `group:"Existing nodes" placeholder:"UNIX-SECONDS" help:"When the load begins."`

	storeArgs []string // for the launched stand-in
	quiet     bool     // print no report
}

func (c *benchCommand) Run(ctx context.Context) error {
	if c.Uneven.Skewed {
		c.makeSkewed()
	}
	if c.Uneven.Uneven {
		c.makeUneven()
	}
	if slices.Contains(c.Scenarios.Scenario, bench.Hot) {
		if err := c.makeHot(); err != nil {
			return err
		}
	}
	if c.Scenarios.any() {
		c.Nodes.Zones = cmp.Or(c.Nodes.Zones, 3)
	}
	if c.Saved.SavedStore != "" {
		return c.runFromSavedStore(ctx)
	}
	c.Scale = cmp.Or(c.Scale, standardScale)
	_, err := c.run(ctx, nil)
	return err
}

// run carries on a saved store's history, if it is given one, and returns what the store holds in the end.
func (c *benchCommand) run(ctx context.Context, saved *bench.History) (*bench.History, error) {
	config, err := c.config()
	if err != nil {
		return nil, err
	}
	if err := c.Age.load(&config, saved); err != nil {
		return nil, err
	}
	c.Scale = config.Fleet.Scale
	return config.History, c.runWith(ctx, config)
}

func (c *benchCommand) runWith(ctx context.Context, config bench.Config) (err error) {
	peers, endPeers, err := c.Peers.start(ctx)
	defer func() { err = errors.Join(err, endPeers()) }()
	if config.Peers = peers; err != nil {
		return err
	}
	if config.Uneven, err = c.Uneven.config(c.Scenarios.any()); err != nil {
		return err
	}
	if len(c.IngestURLs) == 0 {
		if err := c.launch(ctx, &config); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, config.Cluster.Close()) }()
	} else if c.S3URL != "" {
		c.Profile = cmp.Or(c.Profile, "stalls")
		if err := (launch.Store{URL: c.S3URL}).SetProfile(ctx, c.firstProfile()); err != nil {
			return err
		}
	}
	if err := c.setUplink(ctx, config); err != nil {
		return err
	}
	// Building the fleet takes a moment, so the load starts a little later.
	lead := 2 + int64(2*c.Scale)
	if c.Uneven.Uneven {
		lead += 2 // the nodes are moved to their cores
	}
	config.Fleet.Start = time.Unix(cmp.Or(c.Start, time.Now().Unix()+lead), 0)
	c.Age.apply(&config, c.age(), c.Start != 0, c.Profile)
	if config.Cluster == nil && config.History.Begun() {
		fmt.Fprintln(os.Stderr, "carrying on as tenant", config.History.Tenant)
	} else if config.Cluster == nil {
		config.Tenant = fmt.Sprintf("bench-%d-%d", config.Fleet.Start.Unix(), config.Fleet.Seed)
		fmt.Fprintln(os.Stderr, "writing as tenant", config.Tenant)
	}
	if c.Age.RushOnly {
		return errors.Join(bench.Rush(ctx, config), c.Age.save(config))
	}
	if c.Scenarios.any() {
		return c.runScenarios(ctx, config)
	}
	report, err := bench.Run(ctx, config)
	if err != nil {
		return err
	}
	if c.quiet {
		return scoreless(report)
	}
	report.Profile = c.Profile
	return errors.Join(c.Age.save(config), printReport(report, c.JSON))
}

func (c *benchCommand) age() time.Duration { return c.Age.fresh(c.Scenarios.any()) }

// firstProfile returns the stand-in's profile for the first writes.
func (c *benchCommand) firstProfile() string {
	if c.age() > 0 {
		return "none"
	}
	return c.Profile
}

func (c *benchCommand) config() (bench.Config, error) {
	config := bench.Config{
		Fleet: fleet.Config{
			Scale: c.Scale, Seed: cmp.Or(c.Seed, 1+rand.Uint64N(1<<50)), HotService: c.HotService, Largest: c.Uneven.Largest,
			Mixed: c.Mixed, Repeated: c.Repeated,
		},
		Warmup: c.Warmup, Duration: time.Duration(c.Seconds) * time.Second, Settle: c.Settle,
		Ingesters: c.IngestURLs, Queriers: c.QueryURLs, Store: c.S3URL, Progress: os.Stderr, RulesPerMinute: c.RulesPerMinute,
		KillEvery: c.KillEvery, KillQueriersAt: c.KillQueriersAt, RollingRestart: c.RollingRestart, KillAll: c.KillAll,
		PauseEvery: c.PauseEvery, PauseFor: c.PauseFor, Aims: c.Aim, HealthChecks: c.HealthChecks,
		Backups:     bench.Backups{To: c.BackupTo, RestoreTo: c.RestoreTo, Every: c.BackupEvery},
		AnswerBytes: c.AnswersMB * 1e6, Zones: c.Nodes.Zones, TrafficURLs: c.TrafficURLs,
	}
	config.Signals = signalsNamed(c.Signals)
	switch {
	case !(c.Scale > 0) || c.Seconds <= 0 || c.Warmup < 0 || c.age() < 0 || c.Ingesters < 0 || c.Queriers < 0:
		return config, errors.New("--scale and --seconds must be positive, and no count or time negative")
	case c.Scenarios.Minute < 1 || c.Scenarios.Wait < 0 || c.Scenarios.Capacity != 0 && c.Scenarios.Capacity < 1:
		return config, errors.New("--minute and --capacity must be at least 1, and --wait not negative")
	case !(c.Uneven.Largest >= 0 && c.Uneven.Largest < 1):
		return config, errors.New("--largest must lie between 0 and 1")
	case c.Repeated != 0 && !(c.Mixed && c.Repeated > 0 && c.Repeated <= 1):
		return config, errors.New("--repeated needs --mixed, and must lie between 0 and 1")
	case c.KillQueriersAt >= config.Duration:
		return config, errors.New("--kill-queriers-at must be less than --seconds")
	case c.OneNode && (c.Ingesters > 0 || c.Queriers > 0 || c.KillEvery > 0 || c.KillQueriersAt > 0):
		return config, errors.New("--one-node goes with none of --ingesters, --queriers, --kill-every and --kill-queriers-at")
	case c.Start != 0 && c.Start <= time.Now().Unix():
		return config, errors.New("--start must be in the future")
	case c.Part == "":
		return config, nil
	case c.Seed == 0 && c.Age.History == "" || c.Start == 0 || len(c.IngestURLs) == 0:
		return config, errors.New("--part needs --seed, --start and existing nodes, the same for every generator")
	}
	if _, err := fmt.Sscanf(c.Part, "%d/%d", &config.Part, &config.Parts); err != nil || config.Part < 0 || config.Part >= config.Parts {
		return config, fmt.Errorf("--part is %q: write I/N, with I from 0 to N-1", c.Part)
	}
	return config, nil
}

func signalsNamed(names []string) (signals []fleet.Signal) {
	for _, signal := range fleet.Signals {
		if slices.Contains(names, signal.String()) {
			signals = append(signals, signal)
		}
	}
	return signals
}

func (c *benchCommand) ingesters() int { return cmp.Or(c.Ingesters, c.scaled(200, 1)) }
func (c *benchCommand) queriers() int  { return cmp.Or(c.Queriers, c.scaled(60, 2)) }

// scaled returns how many nodes of a role to launch. A scenario needs one in each zone.
func (c *benchCommand) scaled(atFullScale float64, least int) int {
	if c.OneNode {
		return 0
	}
	if c.Scenarios.any() {
		least = max(least, c.Nodes.Zones)
	}
	return max(least, int(math.Round(atFullScale*c.Scale)))
}

func (c *benchCommand) launch(ctx context.Context, config *bench.Config) error {
	ingesters := c.ingesters()
	queriers := c.queriers()
	c.Profile = cmp.Or(c.Profile, "stalls")
	combined, nodes := 0, fmt.Sprintf("%d ingesters and %d query nodes", ingesters, queriers)
	if c.OneNode {
		combined = 1
		nodes = "one node"
	}
	fmt.Fprintf(os.Stderr, "starting %s on profile %s\n", nodes, c.Profile)
	if c.age() > 0 && !config.History.Begun() {
		c.Nodes.firstEnv = bench.RushEnv
	}
	storeArgs := append([]string{"--seed", fmt.Sprint(config.Fleet.Seed)}, c.storeArgs...)
	if c.age() > 0 || config.History.Begun() {
		// That is room for a minute or two of the fleet, so in the measured load only blocks go to the disk.
		const storeMemoryAtFullScale = 80e9
		storeArgs = append(storeArgs, "--memory", cmp.Or(c.StoreMemory, fmt.Sprint(int64(storeMemoryAtFullScale*c.Scale))))
	} else if c.StoreMemory != "" {
		storeArgs = append(storeArgs, "--memory", c.StoreMemory)
	}
	cluster, err := c.Nodes.start(ctx, ingesters, queriers, combined, c.firstProfile(), storeArgs...)
	if err != nil {
		return err
	}
	if c.Nodes.Logs != "" {
		fmt.Fprint(os.Stderr, describe(cluster))
	}
	config.Cluster, config.Store = cluster, cluster.Store.URL
	config.Ingesters, config.Queriers = cluster.URLs(launch.Ingest, launch.Both), cluster.URLs(launch.Query, launch.Both)
	return nil
}

func printReport(report *bench.Report, asJSON bool) error {
	if asJSON {
		out := json.NewEncoder(os.Stdout)
		out.SetIndent("", "  ")
		out.SetEscapeHTML(false)
		if err := out.Encode(report); err != nil {
			return err
		}
	} else {
		fmt.Print(report.Table())
	}
	return scoreless(report)
}

// scoreless says why a run has no score, if it has none.
func scoreless(report *bench.Report) error {
	if report.Violations > 0 || report.Crashes > 0 {
		return fmt.Errorf("%d wrong answers and %d crashes: the run has no score", report.Violations, report.Crashes)
	} else if why := report.Unfinished(); why != "" {
		return fmt.Errorf("the run has no score: it was %s", why)
	}
	return nil
}
