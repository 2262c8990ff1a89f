package main

import (
	"fmt"
	"testing"
)

// tailedHistory has a write of one copy for each second up to 38 s, and a tail from 0 to 60 s that got each at once.
func tailedHistory() (*History, *Tail) {
	b := &Book{Signal: "logs", Tenant: "keep", Fat: 1, Unstamped: true}
	t := &Tail{Start: 1, Done: 60_000, Got: map[string]*Came{}}
	for i := range 39 {
		sent := int64(i)*1000 + 10
		b.Writes[i] = []*Copy{{Sent: sent, Acked: sent + 100}}
		t.Got[fmt.Sprint("0 ", i)] = &Came{Lines: services, First: sent + 500, Last: sent + 500}
	}
	return &History{Books: []*Book{b}, Done: 100_000}, t
}

// stall makes the tail get all from the 10th second on at 45 s, but for one of those writes.
func stall(t *Tail) {
	for i := 10; i < 39; i++ {
		t.Got[fmt.Sprint("0 ", i)] = &Came{Lines: services, First: 45_000, Last: 45_000}
	}
	delete(t.Got, "0 12")
}

func outage(from, to int64) *Fault { return &Fault{Kind: "outage", From: from, To: to} }

func TestOnlyACatchUpThatIsCutOffMayLackLines(t *testing.T) {
	skip := func(t *Tail) { delete(t.Got, "0 12") }
	for name, c := range map[string]struct {
		change         func(*Tail)
		faults         []*Fault
		plain, resumed bool // whether such a tail breaks the promise
	}{
		"nothing is wrong":              {func(*Tail) {}, nil, false, false},
		"a gap":                         {skip, nil, true, true},
		"a gap under faults to the end": {skip, []*Fault{outage(0, 70_000)}, true, true},
		"a line twice":                  {func(t *Tail) { t.Got["0 12"].Lines++ }, []*Fault{outage(0, 70_000)}, true, true},
		"a catch-up that had time":      {stall, []*Fault{outage(10_000, 50_000)}, true, true},
		"a catch-up between faults":     {stall, []*Fault{outage(10_000, 47_000), outage(50_000, 70_000)}, true, true},
		"a catch-up that is cut off":    {stall, []*Fault{outage(10_000, 50_000), outage(49_000, 70_000)}, false, true},
		"a gap among the very last":     {func(t *Tail) { delete(t.Got, "0 38") }, nil, false, true},
		"a gap before a cut-off catch-up": {func(t *Tail) {
			skip(t)
			t.Got["0 38"] = &Came{Lines: services, First: 50_000, Last: 50_000}
		}, []*Fault{outage(0, 70_000)}, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			h, tail := tailedHistory()
			c.change(tail)
			h.Faults = c.faults
			h.Tails = []*Tail{tail}
			if broken := breaksTailing(h); broken != c.plain {
				t.Errorf("for a plain tail, broken is %v", broken)
			}
			h.Tails = nil
			h.Resumed = tail
			if broken := breaksTailing(h); broken != c.resumed {
				t.Errorf("for a resumed tail, broken is %v", broken)
			}
		})
	}
}

func breaksTailing(h *History) bool {
	c := newChecker(h)
	c.tails()
	return c.broken["P50"] > 0
}

// Prometheus takes 1.1 gaps of 270/11 s for a little over 27 s, and so extrapolates to the window's start.
func TestARateRoundsATieAsPrometheusDoes(t *testing.T) {
	times, values := []int64{27_000}, []float64{1000}
	for at := int64(147_000); at < 300_000; at += 15_000 {
		times, values = append(times, at), append(values, 1000+float64(at-27_000)/1000)
	}
	if rate, _ := rateOf(times, values, 300_000, 300_000); rate < 0.999 || rate > 1.001 {
		t.Errorf("the rate is %v, and not 1", rate)
	}
}
