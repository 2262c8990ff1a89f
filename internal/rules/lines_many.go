package rules

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/logs/logql"
	"pail/internal/signal"
)

// A search for one group's line unpacks a page that holds the lines of hundreds of others. So a list of many groups searches
// for all of a service's groups at once, newest line first, and then again for those that the limit has left out.
// A group whose lines such a search does not show whole is looked up alone. See journal/listing-rules.md.

// maxSought bounds the groups of one search, so that its selector is matched as a set of words, and its answer is small.
const maxSought = 256

// sought is a group and the latest of its states that is known.
type sought struct {
	*Group
	known *state
	place int // among its tenant's groups
}

// latestOfMany brings each of a tenant's groups up to its last committed state, as latest does for one.
func (s store) latestOfMany(ctx context.Context, groups []*sought) error {
	byService := map[string][]*sought{}
	for _, g := range groups {
		byService[stateService(g.Group)] = append(byService[stateService(g.Group)], g)
	}
	var batches [][]*sought
	for _, alike := range byService {
		batches = slices.AppendSeq(batches, slices.Chunk(alike, maxSought))
	}
	searches, searching := round.NewGroup(ctx)
	searches.SetLimit(lookupsAtOnce)
	left := make([][]*sought, len(batches))
	for i, batch := range batches {
		searches.Go(func() (err error) {
			left[i], err = s.searchTogether(searching, batch)
			return err
		})
	}
	if err := searches.Wait(); err != nil {
		return err
	}
	return round.Each(ctx, slices.Concat(left...), lookupsAtOnce, func(ctx context.Context, g *sought) (err error) {
		g.known, err = s.latest(ctx, g.Group, g.known)
		return err
	})
}

// searchTogether finds the states of groups that have one service, and returns those that must be looked up alone.
func (s store) searchTogether(ctx context.Context, missing []*sought) (alone []*sought, err error) {
	for depth := 0; len(missing) > 0; {
		from, isOldest := earliestStart(missing, depth)
		search := newestSince(from, len(missing)+len(missing)/4+fewLines)
		entries, err := s.lines(ctx, signal.StatesOf(missing[0].Tenant), selectorOfAll(missing), search)
		if err != nil && refusal.Of(err) == refusal.OverLimit {
			return append(alone, missing...), nil
		} else if err != nil {
			return nil, err
		}
		isCut := len(entries) == search.Limit
		byOwner := newestByOwner(entries)
		var unseen []*sought
		for _, g := range missing {
			own := byOwner[fmt.Sprintf("%x", g.key)]
			if len(own) == 0 {
				unseen = append(unseen, g)
			} else if mayGoOn := isCut && own[0].Time == entries[len(entries)-1].Time; mayGoOn || !g.take(own) {
				alone = append(alone, g)
			}
		}
		missing = unseen
		switch {
		case isCut: // it has shown at least one group, which the next leaves out
		case !isOldest:
			depth++
		default:
			old, err := s.withOldStates(ctx, missing, from)
			return append(alone, old...), err
		}
	}
	return alone, nil
}

// withOldStates returns all of some groups if any may have a state from before format 5, and otherwise none.
func (s store) withOldStates(ctx context.Context, groups []*sought, since int64) ([]*sought, error) {
	if len(groups) == 0 {
		return nil, nil
	}
	plain := make([]*Group, len(groups))
	for i, g := range groups {
		plain[i] = g.Group
	}
	if has, err := s.hasOldStates(ctx, plain, since); err != nil || !has {
		return nil, err
	}
	return groups, nil
}

// take makes the state in a group's newest lines the known one. It reports whether that is whole, and as late as the known one.
func (g *sought) take(lines []logql.Entry) bool {
	found, err := decodeStates(lines)
	if err != nil || found == nil || found.Stamp < max(g.known.Stamp, g.created) {
		return false
	}
	g.known = found
	return true
}

// earliestStart returns the earliest of the groups' searchStarts at some place, and whether none has an earlier one.
func earliestStart(groups []*sought, depth int) (from int64, isOldest bool) {
	from, oldest := int64(math.MaxInt64), int64(math.MaxInt64)
	for _, g := range groups {
		starts := searchStarts(g.Group, g.known)
		from = min(from, starts[min(depth, len(starts)-1)])
		oldest = min(oldest, starts[len(starts)-1])
	}
	return from, from == oldest
}

func selectorOfAll(groups []*sought) string {
	owners := make([]string, len(groups))
	for i, g := range groups {
		owners[i] = fmt.Sprintf("%x", g.key)
	}
	return fmt.Sprintf(`{%s=%q, %s=~%q}`, logql.ServiceLabel, stateService(groups[0].Group), ownerLabel, strings.Join(owners, "|"))
}

// newestByOwner returns each group's lines that have its latest time, given lines of which the newest come first.
func newestByOwner(entries []logql.Entry) map[string][]logql.Entry {
	byOwner := map[string][]logql.Entry{}
	for _, e := range entries {
		owner := ownerOf(e)
		if own := byOwner[owner]; len(own) == 0 || own[0].Time == e.Time {
			byOwner[owner] = append(own, e)
		}
	}
	return byOwner
}
