// Package launch runs a Pail cluster on loopback: the S3 stand-in and every
// node as real processes, which can be killed, paused, restarted and measured.
// Each starts in an empty directory and, on Linux, dies with the launcher.
package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pail/internal/base/round"
)

// Role is what a process does. A node's role is the value of its --roles.
type Role string

// The roles.
const (
	Ingest Role = "ingest"
	Query  Role = "query"
	Both   Role = "ingest,query"
	store  Role = "store"
	peer   Role = "peer"
)

// Config describes a cluster.
type Config struct {
	// Pail and Lab are the binaries. By default they lie beside the running one.
	Pail, Lab           string
	Ingesters, Queriers int
	// Combined is the number of nodes with both roles.
	Combined int
	// IngestersAfter is how long after the other nodes the ingesters start.
	IngestersAfter time.Duration
	// Zones, if not zero, is how many zones the nodes of each role are dealt to, in the order of their names.
	Zones int
	// Profile is the stand-in's, once the nodes are ready. They start on `none`.
	Profile string
	// Bucket, if set, is the nodes' --bucket in place of the stand-in, which then stays idle.
	Bucket string
	// Logs is a directory in which to keep each process's output. By default it goes with the cluster.
	Logs string
	// Memory, if not zero, is each node's --memory in bytes.
	Memory int64
	// RoleMemory is that for the nodes of some roles, unless Memory is given.
	RoleMemory map[Role]int64
	// QueryCores confines the first so many query nodes.
	QueryCores [][]int
	// NodeArgs and NodeEnv are added to each node's; StoreArgs to the stand-in's.
	NodeArgs, NodeEnv, StoreArgs []string
	// FirstEnv is added to each node's environment until Renew.
	FirstEnv []string
	// Localhost has every process listen on 127.0.0.1, as a certificate may demand. Another program can then take a dead node's port.
	Localhost bool
}

func (c Config) roles() []Role {
	return slices.Concat(slices.Repeat([]Role{Ingest}, c.Ingesters), slices.Repeat([]Role{Query}, c.Queriers), slices.Repeat([]Role{Both}, c.Combined))
}

// Cluster is a stand-in and its nodes.
type Cluster struct {
	Store        Store
	StoreProcess *Process

	config Config
	dir    string
	mu     sync.Mutex
	nodes  []*Process

	sockets sockets
}

// Start starts a cluster and waits until every node is ready.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, fmt.Errorf("find the binaries: %w", err)
	}
	dir, err := os.MkdirTemp("", "pail-lab-")
	if err != nil {
		return nil, err
	}
	config.Pail = cmp.Or(config.Pail, filepath.Join(filepath.Dir(self), "pail"))
	config.Lab = cmp.Or(config.Lab, filepath.Join(filepath.Dir(self), "pail-lab"))
	config.Logs = cmp.Or(config.Logs, filepath.Join(dir, "logs"))
	c := &Cluster{config: config, dir: dir}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if err := os.MkdirAll(c.config.Logs, 0o755); err != nil {
		return err
	}
	args := append([]string{"s3", "--profile", "none"}, c.config.StoreArgs...)
	if c.StoreProcess, err = c.newProcess("store", store, c.config.Lab, args, nil); err != nil {
		return err
	}
	c.Store = Store{URL: c.StoreProcess.URL}
	if err := c.StoreProcess.Restart(ctx); err != nil {
		return err
	}
	group, starting := errgroup.WithContext(ctx)
	for _, role := range c.config.roles() {
		group.Go(func() error {
			if role == Ingest {
				round.Sleep(starting, c.config.IngestersAfter)
			}
			_, err := c.Add(starting, role)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return c.Store.SetProfile(ctx, cmp.Or(c.config.Profile, "none"))
}

// BucketURL returns the --bucket of the cluster's nodes.
func (c *Cluster) BucketURL() string { return cmp.Or(c.config.Bucket, BucketAt(c.Store.URL)) }

// BucketAt returns the --bucket for a stand-in, or for a proxy in front of one, at a base URL.
func BucketAt(url string) string { return "s3://pail?endpoint=" + url }

// nodeEnv gives a process its name as its access key. By that the stand-in tells the nodes' links
// apart, and knows the query nodes, whose links are not limited.
func (c *Cluster) nodeEnv(name string) []string {
	return append([]string{
		"AWS_ACCESS_KEY_ID=" + name, "AWS_SECRET_ACCESS_KEY=lab", "AWS_SESSION_TOKEN=", "AWS_PROFILE=",
		"AWS_REGION=us-east-1", "AWS_EC2_METADATA_DISABLED=true",
	}, c.config.NodeEnv...)
}

// RunPail runs pail to its end in a node's environment. An error includes the output.
func (c *Cluster) RunPail(ctx context.Context, args ...string) error {
	cmd := exec.CommandContext(ctx, c.config.Pail, args...)
	cmd.Env = append(os.Environ(), c.nodeEnv("lab")...)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("pail %s: %w\n%s", args[0], err, out)
	}
	return nil
}

// Add starts one more node, with args after all others, and waits until it is ready.
func (c *Cluster) Add(ctx context.Context, role Role, args ...string) (*Process, error) {
	p, err := c.Define(role, args...)
	if err != nil {
		return nil, err
	}
	return p, p.Restart(ctx)
}

// Define is Add without the start.
func (c *Cluster) Define(role Role, args ...string) (*Process, error) {
	base := []string{"serve", "--bucket", c.BucketURL(), "--roles", string(role)}
	if memory := cmp.Or(c.config.Memory, c.config.RoleMemory[role]); memory != 0 {
		base = append(base, "--memory", fmt.Sprint(memory))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	prefix := map[Role]string{Ingest: "ingest", Query: "query", Both: "node"}[role]
	index := len(withRoles(c.nodes, []Role{role}))
	name := fmt.Sprint(prefix, "-", index)
	zone := c.Zone(index)
	if zone != "" {
		base = append(base, "--zone", zone)
	}
	p, err := c.newProcess(name, role, c.config.Pail, slices.Concat(base, c.config.NodeArgs, args), c.nodeEnv(name))
	if err == nil {
		p.Zone = zone
		p.firstEnv = c.config.FirstEnv
		if role == Query && index < len(c.config.QueryCores) {
			p.cores = c.config.QueryCores[index]
		}
		c.nodes = append(c.nodes, p)
	}
	return p, err
}

// Renew ends all nodes, and then starts them again without FirstEnv.
func (c *Cluster) Renew(ctx context.Context) error {
	c.mu.Lock()
	c.config.FirstEnv = nil
	c.mu.Unlock()
	return Renew(ctx, c.Nodes())
}

// Renew does that to some nodes.
func Renew(ctx context.Context, nodes []*Process) error {
	const leaveTimeout = 10 * time.Second
	leaving, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	var ending sync.WaitGroup
	for _, p := range nodes {
		ending.Go(func() {
			_ = p.Terminate(leaving) // a node that takes longer is killed
			p.Kill()
			p.mu.Lock()
			defer p.mu.Unlock()
			p.firstEnv = nil
		})
	}
	ending.Wait()
	group, starting := errgroup.WithContext(ctx)
	for _, p := range nodes {
		group.Go(func() error { return p.Restart(starting) })
	}
	return group.Wait()
}

// Nodes returns the nodes, running or not, that have exactly one of the roles, or all nodes if none is given.
func (c *Cluster) Nodes(roles ...Role) []*Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return withRoles(c.nodes, roles)
}

func withRoles(nodes []*Process, roles []Role) []*Process {
	return slices.DeleteFunc(slices.Clone(nodes), func(p *Process) bool { return len(roles) > 0 && !slices.Contains(roles, p.Role) })
}

// URLs returns the base URLs of Nodes(roles...).
func (c *Cluster) URLs(roles ...Role) (urls []string) {
	for _, p := range c.Nodes(roles...) {
		urls = append(urls, p.URL)
	}
	return urls
}

// Processes returns the nodes and the stand-in.
func (c *Cluster) Processes() []*Process {
	if c.StoreProcess == nil {
		return nil
	}
	return append(c.Nodes(), c.StoreProcess)
}

// Crashes describes each time that a process ended without having been told to, and the first panic that each survived.
func (c *Cluster) Crashes() (crashes []error) {
	for _, p := range c.Processes() {
		p.mu.Lock()
		crashes = append(crashes, p.crashes...)
		p.mu.Unlock()
		if err := p.firstPanic(); err != nil {
			crashes = append(crashes, err)
		}
	}
	return crashes
}

// Close kills every process and removes their directories.
func (c *Cluster) Close() error {
	var err error
	for _, p := range c.Processes() {
		p.Kill()
		err = errors.Join(err, p.reservation.Close())
	}
	return errors.Join(err, os.RemoveAll(c.dir))
}
