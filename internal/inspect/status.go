// Package inspect is the operator's view of a store: it describes it and sets its
// retention. It needs only the bucket, and works beside running nodes. Nothing
// here deletes, and only a change of the retention writes.
package inspect

import (
	"context"
	"fmt"
	"slices"
	"time"

	"pail/internal/base/report"
	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/internal/signal"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

// State describes a store as of one checkpoint.
type State struct {
	Store        string        `json:"store"`
	Generation   uint64        `json:"generation"`
	Stored       time.Time     `json:"stored"` // by the bucket's clock
	Epoch        uint64        `json:"epoch"`
	Retention    Rules         `json:"retention"`
	Members      []MemberState `json:"members"`
	Zones        []ZoneState   `json:"zones"`
	Lanes        []LaneState   `json:"lanes"`
	RetiredLanes int           `json:"retired_lanes"`
	Shards       []ShardState  `json:"shards"`
	Backlog      Backlog       `json:"backlog"`
	Blocks       []BlockTotals `json:"blocks"` // by signal
	Bill         Bill          `json:"bill"`
}

// MemberState describes a node.
type MemberState struct {
	Node   string `json:"node"`
	Addr   string `json:"addr"`
	Zone   string `json:"zone,omitempty"`
	Ingest bool   `json:"ingest"`
	Query  bool   `json:"query"`
}

func memberState(m catalog.Member) MemberState {
	return MemberState{m.Node.String(), m.Addr, m.Zone, m.Ingest, m.Query}
}

// LaneState describes a lane that is not retired.
type LaneState struct {
	Lane        string `json:"lane"`
	Kind        string `json:"kind"`
	Writer      string `json:"writer"`
	Closed      bool   `json:"closed"`
	Commits     uint64 `json:"commits"`
	Uncompacted uint64 `json:"uncompacted"`
}

// ShardState describes a shard.
type ShardState struct {
	Signal    string   `json:"signal"`
	Keys      string   `json:"keys"`
	Watermark uint64   `json:"watermark"`
	Owners    []string `json:"owners"`
}

// Backlog is the compaction that is still to be done.
type Backlog struct {
	Epochs  uint64 `json:"epochs"`  // that some shard has not flushed
	Commits uint64 `json:"commits"` // in those epochs
	Merges  int    `json:"merges"`  // that are due
}

// BlockTotals sums up one signal's live blocks.
type BlockTotals struct {
	Signal string    `json:"signal"`
	Blocks int       `json:"blocks"`
	Rows   int64     `json:"rows"`
	Bytes  int64     `json:"bytes"`
	Oldest time.Time `json:"oldest,omitzero"` // event time
	Newest time.Time `json:"newest,omitzero"`
}

// Status describes a store. It watches it for a while, to see at
// what rate it uses the bucket and the network. meter may be nil.
func Status(ctx context.Context, client *bucket.Client, watch time.Duration, meter Meter) (*State, error) {
	cat, err := catalog.Open(ctx, client)
	if err != nil {
		return nil, err
	}
	first := takeSample(ctx, cat, meter)
	round.Sleep(ctx, watch)
	if _, err := cat.Refresh(ctx); err != nil {
		return nil, err
	}
	if _, err := cat.RefreshRoster(ctx); err != nil {
		return nil, err
	}
	return describe(cat.ID, window{first, takeSample(ctx, cat, meter)}), nil
}

// describe gives the state at the last sample, and the rate since the first.
func describe(store uint64, w window) *State {
	cp := w.last().cp
	roster := w.last().roster
	s := &State{
		Store: fmt.Sprintf("%016x", store), Generation: cp.Generation, Stored: cp.Stored, Epoch: cp.Epoch,
		Retention: rulesIn(cp), Shards: shardsOf(cp, roster), Blocks: blockTotals(cp),
		Backlog: Backlog{Epochs: cp.Epoch - cp.LowWatermark(), Merges: len(compact.Planner{Tiers: compact.DefaultTiers}.Plan(cp))},
	}
	for _, m := range roster.Members {
		s.Members = append(s.Members, memberState(m))
	}
	s.addLanes(cp, roster)
	s.Zones = zonesOf(w)
	s.Bill = newBill(w, s.Blocks)
	return s
}

// nameOf returns a node's address if it is a member, and else its id.
func nameOf(roster *catalog.Roster, node commit.NodeID) string {
	if m, ok := roster.Member(node); ok && m.Addr != "" {
		return m.Addr
	}
	return node.String()
}

func (s *State) addLanes(cp *catalog.Checkpoint, roster *catalog.Roster) {
	for _, lane := range cp.Lanes {
		kind, uncompacted := "ingest", lane.Next-compact.Spent(cp, lane.Lane).Next
		if lane.Kind == commit.Compaction {
			kind = "compaction"
		}
		s.Lanes = append(s.Lanes, LaneState{lane.Lane.String(), kind, nameOf(roster, lane.Writer), lane.Closed, lane.Next, uncompacted})
		s.Backlog.Commits += uncompacted
	}
	for range cp.RetiredLanes() {
		s.RetiredLanes++
	}
}

func shardsOf(cp *catalog.Checkpoint, roster *catalog.Roster) (shards []ShardState) {
	for kind := range signal.Kinds {
		for _, shard := range cp.Shards[kind] {
			owners := []string{}
			replicas := roster.Replicas(kind, shard.Keys)
			for _, node := range slices.Concat(replicas.Serving, replicas.Loading) {
				owners = append(owners, nameOf(roster, node))
			}
			shards = append(shards, ShardState{kind.String(), shard.Keys.String(), shard.Watermark, owners})
		}
	}
	return shards
}

func blockTotals(cp *catalog.Checkpoint) []BlockTotals {
	totals := make([]BlockTotals, signal.Kinds)
	var contents [signal.Kinds]signal.Contents
	for b := range cp.Blocks() {
		totals[b.Kind].Blocks++
		totals[b.Kind].Bytes += b.Size
		contents[b.Kind].Include(b.Contents)
	}
	for kind, c := range contents {
		t := &totals[kind]
		if t.Signal, t.Rows = signal.Kind(kind).String(), c.Rows; c.Rows > 0 {
			t.Oldest, t.Newest = report.Time(c.MinTime), report.Time(c.MaxTime)
		}
	}
	return totals
}
