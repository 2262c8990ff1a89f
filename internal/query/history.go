package query

import (
	"encoding/base64"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/shard"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// A cursor is a snapshot. It is not signed, and so never becomes a part of the
// snapshot of a read: a false one misleads only the client that sent it.

const cursorVersion = 1

func cursorOf(s catalog.Snapshot) signal.Cursor {
	w := &wire.Writer{}
	w.Byte(cursorVersion)
	s.Encode(w)
	return signal.Cursor(base64.RawURLEncoding.EncodeToString(w.B))
}

func snapshotOf(c signal.Cursor) (catalog.Snapshot, error) {
	b, err := base64.RawURLEncoding.DecodeString(string(c))
	r := wire.NewReader(b)
	version := r.Byte()
	s := catalog.DecodeSnapshot(r)
	if err != nil || version != cursorVersion || r.Done() != nil {
		return s, refusal.Invalid.Errorf("the cursor is not one that a tail has sent")
	}
	return s, nil
}

// Now implements signal.History.
func (s *session) Now() signal.Cursor { return cursorOf(s.request.Snapshot) }

// Advance implements signal.History.
func (s *session) Advance(from signal.Cursor, most int) (signal.Step, error) {
	since, err := snapshotOf(from)
	if err != nil {
		return signal.Step{}, err
	}
	now := s.request.Snapshot
	if max(s.cp.Floor, now.Floor) > since.Epoch { // a lane has retired, and with it the record of which commits it had
		return signal.Step{}, signal.ErrGap
	}
	ahead, commits := lanesAhead(s.cp, since, now)
	step := signal.Step{From: from, Commits: int(min(commits, uint64(most))), Last: commits <= uint64(most)}
	to := catalog.Snapshot{Epoch: since.Epoch, Floor: since.Floor}
	if step.Last {
		to.Epoch = max(now.Epoch, min(since.Epoch, s.cp.Epoch))
	} else {
		ahead = shorten(ahead, since.Frontier, commits, uint64(most))
	}
	for _, p := range since.Frontier.Join(ahead) {
		if !s.cp.Retired(p.Lane) {
			to.Frontier = append(to.Frontier, commit.Position{Lane: p.Lane, Next: p.Next})
		}
	}
	step.To = cursorOf(to)
	s.request.Step = &shard.Step{Since: since, Until: ahead}
	return step, nil
}

// Repeat implements signal.History.
func (s *session) Repeat(step signal.Step) error {
	since, err := snapshotOf(step.From)
	if err != nil {
		return err
	}
	to, err := snapshotOf(step.To)
	s.request.Step = &shard.Step{Since: since, Until: to.Frontier}
	return err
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
