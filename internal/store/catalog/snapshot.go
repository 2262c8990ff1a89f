package catalog

import (
	"slices"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/store/commit"
)

// Snapshot is a set of commits that really happened: those of Frontier, and
// those of every lane that was retired by the time Floor was reached.
type Snapshot struct {
	// Epoch is an epoch that is wholly inside the snapshot.
	Epoch    uint64
	Floor    uint64
	Frontier commit.Frontier
	// Deletions is a version of the deletions. The rows of those up to it are left out.
	Deletions uint64
}

// Snapshot returns the checkpoint's commits, and those of some sightings.
func (c *Checkpoint) Snapshot(sightings ...Sighting) Snapshot {
	var positions []commit.Position
	for _, s := range sightings {
		if s.Kind == commit.Ingest {
			positions = append(positions, s.Position)
		}
	}
	return Snapshot{c.Epoch, c.Floor, c.Frontier(c.Epoch).Join(commit.NewFrontier(positions...)), c.Deletions.Version}
}

// Join returns the commits that are in s or in o.
func (s Snapshot) Join(o Snapshot) Snapshot {
	return Snapshot{max(s.Epoch, o.Epoch), max(s.Floor, o.Floor), s.Frontier.Join(o.Frontier), max(s.Deletions, o.Deletions)}
}

// Tidy returns s joined with the checkpoint, without the lanes that it has retired.
func (c *Checkpoint) Tidy(s Snapshot) Snapshot {
	s = s.Join(c.Snapshot())
	s.Frontier = slices.DeleteFunc(slices.Clone(s.Frontier), func(p commit.Position) bool { return c.Retired(p.Lane) })
	return s
}

// Inside reports whether all commits up to the end of an epoch are in s.
func (c *Checkpoint) Inside(epoch uint64, s Snapshot) bool {
	lacks := func(p commit.Position) bool { return s.Frontier.At(p.Lane).Next < p.Next && !c.Retired(p.Lane) }
	return epoch <= s.Epoch || c.Floor <= s.Epoch && !slices.ContainsFunc(c.Frontier(epoch), lacks)
}

// CheckEnds fails if f, whose commits really happened, goes past the end of a retired lane.
// Then a record vanished before any checkpoint had counted it, and its rows are in no block.
func (c *Checkpoint) CheckEnds(f commit.Frontier) error {
	listed := c.Lanes
	for _, p := range f {
		for len(listed) > 0 && listed[0].Lane < p.Lane {
			listed = listed[1:]
		}
		if len(listed) > 0 && listed[0].Lane == p.Lane { // as nearly all are, and every scan comes here
			continue
		}
		if r := c.retired.find(sortKey{uint64(p.Lane)}); r != nil && p.Next > r.end {
			return refusal.Damaged.Errorf("commit %s was acknowledged, but something deleted its record: its writes are lost, so send them again", commit.ID{Lane: p.Lane, Seq: p.Next - 1})
		}
	}
	return nil
}

// Encode appends s.
func (s Snapshot) Encode(w *wire.Writer) {
	s.EncodeCommits(w)
	w.Uint(s.Deletions)
}

// EncodeCommits appends s without its Deletions.
func (s Snapshot) EncodeCommits(w *wire.Writer) {
	w.Uint(s.Epoch)
	w.Uint(s.Floor)
	s.Frontier.Encode(w)
}

// DecodeSnapshot reads what Snapshot.Encode wrote.
func DecodeSnapshot(r *wire.Reader) Snapshot {
	s := DecodeCommits(r)
	s.Deletions = r.Uint()
	return s
}

// DecodeCommits reads what Snapshot.EncodeCommits wrote.
func DecodeCommits(r *wire.Reader) Snapshot {
	return Snapshot{Epoch: r.Uint(), Floor: r.Uint(), Frontier: commit.DecodeFrontier(r)}
}
