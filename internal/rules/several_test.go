package rules

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/rules/alertmanager"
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
	return toldToSecondOf(r, func(t0 time.Time) http.RoundTripper { return upBetween{r, t0, plus(t0, firstEnds)} }, secondBegins)
}

func toldToSecondOf(r *rig, first func(t0 time.Time) http.RoundTripper, secondBegins int) []sent {
	t0 := r.load(hot)
	r.write(plus(t0, 10), 9, "heat")
	r.write(plus(t0, 70), 0, "heat")
	node := r.newRuler()
	node.Alertmanagers[0].Through(first(t0))
	second, err := alertmanager.New("http://second")
	require.NoError(r.t, err)
	second.Through(upBetween{r, plus(t0, secondBegins), plus(t0, 9000)})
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

// The first dies at once, which nobody sees until the alert's end is sent to it.
func TestAnAlertmanagerThatComesBackJustBeforeAnEndHasTheAlertForLongEnough(t *testing.T) {
	withRig(t, func(r *rig) {
		got := toldToSecond(r, 12, 60)
		end := slices.IndexFunc(got, func(s sent) bool { return !s.firing() })
		require.Positive(r.t, end)
		assert.GreaterOrEqual(r.t, got[end].at.Sub(got[0].at), time.Minute)
	})
}

// hanging is an Alertmanager that never answers from some time on.
type hanging struct {
	*rig
	from time.Time
}

func (h hanging) RoundTrip(request *http.Request) (*http.Response, error) {
	if time.Now().After(h.from) {
		<-request.Context().Done()
		return nil, errDown
	}
	return h.rig.RoundTrip(request)
}

// The second takes the end while the request to the first has yet to time out.
func TestAnAlertmanagerThatGotOnlyTheEndIsGivenTheAlertWhenTheOtherTurnsOutDead(t *testing.T) {
	withRig(t, func(r *rig) {
		got := toldToSecondOf(r, func(t0 time.Time) http.RoundTripper { return hanging{r, plus(t0, 12)} }, 72)
		assert.GreaterOrEqual(r.t, longestFiring(got), time.Minute)
		assert.False(r.t, got[len(got)-1].firing())
	})
}

// longestFiring returns the longest time from an alert to its end.
func longestFiring(all []sent) (longest time.Duration) {
	var since time.Time
	for _, s := range all {
		if s.firing() {
			since = cmp.Or(since, s.at)
		} else if !since.IsZero() {
			longest = max(longest, s.at.Sub(since))
			since = time.Time{}
		}
	}
	return longest
}

// The alert fires from 10 s to 70 s, and Alertmanager is away from 12 s to 200 s.
func TestASuccessorAnnouncesAnAlertThatAlertmanagerMayHaveForgotten(t *testing.T) {
	for _, replaced := range []int{25, 95, 215} {
		t.Run(fmt.Sprint(replaced), func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := r.load(hot)
				r.write(plus(t0, 10), 9, "heat")
				r.write(plus(t0, 70), 0, "heat")
				kill := r.start()
				until(t0, 12)
				r.noAlertmanager.Store(true)
				r.take()
				time.AfterFunc(time.Until(plus(t0, 200)), func() { r.noAlertmanager.Store(false) })
				until(t0, replaced)
				kill()
				r.start()
				until(t0, 900)
				got := r.take()
				assert.GreaterOrEqual(r.t, longestFiring(got), time.Minute-time.Millisecond)
				assert.False(r.t, got[len(got)-1].firing())
			})
		})
	}
}

// The node dies at 25 s, before it has seen Alertmanager go.
func TestAnAlertIsAnnouncedAgainIfItsNodeAndAlertmanagerWentDownTogether(t *testing.T) {
	for _, replaced := range []int{75, 150, 300, 2000} {
		t.Run(fmt.Sprint(replaced), func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := r.load(hot)
				r.write(plus(t0, 10), 9, "heat")
				r.write(plus(t0, 70), 0, "heat")
				kill := r.start()
				until(t0, 25)
				r.noAlertmanager.Store(true)
				kill()
				r.take()
				time.AfterFunc(time.Until(plus(t0, 200)), func() { r.noAlertmanager.Store(false) })
				until(t0, replaced)
				r.start()
				until(t0, replaced+600)
				got := r.take()
				assert.GreaterOrEqual(r.t, longestFiring(got), time.Minute-time.Millisecond)
				assert.False(r.t, got[len(got)-1].firing())
			})
		})
	}
}

// The first dies at once. The second comes back shortly before the end, and the node is replaced before it has seen the first go.
func TestASuccessorKnowsThatAnAlertmanagerGotAnAlertLate(t *testing.T) {
	for _, killed := range []int{25, 65} {
		t.Run(fmt.Sprint(killed), func(t *testing.T) {
			withRig(t, func(r *rig) {
				t0 := r.load(hot)
				r.write(plus(t0, 10), 9, "heat")
				r.write(plus(t0, 70), 0, "heat")
				start := func() (kill func()) {
					node := r.newRuler()
					node.Alertmanagers[0].Through(upBetween{r, t0, plus(t0, 12)})
					second, err := alertmanager.New("http://second")
					require.NoError(r.t, err)
					second.Through(upBetween{r, plus(t0, 45), plus(t0, 9000)})
					node.Alertmanagers = append(node.Alertmanagers, second)
					return r.run(node)
				}
				kill := start()
				until(t0, killed)
				kill()
				until(t0, 65)
				start()
				until(t0, 900)
				got := slices.DeleteFunc(r.take(), func(s sent) bool { return s.from != "second" })
				assert.GreaterOrEqual(r.t, longestFiring(got), time.Minute-time.Millisecond)
				assert.False(r.t, got[len(got)-1].firing())
			})
		})
	}
}

func TestASuccessorDoesNotAnnounceAnEndedAlertAgainForAnAlertmanagerThatIsDown(t *testing.T) {
	withRig(t, func(r *rig) {
		t0 := r.load(hot)
		r.write(plus(t0, 10), 9, "heat")
		r.write(plus(t0, 60), 0, "heat")
		start := func() (kill func()) {
			node := r.newRuler()
			second, err := alertmanager.New("http://second")
			require.NoError(r.t, err)
			second.Through(upBetween{rig: r})
			node.Alertmanagers = append(node.Alertmanagers, second)
			return r.run(node)
		}
		kill := start()
		until(t0, 65)
		kill()
		r.take()
		start()
		until(t0, 300)
		assert.False(r.t, slices.ContainsFunc(r.take(), sent.firing))
	})
}
