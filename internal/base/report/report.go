// Package report prints what the operator's commands have to say.
package report

import (
	"cmp"
	"fmt"
	"io"
	"text/tabwriter"
	"time"
)

// Printer aligns the cells, which tabs divide, of neighbouring lines. It keeps its first error.
type Printer struct {
	out *tabwriter.Writer
	err error
}

// NewPrinter returns a Printer that writes to out when it is flushed.
func NewPrinter(out io.Writer) *Printer {
	return &Printer{out: tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)}
}

// Line prints one line.
func (p *Printer) Line(format string, args ...any) {
	_, err := fmt.Fprintf(p.out, format+"\n", args...)
	p.err = cmp.Or(p.err, err)
}

// Flush writes what is left, and returns the first error.
func (p *Printer) Flush() error { return cmp.Or(p.err, p.out.Flush()) }

// Time clamps Unix milliseconds, since JSON has no way to write a year of more than four digits.
func Time(ms int64) time.Time { return time.UnixMilli(min(max(ms, 0), 253402300799999)).UTC() }
