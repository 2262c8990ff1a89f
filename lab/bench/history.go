package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"pail/lab/fleet"
)

// History says what earlier runs have written to a store, so that a later run can carry the same fleet on and
// check its answers into that past. The later run first sends all that is due and not known to be
// acknowledged. Sending a write twice does no harm, so a History that is out of date is still a right one.
type History struct {
	Fleet   fleet.Config   `json:"fleet"`
	Tenant  string         `json:"tenant"`
	Signals []fleet.Signal `json:"signals"`
	// First is the first second of each signal.
	First [len(fleet.Signals)]int `json:"first"`
	// Every write before second Seconds was acknowledged, except for those in Missing.
	Seconds int           `json:"seconds"`
	Missing []fleet.Write `json:"missing,omitempty"`
	// Settled is false while the store has only been rushed.
	Settled bool `json:"settled"`
}

// Begun reports whether anything has been written.
func (h *History) Begun() bool { return h != nil && h.Seconds > 0 }

// End returns when the last second that was written ends.
func (h *History) End() time.Time { return h.Fleet.Start.Truncate(time.Second).Add(seconds(h.Seconds)) }

// partPath names the file of one of several generators, which speaks only for that one's hosts.
func partPath(path string, part, parts int) string {
	if parts <= 1 {
		return path
	}
	return fmt.Sprintf("%s.%d-of-%d", path, part, parts)
}

// LoadHistory reads the whole fleet's history or this part's own, whichever is longer. If there is neither, it is empty.
func LoadHistory(path string, part, parts int) (*History, error) {
	longest := new(History)
	for _, name := range []string{path, partPath(path, part, parts)} {
		text, err := os.ReadFile(name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, err
		}
		h := new(History)
		if err := json.Unmarshal(text, h); err != nil {
			return nil, fmt.Errorf("read the history %s: %w", name, err)
		}
		if h.Seconds > longest.Seconds {
			longest = h
		}
	}
	return longest, nil
}

// Save replaces the file that LoadHistory reads.
func (h *History) Save(path string, part, parts int) error {
	path = partPath(path, part, parts)
	text, err := json.Marshal(h)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", append(text, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// resume makes a run carry on its History, if that has begun.
func (c *Config) resume() {
	h := c.History
	if !h.Begun() {
		return
	}
	c.Fleet = h.Fleet
	c.Tenant = h.Tenant
	c.Signals = h.Signals
	c.Age.Signals = nil
	c.Age.Settle = min(SettleFor, time.Since(h.Fleet.Start)/2)
	if h.Settled {
		c.Age.Settle = min(c.Age.Settle, resettleFor)
	}
}

// history describes a store that holds just this past.
func (p past) history(c Config) History {
	return History{Fleet: c.Fleet, Tenant: c.Tenant, Signals: c.Signals, First: p.first, Seconds: p.seconds}
}

// history describes the store after the load.
func (r *run) history() History {
	h := r.past.history(r.Config)
	h.Settled = true
	var missing []fleet.Write
	for second := r.past.seconds; second < r.ledger.seconds; second++ {
		for host := r.Part; host < r.fleet.Hosts(); host += r.Parts {
			for _, signal := range fleet.Signals {
				w := fleet.Write{Signal: signal, Host: host, Second: second}
				if r.takes(signal) && r.ledger.entry(w).acked.Load() == 0 {
					missing = append(missing, w)
				}
				if r.ledger.entry(w).sent.Load() != 0 {
					h.Seconds = second + 1
				}
			}
		}
		if h.Seconds > second {
			h.Missing = missing
		}
	}
	return h
}
