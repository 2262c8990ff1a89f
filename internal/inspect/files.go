package inspect

import (
	"context"
	"io"
	"net/url"
	"path"
	"time"

	"pail/internal/base/report"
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

// Files returns the live blocks of a signal, or of "all", in the bucket with the URL address.
func Files(ctx context.Context, client *bucket.Client, address, signal string) (FileList, error) {
	root, err := url.Parse(address)
	if err != nil {
		return nil, err
	}
	cat, err := catalog.Open(ctx, client)
	if err != nil {
		return nil, err
	}
	files := FileList{}
	cp := cat.Current()
	for b := range cp.Blocks() {
		location := path.Join(root.Host, root.Path, b.ID.Key())
		if root.Scheme != "file" {
			location = root.Scheme + "://" + location
		}
		if signal == "all" || signal == b.Kind.String() {
			files = append(files, File{location, b.Kind.String(), b.Rows, b.Size, report.Time(b.MinTime), report.Time(b.MaxTime), len(cp.Deletions.Unpurged(b)) > 0})
		}
	}
	return files, nil
}

// WriteText writes one location on each line.
func (l FileList) WriteText(out io.Writer) error {
	p := report.NewPrinter(out)
	for _, f := range l {
		p.Line("%s", f.Location)
	}
	return p.Flush()
}
