//go:build interop

package interop

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/alerttest"
)

const alertmanagerConfig = `
route: %s
receivers: [{name: pager, webhook_configs: [{url: %q, send_resolved: true}]}]
`

func TestAlertsReachAlertmanagersWebhookThoughEveryNodeIsKilled(t *testing.T) {
	alerttest.Run(t, alertmanagerWith("{receiver: pager, group_by: [alertname], group_wait: 0s, group_interval: 1s}"))
}

func alertmanagerWith(route string) alerttest.Receiver {
	return func(t *testing.T, page func(alerttest.Page)) string { return startAlertmanager(t, route, page) }
}

func startAlertmanager(t *testing.T, route string, page func(alerttest.Page)) string {
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var message struct{ Alerts []alerttest.Page }
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&message))
		for _, p := range message.Alerts {
			page(p)
		}
	}))
	t.Cleanup(webhook.Close)
	dir := t.TempDir()
	config := filepath.Join(dir, "alertmanager.yml")
	require.NoError(t, os.WriteFile(config, fmt.Appendf(nil, alertmanagerConfig, route, webhook.URL), 0o600))
	free, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, free.Close())

	cmd := exec.CommandContext(t.Context(), "prometheus-alertmanager",
		"--config.file", config, "--storage.path", dir, "--web.listen-address", free.Addr().String(), "--cluster.listen-address=")
	cmd.Stderr = t.Output()
	require.NoError(t, cmd.Start(), "install it with apt-get install prometheus-alertmanager")
	t.Cleanup(func() { _ = cmd.Wait() }) // it is killed
	url := "http://" + free.Addr().String()
	require.Eventually(t, func() bool {
		response, err := http.Get(url + "/-/ready")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, 30*time.Second, 50*time.Millisecond)
	return url
}
