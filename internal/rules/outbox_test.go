package rules

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/rules/alertmanager"
)

// Alertmanager knows an alert by its labels, so an end from the old group ends the new group's alert.
func TestAnAlertThatMovedToAnotherGroupIsNotEndedAgainAndAgain(t *testing.T) {
	withRig(t, func(r *rig) {
		const file = `groups: [{name: a, interval: 10s, rules: [{record: ticks, expr: vector(1)}%s]}, {name: b, interval: 10s, rules: [{record: tocks, expr: vector(1)}%s]}]`
		const rule = ", {alert: Hot, expr: vector(1)}"
		t0 := loadFile(r, fmt.Sprintf(file, rule, ""))
		r.start()
		until(t0, 25)
		loadFile(r, fmt.Sprintf(file, "", rule))
		until(t0, 50)
		r.take()
		until(t0, 600)
		var ends []int
		for _, s := range r.take() {
			if !s.firing() {
				ends = append(ends, int(s.at.Sub(t0).Seconds()))
			}
		}
		require.Len(r.t, r.values(`ALERTS{alertstate="firing"}`), 1)
		assert.Empty(r.t, ends, "the seconds at which Alertmanager was told that the firing alert had ended")
	})
}

// A load balancer answers 301, to https for one. Go's client then repeats the POST as a GET, without the alerts.
func TestARedirectIsNoReceipt(t *testing.T) {
	var posted atomic.Int64
	manager := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			posted.Add(1)
		} else {
			_, _ = w.Write([]byte("[]")) // GET /api/v2/alerts lists the alerts
		}
	}))
	defer manager.Close()
	balancer := httptest.NewServer(http.RedirectHandler(manager.URL+"/api/v2/alerts", http.StatusMovedPermanently))
	defer balancer.Close()
	m, err := alertmanager.New(balancer.URL)
	require.NoError(t, err)
	if notify(t.Context(), m, tenant, []Alert{{Labels: labels.FromStrings("alertname", "Hot"), FiredAt: 1}}) == nil {
		assert.NotZero(t, posted.Load(), "the alert counts as accepted, and Alertmanager never got it")
	}
}

// An alert fires for an hour while Alertmanager is down, ends, and fires once more for one evaluation.
func TestALongAlertIsHeldThoughAShortOneFollowed(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		for s := 0; s < 3600; s += 60 {
			r.write(plus(t0, s), 9, "heat")
		}
		r.write(plus(t0, 3600), 0, "heat")
		r.write(plus(t0, 3620), 9, "heat")
		r.write(plus(t0, 3630), 0, "heat")
		r.noAlertmanager.Store(true)
		r.start()
		until(t0, 3635)
		r.noAlertmanager.Store(false)
		until(t0, 3800)
		got := r.take()
		require.NotEmpty(r.t, got)
		assert.GreaterOrEqual(r.t, got[len(got)-1].at.Sub(got[0].at), time.Minute, "sent as firing since %s", got[0].StartsAt.Sub(t0))
	})
}

// The node reaches Alertmanager and its peers but not the store, and has been told that the group is another's.
func TestANodeThatLostItsGroupDoesNotReviveAnAlert(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.write(t0, 9, "heat")
		r.write(plus(t0, 30), 0, "heat")
		node, view := r.newRuler(), &movable{}
		view.evaluator.Store(uint64(node.Node))
		node.Members, node.store = view, store{cutOff{r, plus(t0, 5)}}
		r.run(node)
		until(t0, 15)
		view.evaluator.Add(1)
		view.changed.Notify()
		r.start()
		until(t0, 50)
		require.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
		until(t0, 3600)
		var revived []int
		for _, s := range r.take() {
			if s.firing() {
				revived = append(revived, int(s.at.Sub(t0).Seconds()))
			}
		}
		assert.Empty(r.t, revived, "the seconds at which the alert that ended at 30 was sent as firing")
	})
}

// Alertmanager looks at a group that already has an alert only once in its group_interval, which is 5 minutes by default.
func TestALateAlertIsHeldUntilAlertmanagerHasLooked(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		for s := 0; s < 600; s += 60 {
			r.write(plus(t0, s), 9, "heat")
		}
		r.write(plus(t0, 600), 0, "heat")
		until(t0, 700)
		r.start()
		until(t0, 1500)
		got := r.take()
		require.NotEmpty(r.t, got)
		assert.Greater(r.t, got[len(got)-1].at.Sub(got[0].at), 5*time.Minute, "how long Alertmanager had an alert that fired for 10 minutes")
	})
}

// smallProxy stands before the Alertmanager, and takes bodies of up to 1 MiB, as nginx does by default.
type smallProxy struct{ *rig }

func (p smallProxy) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.ContentLength > 1<<20 {
		return &http.Response{StatusCode: http.StatusRequestEntityTooLarge, Status: "413", Body: http.NoBody}, nil
	}
	return p.rig.RoundTrip(request)
}

// 300 ovens get hot at once, and each alert has 5 KB of text. Any one of them would pass the proxy.
func TestABatchThatIsTooLargeIsSentInParts(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load("alert: Hot, expr: 'last_over_time(heat[2h]) > 5', annotations: {says: "+strings.Repeat("x", 5000)+"}",
			"alert: Fire, expr: 'last_over_time(smoke[2h]) > 0'")
		for i := range 300 {
			r.write(t0, 9, "heat", "oven", fmt.Sprint(i))
		}
		r.write(plus(t0, 60), 1, "smoke")
		node := r.newRuler()
		node.Alertmanagers[0].Through(smallProxy{r})
		r.run(node)
		until(t0, 600)
		results, got := r.results(), map[string]map[uint64]bool{"Hot": {}, "Fire": {}}
		require.Len(r.t, results[0].Alerts, 300)
		for _, s := range r.take() {
			got[s.Labels.Get("alertname")][s.Labels.Hash()] = true
		}
		assert.Equal(r.t, 300, len(got["Hot"]), "alerts of Hot that were sent in ten minutes. Its error is %q", results[0].Error)
		assert.Equal(r.t, 1, len(got["Fire"]), "alerts of Fire")
	})
}

// Nobody can send the alert while it fires, or for a day after it. docs/rules.md: it is still announced.
func TestAnAlertThatWasNeverSentOutlastsADay(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := loadFile(r, `groups: [{name: g, interval: 5m, rules: [{alert: Hot, expr: heat > 5}]}]`)
		r.write(t0, 9, "heat")
		r.noAlertmanager.Store(true)
		r.start()
		until(t0, 25*3600)
		r.noAlertmanager.Store(false)
		until(t0, 26*3600)
		assert.Equal(r.t, []string{"Hot true", "Hot false"}, slices.Compact(r.story()))
	})
}

// limitedProxy takes only small bodies, and refuses the others with some status.
type limitedProxy struct {
	*rig
	status int
}

func (p limitedProxy) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.ContentLength > 4000 {
		page := io.NopCloser(strings.NewReader("<html>"))
		return &http.Response{StatusCode: p.status, Header: http.Header{"Content-Type": {"text/html"}}, Body: page}, nil
	}
	return p.rig.RoundTrip(request)
}

func TestAlertsGetPastAProxyWithAnyLimit(t *testing.T) {
	for status, want := range map[int]int{http.StatusRequestEntityTooLarge: 51, http.StatusForbidden: 50, http.StatusBadRequest: 50, http.StatusOK: 50} {
		withRig(t, func(r *rig) {
			t0 := r.load("alert: Huge, expr: vector(1), annotations: {says: "+strings.Repeat("x", 5000)+"}", hot)
			for i := range 50 {
				r.write(t0, 9, "heat", "oven", fmt.Sprint(i))
			}
			node := r.newRuler()
			node.Alertmanagers[0].Through(limitedProxy{r, status})
			r.run(node)
			until(t0, 30)
			assert.Len(r.t, r.take(), want)
		})
	}
}

// Alertmanager takes the alert, and dies before its group_wait is over. It comes back with no alerts, once this one has ended.
func TestAnAlertIsAnnouncedAgainIfAlertmanagerMayHaveForgottenIt(t *testing.T) {
	for dies, want := range map[int][]string{5: {"Hot true", "Hot false"}, 400: {"Hot false"}} {
		withRig(t, func(r *rig) {
			t0 := r.load("alert: Hot, expr: 'last_over_time(heat[1h]) > 5'")
			r.write(t0, 9, "heat")
			r.write(plus(t0, 500), 0, "heat")
			r.start()
			until(t0, dies)
			r.noAlertmanager.Store(true)
			require.NotEmpty(r.t, r.story())
			until(t0, 600)
			r.noAlertmanager.Store(false)
			until(t0, 1200)
			assert.Equal(r.t, want, slices.Compact(r.story()))
		})
	}
}
