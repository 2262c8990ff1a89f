package metrics

import (
	"slices"

	"pail/internal/metrics/chunk"
	"pail/internal/metrics/query"
	"pail/internal/sched/regex"
	"pail/internal/signal"
)

// Decode runs one of the package chunk's decoders, and rejects the samples and exemplars that the source's deletions cover.
// It compiles only the deletions that meet the write's times and keys.
func Decode(src signal.Source, body []byte, decode func(signal.Source, []byte) (signal.Write, error)) (signal.Write, error) {
	w, err := decode(src, body)
	if err != nil {
		return w, err
	}
	var met []signal.Deletion
	for _, d := range src.Deletions {
		minTime, maxTime := d.Millis()
		reaches := func(c signal.Chunk) bool { return d.Keys.Overlaps(c.Keys) }
		if minTime > w.MaxTime || maxTime < w.MinTime || !slices.ContainsFunc(w.Chunks, reaches) {
			continue
		}
		if err := query.CheckText(&regex.Budget{Pay: src.Memory}, d.Selectors...); err != nil {
			return w, err
		}
		met = append(met, d)
	}
	deleted, err := compile(src.Context, met...)
	if err != nil || len(deleted) == 0 {
		return w, err
	}
	return chunk.WithoutDeleted(src, w, deleted)
}
