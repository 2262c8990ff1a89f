package rules

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
)

// A group can have several rules with one identity, whose keys then differ by a number. A file's are numbered in
// order when it is parsed. When it is loaded, each takes the number of the rule that it replaces, and the shelf keeps those.

func (r *Rule) setNumber(number int64) {
	r.number = number
	r.key = fmt.Sprintf("%x", xxh3.HashStringSeed(r.identity(), uint64(number)))
}

// numbersInOrder returns the numbers that a group's rules have unless a shelf says otherwise.
func (g *Group) numbersInOrder() []int64 {
	seen := map[xxh3.Uint128]int64{}
	numbers := make([]int64, len(g.Rules))
	for i, r := range g.Rules {
		hash := xxh3.HashString128(r.identity())
		seen[hash]++
		numbers[i] = seen[hash]
	}
	return numbers
}

// setNumbers gives each of a group's rules its number, and so its key.
func (g *Group) setNumbers(numbers []int64) {
	g.byKey = make(map[string]*Rule, len(g.Rules))
	for i, r := range g.Rules {
		r.setNumber(numbers[i])
		g.byKey[r.key] = r
	}
}

// storedNumbers returns the numbers of a group's rules, or nil if they are in order.
func (g *Group) storedNumbers() []int64 {
	if !slices.ContainsFunc(g.Rules, func(r *Rule) bool { return r.number > 1 }) {
		return nil
	}
	numbers := make([]int64, len(g.Rules))
	for i, r := range g.Rules {
		numbers[i] = r.number
	}
	if slices.Equal(numbers, g.numbersInOrder()) {
		return nil
	}
	return numbers
}

// likenesses say what a rule has in common with the one that it replaces, the most telling first.
// Its timing says nothing if a namesake has a new one, since all may have been raised.
func likenesses(retimed map[string]bool) []func(*Rule) string {
	return []func(*Rule) string{
		func(r *Rule) string { return fmt.Sprintf("%s%q%q", r.timing(), r.Expr, r.Annotations) },
		func(r *Rule) string { return r.identity() + r.Expr },
		func(r *Rule) string {
			if retimed[r.identity()] {
				return r.identity()
			}
			return r.timing()
		},
		(*Rule).identity,
	}
}

func (r *Rule) timing() string { return fmt.Sprint(r.identity(), r.For, r.KeepFiringFor) }

// retimed returns the identities of the rules whose timing no namesake had in an earlier text.
func (g *Group) retimed(old *Group) map[string]bool {
	counts, identities := map[string]int{}, map[string]bool{}
	for _, r := range old.Rules {
		counts[r.timing()]++
	}
	for _, r := range g.Rules {
		if counts[r.timing()]--; counts[r.timing()] < 0 {
			identities[r.identity()] = true
		}
	}
	return identities
}

// numbersAfter returns the numbers with which a group's rules go on from those of its text before.
func (g *Group) numbersAfter(old *Group) []int64 {
	numbers := make([]int64, len(g.Rules))
	replaced := map[*Rule]bool{}
	for _, likeness := range likenesses(g.retimed(old)) {
		free := map[xxh3.Uint128][]*Rule{}
		for _, r := range old.Rules {
			if !replaced[r] {
				like := xxh3.HashString128(likeness(r))
				free[like] = append(free[like], r)
			}
		}
		for i, r := range g.Rules {
			if numbers[i] != 0 {
				continue
			}
			like := xxh3.HashString128(likeness(r))
			if alike := free[like]; len(alike) > 0 {
				numbers[i] = alike[0].number
				replaced[alike[0]] = true
				free[like] = alike[1:]
			}
		}
	}
	highest := map[xxh3.Uint128]int64{}
	for _, r := range old.Rules {
		hash := xxh3.HashString128(r.identity())
		highest[hash] = max(highest[hash], r.number)
	}
	for i, r := range g.Rules {
		if numbers[i] == 0 {
			hash := xxh3.HashString128(r.identity())
			highest[hash]++
			numbers[i] = highest[hash]
		}
	}
	return numbers
}
