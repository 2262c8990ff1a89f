package backup

import (
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/dustin/go-humanize"

	"pail/internal/base/report"
	"pail/internal/repair"
)

// Amount counts objects and their bytes.
type Amount struct {
	Objects int   `json:"objects"`
	Bytes   int64 `json:"bytes"`
}

func (a Amount) String() string {
	return fmt.Sprintf("%s objects (%s)", humanize.Comma(int64(a.Objects)), humanize.IBytes(uint64(a.Bytes)))
}

// Progress says how far a copy has come.
type Progress struct {
	Round  int
	Copied Amount
	// Stalled is how many rounds in a row compaction has outrun, and that have come no closer to the end.
	Stalled int
	// These are what is left of this round.
	CommitsLeft    int
	BlockBytesLeft int64
}

func (p Progress) String() string {
	text := fmt.Sprintf("round %d: copied %s, with %s commits and %s of blocks to go",
		p.Round, p.Copied, humanize.Comma(int64(p.CommitsLeft)), humanize.IBytes(uint64(p.BlockBytesLeft)))
	if p.Stalled > 0 {
		text += fmt.Sprintf(". It is not keeping up with compaction, and gives up after %d more rounds unless it gains", patience-p.Stalled)
	}
	return text
}

// meter keeps the Progress of one command.
type meter struct {
	tell func(Progress) // may be nil
	mu   sync.Mutex
	now  Progress
}

func (m *meter) change(edit func(*Progress)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	edit(&m.now)
	if m.tell != nil {
		m.tell(m.now)
	}
}

func (m *meter) count(objects int, bytes int64) {
	m.change(func(p *Progress) {
		p.Copied.Objects += objects
		p.Copied.Bytes += bytes
	})
}

func (m *meter) copied() Amount {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.now.Copied
}

// Result describes a backup that has been made.
type Result struct {
	Store  string `json:"store"`
	Backup Point  `json:"backup"`
	// Size is all that the backup names, and Copied what this run had to copy.
	Size   Amount `json:"size"`
	Copied Amount `json:"copied"`
	// Kept has the backups that can now be restored, oldest first.
	Kept  []Point  `json:"kept"`
	Notes []string `json:"notes,omitempty"`
}

// WriteText writes the result for a person.
func (r *Result) WriteText(out io.Writer) error {
	p := report.NewPrinter(out)
	p.Line("Made %s, of store %s. It has %s, and this run copied %s.", r.Backup, r.Store, r.Size, r.Copied)
	p.Line("Backups kept: %d. The oldest is %s.", len(r.Kept), r.Kept[0])
	printNotes(p, r.Notes)
	return p.Flush()
}

// Restored describes a store that has been made.
type Restored struct {
	// Store is its id, and From that of the store whose rows it has.
	Store string `json:"store"`
	From  string `json:"from"`
	// Backup is zero after a salvage of anything but a backup.
	Backup Point  `json:"backup,omitzero"`
	Copied Amount `json:"copied"`
	// Salvage has what a salvage had to mend, and what it lost.
	Salvage []repair.Step `json:"salvage,omitempty"`
	Notes   []string      `json:"notes,omitempty"`
}

// WriteText writes the result for a person.
func (r *Restored) WriteText(out io.Writer) error {
	p := report.NewPrinter(out)
	salvage := repair.Plan{Steps: r.Salvage}
	salvage.PrintSteps(p)
	source := "store " + r.From
	if r.Backup != (Point{}) {
		source = fmt.Sprintf("%s, of %s", r.Backup, source)
	}
	p.Line("Made store %s from %s. This run copied %s.", r.Store, source, r.Copied)
	if len(r.Salvage) > 0 {
		p.Line("%s.", salvage.Summary())
	}
	printNotes(p, r.Notes)
	return p.Flush()
}

func printNotes(p *report.Printer, notes []string) {
	for _, note := range slices.Compact(notes) {
		p.Line("note: %s", note)
	}
}
