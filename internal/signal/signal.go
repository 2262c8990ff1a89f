// Package signal is the seam between Pail's core, which moves opaque chunks
// and blocks about, and the three signals, which know what is in them.
//
// The core promises a scan every row of its snapshot at least once, and no row
// outside it. A retried write is simply stored again, so a row may be met many
// times, in the tail and in any number of blocks. The signal promises to count
// it once: every row has an identity that depends on its write's content alone.
package signal

import (
	"context"
	"fmt"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/wire"
)

// Kind names a signal. Its values are part of the formats.
type Kind uint8

// The signals.
const (
	Metrics Kind = iota
	Logs
	Traces
	Kinds // how many there are
)

func (k Kind) String() string {
	if k < Kinds {
		return [Kinds]string{"metrics", "logs", "traces"}[k]
	}
	return fmt.Sprintf("signal(%d)", uint8(k))
}

// ReadKind reads a Kind that was written as a byte.
func ReadKind(r *wire.Reader) Kind {
	k := Kind(r.Byte())
	if k >= Kinds {
		r.Fail()
		return 0
	}
	return k
}

// Chunk is some rows of one commit, encoded and compressed by their signal. Unless
// Pack joins it to others, it is stored in a segment, sent to owners and kept in tails exactly as it is.
type Chunk struct {
	Tenant string
	Keys   keys.Range // spans the keys of its rows
	Data   []byte     // immutable; begins with the signal's format version
	// Origin is nil except in a flush that knows it. A signal whose rows are read by commit keeps it in its blocks.
	Origin *Origin
}

// Source is what a decoder needs to turn a request's body into a Write.
type Source struct {
	Tenant         string
	IdempotencyKey string
	Hasher         *keys.Hasher
	// Cuts are the shard boundaries as last seen. A chunk that crosses one is
	// sent to both sides, which is wasteful but right.
	Cuts keys.Cuts
	// Arrival, unless it is zero, orders the write among others that have lines of the same time.
	Arrival time.Time
	// Memory is what Charge calls, unless it is nil.
	Memory func(bytes int64) error
	// Context is that of the request. It may be nil if there are no Deletions.
	Context context.Context
	Standing
}

// Standing is what a node last saw of its store, as far as that bears on one tenant's writes of one signal.
type Standing struct {
	// Deletions are those that stand. The rows that they cover are rejected.
	Deletions []Deletion
	// Version is that of the store's deletions.
	Version uint64
	// Upgraded is the latest date that a row from before format 5 may have, in Unix nanoseconds, or 0 if the store began in that.
	Upgraded int64
}

// MayBeOld reports whether a row of this time, in Unix nanoseconds, may be the retry of one that was stored before format 5.
// Such a row must get the labels that it got then, or the two copies would count apart. See journal/read-back-as-sent.md.
func (s *Standing) MayBeOld(nanos int64) bool { return 0 < nanos && nanos <= s.Upgraded }

// Charge accounts for memory that decoding takes, which a body's size does not
// bound. The decoder must return its error.
func (s Source) Charge(bytes int) error {
	if s.Memory == nil {
		return nil
	}
	return s.Memory(int64(bytes))
}

// Write is one decoded request. Its chunks share no memory with the body.
type Write struct {
	Kind   Kind
	Chunks []Chunk
	Rows   int
	// Services is not stored.
	Services Services
	// Rejected counts the rows that can never be valid, that a deletion covers, or that are of series past
	// their tenant's limit, and Reason explains the first of each. With none rejected, Reason is a warning.
	Rejected int
	Reason   string
	// MetDeletion says that a deletion covers some of the rows that were sent.
	MetDeletion bool
	// AlwaysNew says that nothing tells a retry of the write from a new one, so that both count.
	AlwaysNew bool
	// MinTime and MaxTime enclose the samples and exemplars of a write of metrics, in Unix milliseconds.
	MinTime, MaxTime int64
	// Sent is what the decoder wants the reply to know, and the chunks do not say. It is not stored.
	Sent any
	// Stamp is nil unless the write has rows without a time, and an idempotency key or a row with one.
	Stamp *Stamp
}

// Reject counts some more rows as rejected, and puts their reason first.
func (w *Write) Reject(rows int, reason string) {
	if w.Rejected > 0 {
		reason += fmt.Sprintf("; and %d other rows are rejected: %s", w.Rejected, w.Reason)
	}
	w.Rejected += rows
	w.Reason = reason
}

// RejectDeleted is Reject for rows that a deletion covers. It does not name the selector, which may hold the very secret that was deleted.
func (w *Write) RejectDeleted(rows int, first string) {
	w.MetDeletion = true
	w.Reject(rows, fmt.Sprintf("a standing deletion covers %d rows, such as %.300s: see pail delete --list", rows, first))
}

// Warn adds to what the sender is told.
func (w *Write) Warn(text string) {
	if w.Reason != "" && text != "" {
		text = "; " + text
	}
	w.Reason += text
}

// Stamp is the time that a decoder gave to rows which had none. The copies of a
// write must agree on it before any is stored, or each counts as a new write.
type Stamp struct {
	ID   [16]byte // the same for all copies of the write
	Time int64    // Unix nanoseconds
	// Move gives the rows another time. It changes the write's chunks in place, so
	// it must be called before they are passed on.
	Move func(time int64)
}

// Signal is all that the core needs from metrics, logs or traces.
// Its methods may be called concurrently.
type Signal interface {
	// NewTail returns an empty tail for the keys in r. The rows of r that were
	// compacted earlier are in the given blocks. A Warmer is given every later row.
	// Another tail may be spared those that reach the blocks first.
	NewTail(r keys.Range, compacted []Block) Tail
	// Flush writes the rows of chunks that lie in r as blocks, at least one for
	// each class of Lateness that has rows. Chunks come in no order and may repeat.
	// It must succeed for any chunks that the signal's decoders made.
	Flush(ctx context.Context, r keys.Range, chunks []Chunk, out BlockSink) error
	// Merge writes the rows of inputs as one block, or none if no row is left,
	// in memory that does not grow with their size. It drops repeated rows, and
	// rows from before their tenant's horizon, in Unix milliseconds. It may keep a small part
	// of the repeats, if that lets it copy rows without decoding them.
	//
	// It begins another block only when one has reached a bound (see MaxFooterBytes),
	// so all but the last that it finishes are full, and are not merged again.
	Merge(ctx context.Context, inputs []Block, horizon func(tenant string) int64, out BlockSink) error
	// Weigh opens b as scans and merges do, and says what it costs to merge. No block
	// is proposed unless it succeeds. It runs as soon as b is finished, when reading the
	// footer and the 64 KiB before it is free, and anything else costs a request.
	Weigh(ctx context.Context, b Block) (Weight, error)
	// Verify decodes every row of b and describes what it found. It returns ErrDoubled only if nothing else is wrong.
	Verify(ctx context.Context, b Block) (Contents, error)
	// Count decodes every row of c and returns how many there are.
	Count(c Chunk) (int, error)
	// Reach returns the Keys of a deletion, and refuses one whose selectors are not plainly meant.
	Reach(ctx context.Context, h *keys.Hasher, d Deletion) (keys.Range, error)
	// Purge writes the rows of b that no deletion covers, as any number of blocks.
	// No index, filter or summary in those may keep a trace of the other rows.
	Purge(ctx context.Context, b Block, deletions []Deletion, out BlockSink) error
}

// ErrDoubled means that an intact block has rows twice which its scans count twice. A merge of it mends that.
var ErrDoubled = refusal.Damaged.Errorf("an earlier release has written some rows into it twice")

// Digester is a Signal whose large blocks can carry an index of other blocks.
type Digester interface {
	// MergeBeside is Merge for a block that is likely to merge no more. settled is
	// the other such blocks of its keys, the newest MaxTime first. They are not
	// changed, and may go at any time.
	MergeBeside(ctx context.Context, settled, inputs []Block, horizon func(tenant string) int64, out BlockSink) error
}

// DigestVerifier is a Digester that can hold such an index against its blocks.
type DigestVerifier interface {
	// VerifyDigest returns ErrWrongDigest if b has an index of other blocks that would hide rows of those. It passes over any of them that it cannot read.
	VerifyDigest(ctx context.Context, b Block, others []Block) error
}

// ErrWrongDigest means that an intact block's index of other blocks hides some of their rows. A merge of it mends that.
var ErrWrongDigest = refusal.Damaged.Errorf("its digest leaves out traces of another block")

// Set holds the implementation of each signal.
type Set [Kinds]Signal

// Ref stands for one commit within one tail.
type Ref uint32

// Fate is what has become of a commit that a tail was given.
type Fate uint8

// The fates.
const (
	Live Fate = iota
	// Compacted commits are in the blocks of every running and future scan, and
	// inside its snapshot. The tail may drop their rows, or keep them as a cache.
	Compacted
	// Void commits never happened, because a fence won their slot. The tail must drop their rows.
	Void
)

// Tail indexes in memory the rows of a key range that are not yet in blocks.
//
// Add and Trim may run at the same time as each other and as any number of
// scans, but neither runs twice at once. Add is on the path of every token
// read, so nothing may hold it up for long.
type Tail interface {
	// Add indexes the rows of one commit that lie in the tail's range.
	// Commits come in any order, and may come before it is known whether they
	// have happened. The tail may keep the chunks' bytes.
	Add(commit Ref, chunks []Chunk) error
	// Trim says what has become of the commits. Once it returns, the tail must
	// not ask View.Visible about those that are no longer Live. The context is for
	// the scheduler: Trim does all its work even if the context has ended.
	Trim(ctx context.Context, fate func(Ref) Fate)
	// Scan answers a request in the signal's own encoding with exactly the rows
	// of the view, each counted once.
	Scan(ctx context.Context, v View, request []byte) ([]byte, error)
	// Cover tells found, perhaps from several goroutines at once, of each of the view's rows that d covers. It stops at an error.
	Cover(ctx context.Context, v View, d Deletion, found func(Covered) error) error
	// Bytes estimates the memory in use, the chunks' own bytes aside.
	Bytes() int64
}

// Sizer is a Tail whose chunks' lengths are a poor measure of what is written to it.
type Sizer interface {
	// Size returns about how many bytes the rows of a chunk would take, were their service not cut into shards.
	Size(Chunk) int
}

// Warmer is a Tail that keeps compacted rows in memory.
type Warmer interface {
	// Warm loads the recent rows of blocks, which hold at least all that the
	// blocks given to NewTail held, and nothing outside any scan's snapshot. It
	// runs beside Add, Trim and Scan, and is called again if it fails, perhaps with
	// newer blocks, but never twice at once. It reserves its memory on the context's task.
	Warm(ctx context.Context, blocks []Block) error
	// Shed gives up about half of the cached rows, because memory is short.
	// The context is for the scheduler, as Trim's is.
	Shed(ctx context.Context)
}

// Learner is a Warmer whose Warm loads only the newest rows. It caches older ones of what scans ask for.
type Learner interface {
	Warmer
	// Wanted fires when Extend should be called, and after each Trim.
	Wanted() <-chan struct{}
	// Extend loads the older rows that are lacking, once Warm has succeeded. blocks returns such blocks as Warm is given, which
	// also hold all that has been trimmed by then. It runs as Warm does, and makes Wanted fire if it fails.
	Extend(ctx context.Context, blocks func() []Block) error
	// Askings returns what has lately been asked for, and Learn takes that from another tail.
	Askings() []byte
	Learn(askings []byte)
}

// View is one snapshot of some keys, pinned for the length of a scan.
type View struct {
	Tenant string
	// Keys lies within the tail's range. Rows outside it must be left out.
	Keys keys.Range
	// Visible reports whether a commit is inside the snapshot.
	Visible func(Ref) bool
	// Blocks returns the blocks that may hold the tenant's rows of these keys
	// between two times, in Unix milliseconds, both included. The newest MaxTime
	// comes first. All their rows are inside the snapshot.
	Blocks func(minTime, maxTime int64) []Block
	// Expired, unless it is zero, is the time before which retention may have taken
	// rows out of the blocks. A cache must not answer for those times.
	Expired int64
	// Deleted has the tenant's deletions, whose rows are no part of the view. None is of the WholeTenant.
	// No answer may come from a summary or a cached result that could have counted them.
	Deleted []Hidden
	// Only, unless it is nil, admits the view's rows. The others are no part of it, and the same holds for summaries and caches.
	Only *Filter
	// Lifted means that some deletion of the signal has been lifted, so a retry may have rows that its first copy has lost.
	Lifted bool
	// Charge accounts for memory that the scan is about to hold until it ends, or
	// with a negative number gives some back. The scan must stop at an error.
	// It is safe for concurrent use.
	Charge func(bytes int64) error
	// Borrow is Charge for what one step of reading a block holds until that step ends. How much
	// that is follows from caches, timing and other rows, so it does not count toward the query's limit.
	Borrow func(bytes int64) error
	// Warming means that Warmer.Warm is running or is about to, or that Learner.Extend will be once it is wanted.
	Warming bool
	// Uncached means that the scan must neither use nor keep the results of queries. What is decoded from blocks it may.
	Uncached bool
	// Added is nil unless the scan reads by commit (see History). It then has the tenant's chunks of those of the step's
	// commits that are not flushed, and the scan is of the step's rows alone. Visible gives earlier commits, whose retries it must leave out.
	Added []Chunk
	// Flushed is nil unless the scan reads by commit, and Blocks may have more than such earlier rows.
	Flushed *Flushed
	// Inherited is nil unless the store began before format 3.
	Inherited Inherited
}

// Inherited leads a scan to the rows that releases before format 3 stored under keys outside its view.
// Those gave some rows another key than a retry gets now.
type Inherited interface {
	// Spans returns contents that enclose all such rows of r between two times, in Unix milliseconds. It costs no request.
	Spans(r keys.Range, minTime, maxTime int64) []Contents
	// Read calls use with a view of r that has all such rows of the snapshot, and perhaps later ones. The tail is nil if they are all in blocks.
	Read(ctx context.Context, r keys.Range, use func(Tail, View) error) error
}

// ReplyCost is about how much memory a query needs for each byte that its scans return. A Scanner charges it that.
const ReplyCost = 4

// Scanner runs a query's scans, for one tenant and signal, all at one snapshot.
//
// A scan pins what it needs as soon as it arrives. A query that needs several
// scans starts them together, so that compaction cannot overtake it. If one scan must
// follow another and is overtaken, the query starts again, and the shards then hold its snapshot.
type Scanner interface {
	// Pieces returns the ranges, in order, into which Scan divides r.
	// The division does not change during a query.
	Pieces(r keys.Range) []keys.Range
	// Scan has each piece of r answer request, and returns the replies in order. Neighbouring pieces of metrics may share one.
	// Its error must be passed up, wrapped or not: it may restart the query.
	Scan(ctx context.Context, r keys.Range, request []byte) ([][]byte, error)
	// Charge is View's, for what the query makes of the replies.
	Charge(bytes int64) error
}
