package rules

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// upBetween is an Alertmanager that can be reached only from one time to another.
type upBetween struct {
	*rig
	from, to time.Time
}

func (u upBetween) RoundTrip(request *http.Request) (*http.Response, error) {
	if time.Now().Before(u.from) || time.Now().After(u.to) {
		return nil, errDown
	}
	return u.rig.RoundTrip(request)
}

// toldToSecond returns what the second of two Alertmanagers is sent of an alert that fires from 10 s to 70 s.
func toldToSecond(r *rig, firstEnds, secondBegins int) []sent {
	t0 := r.load(hot)
	r.write(plus(t0, 10), 9, "heat")
	r.write(plus(t0, 70), 0, "heat")
	node := r.newRuler()
	node.Alertmanagers[0].client.Transport = upBetween{r, t0, plus(t0, firstEnds)}
	second, err := NewAlertmanager("http://second")
	require.NoError(r.t, err)
	second.client.Transport = upBetween{r, plus(t0, secondBegins), plus(t0, 9000)}
	node.Alertmanagers = append(node.Alertmanagers, second)
	r.run(node)
	until(t0, 2400)
	return slices.DeleteFunc(r.take(), func(s sent) bool { return s.from != "second" })
}

// The first is gone for good before its group_wait is over.
func TestAnAlertThatOnlyADeadAlertmanagerHadIsAnnouncedToAnother(t *testing.T) {
	for _, begins := range []int{100, 1500} {
		t.Run(fmt.Sprint(begins), func(t *testing.T) {
			withRig(t, func(r *rig) {
				got := toldToSecond(r, 12, begins)
				end := slices.IndexFunc(got, func(s sent) bool { return !s.firing() })
				require.Positive(r.t, end)
				assert.GreaterOrEqual(r.t, got[end].at.Sub(got[0].at), time.Minute)
			})
		})
	}
}

func TestAnAlertmanagerThatComesBackDoesNotPageForWhatAnotherHasAnnounced(t *testing.T) {
	for _, firstEnds := range []int{80, 9000} {
		withRig(t, func(r *rig) {
			got := toldToSecond(r, firstEnds, 200)
			require.True(r.t, slices.ContainsFunc(r.ends, func(s sent) bool { return s.from == "second" }))
			assert.False(r.t, slices.ContainsFunc(got, sent.firing))
		})
	}
}
