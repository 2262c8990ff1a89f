// Package recent remembers the last of an endless run of ids, in bounded memory.
package recent

import "cmp"

// Size is how many ids a Set is sure to remember, unless it says otherwise.
const Size = 1 << 17

// Set holds the last Size ids that were added, and up to as many before them. The zero value is empty.
type Set struct {
	// Size, unless it is zero, takes the place of the package's.
	Size int

	newer, older map[uint64]struct{}
}

// Add adds an id.
func (s *Set) Add(id uint64) {
	if s.newer == nil || len(s.newer) == cmp.Or(s.Size, Size) {
		s.older = s.newer
		s.newer = map[uint64]struct{}{}
	}
	s.newer[id] = struct{}{}
}

// Has reports whether an id is remembered.
func (s *Set) Has(id uint64) bool {
	_, newer := s.newer[id]
	_, older := s.older[id]
	return newer || older
}
