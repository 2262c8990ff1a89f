package migrate

import (
	"context"
	"time"

	"pail/internal/signal"
	"pail/internal/store/catalog"
)

// rewrite brings one kind of object to a format.
//
// It may be killed after any put, run many times, and run on many nodes at once, also beside nodes that already serve the new format.
// So it must know an old object by the object's own version, and replace it only with If-Match.
// It passes over an object that is damaged, which is for a repair to mend.
type rewrite struct {
	what string
	run  func(context.Context, Migration) error
}

// rewrites has what must be rewritten to reach each format, in order.
var rewrites = map[catalog.Format][]rewrite{
	catalog.FormatFifth: {
		{"the credentials and limits", rewritePolicy},
	},
}

// amendments has the changes to the checkpoint that reaches each format. They are stored exactly once, together with the format.
var amendments = map[catalog.Format][]func(Migration, *catalog.Checkpoint){
	catalog.FormatFifth: {dropStarRetention, doubtBlocks, noteUpgrade},
}

const (
	// unflushedAhead is how much later than the clock, and than every block, a row may be dated that is still in a segment.
	unflushedAhead = 10 * time.Minute
	// mostAhead bounds the error of a sender's clock, or one stray row would keep the old labels for years.
	mostAhead = 24 * time.Hour
)

// noteUpgrade notes the latest date that a row of an older build may have. None can store one any more, but a sender's clock may be ahead.
// Too late a date only keeps the old labels for longer, while too early a one lets a retry count twice.
func noteUpgrade(_ Migration, next *catalog.Checkpoint) {
	now := time.Now()
	newest, limit := now.UnixMilli(), now.Add(mostAhead).UnixMilli()
	for b := range next.Blocks() {
		if b.Kind != signal.Traces && b.MinTime <= limit {
			newest = max(newest, min(b.MaxTime, limit))
		}
	}
	next.Upgraded = time.UnixMilli(newest).Add(unflushedAhead).UnixNano()
}
