//go:build large

package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pail/lab/launch"
)

// The store is empty.
func TestALogQLMatrixStaysWithinTheMemory(t *testing.T) {
	n := secStart(newSite(t), launch.Both, 512)
	series := make([]string, 200)
	for i := range series {
		series[i] = fmt.Sprintf(`label_replace(vector(1e308), "a", "%d", "", "")`, i)
	}
	now := time.Now().Unix()
	t.Log(n.query(2*time.Minute, "greedy", secLogQL, strings.Join(series, " or "), "start", fmt.Sprint(now-11_000), "end", fmt.Sprint(now), "step", "1"))
	n.watch(0)
}
