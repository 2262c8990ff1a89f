package rules

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/rules/alertmanager"
	"pail/internal/signal"
)

// The request at 60 s shows that Alertmanager has gone, and the node dies before a state says so.
func TestASuccessorAnnouncesAnEndedAlertThatAlertmanagerMayHaveForgotten(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.write(plus(t0, 10), 9, "heat")
		r.write(plus(t0, 60), 0, "heat")
		kill := r.start()
		until(t0, 12)
		r.noAlertmanager.Store(true)
		r.take()
		time.AfterFunc(time.Until(plus(t0, 200)), func() { r.noAlertmanager.Store(false) })
		until(t0, 65)
		kill()
		r.start()
		until(t0, 900)
		assert.GreaterOrEqual(r.t, longestFiring(r.take()), 50*time.Second-time.Millisecond)
	})
}

// restarting is an Alertmanager that is down, or hangs, from one time to another, and says when it started.
type restarting struct {
	*rig
	down, up time.Time
	hangs    bool
}

func (m restarting) RoundTrip(request *http.Request) (*http.Response, error) {
	started := m.up
	if time.Now().Before(m.down) {
		started = m.down.Add(-24 * time.Hour)
	} else if time.Now().Before(m.up) {
		if m.hangs {
			<-request.Context().Done()
		}
		return nil, errDown
	}
	if request.Method != http.MethodGet {
		return m.rig.RoundTrip(request)
	}
	body := fmt.Sprintf(`{"uptime": %q, "config": {"original": "route: {receiver: pager}"}}`, started.Format(time.RFC3339Nano))
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, nil
}

// takeover is when, in seconds, Alertmanager goes and comes back, and the node dies and is replaced.
type takeover struct{ down, up, killed, replaced int }

// sentAfter returns what a successor sends of an alert that fires from 10 s to 60 s.
func (c takeover) sentAfter(r *rig, hangs bool) []sent {
	t0 := r.load(hot)
	r.write(plus(t0, 10), 9, "heat")
	r.write(plus(t0, 60), 0, "heat")
	start := func() (kill func()) {
		node := r.newRuler()
		node.Alertmanagers[0].Through(restarting{r, plus(t0, c.down), plus(t0, c.up), hangs})
		return r.run(node)
	}
	kill := start()
	until(t0, c.killed)
	kill()
	r.take()
	until(t0, c.replaced)
	start()
	until(t0, c.replaced+600)
	return r.take()
}

func TestASuccessorFindsOutThatAlertmanagerHasRestarted(t *testing.T) {
	for _, c := range []takeover{{12, 200, 65, 65}, {12, 66, 65, 67}, {12, 40, 45, 50}, {12, 200, 65, 900}, {12, 1000, 65, 900}} {
		for _, hangs := range []bool{false, true} {
			t.Run(fmt.Sprint(c, hangs), func(t *testing.T) {
				withRig(t, func(r *rig) {
					got := c.sentAfter(r, hangs)
					assert.GreaterOrEqual(r.t, longestFiring(got), 50*time.Second-time.Millisecond)
					assert.False(r.t, got[len(got)-1].firing())
				})
			})
		}
	}
}

// Alertmanager has not restarted, or a state says that it had accepted the end by then.
func TestASuccessorDoesNotAnnounceAnAlertWhoseEndWasAccepted(t *testing.T) {
	for _, c := range []takeover{{5000, 6000, 65, 65}, {62, 200, 75, 75}, {62, 64, 75, 75}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			withRig(t, func(r *rig) {
				assert.False(r.t, slices.ContainsFunc(c.sentAfter(r, false), sent.firing))
			})
		})
	}
}

// Alertmanager does not say when it started, and is back when the successor first calls.
func TestAStateSaysAtOnceThatARequestHasFailed(t *testing.T) {
	withRig(t, func(r *rig) {
		r.noUptime.Store(true)
		r.allowBlind(reasonHidden)
		t0 := r.load(hot)
		r.write(plus(t0, 10), 9, "heat")
		r.write(plus(t0, 60), 0, "heat")
		kill := r.start()
		until(t0, 12)
		r.noAlertmanager.Store(true)
		r.take()
		until(t0, 61)
		kill()
		r.noAlertmanager.Store(false)
		r.start()
		until(t0, 900)
		assert.GreaterOrEqual(r.t, longestFiring(r.take()), 50*time.Second-time.Millisecond)
	})
}

// The first dies at once, which is seen when the end is sent at 70 s. The second has had the alert for only a few seconds.
func TestASuccessorKnowsThatAnEndedAlertRestsOnALateAlertmanager(t *testing.T) {
	for _, c := range []struct {
		killed int
		hangs  bool
	}{{71, false}, {75, false}, {85, false}, {71, true}, {85, true}, {95, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := r.load(hot)
				r.write(plus(t0, 10), 9, "heat")
				r.write(plus(t0, 70), 0, "heat")
				start := func() (kill func()) {
					node := r.newRuler()
					node.Alertmanagers[0].Through(upBetween{r, t0, plus(t0, 12)})
					if c.hangs {
						node.Alertmanagers[0].Through(hanging{r, plus(t0, 12)})
					}
					second, err := alertmanager.New("http://second")
					require.NoError(r.t, err)
					second.Through(upBetween{r, plus(t0, 60), plus(t0, 9000)})
					node.Alertmanagers = append(node.Alertmanagers, second)
					return r.run(node)
				}
				kill := start()
				until(t0, c.killed)
				kill()
				start()
				until(t0, 900)
				got := slices.DeleteFunc(r.take(), func(s sent) bool { return s.from != "second" })
				assert.GreaterOrEqual(r.t, longestFiring(got), time.Minute-time.Millisecond)
				assert.False(r.t, got[len(got)-1].firing())
			})
		})
	}
}

func TestAnAlertmanagerThatStaysDownCostsOneStateMore(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.write(plus(t0, 10), 9, "heat")
		r.write(plus(t0, 60), 0, "heat")
		var commits atomic.Int64
		node := r.newRuler()
		node.store = store{committing{r, func(ctx context.Context, writes []signal.Write) error {
			commits.Add(1)
			return r.Commit(ctx, writes...)
		}}}
		r.run(node)
		until(t0, 15)
		r.noAlertmanager.Store(true)
		commits.Store(0)
		until(t0, 615)
		assert.EqualValues(r.t, 61, commits.Load())
	})
}

// twoTakeovers has three nodes in turn send an alert from 10 s to 60 s to two Alertmanagers. The second node finds that both
// may have forgotten it, the one called "quick" a moment before the other, and dies while it holds the alert there again.
type twoTakeovers struct {
	// The other Alertmanager takes lag over each request with this method.
	method         string
	lag, readTakes time.Duration
	// The first node dies after this many seconds, before the alert ends or while its end is under way.
	killed int
}

// slowToCatchUp is a Backend whose strong reads take time.
type slowToCatchUp struct {
	Backend
	takes time.Duration
}

func (b slowToCatchUp) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if q.Consistency == signal.Strong {
		time.Sleep(b.takes)
	}
	return b.Backend.Read(ctx, q, run)
}

func eachTwoTakeovers(t *testing.T, test func(*rig, twoTakeovers)) {
	for _, method := range []string{http.MethodGet, http.MethodPost} {
		for _, lag := range []time.Duration{50, 300, 900} {
			for _, c := range []twoTakeovers{{killed: 55}, {killed: 64}, {killed: 55, readTakes: time.Second}, {killed: 64, readTakes: time.Second}} {
				c.method, c.lag = method, lag*time.Millisecond
				t.Run(fmt.Sprint(c.method, c.lag, c.readTakes, c.killed), func(t *testing.T) { withRig(t, func(r *rig) { test(r, c) }) })
			}
		}
	}
}

func (c twoTakeovers) play(r *rig, way func(t0 time.Time) http.RoundTripper) (t0 time.Time) {
	t0 = r.load(hot)
	r.heatFor(t0, 50)
	start := func() (kill func()) {
		node := r.newRuler()
		node.store = store{slowToCatchUp{r, c.readTakes}}
		node.Alertmanagers = nil
		for _, host := range []string{"quick", "slow"} {
			m, err := alertmanager.New("http://" + host)
			require.NoError(r.t, err)
			node.Alertmanagers = append(node.Alertmanagers, m.Through(proxy{r, func(request *http.Request) (*http.Response, error) {
				if since := time.Since(t0); since > 56*time.Second && since < 70*time.Second {
					<-request.Context().Done()
					return nil, errDown
				} else if host == "slow" && request.Method == c.method {
					time.Sleep(c.lag)
				}
				return way(t0).RoundTrip(request)
			}}))
		}
		return r.run(node)
	}
	kill := start()
	until(t0, c.killed)
	kill()
	until(t0, 75)
	r.take()
	kill = start()
	until(t0, 85)
	kill()
	start()
	until(t0, 900)
	return t0
}

func TestAnEndThatOnlyALateAlertmanagerHasTakenLosesNoWriteOff(t *testing.T) {
	eachTwoTakeovers(t, func(r *rig, c twoTakeovers) {
		r.noUptime.Store(true)
		r.allowBlind(reasonHidden)
		t0 := c.play(r, func(time.Time) http.RoundTripper { return r })
		assert.True(r.t, r.wasBlindAt(plus(t0, 10)) && r.wasBlindAt(plus(t0, 59)))
	})
}

func TestAnEndThatOnlyALateAlertmanagerHasTakenCutsNoHoldShort(t *testing.T) {
	eachTwoTakeovers(t, func(r *rig, c twoTakeovers) {
		c.play(r, func(t0 time.Time) http.RoundTripper { return restarting{rig: r, down: plus(t0, 56), up: plus(t0, 70)} })
		got := slices.DeleteFunc(slices.Concat(r.take(), r.ends), func(s sent) bool { return s.from != "quick" })
		slices.SortStableFunc(got, func(a, b sent) int { return a.at.Compare(b.at) })
		assert.GreaterOrEqual(r.t, longestFiring(got), 50*time.Second-time.Millisecond)
	})
}
