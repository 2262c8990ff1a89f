package check

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// gauges answers /metrics with a backlog in epochs and the checkpoint's age in seconds.
type gauges func() (backlog, age int)

func (g gauges) RoundTrip(*http.Request) (*http.Response, error) {
	backlog, age := g()
	page := fmt.Sprintf("pail_compaction_backlog_epochs %d\npail_checkpoint_age_seconds %d\n", backlog, age)
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(page))}, nil
}

func TestOnlyASmallBacklogThatShrinksOrIsSteadyKeepsUp(t *testing.T) {
	for name, c := range map[string]struct {
		at      func(second int) (backlog, age int)
		keepsUp bool
	}{
		// Shards are flushed evenly apart, so the one furthest behind is always about as far behind.
		"small and steady":                {func(int) (int, int) { return 3, 0 }, true},
		"shrinking":                       {func(s int) (int, int) { return 100 - s, 0 }, true},
		"growing with each checkpoint":    {func(s int) (int, int) { return 3 + s/2, 0 }, false},
		"growing with slow checkpoints":   {func(s int) (int, int) { return 3 + s/9, s % 9 }, false},
		"growing with rare checkpoints":   {func(s int) (int, int) { return 3 + s/25, s % 25 }, false},
		"steady without checkpoints":      {func(s int) (int, int) { return 3, s }, false},
		"steady at the default interval":  {func(s int) (int, int) { return 15, s % 3 }, true},
		"one stuck behind the steady":     {func(s int) (int, int) { return max(15, s/2), s % 2 }, false},
		"the same, with slow checkpoints": {func(s int) (int, int) { return max(5, s/9), s % 9 }, false},
		"large and steady":                {func(int) (int, int) { return smallBacklog, 0 }, false},
		"shrinking, but large":            {func(s int) (int, int) { return 400 - s, 0 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				node := gauges(func() (int, int) { return c.at(int(time.Since(began) / time.Second)) })
				err := NewClientOver(node).awaitCompaction(t.Context(), Node{Name: "node", URL: "http://node"})
				assert.Equal(t, c.keepsUp, err == nil, "%v", err)
			})
		})
	}
}
