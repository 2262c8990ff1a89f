package compact

import (
	"slices"

	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// fallbacksPerFlusher bounds how many ingesters share the shards, since each makes two gets for every commit.
// The crews grow with the bytes that are written, and one flusher's bytes take up to 1.7 cores to make into blocks.
const fallbacksPerFlusher = 4

// share is a node's part of the shards: one of some equal runs of them, in the order in which segments hold their rows.
type share struct {
	place, of int
	// from is the first signal whose shards are shared.
	from signal.Kind
}

// shareOf returns a node's share, which has no shard unless the node is one of the chosen.
// Those are fit ingesters without the query role, on as many hosts as possible. They commit no segments, if enough others are there.
func shareOf(roster *catalog.Roster, node commit.NodeID) share {
	crew := 0
	var fit []catalog.Member
	for _, m := range roster.Members {
		if m.Flusher {
			crew++
		}
		if m.Ingest && !m.Query && !m.Slow() {
			fit = append(fit, m)
		}
	}
	crew = max(crew, 1)
	catalog.RankFlushers(fit)
	var chosen, committing []commit.NodeID
	for _, m := range fit {
		if m.Flusher {
			committing = append(committing, m.Node)
		} else {
			chosen = append(chosen, m.Node)
		}
	}
	count := min(max(len(chosen), len(committing)), fallbacksPerFlusher*crew)
	chosen = append(chosen, committing...)[:count]
	if place := slices.Index(chosen, node); place >= 0 {
		return share{place: place, of: count}
	}
	return share{}
}

// has reports whether a shard of cp lies in the share.
func (s share) has(cp *catalog.Checkpoint, id shardID) bool {
	before, all := cp.Cuts(id.kind).Piece(id.keys.Lo), 0
	for kind := s.from; kind < signal.Kinds; kind++ {
		if kind < id.kind {
			before += len(cp.Shards[kind])
		}
		all += len(cp.Shards[kind])
	}
	return s.of > 0 && id.kind >= s.from && before*s.of/all == s.place
}

// phase returns how far into each interval the share is flushed, from 0 to 1, so that nodes which share cores or a link take turns.
func (s share) phase() float64 { return float64(s.place) / float64(max(s.of, 1)) }
