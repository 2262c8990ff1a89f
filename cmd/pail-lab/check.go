package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"pail/lab/check"
	"pail/lab/launch"
)

// checkZones is the default, so that commits cross between zones and each zone's ingesters take turns.
const checkZones = 2

type checkCommand struct {
	Seconds int           `help:"How long the load and the faults last, or longer if a fault has yet to come. The audit follows." default:"120"`
	Seed    uint64        `help:"Chooses the load, the faults and the store's delays. Random by default."`
	Faults  []string      `help:"The faults to inject, of: ${enum}. All leaves out listings." default:"all" enum:"all,none,kill,kill-all,term,pause,down,cut-bucket,cut-peers,partition,isolate,join,listings"`
	Longest time.Duration `help:"The longest that one fault lasts, if that is under a quarter of the run." default:"30s"`
	Profile string        `help:"The stand-in's profile." default:"hostile" enum:"none,s3,quick,stalls,hostile,together,narrow,listings"`
	Rate    uint          `help:"New writes a second. Each brings about four reads." default:"30"`
	// Age shows in minutes what a read costs after a long run: see journal/aged-store.md. It is off because an hour's writes
	// take a minute or two to send, and as long to audit. Set it after a change to blocks or scans.
	Age time.Duration `help:"First send, at once, the writes that the load would have made in so long a time."`
	// Kills adds sprees of kills. A run with 170 showed that dead lanes went unfenced; the gain was not measured otherwise. It is
	// off unless asked for, since the ordinary faults kill nodes too. Set it for long runs. See journal/history-checker.md.
	Kills uint `help:"Kill nodes at least so many times."`
	// WrongClocks checks that no answer rests on a clock. It is off because it needs Go and the source, to build Pail again. Turn
	// it on after a change that reads the time. The gain was not measured. See journal/history-checker.md.
	WrongClocks bool `help:"Build pail from the source in the working directory with a wall clock that can be set, and make the nodes' clocks jump. With --urls, allow for wrong clocks."`
	// Alerts checks rules and their notifications too, and caught seven of eight planted bugs. It is off unless asked for, and
	// adds rules to the load. Turn it on after a change to rules. See journal/alert-state.md.
	Alerts bool `help:"Also trip alerts, and check their notifications."`
	JSON   bool `help:"Print the report as JSON."`

	Ingesters uint      `group:"Nodes" help:"How many nodes only ingest." default:"4"`
	Queriers  uint      `group:"Nodes" help:"How many only answer queries." default:"2"`
	Both      uint      `group:"Nodes" help:"How many do both." default:"1"`
	Nodes     nodeFlags `group:"Nodes" embed:""`

	URLs  []string `group:"Existing nodes" name:"urls" and:"existing" help:"Check these nodes instead of launching any. Their faults are yours to make, except for down."`
	S3URL string   `group:"Existing nodes" name:"s3-url" and:"existing" env:"PAIL_S3_URL" help:"Their stand-in, which must hold no rows."`
}

// Validate refuses a run that could show nothing.
func (c *checkCommand) Validate() error {
	if c.Ingesters+c.Both == 0 || c.Queriers+c.Both == 0 || c.Rate == 0 || c.Longest <= 0 || c.Seconds <= 10 {
		return errors.New("a check needs a node that ingests, a node that answers, a --rate and a --longest above 0, and over 10 --seconds")
	}
	if c.Age < 0 {
		return errors.New("--age cannot be negative")
	}
	if c.Alerts && (c.WrongClocks || len(c.URLs) > 0) {
		return errors.New("--alerts goes with neither --wrong-clocks nor --urls: rules are evaluated by the nodes' clocks, and notify this machine")
	}
	if c.Kills > 0 && len(c.URLs) > 0 || c.WrongClocks && c.Nodes.Pail != "" && len(c.URLs) == 0 {
		return errors.New("--kills needs launched nodes, and --wrong-clocks builds its own --pail")
	}
	return nil
}

// Run fails if a promise is broken, and then keeps the history and the logs.
func (c *checkCommand) Run(ctx context.Context) error {
	config, err := c.config()
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "checking for %s with the seed %d; logs are in %s\n", config.Duration, config.Seed, config.Dir)
	report, err := check.Run(ctx, config)
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(report)
	} else {
		_, err = fmt.Print(report)
	}
	if len(report.Violations) > 0 {
		return fmt.Errorf("%d violations with the seed %d; the history and the logs are in %s", len(report.Violations), config.Seed, config.Dir)
	}
	if c.Nodes.Logs == "" {
		err = errors.Join(err, os.RemoveAll(config.Dir))
	}
	return err
}

func (c *checkCommand) config() (config check.Config, err error) {
	config = check.Config{
		Duration: time.Duration(c.Seconds) * time.Second, Seed: cmp.Or(c.Seed, uint64(rand.Uint32())), Rate: float64(c.Rate), Dir: c.Nodes.Logs,
		Age: c.Age, Longest: c.Longest, Alerts: c.Alerts, Kills: int(c.Kills), WrongClocks: c.WrongClocks,
		Roles: slices.Concat(
			slices.Repeat([]launch.Role{launch.Ingest}, int(c.Ingesters)),
			slices.Repeat([]launch.Role{launch.Query}, int(c.Queriers)),
			slices.Repeat([]launch.Role{launch.Both}, int(c.Both)),
		),
	}
	for _, fault := range slices.Concat(check.Faults, check.ExtraFaults) {
		chosen := slices.Contains(c.Faults, "all") && slices.Contains(check.Faults, fault) || slices.Contains(c.Faults, string(fault))
		if chosen && (len(c.URLs) == 0 || fault == check.Down) {
			config.Faults = append(config.Faults, fault)
		}
	}
	if len(c.URLs) > 0 {
		config.Remote = &check.Remote{URLs: c.URLs, Store: c.S3URL, Say: func(text string) { fmt.Fprintln(os.Stderr, text) }}
	}
	if config.Cluster, err = c.Nodes.config(); err != nil {
		return config, err
	}
	config.Cluster.Profile = c.Profile
	config.Cluster.Zones = cmp.Or(config.Cluster.Zones, checkZones)
	if config.Dir == "" {
		config.Dir, err = os.MkdirTemp("", "pail-check-")
	}
	return config, err
}
