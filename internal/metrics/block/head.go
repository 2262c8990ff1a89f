package block

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"unsafe"

	"github.com/prometheus/common/model"

	"pail/internal/base/wire"
	"pail/internal/columns"
	"pail/internal/metrics/series"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/signal/pack"
)

// headEntry is an item of a head's section.
type headEntry struct {
	text []byte
	seen
	// values is where a name's are. It is empty for a value, and for a name that has too many.
	values signal.Span
}

func (f *file) readSpan(r *wire.Reader) signal.Span {
	s := signal.Span{Offset: r.Int(), Length: r.Int()}
	if s.Offset < 0 || s.Length < 0 || s.Length > f.Block.Size()-s.Offset {
		r.Fail()
	}
	return s
}

// heads returns where each tenant's names are.
func (f *file) heads(ctx context.Context) (map[string]signal.Span, error) {
	if f.Metadata[headsKey] == "" {
		return nil, nil
	}
	memo, err := f.Block.Memo(ctx, headsKey, func(context.Context) (any, int64, error) {
		list, err := base64.StdEncoding.DecodeString(f.Metadata[headsKey])
		heads := map[string]signal.Span{}
		r := wire.NewReader(list)
		for len(r.B) > 0 {
			tenant := r.Text()
			heads[tenant] = f.readSpan(r)
		}
		return heads, int64(len(list) + 64*len(heads)), damaged("list of heads", cmp.Or(err, r.Err()))
	})
	heads, _ := memo.(map[string]signal.Span)
	return heads, err
}

func (f *file) section(ctx context.Context, at signal.Span, room columns.Room) ([]headEntry, error) {
	const expansion = 32
	memo, err := f.Block.Memo(ctx, headsKey+strconv.FormatInt(at.Offset, 32), func(ctx context.Context) (any, int64, error) {
		leave, err := room(ctx, min(expansion*at.Length, 3*maxHeadBytes))
		if err != nil {
			return nil, 0, err
		}
		defer leave()
		stored, err := f.Block.Read(ctx, at)
		if err != nil {
			return nil, 0, fmt.Errorf("read the head of a metrics block: %w", err)
		}
		section, err := pack.Decompress(nil, stored[0], maxHeadBytes)
		var before seen
		r := wire.NewReader(section)
		entries := wire.ReadList(r, func(r *wire.Reader) headEntry {
			e := headEntry{r.Bytes(), seen{before.first + r.Int(), before.last + r.Int()}, f.readSpan(r)}
			before = e.seen
			return e
		})
		return entries, int64(cap(section) + cap(entries)*int(unsafe.Sizeof(headEntry{}))), damaged("head", cmp.Or(err, r.Done()))
	})
	entries, _ := memo.([]headEntry)
	return entries, err
}

// fromHead lists what a block's head proves, and reports whether that is all that the block can add.
// It takes no notice of the view's keys. A listing without a selector asks every piece, and joins what they say.
// So the head may name what is deleted among another piece's keys, which no mask of this piece looks for.
func (l *listing) fromHead(ctx context.Context, f *file) (settled bool, err error) {
	sought := l.filter.Sought
	deleted := slices.ContainsFunc(l.view.Deleted, func(d signal.Hidden) bool { return d.InBlocks })
	if sought == nil || deleted || len(l.filter.Matchers) > 0 || l.filter.Stream != series.Samples {
		return false, nil
	}
	heads, err := f.heads(ctx)
	at, has := heads[l.view.Tenant]
	if !has {
		return false, err
	}
	entries, err := f.section(ctx, at, columns.Borrowed(l.view))
	if err == nil && sought.Label != "" {
		i := slices.IndexFunc(entries, func(e headEntry) bool { return string(e.text) == sought.Label })
		if i < 0 || entries[i].values.Length == 0 {
			return i < 0, nil
		}
		entries, err = f.section(ctx, entries[i].values, columns.Borrowed(l.view))
	}
	if err := cmp.Or(err, sched.Yield(ctx)); err != nil {
		return false, err
	}
	return l.visitEntries(entries)
}

func (l *listing) visitEntries(entries []headEntry) (settled bool, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	label := []byte(l.filter.Sought.Label)
	settled = true
	for i := 0; i < len(entries) && err == nil; i++ {
		e := &entries[i]
		name := label
		if len(name) == 0 {
			name = e.text // and any value will do
		}
		switch {
		case e.last < l.filter.MinTime || l.filter.MaxTime < e.first || !l.filter.Sought.Lacks(name, e.text):
		case e.first < l.filter.MinTime && l.latest < e.last:
			settled = false
		default:
			err = l.visit(seriesWith(name, e.text))
		}
	}
	return settled, err
}

func seriesWith(name, value []byte) *series.Series {
	switch string(name) {
	case model.MetricNameLabel:
		return &series.Series{Name: string(value)}
	case model.JobLabel:
		return &series.Series{Job: string(value)}
	}
	return &series.Series{Pairs: []series.Pair{series.AppendPair(nil, name, value)}}
}
