package direct

import (
	"cmp"
	"context"

	"pail/internal/base/wire"
)

// A piece's reply for an aggregation has its groups, without the steps that the asker skips. That of a long
// graph begins with one digest for those steps, and one for each of the others. See held.go.

func (a *aggregation) hasDigests() bool { return a.steps.Steps > minHeldSteps }

func (a *aggregation) answer(ctx context.Context, reply *reply) error {
	memory := a.account()
	defer memory.release()
	groups, err := a.gather(ctx, memory)
	if err != nil {
		return err
	}
	w, skipped := a.worker(ctx, 0), min(reply.skipped, a.steps.Steps)
	if a.hasDigests() {
		digests := make([]uint64, a.steps.Steps)
		for key, g := range groups {
			a.addDigests(digests, key, g)
			if err := w.did(len(g.values)); err != nil {
				return err
			}
		}
		reply.w.Fixed(sumOf(digests[:skipped]))
		for _, digest := range digests[skipped:] {
			reply.w.Fixed(digest)
		}
	}
	for key, g := range groups { // in any order, since each is joined only with those of other replies
		first := max(g.first, skipped)
		if first >= g.end() {
			continue
		}
		cells := g.between(first, g.end())
		err := reply.add([]byte(key), first, len(cells), func(w *wire.Writer) { writeCells(w, cells) })
		if err := cmp.Or(err, w.did(entryBytes+len(cells))); err != nil {
			return err
		}
	}
	return nil
}

func (a *aggregation) fromReplies(ctx context.Context, memory *account) (all table[span[Cell]], err error) {
	part, w := a.part, a.worker(ctx, 0)
	var digests []uint64
	var head func(*wire.Reader)
	if a.hasDigests() {
		digests = make([]uint64, a.steps.Steps)
		head = func(r *wire.Reader) {
			r.Fixed() // which Confirm has read
			for step := part.Skipped; step < len(digests); step++ {
				digests[step] += r.Fixed()
			}
		}
	}
	var scratch []float64
	buffers := a.account()
	defer buffers.release()
	err = part.read(w, head, func(r *wire.Reader, key []byte, first, end int) error {
		cells, err := cellsOf(&all, key, first, end, memory)
		if err == nil && len(scratch) < 3*len(cells) {
			err = resize(&scratch, 3*len(cells), valueBytes, buffers)
		}
		if err == nil {
			joinCells(r, a.op, cells, scratch)
		}
		return err
	})
	if err == nil && part.Skipped > 0 {
		copy(digests, part.held.settledDigests())
		err = copySteps(w, &all, part.held.graph.groups, -part.held.shift, part.Skipped, memory)
	}
	if err == nil {
		part.held.hold(ctx, &heldGraph{bytes: memory.held.Load(), grid: a.steps, groups: all, digests: digests})
	}
	return all, err
}
