package main

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"
)

// These counts show that a run met what it was aimed at.
const (
	packetsLost     = "links: packets that were dropped"
	hotSeries       = "sheets: series that the answered reads of hot books selected"
	fromSheets      = "sheets: series that the nodes read from one"
	withoutSheets   = "sheets: series that the nodes read from memory without one"
	copiesKept      = "disk: KiB of copies that the nodes' processes held at most"
	copiesRejected  = "disk: copies that a read found missing or damaged"
	copiesSpoilt    = "disk: copies that were spoilt"
	ingestersBlocks = "bucket: blocks that nodes without the role query put"
)

var watched = []struct {
	count string
	line  *regexp.Regexp
	unit  float64
}{
	{fromSheets, regexp.MustCompile(`(?m)^pail_tail_series_read_total\{path="sheet.*\} (\S+)$`), 1},
	{withoutSheets, regexp.MustCompile(`(?m)^pail_tail_series_read_total\{path="plain"\} (\S+)$`), 1},
	{copiesKept, regexp.MustCompile(`(?m)^pail_disk_cache_bytes (\S+)$`), 1024},
	{copiesRejected, regexp.MustCompile(`(?m)^pail_disk_cache_rejects_total (\S+)$`), 1},
}

func add(what string, n int) { locked(func() { history.Counts[what] += n }) }

// watchCounters adds up the highest values that one process shows. It misses what the process counts in its last second.
func watchCounters(n *node, gone <-chan struct{}) {
	most := map[string]int{}
	for {
		_, _, page := call(n, 2*time.Second, "GET", "/metrics", nil)
		select {
		case <-gone: // the page may be its successor's
			return
		case <-time.After(time.Second):
		}
		for _, w := range watched {
			var value float64
			for _, found := range w.line.FindAllSubmatch(page, -1) {
				v, _ := strconv.ParseFloat(string(found[1]), 64)
				value += v / w.unit
			}
			if more := int(value) - most[w.count]; more > 0 && !lying("unused") {
				most[w.count] += more
				add(w.count, more)
			}
		}
	}
}

// evidence fails a run that did not meet what it was aimed at.
func (c *checker) evidence() {
	demand := func(aimed bool, what string, least int) {
		if aimed {
			c.hold("evidence", c.Counts[what] >= least, func() string { return fmt.Sprintf("%s: only %d, and not %d", what, c.Counts[what], least) })
		}
	}
	dealt := func(kind string) bool {
		return slices.ContainsFunc(c.Faults, func(f *Fault) bool { return f.Kind == kind })
	}
	demand(dealt("loss"), packetsLost, 100)
	demand(dealt("noqueriers"), ingestersBlocks, 1)
	demand(dealt("rot"), copiesKept, 1)
	demand(dealt("rot"), copiesSpoilt, 1)
	demand(c.Counts[hotSeries] > 0, fromSheets, c.Counts[hotSeries]/2)
}
