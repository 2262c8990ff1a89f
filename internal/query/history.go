package query

import (
	"encoding/base64"
	"slices"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/shard"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// stepCommits is the most commits that one step takes.
const stepCommits = 256

var errBehindCursor = refusal.Unavailable.Errorf("this node has yet to read the checkpoint that the tail needs: try again")

var errExpiredCursor = refusal.Invalid.Errorf("the tail cannot go on without a gap, since its cursor is older than the retention: start a new one")

var errOtherStore = refusal.Invalid.Errorf("the tail cannot go on without a gap, since its cursor is from another store, or from before a restore: start a new one")

// errUnproven makes a read start again as a strong one.
var errUnproven = refusal.Unavailable.Errorf("this node has yet to hear of some commits that the tail has read: try again")

// errOtherCheckpoint makes a read start again with the stored checkpoint.
var errOtherCheckpoint = refusal.Unavailable.Errorf("this node's checkpoint does not descend from that of the tail: try again")

// cursor is a set of commits: those up to the end of Epoch, and those of Frontier.
// Frontier lists every commit that is past Floor.
//
// It is not signed, and so never becomes a part of the snapshot of a read: a false one misleads only the client that sent it.
type cursor struct {
	catalog.Snapshot
	store uint64 // a restored store has the same lanes and epochs, up to a point
	time  int64  // see signal.Flushed
	// counted is the checkpoint that numbered the epochs. If an older one is put back, they are numbered anew.
	counted catalog.Version
}

const cursorVersion = 4

func (c cursor) encode() signal.Cursor {
	w := &wire.Writer{}
	w.Byte(cursorVersion)
	w.Fixed(c.store)
	c.EncodeCommits(w)
	w.Int(c.time)
	w.Uint(c.counted.Generation)
	w.Fixed(c.counted.Term)
	return signal.Cursor(base64.RawURLEncoding.EncodeToString(w.B))
}

func decodeCursor(text signal.Cursor) (cursor, error) {
	b, err := base64.RawURLEncoding.DecodeString(string(text))
	r := wire.NewReader(b)
	version := r.Byte()
	if err == nil && version > 0 && version < cursorVersion { // it does not say enough to show that its store was restored
		return cursor{}, signal.ErrGap
	}
	c := cursor{store: r.Fixed(), Snapshot: catalog.DecodeCommits(r), time: r.Int()}
	c.counted = catalog.Version{Generation: r.Uint(), Term: r.Fixed()}
	if err != nil || version != cursorVersion || r.Done() != nil || c.counted == (catalog.Version{}) {
		return c, refusal.Invalid.Errorf("the cursor is not one that a tail has sent")
	}
	return c, nil
}

// open decodes a cursor whose epochs are those of the session's checkpoint.
func (s *session) open(text signal.Cursor) (cursor, error) {
	c, err := decodeCursor(text)
	switch {
	case err != nil:
		return c, err
	case c.store != s.store:
		return c, errOtherStore
	case !s.cp.Descends(c.counted):
		return c, errOtherCheckpoint
	}
	return c, nil
}

// dated counts c's epochs by the checkpoint. It gives c the time of that, if c holds all that its blocks do.
func (s *session) dated(c cursor) cursor {
	c.store = s.store
	c.counted = s.cp.Version()
	c.Epoch = max(c.Floor, min(c.Epoch, s.cp.Epoch))
	_, high := s.cp.Watermarks(s.request.Kind, s.request.Keys)
	if s.cp.Inside(high, c.Snapshot) {
		c.time = s.cp.Stored.Unix()
	}
	return c
}

// Now implements signal.History.
func (s *session) Now() signal.Cursor { return s.dated(cursor{Snapshot: s.request.Snapshot}).encode() }

// DeletionsVersion implements signal.History.
func (s *session) DeletionsVersion() uint64 {
	if s.cp.Deletions.Lifted[s.request.Kind] == 0 {
		return 0
	}
	return s.cp.Deletions.Version
}

// Advance implements signal.History. The checkpoint forgets which commits an epoch
// had once that is flushed. So a cursor moves by epochs that far, and by commits from there.
func (s *session) Advance(from signal.Cursor, most int) (step signal.Step, err error) {
	since, err := s.open(from)
	if err != nil {
		return step, err
	}
	if !s.strong && s.lacksPartOf(since) {
		return step, errUnproven
	}
	if since, err = s.recount(since); err != nil {
		return step, err
	}
	if err := s.checkRetention(since); err != nil {
		return step, err
	}
	var until cursor
	switch low := s.cp.LowWatermark(); {
	case since.Floor > low:
		return step, errBehindCursor
	case since.Epoch < low:
		until, step = byEpochs(since, low, uint64(most))
	case since.Epoch < s.request.Snapshot.Floor:
		return step, errBehindCursor
	default:
		since.Frontier = since.Frontier.Join(s.cp.Frontier(min(since.Epoch, s.cp.Epoch)))
		until, step = s.byCommits(since, uint64(min(most, stepCommits)))
	}
	step.From = since.encode()
	step.To = s.dated(until).encode()
	s.take(since, until)
	return step, nil
}

// recount leaves c only those epochs that are known to be the checkpoint's too. It holds the same lines as before.
// A store has one history, so a rebuilt catalog has the same flushed epochs. It numbers the others anew.
func (s *session) recount(c cursor) (cursor, error) {
	forgotten := !s.cp.SurelyDescends(c.counted)
	if forgotten && s.hasLostPartOf(c) {
		return c, signal.ErrGap
	}
	if forgotten || c.Epoch < s.cp.Rebuilt {
		c.Epoch = c.Floor
	}
	return c, nil
}

// checkRetention fails if lines that came on time after c may have expired.
// A cursor that is catching up keeps its old time, so the blocks that it has passed date it too.
func (s *session) checkRetention(c cursor) error {
	kind := s.request.Kind
	if _, high := s.cp.Watermarks(kind, s.request.Keys); c.time == 0 || s.cp.Inside(high, c.Snapshot) {
		return nil
	}
	horizon := s.cp.Passed().Add(-s.cp.Retention.Least(s.request.Tenant, kind)).Unix()
	if c.time < s.cp.Retention.Changed {
		past, err := s.pastHorizon()
		if err != nil {
			return err
		}
		horizon = max(horizon, past)
	}
	if c.time >= horizon {
		return nil
	}
	for b := range s.cp.Blocks() {
		if b.Kind == kind && b.Arrived >= horizon && signal.ReadArrivals(b.Note).Last <= c.Epoch {
			return nil
		}
	}
	return errExpiredCursor
}

// lacksPartOf reports whether c has commits that the snapshot has not. The shards might then take their retries for new rows.
// A strong snapshot lacks only commits that are lost or made up, and those are not waited for.
func (s *session) lacksPartOf(c cursor) bool {
	return slices.ContainsFunc(c.Frontier, func(p commit.Position) bool {
		return s.request.Snapshot.Frontier.At(p.Lane).Next < p.Next && !s.cp.Retired(p.Lane)
	})
}

// hasLostPartOf reports whether c has commits that the store no longer has. A snapshot that lacks any must be strong.
func (s *session) hasLostPartOf(c cursor) bool {
	return s.lacksPartOf(c) || s.cp.CheckEnds(c.Frontier) != nil
}

func byEpochs(since cursor, flushed, most uint64) (until cursor, step signal.Step) {
	epochs := min(flushed-since.Epoch, most)
	until = since
	until.Epoch += epochs
	until.Floor = until.Epoch
	return until, signal.Step{Size: int(epochs)}
}

func (s *session) byCommits(since cursor, most uint64) (until cursor, step signal.Step) {
	now := s.request.Snapshot
	ahead, commits := lanesAhead(s.cp, since.Snapshot, now)
	step = signal.Step{Size: int(min(commits, most)), Last: commits <= most}
	until = cursor{Snapshot: catalog.Snapshot{Epoch: since.Epoch, Floor: max(since.Floor, s.cp.Floor)}, time: since.time}
	if step.Last {
		until.Epoch = max(now.Epoch, min(since.Epoch, s.cp.Epoch))
	} else {
		ahead = shorten(ahead, since.Frontier, commits, most)
	}
	for _, p := range since.Frontier.Join(ahead) {
		if !s.cp.Retired(p.Lane) {
			until.Frontier = append(until.Frontier, commit.Position{Lane: p.Lane, Next: p.Next})
		}
	}
	return until, step
}

// Repeat implements signal.History.
func (s *session) Repeat(step signal.Step) error {
	since, err := decodeCursor(step.From)
	if err != nil {
		return err
	}
	until, err := s.open(step.To)
	s.take(since, until)
	return err
}

// take makes the scans read a step. Their replicas must have in blocks what its frontiers leave out.
func (s *session) take(since, until cursor) {
	s.request.Snapshot.Floor = max(s.request.Snapshot.Floor, until.Floor)
	s.request.Step = &shard.Step{Since: since.Snapshot, Until: until.Snapshot, Time: since.time}
}

// lanesAhead returns the positions of now that are beyond an earlier snapshot, and by how many commits.
func lanesAhead(cp *catalog.Checkpoint, since, now catalog.Snapshot) (ahead commit.Frontier, commits uint64) {
	for _, p := range now.Frontier {
		lane, _ := cp.Lane(p.Lane)
		ended := lane.Closed && lane.ClosedIn <= since.Epoch
		next := since.Frontier.At(p.Lane).Next
		if !ended && next < p.Next {
			ahead = append(ahead, p)
			commits += p.Next - next
		}
	}
	return ahead, commits
}

// shorten keeps most of the commits by which some lanes are ahead. It takes
// about the same part of each lane, so that older commits tend to come first.
func shorten(ahead, since commit.Frontier, commits, most uint64) (short commit.Frontier) {
	left := most
	for _, p := range ahead {
		next := since.At(p.Lane).Next
		share := ((p.Next-next)*most + commits - 1) / commits
		share = min(share, left)
		left -= share
		short = append(short, commit.Position{Lane: p.Lane, Next: next + share})
	}
	return short
}
