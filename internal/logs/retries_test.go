package logs

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
)

// docs/api.md: two log writes that are equal in every row and timestamp are one write and its retry.
// OTLP gives attributes no order, and a Loki push whose metadata comes in another order does count once.
func TestARetryWithItsAttributesInAnotherOrderCountsOnce(t *testing.T) {
	for _, of := range []string{"record", "resource"} {
		t.Run(of, func(t *testing.T) {
			s := newStore(t, nil)
			for _, names := range [][]string{{"user", "zone"}, {"zone", "user"}} {
				export := plog.NewLogs()
				resource := export.ResourceLogs().AppendEmpty()
				record := resource.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
				record.SetTimestamp(pcommon.Timestamp(epoch))
				record.Body().SetStr("paid")
				attributes := record.Attributes()
				if of == "resource" {
					attributes = resource.Resource().Attributes()
				}
				for _, name := range names {
					attributes.PutStr(name, "of "+name)
				}
				s.commit(DecodeOTLP(sourceOf("t", "the same key", nil), marshal(t, export)))
			}
			assert.Equal(t, 1, len(s.read("t", always())), "lines")
		})
	}
}

// Promise 4. The row that has a time tells this write from others as well as it does in any write.
func TestARetryWithOneUntimedRowCountsOnce(t *testing.T) {
	s := newStore(t, nil)
	body := pushJSON(t, line{service("cart"), nil, epoch, "timed"}, line{service("cart"), nil, 0, "untimed"})
	for range 2 {
		w, err := DecodeLokiJSON(sourceOf("t", "", nil), body)
		if err == nil && w.Stamp != nil {
			w.Stamp.Move(epoch + 1) // as the copies would agree
		}
		s.commit(w, err)
	}
	assert.Equal(t, 2, len(s.read("t", always())), "lines")
}
