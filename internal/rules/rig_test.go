package rules

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/logs"
	"pail/internal/metrics"
	"pail/internal/metrics/chunk"
	"pail/internal/metrics/query"
	"pail/internal/rules/alertmanager"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/traces"
)

const tenant = "red"

var errDown = errors.New("it is down")

// rig is a store, an Alertmanager and any number of nodes, on a test's own clock.
type rig struct {
	t       *testing.T
	stores  map[signal.Kind]*signaltest.Store
	bucket  *bucket.Memory
	client  *bucket.Client
	library *Library
	nodes   sync.WaitGroup

	noCommits, noReads, noLogs, noAlertmanager, badProxy atomic.Bool
	route                                                atomic.Pointer[string] // Alertmanager's, if it is not the default. A proxy hides one that is empty.
	noUptime                                             atomic.Bool            // its status does not say when it started
	strongReads                                          atomic.Int64

	mu       sync.Mutex
	sent     []sent
	lastWord map[uint64]alertmanager.Notification // by labels
	ends     []sent                               // all of them, repeats too
	firing   map[sender][]sent                    // likewise
	unseen   []signal.Write
	// builtIn has the notifications of the built-in alert, which are in none of those. It may fire only for the reasons in allowed.
	builtIn []sent
	allowed []reason
}

// sent is a notification, and when and from which node it came.
type sent struct {
	alertmanager.Notification
	at   time.Time
	from string
}

func (s sent) repeats(o alertmanager.Notification) bool { return reflect.DeepEqual(s.Notification, o) }

func (s sent) firing() bool { return s.EndsAt.After(s.at) }

// sender is a node, and an episode that it sends.
type sender struct {
	node string
	episode
}

func (s sent) sender() sender {
	return sender{s.from, episode{s.Labels.Hash(), s.StartsAt.UnixMilli()}}
}

func withRig(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{lastWord: map[uint64]alertmanager.Notification{}, firing: map[sender][]sent{}, t: t, bucket: bucket.NewMemory(), stores: map[signal.Kind]*signaltest.Store{
			signal.Metrics: signaltest.New(metrics.New(signaltest.Hasher), keys.Cuts{1 << 63}), signal.Logs: signaltest.New(logs.New(), nil),
			signal.Traces: signaltest.New(traces.New(signaltest.Hasher), keys.Cuts{1 << 63}),
		}}
		r.client = bucket.NewClient(r.bucket, bucket.ClientOptions{})
		r.library = r.newLibrary()
		t.Cleanup(func() { r.nodes.Wait(); r.client.Close(); time.Sleep(time.Minute) })
		test(r)
		for _, s := range r.builtInAlerts() {
			require.Contains(t, r.allowed, reason(s.Labels.Get("reason")), "the built-in alert has fired: %v", s.Annotations)
		}
	})
}

func (r *rig) newLibrary() *Library { return NewLibrary(r.t.Context(), r.client, rand.Uint64) }

func (*rig) Hasher() *keys.Hasher       { return signaltest.Hasher }
func (*rig) Cuts(signal.Kind) keys.Cuts { return nil }

func (r *rig) Commit(_ context.Context, writes ...signal.Write) error {
	if r.noCommits.Load() {
		return errDown
	}
	r.accept(writes...)
	return nil
}

// accept takes writes that no read will see until there has been a strong one.
func (r *rig) accept(writes ...signal.Write) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unseen = append(r.unseen, writes...)
}

func (r *rig) reveal() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, w := range r.unseen {
		_, err := r.stores[w.Kind].Commit(w)
		assert.NoError(r.t, err)
	}
	r.unseen = nil
}

func (r *rig) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if r.noReads.Load() || r.noLogs.Load() && q.Kind == signal.Logs && q.Tenant == tenant {
		return nil, errDown
	} else if q.Consistency == signal.Strong {
		r.strongReads.Add(1)
		round.Pause(ctx)
		r.reveal()
	}
	return nil, run(ctx, r.stores[q.Kind].Scanner(q.Tenant))
}

// RoundTrip is the Alertmanager.
func (r *rig) RoundTrip(request *http.Request) (*http.Response, error) {
	if r.noAlertmanager.Load() {
		return nil, errDown
	} else if r.badProxy.Load() {
		return &http.Response{StatusCode: http.StatusBadRequest, Body: http.NoBody}, nil
	}
	if request.Method == http.MethodGet {
		return r.alertmanagerStatus(), nil
	}
	var list []alertmanager.Notification
	assert.NoError(r.t, json.NewDecoder(request.Body).Decode(&list))
	r.mu.Lock()
	defer r.mu.Unlock()
	status := http.StatusOK
	for _, n := range list {
		if n.Labels.Has("in.valid") {
			status = http.StatusBadRequest
			continue
		}
		s := sent{n, time.Now(), request.URL.Host}
		if n.Labels.Get("alertname") == BlindAlert {
			r.builtIn = append(r.builtIn, s)
			continue
		}
		if s.firing() && !r.earlyRepeat(s) || !s.firing() && !r.promisedRepeat(s) {
			r.sent = append(r.sent, s)
		}
		if s.firing() {
			r.firing[s.sender()] = append(r.firing[s.sender()], s)
		}
		if r.lastWord[n.Labels.Hash()] = n; !s.firing() {
			r.ends = append(r.ends, s)
		}
	}
	return &http.Response{StatusCode: status, Body: http.NoBody}, nil
}

func (r *rig) alertmanagerStatus() *http.Response {
	route := *cmp.Or(r.route.Load(), new("{receiver: pager}"))
	if route == "" {
		return &http.Response{StatusCode: http.StatusForbidden, Body: http.NoBody}
	}
	started := "1999-01-01T00:00:00Z"
	if r.noUptime.Load() {
		started = ""
	}
	body := fmt.Sprintf(`{"uptime": %q, "config": {"original": %q}}`, started, "route: "+route)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}
}

// promisedRepeat reports whether an end says again the last word on its alert, as each node
// may once a minute, until the first evaluation that is 5 minutes after the end.
func (r *rig) promisedRepeat(s sent) bool {
	return s.repeats(r.lastWord[s.Labels.Hash()]) && s.at.Sub(s.EndsAt) <= 5*time.Minute+10*time.Second &&
		!slices.ContainsFunc(r.ends, func(o sent) bool {
			return o.from == s.from && s.at.Sub(o.at) < time.Minute && s.repeats(o.Notification)
		})
}

// earlyRepeat reports whether an alert that Alertmanager has is sent again, as its node may every 10 s in the first minute.
func (r *rig) earlyRepeat(s sent) bool {
	before, last := r.firing[s.sender()], r.lastWord[s.Labels.Hash()]
	if len(before) == 0 || !last.EndsAt.After(s.at) || !last.StartsAt.Equal(s.StartsAt) {
		return false
	}
	isYoung := s.at.Sub(before[0].at) < time.Minute
	return isYoung && s.at.Sub(before[len(before)-1].at) >= 10*time.Second && s.Annotations[alertmanager.DoubtAnnotation] == last.Annotations[alertmanager.DoubtAnnotation]
}

// endsFrom returns when a node sent ends, repeats too, in seconds after t.
func (r *rig) endsFrom(node *Ruler, t time.Time) (seconds []int) {
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.ends {
		if s.from == node.Node.String() {
			seconds = append(seconds, int(s.at.Sub(t)/time.Second))
		}
	}
	return seconds
}

// take returns the notifications since the last call, without the promised repeats of ends and of young alerts.
func (r *rig) take() (all []sent) {
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	all, r.sent = r.sent, nil
	return all
}

// allowBlind lets the built-in alert fire for some reasons.
func (r *rig) allowBlind(reasons ...reason) { r.allowed = append(r.allowed, reasons...) }

// blind returns the rule and the reason of each built-in alert that has fired, in the order of that text.
func (r *rig) blind() (all []string) {
	for _, s := range r.builtInAlerts() {
		all = append(all, strings.TrimSpace(s.Labels.Get("rule")+" "+s.Labels.Get("reason")))
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// wasBlindAt reports whether a built-in alert that has fired includes some row time.
func (r *rig) wasBlindAt(at time.Time) bool {
	return slices.ContainsFunc(r.builtInAlerts(), func(s sent) bool {
		from, err := time.Parse(time.RFC3339, s.Annotations["from"])
		require.NoError(r.t, err)
		to, err := time.Parse(time.RFC3339, s.Annotations["to"])
		require.NoError(r.t, err)
		return s.firing() && !at.Before(from) && !at.After(to)
	})
}

func (r *rig) builtInAlerts() []sent {
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.builtIn)
}

// alone is the view of a node that knows of no other.
type alone commit.NodeID

func (a alone) Changed() <-chan struct{}     { return nil }
func (a alone) Current() *catalog.Checkpoint { return new(catalog.Checkpoint) }
func (a alone) Roster() *catalog.Roster {
	return &catalog.Roster{Members: []catalog.Member{{Writer: commit.Writer{Node: commit.NodeID(a)}, Query: true}}}
}

func (r *rig) newRuler() *Ruler {
	id := commit.NodeID(rand.Uint64())
	m, err := alertmanager.New("http://" + id.String()) // so that it knows who is calling
	require.NoError(r.t, err)
	m.Through(r)
	return NewRuler(Config{Node: id, Members: alone(id), Library: r.newLibrary(), Backend: r, Memory: 1 << 30, Alertmanagers: []*alertmanager.Client{m}, Log: slog.New(slog.DiscardHandler)})
}

// start starts a node that evaluates every group.
func (r *rig) start() (kill func()) { return r.run(r.newRuler()) }

func (r *rig) run(ruler *Ruler) (kill func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	r.nodes.Go(func() { ruler.Run(ctx) })
	return func() { cancel(); synctest.Wait() }
}

// load stores one group, evaluated every 10 s, and returns its first evaluation time.
func (r *rig) load(rules ...string) time.Time {
	text := "groups:\n- name: g\n  interval: 10s\n  rules:\n"
	for _, rule := range rules {
		text += "  - {" + rule + "}\n"
	}
	require.NoError(r.t, r.library.Change(r.t.Context(), tenant, map[string][]byte{"f": []byte(text)}))
	shelf, err := r.library.Shelf(r.t.Context(), tenant)
	require.NoError(r.t, err)
	g := shelf.Groups()[0]
	return time.UnixMilli(g.after(g.created)).UTC()
}

func (r *rig) write(at time.Time, value float64, name string, pairs ...string) {
	b := chunk.NewBuilder(store{r}.source(tenant, signal.Metrics))
	b.Series(labels.FromStrings(append(pairs, "__name__", name)...))
	b.Float(at.UnixMilli(), value)
	w, err := b.Finish()
	require.NoError(r.t, err)
	r.accept(w)
}

func (r *rig) log(at time.Time, line string) {
	push := fmt.Sprintf(`{"streams": [{"stream": {"service_name": "shop"}, "values": [["%d", %q]]}]}`, at.UnixNano(), line)
	w, err := logs.DecodeLokiJSON(store{r}.source(tenant, signal.Logs), []byte(push))
	require.NoError(r.t, err)
	r.accept(w)
}

// values answers PromQL now.
func (r *rig) values(text string) (values []float64) {
	r.reveal()
	statement, err := query.Parse(query.Instant(text, time.Now()))
	require.NoError(r.t, err)
	result, err := query.Client{Scanner: r.stores[signal.Metrics].Scanner(tenant), Hasher: r.Hasher(), Tenant: tenant}.Evaluate(r.t.Context(), statement)
	require.NoError(r.t, err)
	for _, s := range result.Value.(promql.Vector) {
		values = append(values, s.F)
	}
	slices.Sort(values)
	return values
}

// statuses returns what a node that evaluates nothing shows of the groups.
func (r *rig) statuses() []Status {
	statuses, err := r.newRuler().Status(r.t.Context(), tenant, func(*Group) bool { return true })
	require.NoError(r.t, err)
	return statuses
}

// results returns those of the only group.
func (r *rig) results() []Result {
	statuses := r.statuses()
	require.Len(r.t, statuses, 1)
	return statuses[0].Results
}

// until sleeps until some seconds after t.
func until(t time.Time, seconds int) { time.Sleep(time.Until(plus(t, seconds))); synctest.Wait() }

func plus(t time.Time, seconds int) time.Time { return t.Add(time.Duration(seconds) * time.Second) }

// faulty is a Backend whose commits and whose reads of the tenant's rows take time, or are refused.
type faulty struct {
	Backend
	commitTakes, readTakes time.Duration
	noMetrics              *atomic.Bool
}

func (b faulty) Commit(ctx context.Context, writes ...signal.Write) error {
	round.Sleep(ctx, b.commitTakes)
	return b.Backend.Commit(ctx, writes...)
}

func (b faulty) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	if q.Tenant != tenant {
		return b.Backend.Read(ctx, q, run)
	} else if b.noMetrics != nil && b.noMetrics.Load() && q.Kind == signal.Metrics {
		return nil, errDown
	}
	return b.Backend.Read(ctx, q, func(ctx context.Context, scanner signal.Scanner) error {
		round.Sleep(ctx, b.readTakes)
		return run(ctx, scanner)
	})
}

func startWith(r *rig, b faulty) (kill func()) {
	node := r.newRuler()
	b.Backend = r
	node.store = store{b}
	return r.run(node)
}

// loadFile stores a file, and returns the first evaluation time of its first group.
func loadFile(r *rig, text string) time.Time {
	require.NoError(r.t, r.library.Change(r.t.Context(), tenant, map[string][]byte{"f": []byte(text)}))
	shelf, err := r.library.Shelf(r.t.Context(), tenant)
	require.NoError(r.t, err)
	g := shelf.Groups()[0]
	return time.UnixMilli(g.after(time.Now().UnixMilli())).UTC()
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func notify(ctx context.Context, m *alertmanager.Client, tenant string, alerts []Alert) error {
	return m.Notify(ctx, tenant, External{}.describe(new(Group), alerts), time.Now)
}

func (r *rig) group(name string) *Group {
	shelf, err := r.library.Shelf(r.t.Context(), tenant)
	require.NoError(r.t, err)
	groups := shelf.Groups()
	return groups[slices.IndexFunc(groups, func(g *Group) bool { return g.Name == name })]
}
