//go:build large

package main

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"pail/lab/known"
)

// SEC-13. Each write has 10,000 samples of the one series that has a place, and 10,000 new series.
func TestBugSecurityRefusedSeriesDoNotLiftTheRateLimit(t *testing.T) {
	if known.Bug(t, "SEC-13") {
		return
	}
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
