package group

const recentBits = 10

// recent numbers texts from zero, and knows again those that it has met lately. One that it has forgotten gets a
// new number, which costs only bytes. So it neither copies nor probes, and no choice of texts can slow it.
type recent struct {
	texts [][]byte
	slots [1 << recentBits]recentSlot // by hash
	// round counts the resets. It goes into each check, so the slots need no clearing.
	round uint32
}

type recentSlot struct{ check, number uint32 }

// add keeps text, which must not change before reset.
func (r *recent) add(text []byte, hash uint64) (number int, isNew bool) {
	slot, check := &r.slots[hash>>(64-recentBits)], uint32(hash)+r.round
	if n := int(slot.number); slot.check == check && n < len(r.texts) && string(r.texts[n]) == string(text) {
		return n, false
	}
	*slot = recentSlot{check, uint32(len(r.texts))}
	r.texts = append(r.texts, text)
	return len(r.texts) - 1, true
}

func (r *recent) reset() {
	clear(r.texts)
	r.texts = r.texts[:0]
	r.round++
}

// size returns the memory that r has taken, with what it left behind as it grew.
func (r *recent) size() int { return PairBytes * cap(r.texts) }
