//go:build interop && long

package interop

import (
	"testing"

	"pail/lab/alerttest"
)

func TestLongAlertsOfAnOutageReachTheWebhookAtDefaultTimings(t *testing.T) {
	alerttest.RunOutage(t, alertmanagerWith("{receiver: pager, group_by: [alertname]}"))
}
