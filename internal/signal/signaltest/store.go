// Package signaltest stands in for the core in the tests of a signal or of its
// API: one process, no bucket, and every step of compaction called by hand.
package signaltest

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"pail/internal/base/keys"
	"pail/internal/sched"
	"pail/internal/signal"
)

// Hasher is the hasher of every test store.
var Hasher = keys.NewHasher([]byte("signaltest"))

// Store holds one signal, in one tail for each piece of the key space.
type Store struct {
	sig  signal.Signal
	cuts keys.Cuts

	mu           sync.RWMutex
	tails        []signal.Tail
	commits      [][]signal.Chunk // by Ref
	flushed      int              // commits below this are in blocks
	blocks       []signal.Block
	hidden, void map[signal.Ref]bool
	upgraded     bool
}

// New returns an empty store that is divided at cuts.
func New(sig signal.Signal, cuts keys.Cuts) *Store {
	s := &Store{sig: sig, cuts: cuts, hidden: map[signal.Ref]bool{}, void: map[signal.Ref]bool{}}
	for piece := range len(cuts) + 1 {
		s.tails = append(s.tails, sig.NewTail(cuts.Range(piece), nil))
	}
	return s
}

// Commit adds the writes as one commit.
func (s *Store) Commit(writes ...signal.Write) (signal.Ref, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var chunks []signal.Chunk
	for _, w := range writes {
		chunks = append(chunks, w.Chunks...)
	}
	ref := signal.Ref(len(s.commits))
	s.commits = append(s.commits, signal.Pack(s.sig, chunks, s.cuts))
	return ref, s.index(ref)
}

func (s *Store) index(ref signal.Ref) error {
	for piece, tail := range s.tails {
		if err := tail.Add(ref, within(s.commits[ref], s.cuts.Range(piece))); err != nil {
			return err
		}
	}
	return nil
}

func within(chunks []signal.Chunk, r keys.Range) []signal.Chunk {
	return slices.DeleteFunc(slices.Clone(chunks), func(c signal.Chunk) bool { return !c.Keys.Overlaps(r) })
}

// Hide leaves a commit out of every snapshot until the next Flush.
func (s *Store) Hide(ref signal.Ref) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hidden[ref] = true
}

// Void makes it so that a commit, which must not be flushed yet, never happened.
func (s *Store) Void(ref signal.Ref) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.void[ref], s.commits[ref] = true, nil
}

// Flush writes the new commits as blocks. They also stay in the tails until Trim.
func (s *Store) Flush(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var sink Sink
	var chunks []signal.Chunk
	for commit := s.flushed; commit < len(s.commits); commit++ {
		for _, c := range s.commits[commit] {
			c.Origin = originOf(commit)
			chunks = append(chunks, c)
		}
	}
	for piece := range s.tails {
		r := s.cuts.Range(piece)
		if err := s.sig.Flush(ctx, r, within(chunks, r), &sink); err != nil {
			return err
		}
	}
	s.blocks, s.flushed = append(s.blocks, sink.Blocks...), len(s.commits)
	clear(s.hidden)
	return nil
}

// Trim tells the tails what has been flushed.
func (s *Store) Trim() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, tail := range s.tails {
		tail.Trim(context.Background(), s.fate)
	}
}

// CompactedBelow is the fate of commits that are compacted in order.
func CompactedBelow(end signal.Ref) func(signal.Ref) signal.Fate {
	return func(ref signal.Ref) signal.Fate {
		if ref < end {
			return signal.Compacted
		}
		return signal.Live
	}
}

func (s *Store) fate(ref signal.Ref) signal.Fate {
	if s.void[ref] {
		return signal.Void
	}
	return CompactedBelow(signal.Ref(s.flushed))(ref)
}

// Merge replaces all blocks with one.
func (s *Store) Merge(ctx context.Context, horizon func(tenant string) int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var sink Sink
	if err := s.sig.Merge(ctx, s.blocks, horizon, &sink); err != nil {
		return err
	}
	s.blocks = sink.Blocks
	return nil
}

// Restart rebuilds the tails, divided at new cuts, as new owners would. Warm ones cache all that the old ones were asked for.
func (s *Store) Restart(ctx context.Context, cuts keys.Cuts, warm bool) error {
	askings := s.Askings()
	if err := s.replaceTails(cuts); err != nil || !warm {
		return err
	}
	if err := s.Warm(ctx); err != nil {
		return err
	}
	s.Learn(askings)
	return s.Extend(ctx)
}

func (s *Store) replaceTails(cuts keys.Cuts) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cuts, s.tails = cuts, nil
	for piece := range len(cuts) + 1 {
		s.tails = append(s.tails, s.sig.NewTail(cuts.Range(piece), s.blocks))
	}
	for ref := s.flushed; ref < len(s.commits); ref++ {
		if err := s.index(signal.Ref(ref)); err != nil {
			return err
		}
	}
	return nil
}

// Blocks returns the live blocks.
func (s *Store) Blocks() []signal.Block {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.blocks)
}

// CheckMemos has the live blocks load each memo again when it is hit, and fail if it differs.
func (s *Store) CheckMemos(except ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range s.blocks {
		b.(*Block).checksMemo = func(name string) bool { return !slices.Contains(except, name) }
	}
}

// Scanner returns a tenant's way to read the store.
func (s *Store) Scanner(tenant string) signal.Scanner { return &scanner{Store: s, tenant: tenant} }

type scanner struct {
	*Store
	tenant string
	// The snapshot ends before this commit, once it has been given a cursor.
	end *int
	// step is nil unless the scanner reads by commit.
	step *step
}

func (*scanner) Charge(int64) error { return nil }

func (s *scanner) Pieces(r keys.Range) (pieces []keys.Range) {
	for piece := s.cuts.Piece(r.Lo); piece <= s.cuts.Piece(r.Hi); piece++ {
		pieces = append(pieces, r.Clip(s.cuts.Range(piece)))
	}
	return pieces
}

func (s *scanner) Scan(ctx context.Context, r keys.Range, request []byte) (replies [][]byte, err error) {
	sched.Pause(ctx) // a scan that holds the lock may be waiting for this core
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, piece := range s.Pieces(r) {
		view := s.view(piece)
		if s.upgraded {
			view.Inherited = inherited{s}
		}
		s.narrowToStep(&view)
		reply, err := s.tails[s.cuts.Piece(piece.Lo)].Scan(ctx, view, request)
		if err != nil {
			return nil, err
		}
		replies = append(replies, reply)
	}
	return replies, nil
}

func (s *scanner) view(r keys.Range) signal.View {
	return signal.View{
		Tenant:  s.tenant,
		Keys:    r,
		Visible: s.visible,
		Charge:  func(int64) error { return nil },
		Borrow:  func(int64) error { return nil },
		Blocks: func(minTime, maxTime int64) (found []signal.Block) {
			for _, b := range s.blocks {
				if c := b.Contents(); c.MayHold(signal.TenantOf(s.tenant), r, minTime, maxTime) {
					found = append(found, b)
				}
			}
			slices.SortStableFunc(found, func(a, b signal.Block) int {
				return cmp.Compare(b.Contents().MaxTime, a.Contents().MaxTime)
			})
			return found
		},
	}
}
