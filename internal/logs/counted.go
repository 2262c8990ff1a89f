package logs

import (
	"sync"

	"pail/internal/logs/group"
)

// counted is the groups that one scan has handed over. It is safe for
// concurrent use.
type counted struct {
	charge func(bytes int64) error

	mu sync.Mutex
	// slots is a table with open addressing. Ids are random already, and none is
	// zero but with the chance of a collision.
	slots   []group.ID
	used    int
	charged int64
}

// counts reports whether this is the one copy of a group that counts.
func (c *counted) counts(id group.ID) (bool, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if 4*c.used >= 3*len(c.slots) {
		if err := c.grow(); err != nil {
			return false, err
		}
	}
	slot := c.find(id)
	if *slot == id {
		return false, nil
	}
	*slot, c.used = id, c.used+1
	return true, nil
}

// find returns the slot that holds id, or the empty one that would.
func (c *counted) find(id group.ID) *group.ID {
	// The serials of one write are consecutive, so they are scattered first.
	const scatter = 0x9e3779b97f4a7c15
	for i, mask := id.Serial*scatter>>32^id.Key, uint64(len(c.slots)-1); ; i++ {
		if slot := &c.slots[i&mask]; *slot == id || *slot == (group.ID{}) {
			return slot
		}
	}
}

func (c *counted) grow() error {
	const slotBytes = 16
	old := c.slots
	size := max(256, 2*len(old))
	more := int64(size-len(old)) * slotBytes
	if err := c.charge(more); err != nil {
		return err
	}
	c.slots, c.charged = make([]group.ID, size), c.charged+more
	for _, id := range old {
		if id != (group.ID{}) {
			*c.find(id) = id
		}
	}
	return nil
}

// release gives back the memory that was charged, which cannot fail.
func (c *counted) release() { _ = c.charge(-c.charged) }
