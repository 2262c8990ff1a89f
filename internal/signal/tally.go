package signal

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"pail/internal/base/wire"
)

const (
	// tallyPrefix begins the request of a scan for a Tally, and no signal's own.
	tallyPrefix = "\xff\xfftally"
	maxExamples = 10
)

// Tally describes the rows that a Deletion would remove.
type Tally struct {
	// Total has no Name.
	Total Covered
	// Examples are the first few series, streams or traces by name, each with all its rows.
	Examples []Covered
}

func (c *Covered) include(o Covered) {
	if c.Rows == 0 {
		c.MinTime, c.MaxTime = o.MinTime, o.MaxTime
	} else if o.Rows > 0 {
		c.MinTime, c.MaxTime = min(c.MinTime, o.MinTime), max(c.MaxTime, o.MaxTime)
	}
	c.Rows += o.Rows
}

// Add counts some more rows.
func (t *Tally) Add(c Covered) {
	t.Total.include(c)
	t.addExample(c)
}

func (t *Tally) addExample(c Covered) {
	i, known := slices.BinarySearchFunc(t.Examples, c.Name, func(e Covered, name string) int { return strings.Compare(e.Name, name) })
	if known {
		t.Examples[i].include(c)
	} else if i < maxExamples && c.Rows > 0 {
		t.Examples = slices.Insert(t.Examples[:min(len(t.Examples), maxExamples-1)], i, c)
	}
}

func (c Covered) encode(w *wire.Writer) {
	w.Text(c.Name)
	w.Int(c.Rows)
	w.Int(c.MinTime)
	w.Int(c.MaxTime)
}

func decodeCovered(r *wire.Reader) Covered { return Covered{r.Text(), r.Int(), r.Int(), r.Int()} }

// TallyOf counts the rows of a Scanner's signal that d covers.
func TallyOf(ctx context.Context, s Scanner, d Deletion) (t Tally, err error) {
	request := wire.Writer{B: []byte(tallyPrefix)}
	d.Encode(&request)
	replies, err := s.Scan(ctx, d.Keys, request.B)
	if err != nil {
		return t, err
	}
	for _, reply := range replies {
		r := wire.NewReader(reply)
		t.Total.include(decodeCovered(r))
		for _, c := range wire.ReadList(r, decodeCovered) {
			t.addExample(c)
		}
		if err := r.Done(); err != nil {
			return t, fmt.Errorf("read a count of the rows to delete: %w", err)
		}
	}
	return t, nil
}

// Answer is Tail.Scan, and also serves TallyOf.
func Answer(ctx context.Context, tail Tail, v View, request []byte) ([]byte, error) {
	encoded, isTally := bytes.CutPrefix(request, []byte(tallyPrefix))
	if !isTally {
		return tail.Scan(ctx, v, request)
	}
	r := wire.NewReader(encoded)
	d := DecodeDeletion(r)
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("read which rows to count: %w", err)
	}
	var mu sync.Mutex
	var t Tally
	err := tail.Cover(ctx, v, d, func(c Covered) error {
		mu.Lock()
		defer mu.Unlock()
		t.Add(c)
		return nil
	})
	var reply wire.Writer
	t.Total.encode(&reply)
	wire.WriteList(&reply, t.Examples, Covered.encode)
	return reply.B, err
}
