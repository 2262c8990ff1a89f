package fleet

import (
	"encoding/json"
	"fmt"
	"math"
	"net/url"
	"slices"
	"time"
)

const (
	// CensusSeconds is how far back a census looks.
	CensusSeconds = 30
	censusLines   = 5000
	// A query of a census is for about this many lines, or the samples of this many instances.
	linesAtOnce, instancesAtOnce = censusLines / 2, 8
)

// Census is a query for single rows, which can count those that its answer
// lacks. A row that is there twice does not make up for another.
type Census interface {
	Query
	// Count returns the rows that are certain, and how many of them are missing.
	Count(body []byte, h History) (owed, missing int, err error)
}

// Census returns queries for all samples and lines that have a time in the CensusSeconds before end.
// A service's lines are divided by time, since a query for one instance would read those of all.
func (f *Fleet) Census(end time.Time) (all []Census) {
	const spanMs = CensusSeconds * secondMillis
	for _, s := range f.services {
		for instances := range slices.Chunk(s.instances, instancesAtOnce) {
			all = append(all, &rawSamples{f, instances, end.UnixMilli()})
		}
		n := int64(math.Ceil(s.linesPerSecond() * CensusSeconds / linesAtOnce))
		edge := func(i int64) int64 { return (end.UnixMilli() - spanMs*i/n) * int64(time.Millisecond) }
		for i := range n {
			all = append(all, &logSearch{fleet: f, service: s, fromNs: edge(i + 1), toNs: edge(i), limit: censusLines})
		}
	}
	return all
}

func (q *logSearch) Count(body []byte, h History) (owed, missing int, err error) {
	got, count, err := q.parse(body)
	if err != nil {
		return 0, 0, err
	} else if count >= q.limit {
		return 0, 0, fmt.Errorf("%d lines fill the limit, so the rest cannot be counted", count)
	}
	err = q.eachMatch(q.fromNs, h, func(ns int64, line string, presence Presence) error {
		if presence == Certain {
			if owed++; !slices.Contains(got[ns], line) {
				missing++
			}
		}
		return nil
	})
	return owed, missing, err
}

// rawSamples asks for the last samples of some instances of a service, as they are.
type rawSamples struct {
	fleet     *Fleet
	instances []*instance
	atMs      int64
}

// reading is the samples of one instance and metric name at one time.
type reading struct {
	instance, name string
	ms             int64
}

func (q *rawSamples) URL() string {
	instances := matcher{label: "instance"}
	for _, in := range q.instances {
		instances.values = append(instances.values, in.address)
	}
	matchers := fmt.Sprintf("job=%q,%s", q.instances[0].service.name, instances)
	if q.fleet.mixed {
		matchers += "," + notSecondServer
	}
	query := fmt.Sprintf("{%s}[%ds]", matchers, CensusSeconds)
	return "/api/v1/query?" + url.Values{"query": {query}, "time": {formatSeconds(q.atMs)}}.Encode()
}

func (q *rawSamples) Check(body []byte, h History) error {
	owed, missing, err := q.Count(body, h)
	if missing > 0 {
		return fmt.Errorf("%d of %d samples are missing", missing, owed)
	}
	return err
}

func (q *rawSamples) Count(body []byte, h History) (owed, missing int, err error) {
	got, err := parseReadings(body)
	if err != nil {
		return 0, 0, err
	}
	for _, in := range q.instances {
		o, m := q.strikeOut(in, got, h)
		owed, missing = owed+o, missing+m
	}
	return owed, missing, nil
}

// strikeOut takes an instance's certain samples from those that were returned.
func (q *rawSamples) strikeOut(in *instance, got map[reading]int, h History) (owed, missing int) {
	fromMs := q.atMs - CensusSeconds*secondMillis
	for second := q.fleet.secondAt(fromMs); second <= q.fleet.secondAt(q.atMs); second++ {
		ms := q.fleet.dueMs(in.host, second)
		for i, fam := range in.service.families {
			if ms <= fromMs || ms > q.atMs || in.slot(i) != slotOf(second) || in.fails(fam, second) || h.of(Metrics, in, in.scrapeSent(fam, second)) != Certain {
				continue
			}
			for _, s := range fam.series {
				r := reading{in.address, s.name, ms}
				if owed, got[r] = owed+1, got[r]-1; got[r] < 0 {
					missing++
				}
			}
		}
	}
	return owed, missing
}

// parseReadings counts the different series of each reading in a matrix.
func parseReadings(body []byte) (map[reading]int, error) {
	var answer struct {
		Status string
		Data   struct {
			Result []struct {
				Metric struct {
					Name     string `json:"__name__"`
					Instance string
				}
				Values [][2]any
			}
		}
	}
	if err := json.Unmarshal(body, &answer); err != nil || answer.Status != "success" {
		return nil, malformed(body, err)
	}
	got := map[reading]int{}
	for _, r := range answer.Data.Result {
		var previous float64
		for _, p := range r.Values {
			if seconds, _ := p[0].(float64); seconds != previous {
				got[reading{r.Metric.Instance, r.Metric.Name, int64(math.Round(seconds * secondMillis))}]++
				previous = seconds
			}
		}
	}
	return got, nil
}
