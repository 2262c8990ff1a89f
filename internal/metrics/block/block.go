// Package block writes and reads the Parquet blocks of the metrics signal.
//
// A row is up to series.MaxPoints points of one series, encoded. Rows are in
// order of tenant, stream, metric name, job, labels and time, so a selector with
// a name finds its series side by side, with or without a job. The footer lists
// each row group's first and last family. No point is in a block twice. A group's
// points are in small pages, and a merged block has a head that lists its labels.
//
// A block ends when its footer is full, and in a flush when memory is, even in the
// middle of a series. Scans and merges join the rows of a series wherever they lie.
package block

import (
	"context"
	"encoding/base64"
	"fmt"
	"unsafe"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/columns"
	"pail/internal/metrics/series"
	"pail/internal/signal"
)

// The columns.
const (
	tenantColumn = iota
	streamColumn
	nameColumn
	jobColumn
	labelsColumn
	minTimeColumn
	maxTimeColumn
	pointsColumn
	timesColumn
	valuesColumn
	columnCount
)

var schema = []columns.Column{
	tenantColumn:  {Name: "tenant", Type: columns.Text, Encoding: columns.Dictionary},
	streamColumn:  {Name: "stream", Type: columns.Int, Encoding: columns.Delta},
	nameColumn:    {Name: "name", Type: columns.Text, Encoding: columns.Dictionary, Bounds: true},
	jobColumn:     {Name: "job", Type: columns.Text, Encoding: columns.Dictionary},
	labelsColumn:  {Name: "labels", Type: columns.Text, Encoding: columns.Delta},
	minTimeColumn: {Name: "min_time", Type: columns.Int, Encoding: columns.Dictionary, Bounds: true},
	maxTimeColumn: {Name: "max_time", Type: columns.Int, Encoding: columns.Dictionary, Bounds: true},
	pointsColumn:  {Name: "points", Type: columns.Int, Encoding: columns.Dictionary},
	timesColumn:   {Name: "times", Type: columns.Bytes, Encoding: columns.Dictionary, Sliced: true},
	valuesColumn:  {Name: "values", Type: columns.Bytes, Sliced: true},
}

const indexKey = "pail.metrics.index"

var indexFormat = wire.Format{Magic: "PMIX", Version: 1}

// maxExtentText is the most of a name or a job that an extent keeps.
const maxExtentText = 256

// extent is the first and the last family of a row group, or a little more than that.
type extent struct{ first, last series.Family }

// shortened returns an extent that covers e, and has no long name or job.
func (e extent) shortened() extent {
	return extent{shorten(e.first, ""), shorten(e.last, lastText)}
}

// shorten cuts f at its first long text, and appends end there.
func shorten(f series.Family, end string) series.Family {
	switch {
	case len(f.Name) > maxExtentText:
		f.Name = f.Name[:maxExtentText] + end
		f.Job = ""
	case len(f.Job) > maxExtentText:
		f.Job = f.Job[:maxExtentText] + end
	}
	return f
}

func (e extent) write(w *wire.Writer) {
	for _, f := range [...]series.Family{e.first, e.last} {
		w.Text(f.Tenant)
		w.Byte(byte(f.Stream))
		w.Text(f.Name)
		w.Text(f.Job)
	}
}

func readExtent(r *wire.Reader) extent {
	family := func() series.Family {
		return series.Family{Tenant: r.Text(), Stream: series.Stream(r.Byte()), Name: r.Text(), Job: r.Text()}
	}
	return extent{family(), family()}
}

// file is an open block.
type file struct {
	columns.File
	extents []extent // by row group
}

func open(ctx context.Context, b signal.Block) (file, error) {
	return openWithin(ctx, b, columns.AnyRoom)
}

// openWithin asks for room if it has to read the footer.
func openWithin(ctx context.Context, b signal.Block, room columns.Room) (f file, err error) {
	if f.File, err = columns.OpenWithin(ctx, b, schema, room); err != nil {
		return f, err
	}
	memo, err := b.Memo(ctx, indexKey, func(context.Context) (any, int64, error) {
		var extents []extent
		index, err := base64.StdEncoding.DecodeString(f.Metadata[indexKey])
		if err == nil {
			err = indexFormat.Open(index, func(r *wire.Reader) { extents = wire.ReadList(r, readExtent) })
		}
		if err == nil && (len(extents) != len(f.Groups) || len(f.Columns) != columnCount) {
			err = fmt.Errorf("it lists %d row groups of %d, with %d columns", len(extents), len(f.Groups), len(f.Columns))
		}
		return extents, int64(len(index) + len(extents)*int(unsafe.Sizeof(extent{}))), damaged("index", err)
	})
	f.extents, _ = memo.([]extent)
	return f, err
}

func damaged(what string, err error) error {
	if err != nil {
		return refusal.Damaged.Errorf("the %s of a metrics block: %w", what, err)
	}
	return nil
}

// overlaps reports whether a row group may have points in a span of time.
func (f *file) overlaps(group int, minTime, maxTime int64) bool {
	first, _ := f.Groups[group].Bounds(minTimeColumn)
	_, last := f.Groups[group].Bounds(maxTimeColumn)
	return first <= maxTime && minTime <= last
}

// keyer finds the keys of series, which mostly come a family at a time.
type keyer struct {
	hasher      *keys.Hasher
	ready       bool
	tenant, job string
	seed        uint64
	jobKeys     keys.Range
}

// keysOf returns the keys of a family's job.
func (k *keyer) keysOf(f *series.Family) keys.Range {
	if !k.ready || f.Job != k.job || f.Tenant != k.tenant {
		*k = keyer{k.hasher, true, f.Tenant, f.Job, k.hasher.Seed(f.Tenant), k.hasher.Service(f.Tenant, f.Job)}
	}
	return k.jobKeys
}

func (k *keyer) keyOf(f *series.Family, set []byte) uint64 {
	jobKeys := k.keysOf(f)
	return series.Key(jobKeys, series.ID(set, k.seed))
}

// tally adds up the signal.Contents of rows.
type tally struct {
	contents signal.Contents
	tenant   string
	tenants  signal.TenantSet // of tenant
}

func (t *tally) add(tenant string, key uint64, minTime, maxTime int64, points int) {
	if t.tenants == 0 || tenant != t.tenant {
		t.tenant = tenant
		t.tenants = signal.TenantOf(tenant)
	}
	c := &t.contents // field by field, since Include's copies took a twelfth of a flush
	if c.Rows == 0 {
		c.Keys, c.MinTime, c.MaxTime = keys.One(key), minTime, maxTime
	}
	c.Keys.Lo, c.Keys.Hi = min(c.Keys.Lo, key), max(c.Keys.Hi, key)
	c.MinTime, c.MaxTime = min(c.MinTime, minTime), max(c.MaxTime, maxTime)
	c.Rows += int64(points)
	c.Tenants |= t.tenants
}
