package rules

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/access"
	"pail/internal/base/round"
	"pail/internal/rules/alertmanager"
)

// policyCopy is one node's copy of the access policy.
type policyCopy struct {
	mu      sync.Mutex
	policy  access.Policy
	old     atomic.Bool
	changed round.Broadcast
}

func (p *policyCopy) Current() bool            { return !p.old.Load() }
func (p *policyCopy) Changed() <-chan struct{} { return p.changed.Next() }

func (p *policyCopy) Alertmanagers(tenant string) access.Alertmanagers {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.policy.Alertmanagers[tenant]
}

func (p *policyCopy) set(r *rig, tenant string, urls ...string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	require.NoError(r.t, p.policy.SetAlertmanagers(tenant, urls, time.Now()))
	p.changed.Notify()
}

// switchboard is any number of Alertmanagers, by host. The one called "dead" never answers, and "moved" redirects to "shared".
type switchboard struct {
	*rig
	mu  sync.Mutex
	got map[string][]sent
}

func (b *switchboard) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host == "dead" {
		<-request.Context().Done()
		return nil, errDown
	}
	if request.URL.Host == "moved" {
		return &http.Response{StatusCode: http.StatusTemporaryRedirect, Header: http.Header{"Location": {"http://shared/api/v2/alerts"}}, Body: http.NoBody}, nil
	}
	if request.Method == http.MethodGet {
		return b.alertmanagerStatus(), nil
	}
	var list []alertmanager.Notification
	assert.NoError(b.t, json.NewDecoder(request.Body).Decode(&list))
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, n := range list {
		b.got[request.URL.Host] = append(b.got[request.URL.Host], sent{Notification: n, at: time.Now()})
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func (b *switchboard) sentTo(host string) []sent {
	synctest.Wait()
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.got[host])
}

// heard returns what an Alertmanager has been told, without repeats.
func (b *switchboard) heard(host string) (story []string) {
	for _, s := range b.sentTo(host) {
		if line := fmt.Sprint(s.Labels.Get(alertmanager.TenantLabel), " ", s.Labels.Get("alertname"), " ", s.firing()); !slices.Contains(story, line) {
			story = append(story, line)
		}
	}
	return story
}

// node returns one whose flags name the Alertmanager "shared".
func (b *switchboard) node(policy *policyCopy) *Ruler {
	shared, err := alertmanager.New("http://shared")
	require.NoError(b.t, err)
	node := b.newRuler()
	node.Alertmanagers, node.Policy, node.ownTransport = []*alertmanager.Client{shared.Through(b)}, policy, b
	return node
}

func withSwitchboard(t *testing.T, test func(*rig, *switchboard, *policyCopy)) {
	withRig(t, func(r *rig) { test(r, &switchboard{rig: r, got: map[string][]sent{}}, new(policyCopy)) })
}

const (
	hotOven  = `alert: Hot, expr: oven > 250`
	openDoor = `alert: Open, expr: door > 0`
)

func TestEachTenantsAlertsGoOnlyToItsOwnAlertmanagersAndADeadOneDelaysNobody(t *testing.T) {
	withSwitchboard(t, func(r *rig, b *switchboard, policy *policyCopy) {
		policy.set(r, "red", "http://red0", "http://red1", "http://dead")
		policy.set(r, "green", "http://dead", "http://moved")
		for _, name := range []string{"red", "green", "blue"} {
			text := "groups:\n"
			for i := range 40 {
				text += fmt.Sprintf("- {name: g%d, interval: 10s, rules: [{alert: Up, expr: vector(1), labels: {n: '%[1]d'}}]}\n", i)
			}
			require.NoError(r.t, r.library.Change(r.t.Context(), name, map[string][]byte{"f": []byte(text)}))
		}
		r.run(b.node(policy))
		time.Sleep(11 * time.Second)
		for host, owner := range map[string]string{"red0": "red", "red1": "red", "shared": "blue"} {
			assert.Equal(r.t, []string{owner + " Up true"}, b.heard(host))
			assert.GreaterOrEqual(r.t, len(b.sentTo(host)), 40)
		}
	})
}

func TestAnAlertThatFiresIsAnnouncedAtOnceToEachNewAlertmanager(t *testing.T) {
	withSwitchboard(t, func(r *rig, b *switchboard, policy *policyCopy) {
		t0 := r.load(hotOven)
		r.write(t0, 300, "oven")
		r.run(b.node(policy))
		until(t0, 95)
		policy.set(r, tenant, "http://first")
		toShared := len(b.sentTo("shared"))
		until(t0, 96)
		assert.Equal(r.t, []string{"red Hot true"}, b.heard("first"))
		policy.set(r, tenant, "http://second")
		until(t0, 200)
		assert.Len(r.t, b.sentTo("first"), 1)
		assert.Len(r.t, b.sentTo("shared"), toShared)
		assert.Equal(r.t, b.sentTo("shared")[0].StartsAt, b.sentTo("second")[0].StartsAt, "it is the same episode")

		policy.set(r, tenant)
		until(t0, 700)
		assert.Equal(r.t, []string{"red Hot true"}, b.heard("second"))
		assert.Equal(r.t, []string{"red Hot true", "red Hot false"}, b.heard("shared"))
	})
}

func TestAnAlertThatIsNotOverForTheOldAlertmanagerIsShownInFullToTheNew(t *testing.T) {
	for _, old := range []string{"dead", "slow"} {
		withSwitchboard(t, func(r *rig, b *switchboard, policy *policyCopy) {
			policy.set(r, tenant, "http://"+old)
			t0 := r.load(hotOven)
			r.write(t0, 300, "oven")
			r.write(plus(t0, 60), 100, "oven")
			kill := r.run(b.node(policy))
			until(t0, 55)
			kill()
			until(t0, 100)
			policy.set(r, tenant, "http://new")
			r.run(b.node(policy))
			until(t0, 400)
			require.Equal(r.t, []string{"red Hot true", "red Hot false"}, b.heard("new"))
			got := b.sentTo("new")
			end := got[slices.IndexFunc(got, func(s sent) bool { return !s.firing() })]
			assert.GreaterOrEqual(r.t, end.at.Sub(got[0].at), time.Minute)
			assert.Empty(r.t, b.heard("shared"))
		})
	}
}

func TestANodeThatCannotReadThePolicySendsNothingNewAndSaysSo(t *testing.T) {
	withSwitchboard(t, func(r *rig, b *switchboard, policy *policyCopy) {
		policy.set(r, tenant, "http://old")
		t0 := r.load(hotOven, openDoor)
		for second := 0; second < 900; second += 60 {
			r.write(plus(t0, second), 300, "oven")
		}
		r.run(b.node(policy))
		until(t0, 15)
		policy.old.Store(true)
		r.write(plus(t0, 20), 1, "door")
		r.write(plus(t0, 50), 0, "door")
		until(t0, 450)
		assert.Equal(r.t, []string{"red Hot true", "red PailRuleBlind true"}, b.heard("old"))
		for _, s := range b.sentTo("old") {
			assert.NotContains(r.t, s.Annotations["description"], `"g"`)
		}
		assert.True(r.t, slices.ContainsFunc(b.sentTo("old"), func(s sent) bool { return s.Labels.Get("alertname") == "Hot" && s.at.After(plus(t0, 380)) }), "or it would expire")

		policy.set(r, tenant, "http://new")
		policy.old.Store(false)
		until(t0, 800)
		assert.Equal(r.t, []string{"red Hot true", "red PailRuleBlind true"}, b.heard("old"))
		assert.ElementsMatch(r.t, []string{"red Hot true", "red Open true", "red Open false"}, b.heard("new"))
		assert.Empty(r.t, b.heard("shared"))
	})
}

func TestWithheldAlertsAreSentOnceThePolicyIsReadAndUnchanged(t *testing.T) {
	withSwitchboard(t, func(r *rig, b *switchboard, policy *policyCopy) {
		policy.old.Store(true)
		t0 := r.load(hotOven)
		r.write(t0, 300, "oven")
		r.run(b.node(policy))
		until(t0, 33)
		assert.Empty(r.t, b.heard("shared"))
		policy.old.Store(false)
		until(t0, 35)
		assert.Equal(r.t, []string{"red Hot true"}, b.heard("shared"))
		until(t0, 900)
		assert.Equal(r.t, []string{"red Hot true", "red Hot false"}, b.heard("shared"))
	})
}

func TestAPolicyThatHasLostTheSettingSendsNothingToTheSharedAlertmanager(t *testing.T) {
	withSwitchboard(t, func(r *rig, b *switchboard, policy *policyCopy) {
		policy.set(r, tenant, "http://own")
		t0 := r.load(hotOven, openDoor)
		r.write(t0, 300, "oven")
		kill := r.run(b.node(policy))
		until(t0, 25)
		kill()
		reset := new(policyCopy)
		node, reader := b.node(reset), b.node(reset)
		r.run(node)
		r.write(plus(t0, 40), 1, "door")
		r.write(plus(t0, 70), 0, "door")
		until(t0, 120)
		_, err := reader.Status(r.t.Context(), tenant, func(*Group) bool { return true })
		require.NoError(r.t, err)
		assert.Contains(r.t, node.Undelivered(tenant), "has lost")
		assert.Contains(r.t, reader.Undelivered(tenant), "has lost")
		assert.Empty(r.t, node.Undelivered("blue"))

		reset.set(r, tenant, "http://again")
		until(t0, 250)
		assert.Empty(r.t, node.Undelivered(tenant))
		assert.ElementsMatch(r.t, []string{"red Hot true", "red Open true", "red Open false"}, b.heard("again"))
		assert.Empty(r.t, b.heard("shared"))
	})
}

func TestOverdueGroupsAreReportedToTheTenantsOwnAlertmanager(t *testing.T) {
	withSwitchboard(t, func(r *rig, b *switchboard, policy *policyCopy) {
		policy.set(r, tenant, "http://own")
		t0 := r.load(hotOven)
		r.run(b.node(policy))
		until(t0, 15)
		r.noReads.Store(true)
		until(t0, 420)
		assert.Equal(r.t, []string{"red PailRuleBlind true"}, b.heard("own"))
		assert.Empty(r.t, b.heard("shared"))
	})
}

func TestErrorsShowNoSecretOfAnAlertmanagersURL(t *testing.T) {
	withRig(t, func(r *rig) {
		m, err := alertmanager.New("https://secret1:secret2@host/secret3?key=secret4")
		require.NoError(r.t, err)
		for _, fault := range []*atomic.Bool{&r.badProxy, &r.noAlertmanager} {
			fault.Store(true)
			err := notify(r.t.Context(), m.Through(r), tenant, nil)
			require.ErrorContains(r.t, err, "https://host")
			assert.NotContains(r.t, err.Error(), "secret")
		}
	})
}

func TestASuspendedSettingSendsNothingUntilItIsMadeAgain(t *testing.T) {
	withSwitchboard(t, func(r *rig, b *switchboard, policy *policyCopy) {
		policy.policy.Alertmanagers = map[string]access.Alertmanagers{tenant: {URLs: []string{"http://own"}, Since: 1, Suspended: true}}
		t0 := r.load(hotOven)
		r.write(t0, 300, "oven")
		node := b.node(policy)
		r.run(node)
		until(t0, 60)
		assert.Equal(r.t, SettingLost, node.Undelivered(tenant))
		assert.Empty(r.t, append(b.heard("own"), b.heard("shared")...))
		policy.set(r, tenant, "http://own")
		until(t0, 61)
		assert.Equal(r.t, []string{"red Hot true"}, b.heard("own"))
	})
}

// A span fails every 2 s, and each is an alert of its own. The rule is edited twice, and its Alertmanager changes and its node dies at about the same time.
func TestNoSpanIsMissedWhileARuleMovesAndItsAlertmanagerChanges(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			withSwitchboard(t, func(r *rig, b *switchboard, policy *policyCopy) {
				random := rand.New(rand.NewPCG(seed, 5))
				edit := func() {
					const rule = `{alert: Failed, expr: "{} | count_over_time() by (.http.code) > 0"}`
					names := oneOf(random, []string{"g", "h"}, []string{"h", "g"})
					groups := []string{groupWith(names[0], oneOf(random, 10, 25, 60), oneOf(random, 0, 0, 30), rule), groupWith(names[1], 10, 0, bystander)}
					text := ruleFile(groups[:1+random.IntN(2)]...)
					r.t.Log(time.Now(), text)
					assert.NoError(r.t, r.library.Change(r.t.Context(), tenant, map[string][]byte{"f": []byte(text)}))
				}
				policy.set(r, tenant, "http://old")
				edit()
				t0, kill := time.Now(), r.run(b.node(policy))
				const spans = 70
				for i := range spans {
					time.AfterFunc(time.Duration(110+2*i)*time.Second, func() { r.span(testSpan{trace: uint64(i), service: "shop", start: time.Now(), code: i}) })
				}
				var toOld int
				steps := []func(){edit, edit, func() { kill(); r.run(b.node(policy)) }, func() { policy.set(r, tenant, "http://new"); toOld = len(b.sentTo("old")) }}
				until(t0, 140)
				for _, i := range random.Perm(len(steps)) {
					time.Sleep(oneOf[time.Duration](random, 1, 700, 4000, 31000) * time.Millisecond)
					steps[i]()
				}
				until(t0, 700)
				paged, lastWord := map[string]bool{}, map[string]sent{}
				for _, s := range slices.Concat(b.sentTo("old"), b.sentTo("new")) {
					paged[s.Labels.Get("http_code")] = paged[s.Labels.Get("http_code")] || s.firing()
				}
				for _, s := range b.sentTo("new") {
					lastWord[s.Labels.Get("http_code")] = s
				}
				var missed, unended []int
				for i := range spans {
					if !paged[fmt.Sprint(i)] {
						missed = append(missed, i)
					} else if lastWord[fmt.Sprint(i)].firing() {
						unended = append(unended, i)
					}
				}
				assert.Empty(r.t, missed, "missed")
				assert.Empty(r.t, unended, "unended")
				assert.Len(r.t, b.sentTo("old"), toOld)
				assert.Empty(r.t, b.heard("shared"))
			})
		})
	}
}
