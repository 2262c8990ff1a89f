//go:build large

package main

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/lab/launch"
)

// Every request is within its limits. The bound is that of boundedNode.
func TestOrdinaryRequestsTogetherStayWithinTheMemory(t *testing.T) {
	n := secStart(newSite(t), launch.Both, 256, "--compact-interval", "2s")
	for range 2048 {
		n.open("GET /ready HTTP/1.1\r\nHost: localhost\r\n\r\n")
	}
	end := time.Now().Add(40 * time.Second)
	var asking sync.WaitGroup
	for i := range 6 {
		tenant, lines, noise := fmt.Sprint("t", i), make([]string, 4096), make([]byte, 750)
		for i := range lines {
			_, _ = rand.Read(noise) // it never fails
			lines[i] = base64.StdEncoding.EncodeToString(noise)
		}
		asking.Go(func() {
			for ; time.Now().Before(end); time.Sleep(time.Second) {
				n.push(tenant, lines)
			}
		})
		asking.Go(func() {
			for time.Now().Before(end) {
				if status, _ := n.query(20*time.Second, tenant, secLogQL, secStream, "limit", "2000"); status != http.StatusOK {
					time.Sleep(500 * time.Millisecond)
				}
			}
		})
	}
	asking.Wait()
	assert.LessOrEqual(t, n.peak.Load(), n.mebibytes, "MiB at the peak")
}
