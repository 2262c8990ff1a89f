package peer

import (
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/commit"
)

// tapped returns a node as reached through a proxy, and what passes that each way.
func tapped(t *testing.T, n *testNode) (through commit.Writer, to, from *tap) {
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = proxy.Close() })
	to = new(tap)
	from = new(tap)
	go func() {
		in, err := proxy.Accept()
		if err != nil {
			return
		}
		out, _ := net.Dial("tcp", n.Addr)
		go func() { _, _ = io.Copy(out, io.TeeReader(in, to)) }()
		_, _ = io.Copy(in, io.TeeReader(out, from))
	}()
	return commit.Writer{Node: n.Node, Addr: proxy.Addr().String()}, to, from
}

func (t *tap) size() float64 {
	t.Lock()
	defer t.Unlock()
	return float64(t.Len())
}

func valueOf(counter prometheus.Counter) float64 {
	var m dto.Metric
	_ = counter.Write(&m) // a counter never fails to
	return m.GetCounter().GetValue()
}

func TestTrafficCountsEveryByteOnceByThePeersZone(t *testing.T) {
	var zones sync.Map
	meter := func(n *testNode, zone string) *Traffic {
		traffic := NewTraffic(nil, zone, func(id commit.NodeID) (string, bool) {
			found, ok := zones.Load(id)
			zone, _ := found.(string)
			return zone, ok
		})
		n.network.Meter(traffic)
		return traffic
	}
	caller := start(t, 1, "secret")
	near := start(t, 2, "secret")
	far := start(t, 3, "secret")
	traffic := meter(caller, "a")
	called := meter(far, "b")
	zones.Store(caller.Node, "a")
	zones.Store(near.Node, "a")
	throughNear, toNear, fromNear := tapped(t, near)
	throughFar, toFar, fromFar := tapped(t, far)
	noise := make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	ask := func(to commit.Writer) {
		_, err := caller.ask(t, to, string(noise))
		require.NoError(t, err)
	}

	ask(throughNear)
	ask(throughFar)
	assert.Zero(t, valueOf(traffic.crossZone), "the far node is not known yet")
	zones.Store(far.Node, "b")
	ask(throughFar)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Equal(t, toNear.size(), valueOf(traffic.bytes.WithLabelValues("a", "sent")))
		assert.Equal(t, fromNear.size(), valueOf(traffic.bytes.WithLabelValues("a", "received")))
		assert.Equal(t, toFar.size(), valueOf(traffic.bytes.WithLabelValues("b", "sent")))
		assert.Equal(t, fromFar.size(), valueOf(traffic.bytes.WithLabelValues("b", "received")))
		assert.Equal(t, toFar.size()+fromFar.size(), valueOf(traffic.crossZone))
	}, 5*time.Second, 10*time.Millisecond)
	assert.Greater(t, valueOf(traffic.crossZone), 600e3)
	assert.Zero(t, valueOf(called.crossZone))

	_, err := caller.ask(t, commit.Writer{Node: 4, Addr: far.Addr}, "hello")
	require.ErrorIs(t, err, ErrUnreachable)
	caller.Transport.(interface{ closeIdle(time.Duration) }).closeIdle(0)
	require.Eventually(t, func() bool {
		return valueOf(traffic.bytes.WithLabelValues(unknownZone, "sent")) > 0
	}, 5*time.Second, 10*time.Millisecond)
}

func TestOnlyWhatCrossesZonesIsCompressedAndThatBothWays(t *testing.T) {
	text := strings.Repeat("a label and its value ", 10_000)
	for zone, share := range map[string]float64{"a": 1, "b": 0} {
		caller := start(t, 1, "secret")
		caller.network.Meter(NewTraffic(nil, "a", func(commit.NodeID) (string, bool) { return zone, true }))
		through, to, from := tapped(t, start(t, 2, "secret"))
		replies, err := caller.ask(t, through, text)
		require.NoError(t, err)
		require.True(t, slices.Equal([]string{text, text}, replies))
		assert.InDelta(t, share, to.size()/float64(len(text)), 0.05)
		assert.InDelta(t, share, from.size()/float64(2*len(text)), 0.05)
	}
}
