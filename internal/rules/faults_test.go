package rules

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/metrics/query"
	"pail/internal/signal"
)

const (
	// Ovens get hot and cold for playSeconds, and faults come and go for as long.
	playSeconds   = 600
	settleSeconds = 1100
)

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// randomFile returns groups, in any order, whose rules read the ovens, the shop's lines, or any rule made before them.
func randomFile(random *rand.Rand) string {
	inputs := []string{"heat", `count_over_time({service_name="shop"} |= "oops" [20s])`}
	var groups []string
	for g := range 2 + random.IntN(3) {
		var rules []string
		for i := range 1 + random.IntN(3) {
			name, input := fmt.Sprintf("r%d_%d", g, i), inputs[max(random.IntN(len(inputs)), random.IntN(len(inputs)))]
			if random.IntN(2) == 0 {
				rules = append(rules, fmt.Sprintf("{record: %s, expr: '%s %s'}", name, input, oneOf(random, "* 2", "> 0")))
				inputs = append(inputs, name)
				continue
			}
			rules = append(rules, fmt.Sprintf("{alert: %s, expr: '%s > 0', for: %s, keep_firing_for: %s}", name, input, oneOf(random, "0s", "20s"), oneOf(random, "0s", "0s", "15s")))
			if random.IntN(3) == 0 {
				inputs = append(inputs, fmt.Sprintf(`sum by (oven) (ALERTS{alertname="%s"})`, name))
			}
		}
		groups = append(groups, fmt.Sprintf("{name: g%d, interval: %s, rules: [%s]}", g, oneOf(random, "10s", "10s", "15s", "1m"), strings.Join(rules, ", ")))
	}
	random.Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
	return "groups: [" + strings.Join(groups, ", ") + "]"
}

// randomEdit returns a file with one change. It closes no cycle of groups, in which the order of equal times is left to chance.
func randomEdit(t *testing.T, random *rand.Rand, text, first string) string {
	var file struct{ Groups []rulefmt.RuleGroup }
	assert.NoError(t, yaml.Unmarshal([]byte(text), &file))
	if len(file.Groups) == 0 || random.IntN(8) == 0 {
		return first
	}
	g := random.IntN(len(file.Groups))
	group := &file.Groups[g]
	i := random.IntN(len(group.Rules))
	rule := &group.Rules[i]
	switch edit := oneOf(random, "expr", "expr", "for", "labels", "interval", "remove", "move", "delete"); {
	case edit == "expr":
		rule.Expr = "(" + rule.Expr + oneOf(random, ") * 3", ") < 1", ") > 1")
	case edit == "for" && rule.Alert != "":
		rule.For = model.Duration(oneOf(random, 0, 30*time.Second))
	case edit == "labels":
		rule.Labels = map[string]string{"tag": fmt.Sprint(random.IntN(2))}
	case edit == "interval":
		group.Interval = model.Duration(oneOf(random, 5*time.Second, 20*time.Second, time.Minute))
	case edit == "remove" && len(group.Rules) > 1:
		group.Rules = slices.Delete(group.Rules, i, i+1)
	case edit == "move":
		group.Name += "m"
	default:
		file.Groups = slices.Delete(file.Groups, g, g+1)
	}
	edited, err := yaml.Marshal(file)
	assert.NoError(t, err)
	return string(edited)
}

// editAtRandom changes a file at times that no fault has a say in. After each change no node
// can catch up until all have followed it, since it is left to chance which text they would use meanwhile.
func editAtRandom(r *rig, seed uint64, first string, following *atomic.Int64) {
	random, t0, text := rand.New(rand.NewPCG(seed, 1)), time.Now(), first
	for second := random.IntN(100); second < playSeconds; second += 1 + random.IntN(100) {
		time.Sleep(time.Until(plus(t0, second).Truncate(time.Second).Add(100 * time.Millisecond)))
		text = randomEdit(r.t, random, text, first)
		r.t.Log("edit at", second, "\n", text)
		following.Store(time.Now().Add(pollEvery + time.Second).UnixNano())
		assert.NoError(r.t, r.newLibrary().Change(r.t.Context(), tenant, map[string][]byte{"f": []byte(text)}))
	}
}

// unreliable is a Backend whose calls fail in one way, until it is told another.
type unreliable struct {
	Backend
	way       *atomic.Value
	following *atomic.Int64 // until when the nodes may not have seen an edit, in Unix nanoseconds
}

func (u unreliable) is(way string) bool { return u.way.Load() == way }

func (u unreliable) Commit(ctx context.Context, writes ...signal.Write) error {
	if u.is("slow commits") {
		round.Sleep(ctx, rand.N(3*time.Second))
	}
	if !round.Sleep(ctx, 50*time.Millisecond) || u.is("no commits") {
		return errDown
	}
	err := u.Backend.Commit(ctx, writes...)
	if u.is("lost replies") && rand.N(2) == 0 {
		return errDown
	}
	return err
}

func (u unreliable) Read(ctx context.Context, q signal.Query, run func(context.Context, signal.Scanner) error) ([]string, error) {
	switch own := q.Tenant == tenant; {
	case q.Consistency == signal.Strong && time.Now().UnixNano() < u.following.Load():
		return nil, errDown
	case u.is("no reads"), u.is("some reads") && rand.N(3) == 0:
		return nil, errDown
	case own && (u.is("no metrics") && q.Kind == signal.Metrics || u.is("no logs") && q.Kind == signal.Logs):
		return nil, errDown
	case own && u.is("damage") && rand.N(2) == 0:
		return nil, refusal.Damaged.Errorf("a block is missing")
	}
	return u.Backend.Read(ctx, q, run)
}

// outcome is what a run leaves behind.
type outcome struct {
	history []string        // of every series that rules wrote
	heard   map[string]bool // for each alert that Alertmanager had as firing, whether that was its last word
}

func play(t *testing.T, seed uint64, withFaults, withEdits bool) (o outcome) {
	withRig(t, func(r *rig) {
		random, t0 := rand.New(rand.NewPCG(seed, 0)), time.Now()
		file := randomFile(random)
		loadFile(r, file)
		for range 30 {
			r.write(plus(t0, random.IntN(playSeconds)), float64(random.IntN(2)), "heat", "oven", fmt.Sprint(random.IntN(4)))
		}
		for range 6 {
			r.log(plus(t0, random.IntN(playSeconds)), "oops")
		}
		way, following := new(atomic.Value), new(atomic.Int64)
		if withEdits {
			first := file
			r.nodes.Go(func() { editAtRandom(r, seed, first, following) })
		}
		start := func() func() {
			node := r.newRuler()
			node.store = store{unreliable{r, way, following}}
			return r.run(node)
		}
		kill := start()
		t.Log(file)
		for withFaults && time.Since(t0) < playSeconds*time.Second {
			fault := oneOf(random, "none", "dead", "rival", "edit", "no alertmanager", "slow commits", "no commits", "lost replies", "no reads", "some reads", "no metrics", "no logs", "damage")
			way.Store(fault)
			r.noAlertmanager.Store(fault == "no alertmanager")
			replaced := fault == "dead" || random.IntN(4) == 0
			killRival := func() {}
			switch fault {
			case "dead":
				kill()
			case "rival":
				way.Store(oneOf(random, "none", "slow commits", "some reads", "damage"))
				killRival = start()
			case "edit":
				file += "\n# nothing changes"
				if !withEdits {
					loadFile(r, file)
				}
			}
			time.Sleep(time.Duration(random.Int64N(int64(150 * time.Second))))
			killRival()
			t.Log(fault, way.Load(), "until", time.Since(t0), "replaced:", replaced)
			if replaced {
				kill()
				kill = start()
			}
		}
		way.Store("none")
		r.noAlertmanager.Store(false)
		until(t0, playSeconds+settleSeconds)
		o = r.outcome(plus(t0, playSeconds+settleSeconds-100))
	})
	return o
}

func (r *rig) outcome(at time.Time) outcome {
	o := outcome{heard: map[string]bool{}}
	for _, s := range r.take() {
		if _, announced := o.heard[s.Labels.String()]; announced || s.firing() {
			o.heard[s.Labels.String()] = s.firing()
		}
	}
	r.reveal()
	statuses, err := r.newRuler().Status(r.t.Context(), tenant, func(*Group) bool { return true })
	require.NoError(r.t, err)
	for _, status := range statuses {
		for i, rule := range status.Rules {
			assert.Empty(r.t, status.Results[i].Error, rule.Name)
		}
	}
	all, err := store{r}.readMetrics(r.t.Context(), tenant, query.Instant(`{__name__=~"r.+|ALERTS"}[1h]`, at))
	require.NoError(r.t, err)
	for _, series := range all.Value.(promql.Matrix) {
		for _, point := range series.Floats {
			o.history = append(o.history, fmt.Sprint(series.Metric, point.T, point.F))
		}
	}
	return o
}

func sameWithFaults(t *testing.T, firstSeed, seeds uint64, withEdits bool) {
	for seed := firstSeed; seed < firstSeed+seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			want, got := play(t, seed, false, withEdits), play(t, seed, true, withEdits)
			assert.Equal(t, want.heard, got.heard)
			assert.ElementsMatch(t, want.history, got.history)
		})
	}
}

func TestFaultsChangeNeitherWhatIsSentNorWhatIsRecorded(t *testing.T) {
	sameWithFaults(t, 0, 12, false)
}

func TestFaultsChangeNothingThoughRulesAreEditedMeanwhile(t *testing.T) {
	sameWithFaults(t, 0, 12, true)
}

// A group is renamed, and deleted before its first evaluation, while no node runs.
func TestFaultsChangeNothingThoughARuleMovesAndGoesAtOnce(t *testing.T) {
	sameWithFaults(t, 158, 1, true)
}
