package rules

import (
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/logs/logql"
	"pail/internal/signal"
)

// A search for one group's line unpacks a part of a block that holds the lines of hundreds of others. So a list of many groups searches
// for all of a service's groups at once, newest line first, and then again for those that the limit has left out.
// A group whose lines such a search does not show whole is looked up alone. See journal/listing-rules.md.

// maxNamed bounds the groups that one search names, so that its selector is matched as a set of words.
const maxNamed = 256

// commitWithin is about how long an evaluation takes to be committed. Until then its group has only the line of the one before.
const commitWithin = 5 * time.Second

// sought is a group and the latest of its states that has been read from its lines, or an empty one.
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
	left, err := round.Map(ctx, slices.Collect(maps.Values(byService)), s.searchService)
	if err != nil {
		return err
	}
	return round.Each(ctx, slices.Concat(left...), lookupsAtOnce, func(ctx context.Context, g *sought) (err error) {
		g.known, err = s.latest(ctx, g.Group, g.known)
		return err
	})
}

// searchService finds the states of groups that have one service, and returns those that must be looked up alone.
func (s store) searchService(ctx context.Context, missing []*sought) (alone []*sought, err error) {
	if len(missing) > maxNamed { // most are found by a search of the whole service
		from, _ := earliestStart(missing, 0)
		found, err := s.search(ctx, missing, from-commitWithin.Milliseconds(), "")
		if err != nil {
			return nil, err
		}
		missing, alone = found.unseen, found.unclear
	}
	for batch := range slices.Chunk(missing, maxNamed) {
		left, err := s.searchByName(ctx, batch)
		if err != nil {
			return nil, err
		}
		alone = append(alone, left...)
	}
	return alone, nil
}

// searchByName searches ever further back for the groups that are still missing, and returns those that must be looked up alone.
func (s store) searchByName(ctx context.Context, missing []*sought) (alone []*sought, err error) {
	for depth := 0; len(missing) > 0; {
		from, isOldest := earliestStart(missing, depth)
		found, err := s.search(ctx, missing, from, matcherOf(missing))
		if err != nil {
			return nil, err
		}
		missing, alone = found.unseen, append(alone, found.unclear...)
		switch {
		case found.isCut: // it has shown at least one group, which the next leaves out
		case !isOldest:
			depth++
		default:
			old, err := s.withOldStates(ctx, missing, from)
			return append(alone, old...), err
		}
	}
	return alone, nil
}

// shortfall is the groups whose states a search has not found.
type shortfall struct {
	// The search has no line of those that are unseen, and perhaps only some of those that are unclear.
	unseen, unclear []*sought
	isCut           bool // by its limit
}

// search gives groups of one service their states, from a few more of its newest lines than there are groups.
func (s store) search(ctx context.Context, groups []*sought, from int64, matcher string) (left shortfall, err error) {
	search := newestSince(from, min(len(groups)+len(groups)/8+fewLines, logql.MaxEntries))
	selector := fmt.Sprintf(`{%s=%q%s}`, logql.ServiceLabel, stateService(groups[0].Group), matcher)
	entries, err := s.lines(ctx, signal.StatesOf(groups[0].Tenant), selector, search)
	if err != nil && refusal.Of(err) == refusal.OverLimit {
		return shortfall{unclear: groups}, nil
	} else if err != nil {
		return left, err
	}
	left.isCut = len(entries) == search.Limit
	byOwner := newestByOwner(entries)
	for _, g := range groups {
		own := byOwner[hex.EncodeToString(g.key[:])]
		if len(own) == 0 {
			left.unseen = append(left.unseen, g)
		} else if mayGoOn := left.isCut && own[0].Time == entries[len(entries)-1].Time; mayGoOn || !g.take(own) {
			left.unclear = append(left.unclear, g)
		}
	}
	return left, nil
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
	if len(lines) == 1 && lines[0].Time == time.UnixMilli(g.known.Stamp).UnixNano() { // it was read from this one
		return true
	}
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

// matcherOf returns what a selector needs besides their service, to select only some groups.
func matcherOf(groups []*sought) string {
	owners := make([]string, len(groups))
	for i, g := range groups {
		owners[i] = hex.EncodeToString(g.key[:])
	}
	return fmt.Sprintf(`, %s=~%q`, ownerLabel, strings.Join(owners, "|"))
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
