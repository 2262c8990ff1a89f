//go:build large

package main

import (
	"crypto/rand"
	"encoding/hex"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/launch"
)

// The searches come in through a small node, and a large one answers their scans with 50 MB each.
func TestLargeRepliesAreRefusedBeforeTheyAreTaken(t *testing.T) {
	s := newSite(t)
	large := secStart(s, launch.Both, 8192)
	lines := make([]string, 500)
	noise := make([]byte, 10_000)
	for range 5 {
		for i := range lines {
			_, _ = rand.Read(noise) // it never fails
			lines[i] = hex.EncodeToString(noise)
		}
		large.mustPush("a", lines)
	}
	door := secStart(s, launch.Ingest, 512)
	require.Eventually(t, func() bool {
		status, _ := door.query(time.Minute, "a", secLogQL, secStream, "limit", "100")
		return status == http.StatusOK
	}, 30*time.Second, 200*time.Millisecond, "a reply of 2 MB is taken")

	var searches sync.WaitGroup
	for range 16 {
		searches.Go(func() {
			status, text := door.query(time.Minute, "a", secLogQL, secStream, "limit", "5000")
			assert.Equal(t, http.StatusUnprocessableEntity, status, text)
		})
	}
	searches.Wait()
	door.watch(0)
	assert.LessOrEqual(t, door.peak.Load(), door.mebibytes)
}
