package series

// Needed remembers which pairs or labels of a numbered list a query needs, so that the text of each is looked at once.
type Needed struct {
	list any
	// A pair's mark is round if it is not needed, and round+1 if it is. So another list needs no clearing.
	marks []uint16
	round uint16
}

// Use moves on to a list of so many pairs, or with nil to none.
func (n *Needed) Use(list any, pairs int) {
	if n.list != list {
		n.list = list
		if n.round += 2; n.round == 0 {
			clear(n.marks)
			n.round = 2
		}
	}
	if more := pairs - len(n.marks); more > 0 {
		n.marks = append(n.marks, make([]uint16, more)...)
	}
}

// May reports false for a pair that is known not to be needed.
func (n *Needed) May(number int) bool { return n.marks[number] != n.round }

// Append appends a pair if it is needed.
func (n *Needed) Append(dst []Pair, number int, p Pair, needs func(Pair) bool) []Pair {
	if n.marks[number] == n.round+1 || needs(p) {
		n.marks[number] = n.round + 1
		return append(dst, p)
	}
	n.marks[number] = n.round
	return dst
}

// SetPairs gives a series the labels that are needed, or all if it must be told from others. To appendPairs, nil means all.
func (s *Selector) SetPairs(one *Series, appendPairs func(dst []Pair, needs func(Pair) bool) []Pair) {
	if s.Needs != nil && !one.Siblings && len(one.Blobs) == 0 {
		one.Pairs = appendPairs(one.Pairs[:0], s.Needs)
		if len(one.Pairs) == 0 || !one.Pairs[0].NamesReplica() {
			return
		}
	}
	one.Pairs = appendPairs(one.Pairs[:0], nil)
}
