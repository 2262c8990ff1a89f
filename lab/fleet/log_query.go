package fleet

import (
	"encoding/json"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// logSearch asks for a service's newest lines in a range of time.
type logSearch struct {
	fleet        *Fleet
	service      *service
	only         *instance // if not nil, the one instance selected
	word         string
	fromNs, toNs int64
	limit        int
	// needle, if not nil, is the one line that holds the word.
	needle *linePlace
	logsQL bool // instead of LogQL
}

type linePlace struct {
	in            *instance
	second, index int
}

func (q *logSearch) URL() string {
	if q.logsQL {
		return q.logsQLURL()
	}
	query := fmt.Sprintf("{service_name=%q}", q.service.name)
	if q.word != "" {
		query += fmt.Sprintf(" |= %q", q.word)
	}
	if q.only != nil {
		query += fmt.Sprintf(" | service_instance_id=%q", q.only.address)
	}
	return "/loki/api/v1/query_range?" + url.Values{
		"query": {query}, "start": {fmt.Sprint(q.fromNs)}, "end": {fmt.Sprint(q.toNs)},
		"limit": {fmt.Sprint(q.limit)}, "direction": {"backward"},
	}.Encode()
}

// parse returns an answer's lines by their time.
func (q *logSearch) parse(body []byte) (lines map[int64][]string, count int, err error) {
	if q.logsQL {
		return parseJSONLines(body)
	}
	var answer struct {
		Status string
		Data   struct {
			Result []struct{ Values [][2]string }
		}
	}
	if err := json.Unmarshal(body, &answer); err != nil || answer.Status != "success" {
		return nil, 0, malformed(body, err)
	}
	lines = map[int64][]string{}
	for _, stream := range answer.Data.Result {
		for _, entry := range stream.Values {
			ns, err := strconv.ParseInt(entry[0], 10, 64)
			if err != nil {
				return nil, 0, malformed(body, err)
			}
			lines[ns], count = append(lines[ns], entry[1]), count+1
		}
	}
	return lines, count, nil
}

// Check strikes out of the answer each matching line that may be there. If the
// answer is full, only lines newer than its oldest are owed.
func (q *logSearch) Check(body []byte, h History) error {
	got, count, err := q.parse(body)
	if err != nil {
		return err
	} else if count > q.limit {
		return fmt.Errorf("got %d lines, past the limit of %d", count, q.limit)
	}
	fromNs := q.fromNs
	if count == q.limit {
		oldest := int64(math.MaxInt64)
		for ns := range got {
			oldest = min(oldest, ns)
		}
		fromNs = max(fromNs, oldest)
	}
	err = q.eachMatch(fromNs, h, func(ns int64, line string, presence Presence) error {
		if i := slices.Index(got[ns], line); i >= 0 {
			got[ns] = slices.Delete(got[ns], i, i+1)
		} else if presence == Certain && ns > fromNs {
			return fmt.Errorf("a line is missing among the %d returned: %d %q", count, ns, line)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for ns, lines := range got {
		if len(lines) > 0 {
			return fmt.Errorf("a line is repeated, does not match or was never sent: %d %q", ns, lines[0])
		}
	}
	return nil
}

// eachMatch visits the lines since fromNs that match and are not absent, until visit fails.
func (q *logSearch) eachMatch(fromNs int64, h History, visit func(int64, string, Presence) error) error {
	rare := slices.Contains(rareWords, q.word)
	scan := func(b *batch, presence Presence) error {
		first, end := 0, b.count
		if q.needle != nil {
			first, end = q.needle.index, q.needle.index+1
		} else if rare && b.rare == nil {
			return nil
		} else if !b.punctualBetween(fromNs, q.toNs) {
			end = b.late
		}
		for i := first; i < end; i++ {
			if ns := b.timeNs(i); ns < fromNs || ns >= q.toNs {
				continue
			} else if t, v := b.line(i); q.needle != nil || strings.Contains(t.text, q.word) {
				if err := visit(ns, t.render(v), presence); err != nil {
					return err
				}
			}
		}
		return nil
	}
	if n := q.needle; n != nil {
		return q.fleet.eachBatch([]*instance{n.in}, n.second, n.second, h, scan)
	}
	instances := q.service.instances
	if q.only != nil {
		instances = []*instance{q.only}
	}
	first, last := q.fleet.secondsHolding(fromNs, q.toNs)
	return q.fleet.eachBatch(instances, first, last, h, scan)
}

func (t *template) render(v variables) string { return string(t.body.expand(nil, &v)) }

// secondsHolding returns the first and last second whose writes can hold lines of a range of time.
func (f *Fleet) secondsHolding(fromNs, toNs int64) (first, last int) {
	return f.secondAt(fromNs / int64(time.Millisecond)), f.secondAt(toNs/int64(time.Millisecond)) + lateSeconds + 1
}

// eachBatch visits the batches that are not absent, newest first, until visit fails.
func (f *Fleet) eachBatch(instances []*instance, first, last int, h History, visit func(*batch, Presence) error) error {
	b := new(batch)
	for second := last; second >= max(first, 0); second-- {
		for _, in := range instances {
			if presence := h.of(Logs, in, second); presence != Absent {
				*b = f.batch(in, second)
				if err := visit(b, presence); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// logCount counts a service's lines by host.
type logCount struct {
	fleet          *Fleet
	service        *service
	atMs, windowMs int64
}

func (q *logCount) URL() string {
	return "/loki/api/v1/query?" + url.Values{
		"query": {fmt.Sprintf("sum by (host_name) (count_over_time({service_name=%q}[%ds]))", q.service.name, q.windowMs/secondMillis)},
		"time":  {fmt.Sprint(q.atMs * int64(time.Millisecond))},
	}.Encode()
}

func (q *logCount) Check(body []byte, h History) error {
	g := newGrid([]string{"host_name"}, q.atMs, 1, 1)
	fromNs, toNs := (q.atMs-q.windowMs)*int64(time.Millisecond), q.atMs*int64(time.Millisecond)
	first, last := q.fleet.secondsHolding(fromNs, toNs)
	_ = q.fleet.eachBatch(q.service.instances, first, last, h, func(b *batch, presence Presence) error {
		count := float64(b.countBetween(fromNs, toNs))
		if count > 0 && presence == Certain {
			g.group(b.in.host.name)[0].add(bound{count, count, presence})
		} else if count > 0 {
			g.group(b.in.host.name)[0].add(bound{0, count, presence})
		}
		return nil
	})
	return g.check(body)
}

func (b *batch) countBetween(fromNs, toNs int64) (count int) {
	if b.endNs <= toNs && b.endNs-(lateSeconds+1)*int64(time.Second) >= fromNs {
		return b.count
	}
	end := b.count
	if !b.punctualBetween(fromNs, toNs) {
		end = b.late
	}
	for i := range end {
		if ns := b.timeNs(i); ns > fromNs && ns <= toNs {
			count++
		}
	}
	return count
}
