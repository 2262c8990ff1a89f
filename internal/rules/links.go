package rules

import (
	"cmp"
	"maps"
	"slices"

	"pail/internal/rules/rulefile"
)

// sourceBytes is what a node keeps for each pair of a reader and a writer, with the spare room of their list.
const sourceBytes = 64

// ownGroups returns copies of a shelf's groups, deleted ones too, each with its earlier texts.
func (s *Shelf) ownGroups() (groups []*Group) {
	for _, g := range slices.Concat(s.Groups(), s.deleted) {
		own := *g
		groups = append(groups, &own)
	}
	s.givePast(groups)
	return groups
}

// payForLinks makes the sources of a shelf's rules fit in the room that its files and earlier texts have left.
// The earlier texts go first, and then the files with the most sources fail. To link only some would lose alerts in silence.
func (s *Shelf) payForLinks(tenant string, room int64) {
	counts := countSources(s.ownGroups())
	if bytesOfLinks(sum(counts)) > max(room, 0) && len(s.past) > 0 {
		for i, t := range s.past {
			room += t.kept
			s.past[i].group = nil
			s.past[i].kept = 0
		}
		counts = countSources(s.ownGroups())
	}
	total := sum(counts)
	places := make(map[string]int, len(s.Files))
	for i, f := range s.Files {
		places[f.Name] = i
	}
	mostFirst := func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) }
	for _, name := range slices.SortedFunc(maps.Keys(counts), mostFirst) {
		i, there := places[name]
		if !there || bytesOfLinks(total) <= max(room, 0) {
			continue
		}
		f := s.Files[i]
		f.unread = f.ages()
		s.Files[i] = f.failing(tenant, rulefile.ErrNoRoom)
		total -= counts[name]
	}
	s.linkBytes = bytesOfLinks(total)
}

func bytesOfLinks(count int) int64 { return sourceBytes * int64(min(count, maxSources)) }

func sum(counts map[string]int) (total int) {
	for _, count := range counts {
		total += count
	}
	return total
}

// countSources returns, by file, how many sources link would find at most.
func countSources(groups []*Group) map[string]int {
	l := linker{writers: map[string][]source{}}
	for _, g := range groups {
		l.addWriters(g)
	}
	counts := map[string]int{}
	for _, g := range groups {
		for _, r := range g.rulesSince(0) {
			count := len(l.sourcesOf(r))
			if l.exhausted() && len(r.Reads) > 0 {
				count = maxSources
			}
			if count > 0 {
				counts[g.File] = min(counts[g.File]+count, maxSources)
			}
		}
	}
	return counts
}
