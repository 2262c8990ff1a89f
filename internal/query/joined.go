package query

import (
	"context"
	"errors"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/shard"
	"pail/internal/signal"
)

// When a shard is split, its owners go on serving all the parts from one replica until those have been loaded. A scan of
// metrics goes through every series of its metric there, whichever part it is for. So neighbours with the same nodes get one scan.
// Only a node knows whether it still has them in one replica. Once it has said that it has not, that cut is never joined again.

// joinable is the keys of some neighbouring shards.
type joinable []keys.Range

func (j joinable) hull() keys.Range { return j[0].Hull(j[len(j)-1]) }

// joinables divides some keys among the scans that they need.
func (s *session) joinables(r keys.Range) (all []joinable) {
	for i, piece := range s.Pieces(r) {
		if i > 0 && s.joins(all[len(all)-1][0], piece) {
			all[len(all)-1] = append(all[len(all)-1], piece)
		} else {
			all = append(all, joinable{piece})
		}
	}
	return all
}

func (s *session) joins(before, piece keys.Range) bool {
	if s.request.Kind != signal.Metrics {
		return false
	}
	serving := s.roster.Replicas(signal.Metrics, piece).Serving
	if len(serving) == 0 || !slices.Equal(serving, s.roster.Replicas(signal.Metrics, before).Serving) {
		return false
	}
	_, apart := s.apart.Load(piece.Lo)
	return !apart
}

// scanJoined returns one reply, or else one for each shard.
func (s *session) scanJoined(ctx context.Context, tenant string, j joinable, body []byte) ([][]byte, error) {
	reply, err := s.scan(ctx, tenant, j.hull(), body, len(j) > 1)
	if !errors.Is(err, shard.ErrApart) {
		return [][]byte{reply}, err
	}
	for _, piece := range j[1:] {
		s.apart.Store(piece.Lo, true)
	}
	return round.Map(ctx, j, func(ctx context.Context, piece keys.Range) ([]byte, error) {
		return s.scan(ctx, tenant, piece, body, false)
	})
}
