package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"

	"pail/lab/launch"
)

// The cores at scale 1. The ingesters are confined only while the load is raised, or they do the query nodes' work.
const (
	queryCoresAtFullScale  = 120
	ingestCoresAtFullScale = 60
)

// corePlan says where each process runs.
type corePlan struct {
	queriers       [][]int
	queryCores     int
	ingesters, lab []int
	caveats        []string
}

// planCores gives the last cores to the query nodes, each its own if there are enough. The ingesters share theirs.
func planCores(cores []int, scale float64, queriers int, confineIngesters bool) (corePlan, error) {
	var plan corePlan
	// take sets some of the cores aside. The last ones left are shared with whoever comes next.
	take := func(who string, exact float64) ([]int, error) {
		n := max(1, int(math.Round(exact)))
		if n > len(cores) {
			return nil, fmt.Errorf("at this scale %s need %d cores, and only %d are free", who, n, len(cores))
		}
		if math.Abs(float64(n)-exact) > 0.01 {
			plan.caveats = append(plan.caveats, fmt.Sprintf("%s have %d cores in place of %.2g", who, n, exact))
		}
		if n == len(cores) {
			plan.caveats = append(plan.caveats, who+" share their cores with other processes")
			return cores, nil
		}
		taken := cores[len(cores)-n:]
		cores = cores[:len(cores)-n]
		return taken, nil
	}
	query, err := take("the query nodes", queryCoresAtFullScale*scale)
	if err != nil {
		return plan, err
	}
	plan.queryCores = len(query)
	for i := range queriers {
		first := i * len(query) / queriers
		end := max(first+1, (i+1)*len(query)/queriers)
		plan.queriers = append(plan.queriers, query[first:end])
	}
	plan.ingesters = cores
	if confineIngesters {
		plan.ingesters, err = take("the ingesters", ingestCoresAtFullScale*scale)
	}
	plan.lab = cores
	return plan, err
}

// QueryCores returns the cores that a scenario gives each query node. One that starts on them need not be restarted.
func QueryCores(cores []int, scale float64, queriers int) ([][]int, error) {
	plan, err := planCores(cores, scale, queriers, false)
	return plan.queriers, err
}

// confine puts every launched process on its cores. A node sizes itself by its cores when it starts, so one that moves is restarted.
func (s *Scenario) confine(ctx context.Context, c Config) error {
	if c.Cluster == nil || len(s.Cores) == 0 {
		s.Caveats = append(s.Caveats, "the benchmark did not confine the nodes")
		return nil
	}
	queriers := c.Cluster.Nodes(launch.Query, launch.Both)
	plan, err := planCores(s.Cores, c.Fleet.Scale, len(queriers), s.Event == Overload || s.Event == Capacity || s.Event == Outage)
	if err != nil {
		return err
	}
	s.QueryCores = plan.queryCores
	s.Caveats = append(s.Caveats, plan.caveats...)
	c.say("cores: query nodes %v, ingesters %v, stand-in and generator %v", plan.queriers, plan.ingesters, plan.lab)
	var moved []*launch.Process
	for i, p := range queriers {
		if p.Confine(plan.queriers[i]) {
			moved = append(moved, p)
		}
	}
	for _, p := range c.Cluster.Nodes(launch.Ingest) {
		if p.Confine(plan.ingesters) {
			moved = append(moved, p)
		}
	}
	err = errors.Join(launch.Pin(os.Getpid(), plan.lab), launch.Pin(c.Cluster.StoreProcess.PID(), plan.lab))
	if err != nil || c.Age.Least > 0 && !c.History.Begun() {
		return err // the rush has every core, and ends by restarting the nodes
	}
	return launch.Renew(ctx, moved)
}
