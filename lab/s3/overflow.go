package s3

import (
	"container/list"
	"context"
	"fmt"
	"os"
	"time"
)

// overflowInterval is the pause between two looks at how much is in memory.
const overflowInterval = 50 * time.Millisecond

// resident lists the objects that are in memory, the oldest first. The store's lock guards it.
type resident struct {
	objects list.List
	bytes   int64
}

func (r *resident) add(o *object) {
	if o.file == "" {
		o.place = r.objects.PushBack(o)
		r.bytes += o.Size
	}
}

func (r *resident) remove(o *object) {
	if o != nil && o.place != nil {
		r.objects.Remove(o.place)
		r.bytes -= o.Size
	}
}

// Overflow keeps about so many bytes of objects in memory, by moving the oldest to files in dir, until ctx ends.
// No request waits for the disk to take a write, and what is deleted young never reaches it.
// If the disk fails, Overflow returns, and the objects stay in memory.
func (s *Server) Overflow(ctx context.Context, dir string, memory int64) error {
	for ctx.Err() == nil {
		o := s.store.oldestOver(memory)
		if o == nil {
			time.Sleep(overflowInterval)
			continue
		}
		if err := s.store.moveOut(o, dir); err != nil {
			return fmt.Errorf("move %s out of memory: %w", o.Key, err)
		}
	}
	return nil
}

// oldestOver returns the oldest object in memory, if more than so many bytes are.
func (s *store) oldestOver(memory int64) *object {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.resident.bytes <= memory {
		return nil
	}
	return s.resident.objects.Front().Value.(*object)
}

// moveOut puts a copy on disk in the place of o, unless that has been replaced or deleted meanwhile.
func (s *store) moveOut(o *object, dir string) error {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	moved := *o
	moved.place = nil
	err := moved.spill(dir)
	if err != nil || !s.swap(o, &moved) {
		moved.discard()
	}
	return err
}

func (s *store) swap(old, moved *object) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	current, _ := s.index.Get(old)
	if current != old {
		return false
	}
	s.insert(moved)
	return true
}
