package repair

import (
	"cmp"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"pail/internal/base/report"
	"pail/internal/store/commit"
)

// Plan is what a repair would do, or has done.
type Plan struct {
	Applied bool   `json:"applied"`
	Steps   []Step `json:"steps"`
	// Unmendable is the damage that is left after the steps.
	Unmendable []Step `json:"unmendable"`
}

// Step mends one object.
type Step struct {
	Key string `json:"key"`
	// Through, unless it is empty, is the last of a lane's slots from Key on that all took the same step.
	Through string `json:"through,omitempty"`
	Why     string `json:"why"`
	Action  string `json:"action"`
	Losses  []Loss `json:"losses,omitempty"`
	// UnknownLosses means that nothing is left to show whether Losses has them all.
	UnknownLosses bool `json:"unknown_losses,omitempty"`
	// Advice is what the operator must know or do afterwards.
	Advice []string `json:"advice,omitempty"`
}

// Loss is the most that is given up. Some of it may survive in other objects. What cannot be known is left out.
type Loss struct {
	What string `json:"what"`
	// Unsure means that the rows may all be in blocks, and that nothing is left to tell.
	Unsure bool   `json:"unsure,omitempty"`
	Signal string `json:"signal,omitempty"`
	Keys   string `json:"keys,omitempty"`
	// Tenants may be affected, and with OtherTenants so may some that cannot be named.
	Tenants      []string `json:"tenants,omitempty"`
	OtherTenants bool     `json:"other_tenants,omitempty"`
	// Indistinct are those of Tenants that look like another of them to the catalog's filter of 64 bits, so that any may never have written.
	Indistinct []string `json:"indistinct_tenants,omitempty"`
	Rows       int64    `json:"rows,omitempty"`
	Bytes      int64    `json:"bytes,omitempty"`
	// Oldest and Newest are the rows' own times, and Written is when the bucket stored them.
	Oldest  time.Time `json:"oldest,omitzero"`
	Newest  time.Time `json:"newest,omitzero"`
	Written time.Time `json:"written,omitzero"`
}

func (l Loss) String() string {
	parts := []string{l.What}
	add := func(known bool, format string, args ...any) {
		if known {
			parts = append(parts, fmt.Sprintf(format, args...))
		}
	}
	add(l.Rows > 0, "%s rows", humanize.Comma(l.Rows))
	add(l.Bytes > 0, "%s", humanize.IBytes(uint64(l.Bytes)))
	add(l.Signal != "", "of %s with keys %s", l.Signal, l.Keys)
	add(!l.Oldest.IsZero(), "from %s to %s", l.Oldest.UTC().Format(time.RFC3339), l.Newest.UTC().Format(time.RFC3339))
	add(!l.Written.IsZero(), "written at about %s", l.Written.UTC().Format(time.RFC3339))
	distinct := slices.DeleteFunc(slices.Clone(l.Tenants), func(tenant string) bool { return slices.Contains(l.Indistinct, tenant) })
	add(len(distinct) > 0, "tenants %s", strings.Join(distinct, " "))
	add(len(l.Indistinct) > 0, "perhaps of %s, which the catalog cannot tell apart", strings.Join(l.Indistinct, " or "))
	add(l.OtherTenants, "perhaps of tenants that cannot be named")
	add(l.Unsure, "unless compaction had moved that to blocks, which are kept")
	return strings.Join(parts, ", ")
}

// Losses returns the losses of all steps.
func (p *Plan) Losses() (all []Loss) {
	for _, s := range p.Steps {
		all = append(all, s.Losses...)
	}
	return all
}

// joinSlots makes one step of each run of equal ones for a lane's successive slots. Compaction may have swept thousands.
func (p *Plan) joinSlots() {
	joined := p.Steps[:0]
	for _, s := range p.Steps {
		if n := len(joined); n > 0 && joined[n-1].goesOnWith(s) {
			joined[n-1].Through = s.Key
		} else {
			joined = append(joined, s)
		}
	}
	p.Steps = joined
}

func (s Step) goesOnWith(next Step) bool {
	lane, seq, isSlot := commit.ParseKey(commit.CommitsFolder, cmp.Or(s.Through, s.Key))
	s.Key, s.Through = commit.ID{Lane: lane, Seq: seq + 1}.Key(), ""
	return isSlot && len(s.Losses) > 0 && s.Losses[0].Unsure && reflect.DeepEqual(s, next)
}

// PrintSteps prints each step with its losses, and the damage that cannot be mended.
func (p *Plan) PrintSteps(w *report.Printer) {
	for _, s := range p.Steps {
		keys := s.Key
		if s.Through != "" {
			keys = fmt.Sprintf("each of %s to %s", s.Key, s.Through)
		}
		w.Line("DAMAGED %s: %s\n  mend: %s", keys, s.Why, s.Action)
		for _, loss := range s.Losses {
			if loss.Unsure {
				w.Line("  MAY LOSE: %s", loss)
			} else {
				w.Line("  LOSES: %s", loss)
			}
		}
		for _, advice := range s.Advice {
			w.Line("  note: %s", advice)
		}
	}
	for _, s := range p.Unmendable {
		w.Line("CANNOT MEND %s: %s\n  %s", s.Key, s.Why, s.Action)
	}
}

// Summary says in a few words what the steps lose.
func (p *Plan) Summary() string {
	all := p.Losses()
	if sure := slices.DeleteFunc(p.Losses(), func(l Loss) bool { return l.Unsure }); len(sure) > 0 {
		return fmt.Sprintf("Losses: %d", len(sure))
	}
	if len(all) > 0 || slices.ContainsFunc(p.Steps, func(s Step) bool { return s.UnknownLosses }) {
		return "Nothing is left to show whether rows are missing"
	}
	return "No loss was found"
}

// WriteText writes the plan for a person.
func (p *Plan) WriteText(out io.Writer) error {
	w := report.NewPrinter(out)
	p.PrintSteps(w)
	losses := p.Summary()
	switch {
	case len(p.Steps) > 0 && p.Applied:
		w.Line("Steps taken: %d. %s. Running nodes recover by themselves. Start again any that have exited.", len(p.Steps), losses)
	case len(p.Steps) > 0:
		w.Line("Steps to take: %d. %s. Nothing was changed: run this again with --apply.", len(p.Steps), losses)
	case len(p.Unmendable) == 0:
		w.Line("No damage found.")
	}
	return w.Flush()
}
