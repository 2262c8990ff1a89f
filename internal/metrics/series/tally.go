package series

import (
	"slices"
	"strings"

	"github.com/prometheus/common/model"

	"pail/internal/columns"
	"pail/internal/signal"
)

// Tally counts distinct series by each of their labels. It takes them by their pairs, or far
// more quickly as storage has them: by an ID, and the numbers that their pairs have in some list.
//
// It takes a stored series for the one that has its labels without its Source. That is wrong where
// several OTLP senders share those labels, so it notes such metrics, and the caller must count again.
type Tally struct {
	// Seed is that of the IDs.
	Seed uint64
	// Shared has the names of the metrics that were found to have such series. It does not take those as they are stored.
	Shared map[string]bool
	// Memory is charged for it.
	Memory signal.Tab

	families map[[2]string]*TalliedFamily
	pairs    columns.Strings
	byHash   columns.Numbering // of the pairs, which are told apart as series are, by a keyed hash
	counts   []uint64          // by pair
	senders  map[[len(HiddenLabels)]string]int32
}

// TalliedFamily is the series of one name and job that have been counted.
type TalliedFamily struct {
	name    string
	ids     columns.Numbering
	senders columns.Numbering // of the IDs that have one
}

// Family returns what the series of a name and a job are added to.
func (t *Tally) Family(name, job string) *TalliedFamily {
	const familyBytes = 256
	f := t.families[[2]string{name, job}]
	if f == nil {
		if t.families == nil {
			t.families = map[[2]string]*TalliedFamily{}
		}
		key := [2]string{strings.Clone(name), strings.Clone(job)} // which may be lent
		f = &TalliedFamily{name: key[0]}
		t.families[key] = f
		t.Memory.Unpaid += int64(familyBytes + len(name) + len(job))
	}
	return f
}

// Stored is Family for some series as they are stored. It returns nil if those must be given by their pairs.
func (t *Tally) Stored(name, job string, strands Strands, series int) *TalliedFamily {
	if t == nil || strands == Scattered || t.Shared[name] {
		return nil
	}
	f := t.Family(name, job)
	t.reserve(&f.ids, series-f.ids.Len())
	return f
}

func (t *Tally) reserve(in *columns.Numbering, more int) {
	before := in.Size()
	in.Reserve(more)
	t.Memory.Unpaid += in.Size() - before
}

// Pay charges for what t has grown by.
func (t *Tally) Pay() error { return t.Memory.Add(0) }

// numberOf is Numbering.Add, with room made.
func (t *Tally) numberOf(in *columns.Numbering, id uint64, number int32) int32 {
	if in.IsFull() {
		t.reserve(in, 1)
	}
	return in.Add(id, number)
}

func (t *Tally) isNew(f *TalliedFamily, id uint64) bool {
	next := int32(f.ids.Len())
	return t.numberOf(&f.ids, id, next) == next
}

// Add counts a series as queries see it, unless it has been counted.
func (t *Tally) Add(s *Series) {
	var sum uint64
	for _, p := range s.Pairs {
		sum += p.Hash(t.Seed)
	}
	if t.isNew(t.Family(s.Name, s.Job), IDOfSum(sum, t.Seed)) {
		for _, p := range s.Pairs {
			t.count(p, 1)
		}
	}
}

func (t *Tally) count(p Pair, series uint64) {
	const pairBytes = 32
	number := int(t.numberOf(&t.byHash, p.Hash(t.Seed), int32(len(t.counts))))
	if number == len(t.counts) {
		t.pairs.Append(p)
		t.counts = append(t.counts, 0)
		t.Memory.Unpaid += int64(pairBytes + 2*len(p))
	}
	t.counts[number] += series
}

// Each visits labels, some more than once, with numbers of series that add up for each. The label without a name stands for all series.
func (t *Tally) Each(visit func(name, value []byte, series uint64)) {
	label := func(name, value []byte, series uint64) {
		if len(value) > 0 {
			visit(name, value, series)
		}
	}
	for key, f := range t.families {
		if series := uint64(f.ids.Len()); series > 0 {
			visit(nil, nil, series)
			label([]byte(model.MetricNameLabel), []byte(key[0]), series)
			label([]byte(model.JobLabel), []byte(key[1]), series)
		}
	}
	for number, series := range t.counts {
		name, value := Pair(t.pairs.At(number)).Split()
		label(name, value, series)
	}
}

// NumberedTally adds to a Tally the series whose pairs are numbers in one list. Its zero value is ready for Use.
type NumberedTally struct {
	tally   *Tally
	pair    func(number uint32) Pair
	counts  []uint32
	counted []uint32 // the pairs whose counts are not zero
	sources map[uint32]talliedSource
}

type talliedSource struct {
	mark   uint64
	sender int32 // or -1 for none
}

// Use begins with a list of so many pairs. The series of any earlier one must have been flushed.
func (n *NumberedTally) Use(t *Tally, pairs int, pair func(number uint32) Pair) {
	n.tally, n.pair = t, pair
	if more := pairs - len(n.counts); more > 0 {
		n.counts = slices.Grow(n.counts, more)[:pairs]
	}
}

// Add counts a stored series, unless it has been counted. The first of its pairs may be a Source only if its family has strands.
func (n *NumberedTally) Add(f *TalliedFamily, strands Strands, id uint64, numbers []uint32) {
	t := n.tally
	if strands != NoStrands && len(numbers) > 0 && n.pair(numbers[0]).IsSource() {
		source := n.sourceOf(numbers[0])
		id, numbers = id^source.mark, numbers[1:]
		if source.sender >= 0 && t.numberOf(&f.senders, id, source.sender) != source.sender {
			t.Shared[f.name] = true
		}
	}
	if !t.isNew(f, id) {
		return
	}
	for _, number := range numbers {
		if n.counts[number]++; n.counts[number] == 1 {
			n.counted = append(n.counted, number)
		}
	}
}

func (n *NumberedTally) sourceOf(number uint32) talliedSource {
	const senderBytes = 128
	source, known := n.sources[number]
	if known {
		return source
	}
	t, p := n.tally, n.pair(number)
	source = talliedSource{Mark(p.Hash(t.Seed)), -1}
	if labels := p.Source().Labels; labels[Sender] != "" {
		if source.sender, known = t.senders[labels]; !known {
			if t.senders == nil {
				t.senders = map[[len(HiddenLabels)]string]int32{}
			}
			source.sender = int32(len(t.senders))
			t.senders[labels] = source.sender
			t.Memory.Unpaid += int64(senderBytes + len(p))
		}
	}
	if n.sources == nil {
		n.sources = map[uint32]talliedSource{}
	}
	n.sources[number] = source
	return source
}

// Flush ends the use of a list.
func (n *NumberedTally) Flush() {
	for _, number := range n.counted {
		n.tally.count(n.pair(number), uint64(n.counts[number]))
		n.counts[number] = 0
	}
	clear(n.sources)
	n.tally, n.pair, n.counted = nil, nil, n.counted[:0]
}
