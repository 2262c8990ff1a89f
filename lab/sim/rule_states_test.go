package sim

import (
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/inspect"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/lab/check"
)

func TestAnAlertsStateGoesByItsTenantsRetention(t *testing.T) {
	play(t, func(s *stage) {
		h := s.start(both)
		client := bucket.NewClient(s.Store, bucket.ClientOptions{NoHedging: true})
		defer client.Close()
		_, err := inspect.SetRetention(s.life, client, "brief", time.Minute, rand.New(rand.NewPCG(1, 1)).Uint64)
		require.NoError(t, err)
		for _, tenant := range []string{"brief", "lasting"} {
			s.insist(h, tenant, http.MethodPut, check.Request{Path: "/api/v1/rules/files/f", Body: []byte(`groups: [{name: g, interval: 5s, rules: [{alert: A, expr: vector(1)}]}]`)})
			time.Sleep(time.Minute)
			s.must(h, tenant, http.MethodDelete, "/api/v1/rules/files/f")
		}
		time.Sleep(20 * time.Minute)
		var left signal.TenantSet
		for b := range s.checkpoint().Blocks() {
			if b.Kind == signal.Logs {
				left |= b.Tenants
			}
		}
		probes := signal.TenantOf(signal.StatesOf("")) // the lines with which nodes test the store have no tenant's labels
		require.Zero(t, probes&signal.TenantOf(signal.StatesOf("brief")))
		require.Equal(t, signal.TenantOf(signal.StatesOf("lasting")), left&^probes)
	})
}

func TestANodeWithoutAnAlertmanagerSaysThatNobodyIsTold(t *testing.T) {
	onStage(t, func(s *stage) {
		h := s.start(both)
		const nobody = "nobody is told of alerts"
		const group = `{name: g, interval: 5s, rules: [{alert: A, expr: 'absent_over_time({service_name="shop"}[1m])'}]}`
		status, reply := askHost(s, h, "PUT", "/api/v1/rules/files/f", "groups: ["+group+"]")
		require.Equal(t, http.StatusBadRequest, status, reply)
		status, reply = askHost(s, h, "PUT", "/api/v1/rules/files/f?language=logql", "groups: ["+group+"]")
		require.Equal(t, http.StatusOK, status, reply)
		require.Contains(t, reply, `"warnings":["`+nobody)
		status, reply = askHost(s, h, "POST", "/loki/api/v1/rules/n", group)
		require.Equal(t, http.StatusAccepted, status, reply)
		require.Contains(t, reply, `"warnings":["`+nobody)
		_, reply = askHost(s, h, "PUT", "/api/v1/rules/files/records", "groups: [{name: g, rules: [{record: a, expr: up}]}]")
		require.JSONEq(t, `{"status": "success", "data": null}`, reply)

		time.Sleep(time.Minute)
		_, reply = askHost(s, h, "GET", "/api/v1/rules?group_limit=1", "")
		require.Contains(t, reply, `"state":"firing"`)
		require.Contains(t, reply, `"undelivered":"`+nobody)
		require.Contains(t, reply, `"groupNextToken":"`)
	})
}
