package span

import (
	"encoding/hex"

	"pail/internal/base/refusal"
	"pail/internal/signal"
)

// IDSet is some traces of one tenant. A deletion takes each with all its spans, whatever their times.
type IDSet map[ID]bool

// Add takes the selectors of a deletion. An id of another length is refused, since it was probably cut short.
func (s IDSet) Add(selectors []string) error {
	for _, text := range selectors {
		var id ID
		raw, err := hex.DecodeString(text)
		if err != nil || len(raw) != len(id) && len(raw) != len(id)/2 {
			return refusal.Invalid.Errorf("%.100q is not a trace id: give 32 or 16 hex digits, with any leading zeros", text)
		}
		copy(id[len(id)-len(raw):], raw)
		s[id] = true
	}
	return nil
}

// DeletedFrom returns the traces that a scan must leave out.
func DeletedFrom(v *signal.View) (IDSet, error) {
	if len(v.Deleted) == 0 {
		return nil, nil
	}
	ids := IDSet{}
	for _, d := range v.Deleted {
		if !d.Keys.Overlaps(v.Keys) {
			continue
		}
		if err := ids.Add(d.Selectors); err != nil {
			return nil, err
		}
	}
	return ids, nil
}
