package bench

import (
	"time"

	"pail/lab/fleet"
)

// question is all that went into a query, so that the merge can draw it again.
type question struct {
	Class class
	Draw  uint64
	At    time.Time
	// About, if not nil, is the write that is read back or probed.
	About *fleet.Write
	// Service and Nth choose among the counts of an audit, which begin at second Since.
	Service, Nth, Since int
	// The count is cut into Slices. If it is Shared, only one part asks for each.
	Slice, Slices int
	Shared        bool
}

// query returns nil if the write that it is about has no suitable rows.
func (q question) query(f *fleet.Fleet) fleet.Query {
	for _, kind := range mix {
		if kind.class == q.Class {
			return kind.draw(f, q.Draw, q.At)
		}
	}
	switch {
	case q.About == nil:
		return fleet.Slice(f.AuditSince(q.Draw, q.Service, q.Since, q.At)[q.Nth], q.Slice, max(1, q.Slices))
	case q.Class == probePoll || q.Class == audit:
		return f.Probe(q.Draw, *q.About)
	}
	return f.ReadBack(q.Draw, *q.About)
}

// asked is a query, and where it came from.
type asked struct {
	fleet.Query
	question question
}

func (r *run) draw(q question) asked { return asked{q.query(r.fleet), q} }
