package shard

import (
	"fmt"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
)

// changeTail runs something that changes the tail.
//
// A change that panics may leave the tail in any state, so the tail is then broken:
// it is changed no more, and every scan of it fails. The replica goes on collecting
// chunks, so that they can still be flushed, and after a flush it starts again with a new tail.
func (h *replica) changeTail(change func() error) error {
	if h.broken() != nil {
		return nil
	}
	err := round.Try(change)
	if refusal.Of(err) != refusal.Bug {
		return err
	}
	err = fmt.Errorf("the tail of %s %s cannot be read until it is flushed: %w", h.kind, h.keys, err)
	h.bug.Store(&err)
	return nil
}

// broken returns why the tail cannot be trusted, or nil.
func (h *replica) broken() error {
	if err := h.bug.Load(); err != nil {
		return *err
	}
	return nil
}

// outgrowsBug reports whether the tail is broken, and next has flushed some of what may have broken it. h.mu must be held.
func (h *replica) outgrowsBug(next *version) bool {
	return h.broken() != nil && next.low > h.current().low
}
