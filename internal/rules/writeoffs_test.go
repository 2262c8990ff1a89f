package rules

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/rules/alertmanager"
	"pail/internal/store/bucket"
)

// logbook keeps what a node logs.
type logbook struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *logbook) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(line)
}

func (l *logbook) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

// editPastTheLimit loses the text for a cause from 5 s to 25 s, while no node runs.
func editPastTheLimit(r *rig) time.Time {
	r.allowBlind(reasonTextGone)
	t0 := r.load(hot)
	r.heat("1", plus(t0, 5), plus(t0, 25))
	for i := range maxPastTexts + 1 {
		until(t0, 100+i)
		r.load(fmt.Sprint("alert: Hot, expr: heat > ", 10+i))
	}
	return t0
}

func TestEvaluationsWhoseTextIsGoneShowInTheAlertTheLogAndTheStatus(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := editPastTheLimit(r)
		node, log := r.newRuler(), new(logbook)
		node.Log = slog.New(slog.NewTextHandler(log, nil))
		r.run(node)
		until(t0, 136)
		require.Equal(r.t, []string{"Hot text_gone"}, r.blind())
		first := r.builtInAlerts()[0]
		assert.Equal(r.t, `{alertname="PailRuleBlind", pail_tenant="red", reason="text_gone", rule="Hot", rule_file="f", rule_group="g", severity="page"}`, first.Labels.String())
		assert.Equal(r.t, timeText(t0.UnixMilli()), first.Annotations["from"])
		assert.Equal(r.t, timeText(plus(t0, 100).UnixMilli()), first.Annotations["to"])
		assert.Contains(r.t, log.String(), "rule=Hot reason=text_gone from="+first.Annotations["from"])
		assert.Contains(r.t, r.results()[0].Error, "it may have missed alerts from "+first.Annotations["from"])

		until(t0, 8*3600)
		all := r.builtInAlerts()
		end := all[slices.IndexFunc(all, func(s sent) bool { return !s.firing() })]
		assert.InDelta(r.t, alertmanager.DefaultHold.Seconds(), end.at.Sub(first.at).Seconds(), 15)
		assert.Equal(r.t, 1, episodesIn(all), "replays write off nothing again")
		assert.Empty(r.t, r.results()[0].Error)
	})
}

func TestAWriteOffOutlastsKillsAndAnAlertmanagerThatIsDown(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := editPastTheLimit(r)
		r.noAlertmanager.Store(true)
		for _, second := range []int{136, 2000, 4000} {
			kill := r.start()
			until(t0, second)
			kill()
		}
		r.noAlertmanager.Store(false)
		r.start()
		until(t0, 4300)
		assert.True(r.t, r.wasBlindAt(plus(t0, 10)))
		assert.False(r.t, slices.ContainsFunc(r.builtInAlerts(), func(s sent) bool { return !s.firing() }), "every route must look at it")
	})
}

func TestTheBuiltInAlertOutlastsTheSlowestRoutesWait(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := editPastTheLimit(r)
		r.route.Store(new("{group_wait: 30m}"))
		r.start()
		until(t0, 3600)
		assert.InDelta(r.t, 31*60, longestFiring(r.builtInAlerts()).Seconds(), 15)
	})
}

// The rule passes its group's limit from 20 s to 1,220 s, and again at 3,000 s.
func TestARuleThatKeepsFailingFiresOneAlertForAllThatTime(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonFailed)
		t0 := loadFile(r, "groups: [{name: g, interval: 10s, limit: 1, rules: [{alert: Hot, expr: heat > 5}]}]")
		for _, oven := range []string{"1", "2"} {
			for s := 15; s < 1200; s += 200 {
				r.write(plus(t0, s), 9, "heat", "oven", oven)
			}
			r.write(plus(t0, 1225), 0, "heat", "oven", oven)
			r.heat(oven, plus(t0, 2995), plus(t0, 3005))
		}
		kill := r.start()
		until(t0, 605)
		kill()
		r.start()
		until(t0, 8*3600)
		var story []string
		for _, s := range r.builtInAlerts() {
			if story = append(story, fmt.Sprint(s.firing())); !s.firing() {
				story[len(story)-1] = s.Annotations["from"] + " " + s.Annotations["to"]
			}
		}
		times := func(from, to int) string {
			return timeText(plus(t0, from).UnixMilli()) + " " + timeText(plus(t0, to).UnixMilli())
		}
		assert.Equal(r.t, []string{"true", times(20, 1220), "true", times(3000, 3000)}, slices.Compact(story))
	})
}

func TestAStormSaysHowManyAlertsDidNotFit(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonOverflow)
		t0 := r.load(`alert: Denied, expr: 'sum by (by) (count_over_time({service_name="shop"} | logfmt [1m]))'`)
		const due = maxAlertBytes/alertOverhead + 1
		for i := range due {
			r.log(plus(t0, 1), fmt.Sprint("by=", i))
		}
		r.start()
		until(t0, 16)
		require.Equal(r.t, []string{"Denied overflow"}, r.blind())
		assert.Contains(r.t, r.builtInAlerts()[0].Annotations["description"], fmt.Sprintf("; %d did not fit", due-episodesIn(r.take())))
		assert.True(r.t, r.wasBlindAt(plus(t0, 10)))
	})
}

func TestAGroupHasABoundedNumberOfBuiltInAlertsThatCoverAllItsRules(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonFailed)
		t0 := loadFile(r, "groups:\n- name: g\n  interval: 10s\n  limit: 1\n  rules:\n"+numbered(2*maxBlindAlerts, "  - {alert: Hot#, expr: heat > 5}\n"))
		r.write(t0, 9, "heat", "oven", "1")
		r.write(t0, 9, "heat", "oven", "2")
		r.start()
		until(t0, 25)
		assert.Len(r.t, r.blind(), maxBlindAlerts+1)
		assert.Contains(r.t, r.blind(), "failed")
	})
}

// The late rows pass the group's limit.
func TestAReplayThatFailsIsWrittenOffOnce(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonReplay)
		t0 := loadFile(r, "groups: [{name: g, interval: 1m, limit: 1, rules: [{alert: Hot, expr: heat > 5}]}]")
		r.start()
		until(t0, 600)
		r.heat("1", plus(t0, 55), plus(t0, 65))
		r.heat("2", plus(t0, 55), plus(t0, 65))
		until(t0, 8*3600)
		assert.Equal(r.t, []string{"Hot replay_failed"}, r.blind())
		assert.True(r.t, r.wasBlindAt(plus(t0, 60)))
		assert.Equal(r.t, 1, episodesIn(r.builtInAlerts()))
	})
}

// The group takes over half of its interval, so it starts no replay.
func TestReplaysThatAreNeverStartedAreWrittenOff(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonReplay)
		t0 := loadFile(r, withOffset(0, "{"+hot+"}"))
		startWith(r, faulty{readTakes: 6 * time.Second})
		until(t0, 600)
		r.heat("1", plus(t0, 55), plus(t0, 65))
		until(t0, 12*3600+1200)
		assert.Empty(r.t, r.story())
		assert.True(r.t, r.wasBlindAt(plus(t0, 60)))
	})
}

func TestADailyGroupWritesNothingOff(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, ruleFile(groupWith("g", 24*3600, 0, "{"+hot+"}")))
		r.start()
		until(t0, 2*24*3600+60)
		assert.Empty(r.t, r.blind())
	})
}

// Each rule reads the one before it, so no evaluations can be made side by side.
func TestAGroupThatCannotKeepUpSendsOrWritesOffEachAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonTooSlow, reasonStalled)
		t0 := r.load("record: a, expr: heat", "alert: Hot, expr: a > 5")
		for i := range 100 {
			r.heat(fmt.Sprint(i), plus(t0, 10*i+5), plus(t0, 10*i+15))
		}
		startWith(r, faulty{readTakes: 10 * time.Second})
		until(t0, 3000)
		paged := map[string]bool{}
		for _, s := range r.take() {
			paged[s.Labels.Get("oven")] = true
		}
		require.Less(r.t, len(paged), 100)
		r.builtIn = slices.DeleteFunc(r.builtInAlerts(), func(s sent) bool { return s.Labels.Get("reason") == string(reasonStalled) })
		for i := range 100 {
			assert.True(r.t, paged[fmt.Sprint(i)] || r.wasBlindAt(plus(t0, 10*i+10)), i)
		}
	})
}

func TestARuleWhoseQueriesStayRefusedSaysSoAndLosesNothing(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonOverdue)
		t0 := r.load(`alert: Oops, expr: 'count_over_time({service_name="shop"} |= "" [10s])'`)
		r.log(plus(t0, 5), "oops")
		r.noLogs.Store(true)
		kill := r.start()
		until(t0, 200)
		kill()
		r.start()
		until(t0, 300)
		require.Empty(r.t, r.blind())
		until(t0, 360)
		assert.Equal(r.t, []string{"Oops overdue"}, r.blind())
		assert.True(r.t, r.wasBlindAt(plus(t0, 10)))
		r.noLogs.Store(false)
		until(t0, 900)
		assert.Equal(r.t, []string{"Oops true", "Oops false"}, slices.Compact(r.story()))
	})
}

func TestAShortAlertBehindAHiddenStatusIsWrittenOff(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonHidden)
		r.route.Store(new(""))
		t0 := r.load(hot)
		r.heatFor(t0, 50)
		r.start()
		until(t0, 55)
		require.Empty(r.t, r.blind())
		until(t0, 61)
		assert.Equal(r.t, []string{"Hot status_hidden"}, r.blind())
		assert.True(r.t, r.wasBlindAt(plus(t0, 10)) && r.wasBlindAt(plus(t0, 59)))
	})
}

func TestANodeThatCannotCommitSaysSoFromMemory(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonStalled)
		t0 := r.load(hot)
		r.heat("1", plus(t0, 55), plus(t0, 75))
		node := r.newRuler()
		r.run(node)
		until(t0, 15)
		r.noReads.Store(true)
		r.noCommits.Store(true)
		until(t0, 319)
		require.Empty(r.t, r.blind())
		until(t0, 381)
		require.Equal(r.t, []string{"stalled"}, r.blind())
		first := r.builtInAlerts()[0]
		assert.Equal(r.t, node.Node.String(), first.Labels.Get("node"))
		assert.Equal(r.t, tenant, first.Labels.Get(alertmanager.TenantLabel))
		assert.Contains(r.t, first.Annotations["description"], `"g" in "f"`)
		assert.True(r.t, r.wasBlindAt(plus(t0, 20)))

		until(t0, 2000)
		r.noReads.Store(false)
		r.noCommits.Store(false)
		until(t0, 2200)
		all := r.builtInAlerts()
		assert.Equal(r.t, len(all)-1, slices.IndexFunc(all, func(s sent) bool { return !s.firing() }), "it fires without a break, and ends once")
		assert.Equal(r.t, 1, episodesIn(r.take()))
	})
}

// The group is on time, and its late rows come after its text of that time is gone.
func TestReplaysWhoseTextIsGoneAreWrittenOff(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonReplay)
		t0 := r.load(hot)
		r.start()
		for i := range maxPastTexts + 1 {
			until(t0, 101+10*i)
			r.load(fmt.Sprint("alert: Hot, expr: heat > ", 10+i))
		}
		r.heat("1", plus(t0, 5), plus(t0, 25))
		until(t0, 1200)
		assert.Empty(r.t, r.story())
		assert.True(r.t, r.wasBlindAt(plus(t0, 10)))
		assert.False(r.t, r.wasBlindAt(plus(t0, 110)))
	})
}

func TestAnAlertThatAlertmanagerRejectsIsWrittenOff(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonRejected)
		t0 := r.load(hot+", labels: {in.valid: a}", "alert: Warm, expr: heat > 1")
		r.heatFor(t0, 50)
		r.start()
		until(t0, 21)
		assert.Equal(r.t, []string{"Hot rejected"}, r.blind())
		until(t0, 900)
		assert.True(r.t, r.wasBlindAt(plus(t0, 10)) && r.wasBlindAt(plus(t0, 50)))
		all := r.builtInAlerts()
		assert.False(r.t, all[len(all)-1].firing())
	})
}

func TestANodeThatHasNeverReadATenantsRulesSaysSoFromMemory(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonStalled)
		t0 := r.load(hot)
		shelf := r.library.known(tenant)
		require.NoError(r.t, r.client.Delete(r.t.Context(), []string{shelf.key}))
		r.start()
		until(t0, 280)
		require.Empty(r.t, r.blind())
		until(t0, 400)
		require.Equal(r.t, []string{"stalled"}, r.blind())
		_, err := r.client.Put(r.t.Context(), shelf.key, shelf.encode(tenant), bucket.Condition{})
		require.NoError(r.t, err)
		until(t0, 500)
		all := r.builtInAlerts()
		assert.False(r.t, all[len(all)-1].firing())
	})
}

// proxy is a way to the rig's Alertmanager. It answers itself if its function gives a reply or an error.
type proxy struct {
	*rig
	answer func(*http.Request) (*http.Response, error)
}

func (p proxy) RoundTrip(request *http.Request) (*http.Response, error) {
	if response, err := p.answer(request); response != nil || err != nil {
		return response, err
	}
	return p.rig.RoundTrip(request)
}

// playShortAlertBehind sends an alert from 10 s to 60 s through a proxy.
func playShortAlertBehind(r *rig, answer func(since time.Duration, method string) (*http.Response, error)) time.Time {
	t0 := r.load(hot)
	r.heatFor(t0, 50)
	node := r.newRuler()
	node.Alertmanagers[0].Through(proxy{r, func(request *http.Request) (*http.Response, error) { return answer(time.Since(t0), request.Method) }})
	r.run(node)
	until(t0, 600)
	return t0
}

// The proxy answers 502 to everything while the end is due. It lets the status through, which then tells of any restart.
func TestAnAlertmanagerThatIsDownBehindAProxyHidesNoStatus(t *testing.T) {
	withRig(t, func(r *rig) {
		playShortAlertBehind(r, func(since time.Duration, _ string) (*http.Response, error) {
			if since < 55*time.Second || since > 85*time.Second {
				return nil, nil
			}
			return &http.Response{StatusCode: http.StatusBadGateway, Body: http.NoBody}, nil
		})
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
		assert.Empty(r.t, r.blind())
	})
}

func TestAProxyThatHangsUpOnTheStatusHidesIt(t *testing.T) {
	withRig(t, func(r *rig) {
		r.allowBlind(reasonHidden)
		t0 := playShortAlertBehind(r, func(_ time.Duration, method string) (*http.Response, error) {
			if method == http.MethodGet {
				return nil, io.ErrUnexpectedEOF
			}
			return nil, nil
		})
		assert.True(r.t, r.wasBlindAt(plus(t0, 10)) && r.wasBlindAt(plus(t0, 59)))
	})
}
