package rules

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/rules/alertmanager"
)

func TestASilenceGoesToAMemberThatAnswersAndNowhereInDoubt(t *testing.T) {
	withSwitchboard(t, func(r *rig, b *switchboard, policy *policyCopy) {
		var posted []string
		stored := "[]"
		node := b.node(policy)
		node.ownTransport = proxy{r, func(request *http.Request) (*http.Response, error) {
			if request.URL.Host == "dead" {
				return b.RoundTrip(request)
			}
			reply := stored
			if request.Method == http.MethodPost {
				posted = append(posted, request.URL.String())
				reply = `{"silenceID": "7"}`
			}
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(reply))}, nil
		}}
		silence := func() (string, error) {
			return node.Silence(r.t.Context(), tenant, alertmanager.Silence{Labels: map[string]string{"alertname": "Hot"}}, time.Hour)
		}
		policy.set(r, tenant, "http://dead")
		_, err := silence()
		require.ErrorContains(r.t, err, "does not answer")
		assert.NotContains(r.t, err.Error(), "dead", "tenants do not learn its address")

		policy.set(r, tenant, "http://dead", "http://live/prefix?key=a")
		id, err := silence()
		require.NoError(r.t, err)
		assert.Equal(r.t, "7", id)

		policy.old.Store(true)
		_, err = silence()
		require.ErrorIs(r.t, err, errWithheld)
		assert.True(r.t, refusal.Of(err).Retryable())

		policy.old.Store(false)
		const one = `{"createdBy": "a (through Pail)", "matchers": [{"name": "pail_tenant", "value": "red", "isEqual": true}]}`
		stored = "[" + strings.Repeat(one+",", alertmanager.MaxSilences-1) + one + "]"
		_, err = silence()
		require.ErrorContains(r.t, err, "limit of 100")
		assert.Equal(r.t, []string{"http://live/prefix/api/v2/silences?key=a"}, posted)
	})
}
