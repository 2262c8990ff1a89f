package ingest

import (
	"context"
	"time"

	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// Zone is the ingesters that share their flushes. No call is needed for a write to be safe.
type Zone interface {
	// Crew returns who flushes, as far as this node knows.
	Crew() Crew
	// Listed reports whether the others know of this node, and so it of them.
	Listed() bool
	// AnotherIsSilent reports whether some other zone has stopped answering this node, and is not yet taken for dead.
	AnotherIsSilent() bool
	// Hand calls Writer.Take on another node.
	Hand(ctx context.Context, to commit.Writer, rows segment.Slice, terms Terms, received Receipt) (Outcome, error)
	// AwaitRoom calls Writer.AwaitRoom on another node.
	AwaitRoom(ctx context.Context, to commit.Writer) error
}

// Terms are what a sender asks of a flusher.
type Terms struct {
	// ReceiptAfter is when it wants a Receipt, unless the rows are committed by then.
	ReceiptAfter time.Duration
	// Aimed means that the rows are meant for a flush that is about to begin. If they have missed it, the sender wants them back.
	Aimed bool
}

// Receipt is told that a flusher has some rows, and how long they wait there for their flush.
type Receipt func(held time.Duration)

// Outcome is what came of handing rows to a flusher.
type Outcome struct {
	ID commit.ID
	// Held is how long they waited for their flush. If they were declined, it is zero unless they had missed one, and would have waited so long.
	Held time.Duration
	// Declined means that they were not stored, and should go to another.
	Declined bool
	// Unable is for how long the one that declined them has been trying to open a lane, or stuck, if that is why.
	Unable time.Duration
}

func (o Outcome) missed() bool { return o.Declined && o.Held > 0 }
