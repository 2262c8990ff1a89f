package ingest

import (
	"slices"
	"time"

	"pail/internal/store/segment"
)

// Room returns the error that a write of a tenant would get now, so that it need not be decoded first.
func (w *Writer) Room(tenant string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.roomFor(tenant, 0)
}

// Idle reports whether no client's write is under way.
func (w *Writer) Idle() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !slices.ContainsFunc(w.pending, func(wr *write) bool { return !wr.handed && !wr.finished() })
}

// roomFor lets a tenant hold as much of the buffer as it leaves free, so there is always some
// for the others. One that holds none may add a write of any size. w.mu must be held.
func (w *Writer) roomFor(tenant string, bytes int64) error {
	if err := w.room(tenant); err != nil {
		return err
	}
	held := w.byTenant[tenant]
	if held > 0 && held+bytes > w.BufferBytes-w.used-bytes {
		return errFull
	}
	return nil
}

// room returns the error for a node that should be given no new work of a tenant.
func (w *Writer) room(tenant string) error {
	switch {
	case w.draining:
		return errDraining
	case w.behind(tenant) || w.used > w.BufferBytes:
		return errFull
	}
	return nil
}

// behind reports whether a write has waited for too long. That a large one
// has says little about the bucket, so it counts only against its own tenant. A withheld one says nothing.
func (w *Writer) behind(tenant string) bool {
	for _, wr := range w.pending {
		if time.Since(wr.arrived) <= refuseAfter {
			break
		}
		if !wr.finished() && wr.in != &w.withheld && (!wr.large || wr.tenant == tenant) {
			return true
		}
	}
	return false
}

// hold accounts for the memory of a write, or with a negative number gives it back. w.mu must be held.
func (w *Writer) hold(tenant string, bytes int64) {
	w.used += bytes
	w.memory.Add(bytes)
	if tenant == "" {
		return
	}
	w.byTenant[tenant] += bytes
	if w.byTenant[tenant] == 0 {
		delete(w.byTenant, tenant)
	}
}

// tenantOf returns the tenant of one request's rows.
func tenantOf(rows segment.Slice) string {
	for _, chunks := range rows {
		if len(chunks) > 0 {
			return chunks[0].Tenant
		}
	}
	return ""
}
