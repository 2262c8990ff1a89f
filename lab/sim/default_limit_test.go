package sim

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/access"
	"pail/internal/store/bucket"
	"pail/lab/check"
)

// The states of rules are stored under names of their own, which no command can give a larger limit.
func TestTheDefaultQuerySizeKeepsNoRuleFromItsState(t *testing.T) {
	play(t, func(s *stage) {
		const alerts = 2000
		h := s.start(both)
		client := bucket.NewClient(s.Store, bucket.ClientOptions{NoHedging: true})
		defer client.Close()
		_, err := access.Change(s.life, client, func(p *access.Policy) error {
			p.SetLimits(access.AnyTenant, access.Limits{QueryBytes: 256 << 10})
			p.SetLimits("default", access.Limits{QueryBytes: 256 << 20})
			return nil
		})
		require.NoError(t, err)
		var streams []string
		for i := range alerts {
			streams = append(streams, fmt.Sprintf(`{"stream":{"service_name":"shop","pod":"pod-%d"},"values":[["%d","x"]]}`, i, time.Now().UnixNano()))
		}
		push := pushOf("", time.Now())
		push.Body = []byte(`{"streams":[` + strings.Join(streams, ",") + `]}`)
		s.push(h, push)
		const file = `groups: [{name: g, interval: 30s, rules: [{alert: A, expr: 'sum by (pod) (count_over_time({service_name="shop"} |= "x" [1h]))'}]}]`
		s.insist(h, "default", http.MethodPut, check.Request{Path: "/api/v1/rules/files/f", Body: []byte(file)})
		time.Sleep(2 * time.Minute)
		before := string(s.must(h, "default", http.MethodGet, "/api/v1/alerts"))
		require.Equal(t, alerts, strings.Count(before, `"firing"`))
		s.killAll()

		h = s.start(both)
		time.Sleep(2 * time.Minute)
		after := string(s.must(h, "default", http.MethodGet, "/api/v1/alerts"))
		require.True(t, before == after, "the same alerts fire, since the same time: %.300s", after)
	})
}
