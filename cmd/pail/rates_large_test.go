//go:build large

package main

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

// Each write has 10,000 samples of the one series that has a place, and 10,000 new series.
func TestRefusedSeriesDoNotLiftTheRateLimit(t *testing.T) {
	const rate, samples = 100, 10_000
	s := newSite(t)
	s.pail("access", "limit", "default", "--rate", fmt.Sprint(rate), "--series", "1")
	node := s.serve()
	series := func(name string, times ...int64) string {
		message := nest(nest("__name__", 1)+nest(name, 2), 1)
		for _, at := range times {
			message += nest(string(protowire.AppendVarint([]byte{0x10}, uint64(at))), 2)
		}
		return nest(message, 1)
	}
	began := time.Now()
	for write := range int64(20) {
		times := make([]int64, samples)
		for i := range times {
			times[i] = s.epoch.UnixMilli() - write*samples - int64(i)
		}
		body := []string{series("kept", times...)}
		for i := range samples {
			body = append(body, series(fmt.Sprint("refused", i), times[0]))
		}
		s.send(node+"/api/v1/write", strings.Join(body, ""), "Content-Type", "application/x-protobuf", "Content-Encoding", "identity")
	}
	allowed := int(rate*(time.Since(began).Seconds()+5)) + 2*samples // its rate, 5 s of it, and one write
	stored, err := strconv.Atoi(strings.TrimPrefix(s.pail("query", "count_over_time(kept[1h])", "--url", node, "--strong"), "{}  "))
	require.NoError(t, err)
	assert.LessOrEqual(t, stored, allowed, "samples stored in %s at a limit of %d a second", time.Since(began).Round(time.Millisecond), rate)
}

// Each write has one sample of the series that has a place, and 1,000 of one that has none. The two nodes are asked by turns.
func TestRefusedSeriesOfManyRowsDoNotUseUpTheRate(t *testing.T) {
	s := newSite(t)
	s.pail("access", "limit", "default", "--rate", "10", "--series", "1")
	nodes := []string{s.serve(), s.serve()}
	require.Equal(t, "{}", s.send(nodes[0]+"/v1/metrics", s.metrics(point{"kept", 0, 1})).body)
	for write := range 10 {
		points := []point{{"kept", time.Duration(write) * time.Second, 1}}
		for i := range 1000 {
			points = append(points, point{"refused", time.Duration(i) * time.Millisecond, 1})
		}
		got := s.send(nodes[write%2]+"/v1/metrics", s.metrics(points...))
		require.Equal(t, http.StatusOK, got.status, got.body)
	}
}
