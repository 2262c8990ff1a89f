package ingest

import (
	"context"
	"time"

	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// Zone is the ingesters that share their flushes. Each call runs the Writer's method of
// that name on another node, or on this one. No call is needed for a write to be safe.
type Zone interface {
	// Ranking returns those that are not dead, in an order on which all
	// that know the same members agree. It always holds this node, and must not be changed.
	Ranking() []commit.Writer
	// Listed reports whether the others know of this node, and so it of them.
	Listed() bool

	Ask(ctx context.Context, to commit.Writer) (sinceTurn time.Duration, err error)
	Turn(ctx context.Context, to commit.Writer, turn Turn, answered func(Answer)) (Collected, error)
	Cue(ctx context.Context, to commit.Writer, cue Cue) (Cued, error)
	// Hand calls Writer.Take, and received if that takes longer than ReceiptAfter.
	Hand(ctx context.Context, to commit.Writer, rows segment.Slice, received func()) (commit.ID, error)
}

// Turn is the dispatcher's offer of the next flush.
type Turn struct {
	Dispatcher commit.NodeID
	Senders    []commit.NodeID // in order
	// Insist means that no ingester is free, so this one should take it though it is uploading.
	Insist bool
}

// Answer is what an ingester says to a Turn.
type Answer struct {
	State State
	// Flights is how many of its segments are on their way to being committed.
	Flights int
}

// State says whether an ingester has taken a turn, or why not.
type State uint8

// The states.
const (
	Taken   State = iota
	Busy          // it would take the turn if the dispatcher insisted
	Full          // it has all the flights that it may
	Opening       // it has no lane yet, and is opening some
)

// Collected is what came of a turn that was taken.
type Collected struct {
	// Upload is how long its bytes should take to go up.
	Upload time.Duration
	// Left is the senders that want no more cues, or could not be cued.
	Left []commit.NodeID
}

// Cue is a flusher's call for a sender's queue.
type Cue struct {
	Flusher commit.Writer
	// MaxBytes is about the most that one sender should hand over.
	MaxBytes int64
}

// Cued is a sender's answer to a Cue.
type Cued struct {
	Sending bool // its queue is on the way
	Leaving bool // it wants no more cues until it asks again
}
