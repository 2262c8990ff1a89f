//go:build large

package rules

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/rules/alertmanager"
	"pail/internal/rules/storable"
	"pail/internal/sched"
)

func TestATenantsLimitCountsItsFilesExpanded(t *testing.T) {
	withRig(t, func(r *rig) {
		text := []byte(withGroupLabel(100_000, 150))
		library := r.library
		for i := range 4 {
			require.NoError(r.t, library.Change(r.t.Context(), tenant, map[string][]byte{fmt.Sprint(i): text}))
		}
		assert.ErrorContains(r.t, library.Change(r.t.Context(), tenant, map[string][]byte{"more": text}), "64 MiB")
	})
}

// Alertmanager is down, and a label holds the value, so every evaluation ends each alert and starts another.
func TestEndedAlertsAreChargedToTheNodesMemory(t *testing.T) {
	withRig(t, func(r *rig) {
		const groups, memory = 12, 128 << 20 // of which alerts get an eighth
		group := `{name: g#, interval: 10s, rules: [{alert: A#, expr: vector(time()), labels: {at: "{{ $value }}"}, annotations: {says: ` + strings.Repeat("x", 500_000) + `}}]},`
		t0 := loadFile(r, "groups: ["+numbered(groups, group)+"]")
		cfg := r.newRuler().Config
		cfg.Memory = memory
		r.noAlertmanager.Store(true)
		r.run(NewRuler(cfg))
		until(t0, 85)
		shelf, err := r.library.Shelf(r.t.Context(), tenant)
		require.NoError(r.t, err)
		r.reveal()
		held := 0
		for _, g := range shelf.Groups() {
			s, err := store{r}.latest(r.t.Context(), g, &state{})
			require.NoError(r.t, err)
			held += alertBytes(s.episodes())
		}
		assert.LessOrEqual(r.t, held, memory/8, fmt.Sprint("bytes of alerts in the states of ", groups, " groups"))
	})
}

// Each tenant takes all the room for alerts that it is given. The next has one alert.
func TestOtherTenantsLeaveRoomForOneAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		const tenants = 17
		config := r.newRuler().Config
		config.Memory, config.Alertmanagers = 128<<20, nil // the least budget, which nodes of up to 1 GiB have
		node := NewRuler(config)
		r.run(node)
		for i := range tenants {
			free, _ := node.alerts.Usage()
			share, text := free/2, "groups:\n" // a refusal tells a tenant this figure
			for ; share > 220; share -= min(share, 500_000) {
				text += fmt.Sprintf("- {name: g%d, interval: 10s, rules: [{alert: A, expr: vector(1), annotations: {a: %s}}]}\n", share, strings.Repeat("x", int(min(share, 500_000)-220)))
			}
			require.NoError(r.t, r.library.Change(r.t.Context(), fmt.Sprint("t", i), map[string][]byte{"f": []byte(text)}))
			time.Sleep(20 * time.Second)
		}
		t0 := r.load(hot)
		r.write(t0, 9, "heat")
		until(t0, 25)
		assert.Len(r.t, r.results()[0].Alerts, 1, r.results()[0].Error)
	})
}

func TestAnyLabelsCanBeMadeStorable(t *testing.T) {
	withRig(t, func(r *rig) {
		seen := map[uint64]bool{}
		for _, count := range []int{1, 3, 126, 127, 500} {
			for _, text := range []string{"x", `"`, "\xff", "€"} {
				for _, sizes := range [][2]int{{1, 1}, {1, 250}, {1, 11_000}, {1, 40_000}, {1, 40_001}, {300, 1}, {40_000, 1}} {
					b := labels.NewBuilder(labels.FromStrings("alertname", "A", "severity", "page"))
					for i := range count {
						b.Set(fmt.Sprint(i, strings.Repeat("n", sizes[0])), strings.Repeat(text, sizes[1]))
					}
					set := storable.Labels(b.Labels(), map[string]string{"severity": "page"}, len(addedToAlerts))
					p := &pass{store: store{r}, group: &Group{Tenant: tenant}, contents: contents{state: &state{}}}
					require.NoError(r.t, p.showAlerts(nil, []Alert{{Labels: set}}, 1), "%d %q %v", count, text, sizes)
					require.Equal(r.t, "A page", set.Get("alertname")+" "+set.Get("severity"))
					require.False(r.t, seen[set.Hash()])
					seen[set.Hash()] = true
				}
			}
		}
	})
}

func TestPassesPayForWhatTheyHoldAndWaitForRoom(t *testing.T) {
	const (
		memory = 96 << 20
		groups = 14
		series = 130
		padded = 30_000
	)
	// The last of a rule's alerts waits for a query. Reading ahead, which topk prevents, would be one query more.
	waits := fmt.Sprintf(`{{ if eq $value %d.0 }}{{ query "vector(1)" | first | value }}{{ end }}`, series-1)
	for name, c := range map[string]struct {
		pad        int
		annotation string
	}{
		"answers": {pad: padded, annotation: waits},
		"alerts":  {pad: 1, annotation: fmt.Sprintf(`{{ printf "%%%ds" "" }}`, padded) + waits},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				for i := range series {
					r.write(time.Now(), float64(i), "m", "i", fmt.Sprint(i), "pad", strings.Repeat("a", c.pad))
				}
				text := "groups:\n"
				for i := range groups {
					text += fmt.Sprintf("- {name: g%d, interval: 1m, rules: [{alert: A%[1]d, expr: 'sort(topk(1000, m)) and on() vector(time()) < %d', labels: {pad: b}, annotations: {a: %q}}]}\n",
						i, time.Now().Add(time.Minute).Unix()+1, c.annotation)
				}
				loadFile(r, text)
				quiet := "groups: [{name: q, interval: 10s, rules: [{alert: Quiet, expr: vector(1)}]}]"

				s := sched.New(sched.Config{Cores: 2, Memory: memory})
				backend := &stalling{Backend: r, open: make(chan struct{})}
				node := r.newRuler()
				node.store = store{backend}
				r.nodes.Go(func() { node.Run(s.Context(r.t.Context())) })
				time.Sleep(65 * time.Second)
				assert.Positive(r.t, backend.stalled.Load())
				assert.LessOrEqual(r.t, backend.stalled.Load()*series*padded, int64(memory*3/8), "what the passes hold, against half of the budget")

				require.NoError(r.t, r.library.Change(r.t.Context(), "quiet", map[string][]byte{"f": []byte(quiet)}))
				time.Sleep(30 * time.Second)
				assert.NotEmpty(r.t, r.take(), "the other tenant's alert")

				close(backend.open)
				time.Sleep(10 * time.Second)
				assert.GreaterOrEqual(r.t, backend.stalled.Load(), int64(groups), "every group has made the evaluation that it waited with")
			})
		})
	}
}

// pipeListener is a listener whose connections work on a test's own clock.
type pipeListener struct {
	conns  chan net.Conn
	closed chan struct{}
}

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l pipeListener) Close() error { close(l.closed); return nil }

func (l pipeListener) Addr() net.Addr { return new(net.TCPAddr) }

func (l pipeListener) dial(context.Context, string, string) (net.Conn, error) {
	ours, theirs := net.Pipe()
	select {
	case l.conns <- theirs:
		return ours, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Alertmanager takes 100 ms for a request, and any number at once. One tenant has many groups, each with an alert that fires.
func TestOneTenantsGroupsDoNotHoldUpAnothersAlert(t *testing.T) {
	for _, groups := range []int{500, 4000} {
		t.Run(fmt.Sprint(groups), func(t *testing.T) {
			withRig(t, func(r *rig) {
				var mu sync.Mutex
				first, theirs := time.Time{}, map[string]bool{}
				pipes := pipeListener{make(chan net.Conn), make(chan struct{})}
				server := http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
					var list []alertmanager.Notification
					body, _ := io.ReadAll(request.Body)
					time.Sleep(100 * time.Millisecond) // it keeps the alerts even if the sender has given up
					mu.Lock()
					defer mu.Unlock()
					if json.Unmarshal(body, &list) == nil && request.Header.Get("X-Scope-OrgID") != tenant {
						theirs[list[0].Labels.Get("alertname")] = true
					} else if len(list) > 0 && first.IsZero() {
						first = time.Now()
					}
				})}
				go func() { _ = server.Serve(pipes) }()
				defer func() { _ = server.Close() }()
				node := r.newRuler()
				m, err := alertmanager.New("http://alerts")
				require.NoError(r.t, err)
				transport := alertmanager.NewTransport()
				transport.DialContext, node.Alertmanagers[0] = pipes.dial, m.Through(transport)
				t0 := loadFile(r, `groups: [{name: g, interval: 1m, rules: [{alert: Hot, expr: 'last_over_time(heat[1h]) > 5'}]}]`)
				many := "groups:\n" + numbered(groups, "- {name: g#, interval: 1m, rules: [{alert: A#, expr: vector(1)}]}\n")
				require.NoError(r.t, r.library.Change(r.t.Context(), "blue", map[string][]byte{"f": []byte(many)}))
				r.write(plus(t0, 60), 9, "heat")
				until(t0, 59) // so the node finds all groups due at once, as it does after a takeover
				kill := r.run(node)
				until(t0, 180)
				kill()
				mu.Lock()
				defer mu.Unlock()
				require.False(r.t, first.IsZero(), "the alert was not sent in two minutes. %d of the other tenant's were", len(theirs))
				assert.Less(r.t, first.Sub(plus(t0, 60)), 5*time.Second, "from the evaluation until Alertmanager had the alert")
			})
		})
	}
}
