package logs

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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

// clashingNames become one another once cleaned, or are those of a record's own fields.
var clashingNames = []string{
	"a.b", "a_b", "a-b", "a", "level", "severity", "service.name", "service_name",
	"k8s.pod.name", "trace_id", "severity_text", "1x", "z", "detected_level", "scope_name", "job",
}

// shuffledExport returns a record whose attributes depend on one seed, and their order on another.
func shuffledExport(content, order uint64) plog.Logs {
	random := rand.New(rand.NewPCG(content, 0))
	shuffler := rand.New(rand.NewPCG(content, order))
	export := plog.NewLogs()
	resource := export.ResourceLogs().AppendEmpty()
	scope := resource.ScopeLogs().AppendEmpty()
	record := scope.LogRecords().AppendEmpty()
	record.SetTimestamp(pcommon.Timestamp(epoch))
	for _, attributes := range []pcommon.Map{resource.Resource().Attributes(), scope.Scope().Attributes(), record.Attributes()} {
		names := random.Perm(len(clashingNames))[:random.IntN(6)]
		values := random.Perm(len(names))
		for _, i := range shuffler.Perm(len(names)) {
			attributes.PutStr(clashingNames[names[i]], []string{"info", "error"}[values[i]%2])
		}
	}
	return export
}

func TestTheOrderOfAttributesWhoseNamesClashMakesNoDifference(t *testing.T) {
	for seed := range uint64(3000) {
		first, err := DecodeOTLP(sourceOf("t", "", nil), marshal(t, shuffledExport(seed, 1)))
		require.NoError(t, err)
		retry, err := DecodeOTLP(sourceOf("t", "", nil), marshal(t, shuffledExport(seed, 2)))
		require.NoError(t, err)
		require.Equal(t, first.Chunks, retry.Chunks, "seed %d", seed)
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
