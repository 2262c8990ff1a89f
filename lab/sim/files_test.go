package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/inspect"
	"pail/internal/node"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/lab/check"
)

// The SQL views refuse a marked file, and such a deletion concerns each new block for as long as it stands.
func TestADeletionWithoutAnEndMarksOnlyTheFilesThatHaveItsRows(t *testing.T) {
	stored, absent := strings.Repeat("1", 32), strings.Repeat("2", 32)
	for name, c := range map[string]struct {
		deletion signal.Deletion
		marked   []string
	}{
		"a stored trace": {signal.Deletion{Tenant: "default", Kind: signal.Traces, Selectors: []string{stored}}, []string{"traces"}},
		"another trace":  {signal.Deletion{Tenant: "default", Kind: signal.Traces, Selectors: []string{absent}}, nil},
		"the tenant":     {signal.Deletion{Tenant: "default", Kind: signal.WholeTenant}, []string{"metrics", "logs", "traces"}},
		"another tenant": {signal.Deletion{Tenant: neighbourOf("default"), Kind: signal.WholeTenant}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				h := s.start(both)
				s.sendRows(h, "default", append(rowNow(signal.Metrics), rowNow(signal.Logs)...))
				span := fmt.Appendf(nil, `{"resourceSpans":[{"scopeSpans":[{"spans":[{"traceId":%q,"spanId":"1111111111111111","startTimeUnixNano":"%d"}]}]}]}`, stored, time.Now().UnixNano())
				s.push(h, check.Request{Path: "/v1/traces", Header: http.Header{"Content-Type": {"application/json"}}, Body: span})
				s.rest()
				s.killAll()

				client := bucket.NewClient(s.Store, bucket.ClientOptions{NoHedging: true})
				defer client.Close()
				cat, err := catalog.Open(s.life, client)
				require.NoError(t, err)
				next := catalog.Amend(cat.Current(), cat.Current().Leader, rand.New(rand.NewPCG(1, 1)).Uint64)
				d := c.deletion
				d.Start, d.End, d.Keys = math.MinInt64, math.MaxInt64, keys.All
				next.Deletions.Add(d)
				_, err = cat.Replace(s.life, cat.Current(), next)
				require.NoError(t, err)

				files, err := inspect.Files(s.life, client, node.Signals, "s3://bucket", "all")
				require.NoError(t, err)
				var marked []string
				for _, f := range files {
					if f.Unpurged {
						marked = append(marked, f.Signal)
					}
				}
				assert.ElementsMatch(t, c.marked, marked)
			})
		})
	}
}
