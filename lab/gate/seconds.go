package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
)

const (
	secondsFile = "lab/gate/seconds.txt"
	// briefSeconds is what a job that is not listed is taken to last. Shorter ones are not listed.
	briefSeconds = 20
)

// durations says how long each job took once. It only orders the jobs.
type durations map[string]int

func readSeconds() durations {
	d := durations{}
	text, _ := os.ReadFile(secondsFile) // without it, any order will do
	for line := range strings.Lines(string(text)) {
		seconds, name, _ := strings.Cut(strings.TrimSpace(line), " ")
		d[name], _ = strconv.Atoi(seconds)
	}
	return d
}

// sort puts the longest jobs first, and each build just before the first job that needs it.
// A wide job counts as longer, or cores would stand idle while it waits for enough of them.
func (d durations) sort(jobs []job) {
	after := map[string]string{}
	for _, j := range jobs {
		after[j.name] = j.after
	}
	ranks := map[string]int{}
	for _, j := range jobs {
		if j.builds {
			continue
		}
		rank := max(d[j.name], briefSeconds) * max(1, j.cores/4*j.cores/4)
		for name := j.name; name != ""; name = after[name] {
			ranks[name] = max(ranks[name], rank)
		}
	}
	slices.SortStableFunc(jobs, func(a, b job) int { return ranks[b.name] - ranks[a.name] })
}

func (d durations) write() error {
	var text []byte
	for _, name := range slices.Sorted(maps.Keys(d)) {
		if d[name] > briefSeconds {
			text = fmt.Appendln(text, d[name], name)
		}
	}
	return os.WriteFile(secondsFile, text, 0o644)
}
