package chunk

import (
	"fmt"
	"slices"

	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// Counts says how many rows there are of each kind. A staleness marker is a sample.
type Counts struct{ Samples, Histograms, Exemplars, Metadata int }

// Rows returns the number of all rows.
func (c Counts) Rows() int { return c.Samples + c.Histograms + c.Exemplars + c.Metadata }

// Count decodes every row of some chunks, and counts them.
func Count(chunks ...signal.Chunk) (counts Counts, err error) {
	var c counter
	for _, chunk := range chunks {
		if err := c.addChunk(chunk); err != nil {
			return Counts{}, err
		}
	}
	return c.Counts, nil
}

// staleHistograms counts, by their series' identities, the staleness markers that were sent as histograms.
type staleHistograms map[uint64]int

// CountAsSent is Count for a write that this package decoded. A staleness marker is of the kind that it was sent as.
func CountAsSent(w signal.Write) (Counts, error) {
	counts, err := Count(w.Chunks...)
	stale, _ := w.Sent.(staleHistograms)
	if err != nil || len(stale) == 0 {
		return counts, err
	}
	stored, err := Identities(w.Chunks) // a limit may have taken series out
	slices.Sort(stored)
	for _, identity := range slices.Compact(stored) {
		counts.Samples -= stale[identity]
		counts.Histograms += stale[identity]
	}
	return counts, err
}

type counter struct {
	Counts
	reader Reader
	cursor Cursor
	points series.Points
}

func (c *counter) addChunk(chunk signal.Chunk) error {
	r := &c.reader
	err := r.Reset(chunk)
	before := c.Rows()
	for s := new(Section); err == nil && r.Next(s); {
		err = c.addSection(s)
	}
	if err != nil {
		return err
	}
	if rows := c.Rows() - before; r.Err() == nil && rows != r.Rows {
		return damaged(fmt.Errorf("it holds %d rows and says %d", rows, r.Rows))
	}
	return r.Err()
}

func (c *counter) addSection(s *Section) error {
	for c.cursor.Reset(s.Body); c.cursor.Next(); {
		c.points.Reset()
		for t, value := c.cursor.Point(); value != nil; t, value = c.cursor.Point() {
			c.points.Add(t, value)
		}
		if err := c.points.Check(s.Stream); err != nil {
			return damaged(err)
		}
		switch s.Stream {
		case series.Samples:
			c.Samples, c.Histograms = c.Samples+len(c.points.Floats), c.Histograms+len(c.points.Blobs)
		case series.Exemplars:
			c.Exemplars += c.points.Len()
		default:
			c.Metadata += c.points.Len()
		}
	}
	return c.cursor.Err()
}
