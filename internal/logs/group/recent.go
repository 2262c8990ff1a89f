package group

const recentBits = 10

// recent numbers texts from zero, and knows again those that it has met lately. One that it has forgotten gets a
// new number, which costs only bytes. So it neither copies nor probes, and no choice of texts can slow it.
type recent struct {
	texts [][]byte
	// slots holds numbers by hash. They are never cleared: a stale one leads to no text, or to another.
	slots [1 << recentBits]uint32
}

// add keeps text, which must not change before reset.
func (r *recent) add(text []byte, hash uint64) (number int, isNew bool) {
	slot := &r.slots[hash>>(64-recentBits)]
	if n := int(*slot); n < len(r.texts) && string(r.texts[n]) == string(text) {
		return n, false
	}
	*slot = uint32(len(r.texts))
	r.texts = append(r.texts, text)
	return len(r.texts) - 1, true
}

func (r *recent) reset() {
	clear(r.texts)
	r.texts = r.texts[:0]
}

// size returns the memory that r has taken, with what it left behind as it grew.
func (r *recent) size() int { return PairBytes * cap(r.texts) }
