package catalog

import (
	"pail/internal/signal"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

const (
	// epochCommits is about the most commits that one lane has in an epoch. A lane
	// makes fewer between two checkpoints, unless the second is late.
	epochCommits = 32
	// maxNewEpochs bounds the epochs of one checkpoint, however late it is.
	maxNewEpochs = maxBacklog / 2
	// Past a longBacklog, an epoch holds what the quickest lane commits between two checkpoints. So maxBacklog is about an hour at any pace.
	longBacklog, longEpochCommits = 150, 2048
)

// endEpochs makes epochs of the ingest lanes' new commits, if there are any. A flush
// takes whole epochs, so many commits become many, and a backlog is worked off in steps that last.
func (c *Checkpoint) endEpochs() {
	last := c.Frontier(c.Epoch)
	var end commit.Frontier
	var most uint64
	for _, lane := range c.Lanes {
		if lane.Kind == commit.Ingest && lane.Next > 0 {
			end = append(end, lane.Position)
			most = max(most, lane.Next-last.At(lane.Lane).Next)
		}
	}
	size := uint64(epochCommits)
	if c.Epoch-c.LowWatermark() > longBacklog {
		size = longEpochCommits
	}
	steps := min((most+size-1)/size, maxNewEpochs)
	for step := uint64(1); step <= steps; step++ {
		c.Epoch++
		c.epochs.add(epoch{c.Epoch, partWay(last, end, step, steps)})
	}
}

// partWay returns the frontier that lies some steps along the way from one to another.
func partWay(from, to commit.Frontier, step, steps uint64) commit.Frontier {
	if step == steps {
		return to
	}
	var between commit.Frontier
	for _, end := range to {
		// Done stays as it was, since the records in between have not been read.
		p := from.At(end.Lane)
		p.Next += (end.Next - p.Next) * step / steps
		if p.Next > 0 {
			between = append(between, p)
		}
	}
	return between
}

// Origin returns the origin of a commit, or nil if its epoch is forgotten. That of a hole in the logs is kept.
func (c *Checkpoint) Origin(id commit.ID) *signal.Origin {
	for e := range c.epochs.all() {
		if !e.frontier.Holds(id) {
			continue
		}
		if before := c.epochs.find(sortKey{e.number - 1}); before != nil && !before.frontier.Holds(id) {
			return &signal.Origin{Epoch: e.number, Lane: uint64(id.Lane), Seq: id.Seq}
		}
	}
	return nil
}

// epochsOfOrigins returns the two epochs that show the Origin of each hole in the logs.
func (c *Checkpoint) epochsOfOrigins(holes segment.Holes) map[uint64]bool {
	needed := map[uint64]bool{}
	for _, h := range holes {
		if h.Kind != signal.Logs {
			continue
		}
		if origin := c.Origin(h.Commit); origin != nil {
			needed[origin.Epoch-1] = true
			needed[origin.Epoch] = true
		}
	}
	return needed
}

func (c *Checkpoint) forgetEpochsBefore(end uint64) {
	needed := c.epochsOfOrigins(c.Holes)
	var unneeded []sortKey
	for e := range c.epochs.all() {
		if e.number < end && !needed[e.number] {
			unneeded = append(unneeded, e.sortKey())
		}
	}
	for _, key := range unneeded {
		c.epochs.remove(key)
	}
}
