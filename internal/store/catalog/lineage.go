package catalog

import (
	"slices"

	"pail/internal/base/wire"
)

// keptTerms is how far back a checkpoint knows its ancestors.
const keptTerms = 32

// term is a run of checkpoints that one Catalog stored, each at its first try.
// So a term has at most one checkpoint of each generation, even if an old
// checkpoint is put back and the generations are counted a second time.
type term struct {
	first uint64 // a generation
	id    uint64
}

// Version tells a stored checkpoint from every other.
type Version struct{ Generation, Term uint64 }

// Version returns the version of a checkpoint that was read from the bucket.
func (c *Checkpoint) Version() Version {
	if len(c.terms) == 0 {
		return Version{}
	}
	return Version{c.Generation, c.terms[len(c.terms)-1].id}
}

// Descends reports whether c is the checkpoint v, or one of its successors. Any
// version from before the terms that c knows counts as an ancestor, which is how
// a rebuilt checkpoint succeeds all that came before it.
func (c *Checkpoint) Descends(v Version) bool {
	if v.Generation > c.Generation {
		return false
	}
	for _, t := range slices.Backward(c.terms) {
		if t.first <= v.Generation {
			return t.id == v.Term
		}
	}
	return true
}

// SurelyDescends is Descends for the versions whose terms c knows, and false for older ones. The zero Version precedes all.
func (c *Checkpoint) SurelyDescends(v Version) bool {
	return v == Version{} || len(c.terms) > 0 && c.terms[0].first <= v.Generation && c.Descends(v)
}

// beginTerm makes a candidate the first checkpoint of a term.
func (c *Checkpoint) beginTerm() {
	kept := c.terms[max(0, len(c.terms)-keptTerms+1):]
	c.terms = append(slices.Clone(kept), term{c.Generation, c.nonce})
}

func (t term) encode(w *wire.Writer) {
	w.Uint(t.first)
	w.Fixed(t.id)
}

func decodeTerm(r *wire.Reader) term { return term{r.Uint(), r.Fixed()} }
