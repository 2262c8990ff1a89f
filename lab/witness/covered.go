package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// A CoveredWrite is the answer to a write of a tenant that deletes, and what each of its deletions covered of it.
type CoveredWrite struct {
	Exchange
	Signal, Reply, Token string
	Rows                 int
	Deletions            []Coverage // in the order in which they were made
}

// Coverage is when a deletion was acknowledged, and how many rows of a write it and the earlier ones cover.
type Coverage struct {
	At   int64
	Rows int
}

// deletionReach is how long a healthy node may take to read a deletion, in milliseconds.
const deletionReach = 10_000

func (l *Ledger) deletionsAreRead() bool {
	return len(l.deletedAt) == 0 || now() > slices.Max(l.deletedAt)+deletionReach
}

// writeUnderDeletions is deliverAs for the tenant that deletes. It takes a 400 for final, and leaves each answer to the checker.
func (l *Ledger) writeUnderDeletions(ctx context.Context, d dice, rows []entry) (token string) {
	w := CoveredWrite{Signal: l.Signal, Rows: l.stored(rows)}
	for i, at := range l.deletedAt {
		w.Deletions = append(w.Deletions, Coverage{at, w.Rows - l.stored(notCovered(rows, l.deleted[:i+1]))})
	}
	p := l.parcel(rows)
	return retried(ctx, func() string {
		e, h, reply := p.attempt(d, eraseTenant)
		if e.Status != 400 && e.Status/100 != 2 {
			answered(e, "a write to "+p.path)
			return ""
		}
		w.Exchange, w.Reply, w.Token = e, string(reply), h.Get("X-Commit-Token")
		locked(func() { history.Covered = append(history.Covered, w) })
		return w.Token
	})
}

// tells reports whether the answer rejects so many rows for a deletion, and no others.
func (w CoveredWrite) tells(rows int) bool {
	if rows == 0 {
		return w.Status/100 == 2 && !strings.Contains(w.Reply, "rejected")
	}
	status, counts := 400, fmt.Sprintf("%d lines were rejected and %d stored", rows, w.Rows-rows)
	switch w.Signal {
	case "metrics":
		counts = fmt.Sprintf("%d rows are refused, and the other %d are stored", rows, w.Rows-rows)
	case "traces":
		status, counts = 200, fmt.Sprintf(`"rejectedSpans":"%d"`, rows)
	}
	hasCounts := strings.HasPrefix(w.Reply, counts) || w.Signal == "traces" && strings.Contains(w.Reply, counts)
	return w.Status == status && hasCounts && strings.Contains(w.Reply, fmt.Sprintf("a standing deletion covers %d rows", rows))
}

// covered demands that a write's answer rejects just the rows of the deletions that its node has read.
// A node reads them in order, and a healthy one within deletionReach.
func (c *checker) covered() {
	for _, w := range c.Covered {
		about := func() string {
			return fmt.Sprintf("a write of %d rows of %s, of which deletions cover %v, got %.300q %s%s", w.Rows, w.Signal, w.Deletions, w.Reply, c.tell(w.Exchange), c.tellFaults(w.Sent-60_000, w.Done))
		}
		possible, least := []int{0}, 0
		for _, d := range w.Deletions {
			possible = append(possible, d.Rows)
			if d.At+deletionReach < w.Sent {
				least = d.Rows
			}
		}
		told := slices.IndexFunc(possible, w.tells)
		c.status(w.Exchange, told >= 0, fmt.Sprintf("a write of which deletions cover %v got %.300q:", w.Deletions, w.Reply))
		c.hold("P28", tokenForm.MatchString(w.Token), about)
		if told < 0 {
			continue
		}
		if possible[told] > 0 {
			c.counts["writes of "+w.Signal+" with rows rejected for a deletion"]++
		}
		if least > 0 && c.calm(w.Exchange) {
			c.hold("P370", possible[told] >= least, about)
		}
	}
}
