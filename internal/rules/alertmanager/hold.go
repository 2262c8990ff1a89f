package alertmanager

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"
)

const (
	// Alertmanager looks at a group of alerts once in its group_interval, which is 5 minutes by default. So a
	// late alert is held as firing for up to HoldMargin longer than that, and up to MaxHold if that cannot be read.
	HoldMargin  = time.Minute
	DefaultHold = 5*time.Minute + HoldMargin
	MaxHold     = 24 * time.Hour
	// Its configuration is read at most once in askEvery, and only while DefaultHold may be too short for some alert.
	askEvery       = time.Minute
	maxStatusBytes = 4 << 20
	// A parsed configuration takes 25 times its size, so tenants take turns. One that has waited AskWait goes without.
	AskWait = time.Second
)

// knownHold is what an Alertmanager last said of its routes.
type knownHold struct {
	mu      sync.Mutex
	hold    time.Duration // 0 if it has never said
	askedAt time.Time
}

// LongestHold returns how long the Alertmanager must have an alert, to be sure that it has looked at it.
func (m *Client) LongestHold(ctx context.Context, tenant string) time.Duration {
	found, _ := m.holds.LoadOrStore(tenant, new(knownHold))
	known := found.(*knownHold)
	if _, due := known.get(); due {
		m.ask(ctx, tenant, known)
	}
	hold, _ := known.get()
	return hold
}

func (k *knownHold) get() (hold time.Duration, due bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return cmp.Or(k.hold, MaxHold), time.Since(k.askedAt) >= askEvery
}

func (m *Client) ask(ctx context.Context, tenant string, known *knownHold) {
	waiting, cancel := context.WithTimeout(ctx, AskWait)
	defer cancel()
	release, err := m.asking.Take(waiting)
	if err != nil {
		return
	}
	defer release()
	if _, due := known.get(); !due {
		return
	}
	hold, _ := m.readHold(ctx, tenant) // a proxy may let nothing but alerts through
	known.mu.Lock()
	defer known.mu.Unlock()
	known.hold = cmp.Or(hold, known.hold)
	known.askedAt = time.Now()
}

// route is the part of one of Alertmanager's routes that says when it looks at its groups.
type route struct {
	GroupWait     model.Duration `yaml:"group_wait"`
	GroupInterval model.Duration `yaml:"group_interval"`
	Routes        []route        `yaml:"routes"`
}

func (r route) longestWait() time.Duration {
	longest := time.Duration(max(r.GroupWait, r.GroupInterval))
	for _, child := range r.Routes {
		longest = max(longest, child.longestWait())
	}
	return longest
}

func (m *Client) readHold(ctx context.Context, tenant string) (time.Duration, error) {
	status, err := m.readStatus(ctx, tenant)
	if err != nil {
		return 0, err
	}
	var config struct{ Route *route }
	if err := yaml.Unmarshal([]byte(status.Config.Original), &config); err != nil {
		return 0, err
	}
	if config.Route == nil {
		return 0, errors.New("its configuration has no route")
	}
	wait := min(config.Route.longestWait(), MaxHold)
	return max(wait+HoldMargin, DefaultHold), nil
}

type alertmanagerStatus struct {
	Config struct{ Original string }
	Uptime string // when it started
}

func (m *Client) readStatus(ctx context.Context, tenant string) (status alertmanagerStatus, err error) {
	response, err := m.call(ctx, tenant, http.MethodGet, url.URL{Path: "status"}, nil)
	if err != nil {
		return status, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return status, fmt.Errorf("%s answered %s", m.name, response.Status)
	}
	err = json.NewDecoder(io.LimitReader(response.Body, maxStatusBytes)).Decode(&status)
	return status, err
}
