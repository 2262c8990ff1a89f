package compact

import (
	"slices"
	"time"

	"pail/internal/base/keys"
	"pail/internal/store/block"
	"pail/internal/store/catalog"
)

// neglectedAfter is how long a shard may have merges due, and none made, before its other replica makes them.
const neglectedAfter = 3 * planLife

// standby finds the shards whose first replica answers its peers and yet merges nothing. It may have lost a part of the bucket.
type standby struct {
	looked    time.Time
	due       map[shardID][]block.ID // the inputs of the merges that were due then
	neglected map[shardID]bool
}

// watch looks at the shards of a planner once in neglectedAfter.
func (s *standby) watch(cp *catalog.Checkpoint, planner Planner) {
	if time.Since(s.looked) < neglectedAfter {
		return
	}
	s.looked = time.Now()
	s.neglected = map[shardID]bool{}
	for shard, inputs := range s.due {
		s.neglected[shard] = !slices.ContainsFunc(inputs, func(id block.ID) bool { return cp.Block(id) == nil })
	}
	s.due = map[shardID][]block.ID{}
	for _, merge := range planner.Plan(cp) {
		for _, b := range merge.Inputs {
			shard := shardID{merge.Kind, cp.ShardsIn(merge.Kind, keys.One(b.Keys.Lo))[0].Keys}
			s.due[shard] = append(s.due[shard], b.ID)
		}
	}
}
