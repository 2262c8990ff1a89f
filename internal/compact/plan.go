package compact

import (
	"cmp"
	"slices"

	"pail/internal/base/keys"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/catalog"
)

// Merge is one step of a plan: some blocks of a signal, to be replaced.
type Merge struct {
	Kind   signal.Kind
	Inputs []*catalog.Block
	Reason Reason
	// Tenant is that of the oldest deletion that a purge is for.
	Tenant string
}

// Reason says why blocks are replaced, and so how.
type Reason string

// The reasons.
const (
	Grow   Reason = "grow"   // the inputs become one larger block
	Thin   Reason = "thin"   // the input is rewritten without its expired rows
	Expire Reason = "expire" // all rows have expired, so the inputs go unread
	Purge  Reason = "purge"  // the input is rewritten without its deleted rows, or spared if it has none
	Verify Reason = "verify" // the input is rewritten with each row once, or spared if it has none twice
)

// Proposal returns what to propose for a merge that was planned from cp, but for its outputs.
func (m Merge) Proposal(cp *catalog.Checkpoint) catalog.Proposal {
	p := catalog.Proposal{Kind: m.Kind, Keys: m.Inputs[0].Keys, Verified: m.Reason != Purge}
	for _, b := range m.Inputs {
		p.Keys = p.Keys.Hull(b.Keys)
		p.Inputs = append(p.Inputs, b.ID)
	}
	switch m.Reason {
	case Purge:
		p.Purged = cp.Deletions.Version
	case Thin, Expire:
		p.Expired = cp.Passed().Unix()
		p.Retention = cp.Retention.Version
	}
	return p
}

// cost is the work of a merge, as Tiers counts it.
func (m Merge) cost() int64 {
	if m.Reason == Expire || m.Reason == Verify { // verifications are no backlog, and take only the cores that are left
		return 0
	}
	return totalCost(m.Inputs)
}

// memory is about what a merge holds, where a task may hold taskBytes: its inputs'
// weights, the rows that it is encoding, and what it has written but not yet uploaded.
func (m Merge) memory(taskBytes int64) int64 {
	if m.Reason == Expire {
		return 0
	}
	w := weigh(m.Inputs)
	return w.Memory + encodingBytes(w.Unpacked) + block.WriterBytes(size(m.Inputs), taskBytes)
}

func weigh(blocks []*catalog.Block) (total signal.Weight) {
	for _, b := range blocks {
		total.Memory += b.Weight.Memory
		total.Unpacked += b.Weight.Unpacked
	}
	return total
}

// encodingBytes is about what any signal holds while it encodes rows that decode to so many bytes.
func encodingBytes(unpacked int64) int64 {
	const mostOfTables, mostOfRows = 6 << 20, 26 << 20
	tables := min(16*unpacked, mostOfTables) // of compressors and filters, which even few rows need
	rows := min(3*unpacked, mostOfRows)      // a row group is held in several forms
	return tables + rows
}

// Planner decides which blocks to merge and to expire.
type Planner struct {
	Tiers Tiers
	// Memory is what a merge may hold, unless dividing it would save none. Zero is no limit.
	Memory int64
	// Mine says whether to plan for a shard. A block belongs to the shard that
	// holds its lowest key. Nil means every shard.
	Mine func(signal.Kind, catalog.Shard) bool
	// Unreadable, which may be nil, marks blocks that must not be merged or rewritten.
	Unreadable func(*catalog.Block) bool
}

// group is the blocks that lie in the same run of shards. Only those merge with
// one another, so a block from before a split never widens one from after it.
type group struct {
	kind        signal.Kind
	first, last int // shards
	// waiting is 1 for blocks that only their late arrival keeps from expiring. If new rows joined them, they would wait anew.
	waiting int
	// arrived is expiry.lateArrival. A block is kept from its last arrival, so late rows must not join those that came long before.
	arrived int64
	// brief is expiry.briefWindow, likewise for the rows of a tenant with a shorter retention.
	brief window
}

func (g group) compare(o group) int {
	return cmp.Or(cmp.Compare(g.kind, o.kind), cmp.Compare(g.first, o.first), cmp.Compare(g.last, o.last), cmp.Compare(g.waiting, o.waiting), cmp.Compare(g.arrived, o.arrived),
		cmp.Compare(g.brief.length, o.brief.length), cmp.Compare(g.brief.number, o.brief.number))
}

// Plan returns the merges that are due: expiries, which cost nothing, then the oldest backlog
// first, and then purges and verifications, which may take hours, the newest first.
// No block is in two of them. It is a pure function,
// whose only clocks are those of cp.
func (p Planner) Plan(cp *catalog.Checkpoint) (plan []Merge) {
	rules := newExpiry(cp)
	var expired [signal.Kinds][]*catalog.Block
	groups := map[group][]*catalog.Block{}
	var order []group
	var searches []Merge
	groupOf := p.grouping(cp)
	for b := range cp.Blocks() {
		reason := rules.due(b)
		unpurged := cp.Deletions.Unpurged(b)
		if reason != Expire && len(unpurged) > 0 {
			reason = Purge // before it merges, so that all copies of a row that meet have been treated alike
		}
		if reason == "" && b.Unverified {
			reason = Verify
		}
		if reason == "" && p.Tiers.full(b) {
			continue
		}
		switch g, mine := groupOf(b); {
		case !mine:
		case reason == Expire:
			expired[b.Kind] = append(expired[b.Kind], b)
		case p.Unreadable != nil && p.Unreadable(b):
		case reason == Purge:
			searches = append(searches, Merge{b.Kind, []*catalog.Block{b}, Purge, unpurged[0].Tenant})
		case reason == Verify:
			searches = append(searches, Merge{Kind: b.Kind, Inputs: []*catalog.Block{b}, Reason: Verify})
		case reason == Thin:
			plan = append(plan, Merge{Kind: b.Kind, Inputs: []*catalog.Block{b}, Reason: Thin})
		default:
			if rules.waits(b) {
				g.waiting = 1
			}
			g.arrived, g.brief = rules.lateArrival(b), rules.briefWindow(b)
			if groups[g] == nil {
				order = append(order, g)
			}
			groups[g] = append(groups[g], b)
		}
	}
	slices.SortFunc(order, group.compare)
	for _, g := range order {
		at := moment{now: cp.Present(), caughtUp: cp.Shards[g.kind][g.first].Watermark == cp.Epoch, retention: rules.longest[g.kind]}
		for _, inputs := range p.Tiers.merges(groups[g], at) {
			for _, part := range p.divide(inputs) {
				plan = append(plan, Merge{Kind: g.kind, Inputs: part, Reason: Grow})
			}
		}
	}
	slices.SortStableFunc(plan, func(a, b Merge) int { return cmp.Compare(lastArrival(a.Inputs), lastArrival(b.Inputs)) })
	slices.SortStableFunc(searches, func(a, b Merge) int { return cmp.Compare(lastArrival(b.Inputs), lastArrival(a.Inputs)) })
	return slices.Concat(expiries(expired), plan, searches)
}

// divide returns parts of a merge's inputs that fit in memory, or are only two
// blocks. Later plans merge their outputs.
//
// The last of those merges encodes all the rows, however little memory there is. So a part that
// needs no more than that is not divided further: it would take many more requests, and save nothing.
//
// Every merge takes at least two blocks that are not full, and leaves at most one.
// So merging comes to an end, whatever the blocks weigh.
func (p Planner) divide(inputs []*catalog.Block) (parts [][]*catalog.Block) {
	unavoidable := encodingBytes(weigh(inputs).Unpacked)
	for len(inputs) >= 2 {
		n := 2
		for n < len(inputs) && p.fits(inputs[:n+1], unavoidable) {
			n++
		}
		parts = append(parts, inputs[:n])
		inputs = inputs[n:]
	}
	return parts
}

func (p Planner) fits(inputs []*catalog.Block, unavoidable int64) bool {
	if w := weigh(inputs); w.Memory+encodingBytes(w.Unpacked) <= unavoidable {
		return true
	}
	return p.Memory == 0 || Merge{Inputs: inputs, Reason: Grow}.memory(p.Memory) <= p.Memory
}

// grouping returns a function that gives a block's group, and whether to plan for it.
func (p Planner) grouping(cp *catalog.Checkpoint) func(*catalog.Block) (group, bool) {
	var cuts [signal.Kinds]keys.Cuts
	var mine [signal.Kinds][]bool
	for kind := range signal.Kinds {
		cuts[kind] = cp.Cuts(kind)
		for _, shard := range cp.Shards[kind] {
			mine[kind] = append(mine[kind], p.Mine == nil || p.Mine(kind, shard))
		}
	}
	return func(b *catalog.Block) (group, bool) {
		first := cuts[b.Kind].Piece(b.Keys.Lo)
		return group{kind: b.Kind, first: first, last: cuts[b.Kind].Piece(b.Keys.Hi)}, mine[b.Kind][first]
	}
}

func expiries(expired [signal.Kinds][]*catalog.Block) (plan []Merge) {
	const inputsAtOnce = 256
	for kind := range signal.Kinds {
		for inputs := range slices.Chunk(expired[kind], inputsAtOnce) {
			plan = append(plan, Merge{Kind: kind, Inputs: inputs, Reason: Expire})
		}
	}
	return plan
}

// lastArrival returns when the newest rows of some blocks were flushed, in Unix seconds.
func lastArrival(blocks []*catalog.Block) (last int64) {
	for _, b := range blocks {
		last = max(last, b.Arrived)
	}
	return last
}
