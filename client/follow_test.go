package client_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/client"
	"pail/lab/launch"
	"pail/lab/launch/launchtest"
)

// shopFollower follows the shop's lines at a query node, as "pail logs --follow" does.
type shopFollower struct {
	node   *launch.Process
	writer *client.Client
	mu     sync.Mutex
	seen   map[string]bool
}

func followShop(t *testing.T) *shopFollower {
	cluster := launchtest.Start(t, launch.Config{Ingesters: 1, Queriers: 1})
	writer, err := client.New(client.Config{URLs: cluster.URLs(launch.Ingest)})
	require.NoError(t, err)
	reader, err := client.New(client.Config{URLs: cluster.URLs(launch.Query)})
	require.NoError(t, err)
	f := &shopFollower{node: cluster.Nodes(launch.Query)[0], writer: writer, seen: map[string]bool{}}
	go func(ctx context.Context) {
		_ = reader.Follow(ctx, `{service_name="shop"}`, time.Now().Add(-time.Hour), 100, func(l client.Line) error {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.seen[l.Text] = true
			return nil
		})
	}(t.Context())
	time.Sleep(3 * time.Second)
	return f
}

// await writes a line of the present, and returns all that was passed on by 2 s after it.
func (f *shopFollower) await(t *testing.T, text string) (seen []string) {
	require.NoError(t, f.writer.WriteLogs(t.Context(), client.Line{Labels: shop, Text: text}))
	require.Eventually(t, func() bool { f.mu.Lock(); defer f.mu.Unlock(); return f.seen[text] }, 40*time.Second, 50*time.Millisecond)
	time.Sleep(2 * time.Second)
	f.mu.Lock()
	defer f.mu.Unlock()
	for text := range f.seen {
		seen = append(seen, text)
	}
	return seen
}

func TestFollowMissesNoNewLineIfItHadSeenNone(t *testing.T) {
	t.Parallel()
	f := followShop(t)
	f.node.Kill()
	var burst []client.Line
	for i := range 300 {
		burst = append(burst, client.Line{Time: time.Now(), Labels: shop, Text: fmt.Sprint("burst ", i)})
	}
	require.NoError(t, f.writer.WriteLogs(t.Context(), burst...))
	require.NoError(t, f.node.Restart(t.Context()))
	assert.Equal(t, 301, len(f.await(t, "last")))
}

// These lines are stamped to the second, as syslog's are.
func TestFollowKeepsLinesOfTheSameTimeWhenItsNodeRestarts(t *testing.T) {
	t.Parallel()
	cluster := launchtest.Start(t, launch.Config{Ingesters: 1, Queriers: 1})
	writer, err := client.New(client.Config{URLs: cluster.URLs(launch.Ingest)})
	require.NoError(t, err)
	reader, err := client.New(client.Config{URLs: cluster.URLs(launch.Query)})
	require.NoError(t, err)
	second := time.Now().Truncate(time.Second).Add(-2 * time.Second)
	write := func(at time.Time, text string) error {
		return writer.WriteLogs(t.Context(), client.Line{Time: at, Labels: shop, Text: text})
	}
	require.NoError(t, write(second, "before"))

	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	var seen []string
	_ = reader.Follow(ctx, `{service_name="shop"}`, second.Add(-time.Hour), 10, func(l client.Line) error {
		seen = append(seen, l.Text)
		switch {
		case len(seen) == 1:
			cluster.Nodes(launch.Query)[0].Kill()
			require.NoError(t, write(second, "in the same second"))
			require.NoError(t, write(second.Add(time.Second), "in the next second"))
			return cluster.Nodes(launch.Query)[0].Start()
		case l.Text == "in the next second":
			stop()
		}
		return nil
	})
	assert.Equal(t, []string{"before", "in the same second", "in the next second"}, seen)
}
