package migrate

import (
	"context"
	"time"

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

// noteUpgrade runs when no older build can store a row any more, so each row that one has stored was sent before the time that it notes.
func noteUpgrade(_ Migration, next *catalog.Checkpoint) { next.Upgraded = time.Now().UnixNano() }
