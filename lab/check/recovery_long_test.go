//go:build long

package check

import (
	"context"
	"encoding/json"
	"flag"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/inspect"
	"pail/lab/bench"
	"pail/lab/fleet"
	"pail/lab/known"
	"pail/lab/launch"
)

var (
	loadScale  = flag.Float64("scale", 0.002, "the share of the fleet that loads the crowd: half of what it carries")
	losses     = flag.String("losses", "owners,third,queriers,all,bucket", "what the loaded crowd loses, in order")
	longOutage = flag.Duration("outage", 10*time.Minute, "for how long it loses every query node")
)

// The benchmark's load, with one hot service, goes on throughout. After each loss, every node must serve within a minute.
// Nodes that are lost while others could do their work stay away until then.
func TestLongServiceReturnsUnderLoadWithinAMinuteOfEachLoss(t *testing.T) {
	loseUnderLoad(t, *losses)
}

// It outlasts the bound of a marked test, so run it with PAIL_KNOWN_BUGS=fail.
func TestLongBugReadsReturnWithinAMinuteOfALongLossOfEveryQueryNode(t *testing.T) {
	if known.Bug(t, "recovery-3", `it took too long`) {
		return
	}
	loseUnderLoad(t, "queriers")
}

// It takes more memory than a marked test may, so run it with PAIL_KNOWN_BUGS=fail.
func TestLongBugServiceReturnsWithinAMinuteOfARestartOfAllNodes(t *testing.T) {
	if known.Bug(t, "recovery-5", `it took too (long|much memory)`) {
		return
	}
	loseUnderLoad(t, "all")
}

func loseUnderLoad(t *testing.T, losses string) {
	c := startCrowd(t, *crowdSize)
	stopLoad := c.load(*loadScale)
	defer stopLoad()
	for name := range strings.SplitSeq(losses, ",") {
		sleep(t.Context(), faultLasts)
		c.visitAll("a calm")
		switch name {
		case "nothing": // to find out what the crowd carries
		case "owners":
			c.goOnWithout(name, c.ownersOfAShard())
		case "third":
			c.goOnWithout(name, c.aThird())
		case "queriers":
			c.replace(name, c.withRole(launch.Query), *longOutage)
		case "all":
			c.replace(name, c.members, 0)
		case "bucket":
			c.takeStoreDown()
			c.visitAll(name)
		default:
			require.Fail(t, "no such loss", name)
		}
	}
	sleep(t.Context(), faultLasts)
	c.visitAll("a calm")
	stopLoad()
	c.audit()
}

// load runs the benchmark against the crowd until stop is called, which judges its answers.
func (c *crowd) load(scale float64) (stop func()) {
	config := bench.Config{
		Fleet: fleet.Config{Scale: scale, Seed: 1, Start: time.Now().Add(time.Second), HotService: true}, Duration: 2 * time.Hour, Parts: 1,
		Tenant: "fleet", Ingesters: c.cluster.URLs(launch.Ingest), Queriers: c.cluster.URLs(launch.Query), Zones: crowdZones,
		Store: c.cluster.Store.URL, Cluster: c.cluster, Progress: c.t.Output(),
	}
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if report, err := bench.Run(ctx, config); assert.NoError(c.t, err) {
			c.t.Log(report.Table())
			assert.Zero(c.t, report.Violations)
			assert.Zero(c.t, report.Errors)
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

func (c *crowd) withRole(role launch.Role) []member {
	return slices.DeleteFunc(slices.Clone(c.members), func(m member) bool { return m.Role != role })
}

// ownersOfAShard returns those of the first shard of logs.
func (c *crowd) ownersOfAShard() (owners []member) {
	reply, err := http.Get(c.members[0].URL + "/api/v1/cluster")
	require.NoError(c.t, err)
	defer func() { _ = reply.Body.Close() }()
	var state struct{ Shards []inspect.ShardState }
	require.NoError(c.t, json.NewDecoder(reply.Body).Decode(&state))
	shard := state.Shards[slices.IndexFunc(state.Shards, func(s inspect.ShardState) bool { return s.Signal == "logs" })]
	for _, m := range c.members {
		if slices.Contains(shard.Owners, m.link) {
			owners = append(owners, m)
		}
	}
	require.GreaterOrEqual(c.t, len(owners), 2)
	return owners
}

// goOnWithout has the rest serve without some nodes, and then all with their successors.
func (c *crowd) goOnWithout(name string, lost []member) {
	c.lose(lost)
	c.visitAll("the loss of " + name)
	c.bringBack(name, lost)
}

func (c *crowd) replace(name string, lost []member, after time.Duration) {
	c.lose(lost)
	sleep(c.t.Context(), after)
	c.bringBack(name, lost)
}

func (c *crowd) bringBack(name string, lost []member) {
	c.setLinks(lost, Mended)
	for _, m := range lost {
		require.NoError(c.t, m.Start())
	}
	c.members = slices.Concat(lost, c.members)
	c.visitAll("the return of " + name)
}
