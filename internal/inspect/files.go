package inspect

import (
	"context"
	"io"
	"net/url"
	"path"
	"slices"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/report"
	"pail/internal/base/round"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

// File is a live block.
type File struct {
	// Location is a URL like the bucket's, or a path.
	Location string    `json:"location"`
	Signal   string    `json:"signal"`
	Rows     int64     `json:"rows"`
	Bytes    int64     `json:"bytes"`
	Oldest   time.Time `json:"oldest"`
	Newest   time.Time `json:"newest"`
	// Unpurged means that it may still hold rows that are deleted.
	Unpurged bool `json:"unpurged,omitempty"`
}

// FileList is the live blocks of one checkpoint.
type FileList []File

const searchesAtOnce = 16

// Files returns the live blocks of a signal, or of "all", in the bucket with the URL address.
func Files(ctx context.Context, client *bucket.Client, signals func(*keys.Hasher) signal.Set, address, kind string) (FileList, error) {
	root, err := url.Parse(address)
	if err != nil {
		return nil, err
	}
	cat, err := catalog.Open(ctx, client)
	if err != nil {
		return nil, err
	}
	cp := cat.Current()
	blocks := slices.DeleteFunc(slices.Collect(cp.Blocks()), func(b *catalog.Block) bool { return kind != "all" && kind != b.Kind.String() })
	set := signals(keys.NewHasher(cat.Secret))
	files := make(FileList, len(blocks))
	searches, ctx := round.NewGroup(ctx)
	searches.SetLimit(searchesAtOnce)
	for i, b := range blocks {
		location := path.Join(root.Host, root.Path, b.ID.Key())
		if root.Scheme != "file" {
			location = root.Scheme + "://" + location
		}
		files[i] = File{Location: location, Signal: b.Kind.String(), Rows: b.Rows, Bytes: b.Size, Oldest: report.Time(b.MinTime), Newest: report.Time(b.MaxTime)}
		if deletions := cp.Deletions.Unpurged(b); len(deletions) > 0 {
			searches.Go(func() error {
				files[i].Unpurged = mayHoldDeleted(ctx, set[b.Kind], block.OpenUncached(client, b.Meta), deletions)
				return nil
			})
		}
	}
	return files, searches.Wait()
}

// mayHoldDeleted is asked about a block that has yet to be purged of some deletions.
// Those of a trace or a tenant have no end, so that goes for each new block for as long as they stand. The block's index tells whether it has their rows.
func mayHoldDeleted(ctx context.Context, s signal.Signal, b signal.Block, deletions []signal.Deletion) bool {
	if slices.ContainsFunc(deletions, func(d signal.Deletion) bool { return d.Kind != signal.Traces && d.Kind != signal.WholeTenant }) {
		return true
	}
	covers, err := signal.Covers(ctx, s, b, deletions)
	return covers || err != nil
}

// WriteText writes one location on each line.
func (l FileList) WriteText(out io.Writer) error {
	p := report.NewPrinter(out)
	for _, f := range l {
		p.Line("%s", f.Location)
	}
	return p.Flush()
}
