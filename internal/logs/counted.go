package logs

import (
	"sync"
	"unsafe"

	"pail/internal/logs/group"
)

// counted is a set of groups, such as those that one scan has handed over. It is safe for concurrent use.
type counted struct {
	charge func(bytes int64) error

	mu sync.Mutex
	// slots is a table with open addressing. Ids are random already, and none is
	// zero but with the chance of a collision.
	slots   []slot
	used    int
	charged int64
}

// slot has a group's serial and service. The rest of its key may differ in a copy that an earlier release stored.
type slot struct {
	serial uint64
	key    uint32
	// The rank of its first copy.
	worth   uint32
	arrival int64
}

func (s *slot) empty() bool { return s.serial == 0 && s.key == 0 }

// add notes a copy of a group. It returns the rank of the first that it was given, and whether that is this one.
func (c *counted) add(id group.ID, rank group.Rank) (first group.Rank, isNew bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if 4*c.used >= 3*len(c.slots) {
		if err := c.grow(); err != nil {
			return first, false, err
		}
	}
	s := c.find(id.Serial, serviceOf(id.Key))
	if isNew = s.empty(); isNew {
		*s = slot{id.Serial, serviceOf(id.Key), rank.Worth, rank.Arrival}
		c.used++
	}
	return group.Rank{Worth: s.worth, Arrival: s.arrival}, isNew, nil
}

func (c *counted) has(id group.ID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.used > 0 && !c.find(id.Serial, serviceOf(id.Key)).empty()
}

// find returns the slot that holds an id, or the empty one that would.
func (c *counted) find(serial uint64, key uint32) *slot {
	// The serials of one write are consecutive, so they are scattered first.
	const scatter = 0x9e3779b97f4a7c15
	for i, mask := serial*scatter>>32^uint64(key), uint64(len(c.slots)-1); ; i++ {
		if s := &c.slots[i&mask]; s.serial == serial && s.key == key || s.empty() {
			return s
		}
	}
}

func (c *counted) grow() error {
	old := c.slots
	size := max(256, 2*len(old))
	more := int64(size-len(old)) * int64(unsafe.Sizeof(slot{}))
	if err := c.charge(more); err != nil {
		return err
	}
	c.slots = make([]slot, size)
	c.charged += more
	for _, s := range old {
		if !s.empty() {
			*c.find(s.serial, s.key) = s
		}
	}
	return nil
}

// release empties c.
func (c *counted) release() {
	_ = c.charge(-c.charged) // giving back cannot fail
	*c = counted{charge: c.charge}
}
