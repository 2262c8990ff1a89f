package history

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/index"
	"github.com/prometheus/prometheus/tsdb/tombstones"
)

// block is a folder in Prometheus's format, with what its meta.json says.
type block struct {
	dir              string
	MinTime, MaxTime int64
	Stats            struct{ NumSamples int64 }
	Thanos           struct {
		Labels     map[string]string
		Downsample struct{ Resolution int64 }
	}
}

func holds(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return err == nil || os.IsPermission(err)
}

// holdsBlocks reports whether a block is at any depth of a folder, through links too. It enters no folder that it has seen.
func holdsBlocks(dir string, seen map[string]bool) (bool, error) {
	place, err := placeOf(dir)
	if err != nil {
		if _, notLink := os.Readlink(dir); notLink == nil {
			return false, fmt.Errorf("%s is a link that leads nowhere, and may be a block: mend it or remove it", dir)
		}
		return false, nil // a running server has just removed it
	}
	if seen[place] {
		return false, nil
	}
	if seen[place] = true; holds(dir, "meta.json") {
		return true, nil
	}
	entries, _ := os.ReadDir(dir) // a file has none
	for _, e := range entries {
		if found, err := holdsBlocks(filepath.Join(dir, e.Name()), seen); found || err != nil {
			return found, err
		}
	}
	return false, nil
}

func placeOf(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// Blocks returns the block that dir is, or those in it. It calls note for whatever it leaves out that may hold samples.
func Blocks(dir string, s Selection, note func(string)) (pieces []Piece, err error) {
	dirs, err := blockFolders(dir, note)
	if err != nil {
		return nil, err
	}
	var raw, downsampled []block
	for _, dir := range dirs {
		b := block{dir: dir}
		meta, err := os.ReadFile(filepath.Join(dir, "meta.json"))
		if err := cmp.Or(err, json.Unmarshal(meta, &b)); err != nil {
			return nil, fmt.Errorf("read the block %s: %w", dir, err)
		}
		switch {
		case b.MaxTime < s.From || b.MinTime > s.To:
		case holds(dir, "deletion-mark.json"):
			note(dir + " is left out, since it is marked for deletion")
		case b.Thanos.Downsample.Resolution > 0:
			note(dir + " is left out, since it is downsampled")
			downsampled = append(downsampled, b)
		default:
			raw = append(raw, b)
			pieces = append(pieces, Piece{name: dir, from: b.MinTime, to: b.MaxTime, weight: float64(max(b.Stats.NumSamples, 1)), read: b.read})
		}
	}
	slices.SortStableFunc(pieces, func(a, b Piece) int { return cmp.Compare(a.from, b.from) })
	slices.SortFunc(raw, func(a, b block) int { return cmp.Compare(a.MinTime, b.MinTime) })
	for _, b := range downsampled {
		if s.maySelect(b.external()) && !b.isCoveredBy(raw, s) {
			return append(pieces, Piece{lacks: fmt.Errorf("%s is downsampled, and no raw block with its external labels has all of its time, so that was not imported: "+
				"the rest was. Give --from or --to to leave that time out", b.dir)}), nil
		}
	}
	return pieces, nil
}

// isCoveredBy reports whether some blocks, which are in order, have all of its selected time for the same source.
func (b block) isCoveredBy(raw []block, s Selection) bool {
	first, last, own := max(b.MinTime, s.From), min(b.MaxTime-1, s.To), b.external()
	for _, other := range raw {
		if other.MinTime <= first && s.isSource(other.external(), own) {
			first = max(first, other.MaxTime)
		}
	}
	return first > last
}

func blockFolders(dir string, note func(string)) (dirs []string, err error) {
	if holds(dir, "meta.json") {
		return []string{dir}, nil
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	place, err := placeOf(dir)
	if err != nil {
		return nil, err
	}
	seen := map[string]bool{place: true}
	for _, e := range entries {
		switch inner := filepath.Join(dir, e.Name()); {
		case e.Name() == "lost+found", strings.Contains(e.Name(), ".tmp"): // a block that is being made or deleted
		case e.Name() == "wal":
			note("the last hours are in " + inner + ", and not yet in a block. Import a snapshot to have them, or use remote read")
		case holds(inner, "meta.json"):
			dirs = append(dirs, inner)
		case holds(inner, "chunks"):
			note(inner + " is left out, since it has no meta.json")
		case holds(dir, "wal") && (e.Name() == "snapshots" || e.Name() == "thanos"): // where Prometheus and its sidecar link the same blocks
		default:
			if found, err := holdsBlocks(inner, seen); err != nil {
				return nil, err
			} else if found {
				return nil, fmt.Errorf("%s holds blocks, which may be another server's or tenant's: import each folder of blocks by itself", inner)
			}
		}
	}
	if len(dirs) == 0 {
		return nil, fmt.Errorf("%s is no block and holds none: give the folder of one server's or one tenant's blocks", dir)
	}
	return dirs, nil
}

// external returns the block's labels, but for those with which Mimir and Cortex keep their books, such as __org_id__.
func (b block) external() map[string]string {
	all := map[string]string{}
	for name, value := range b.Thanos.Labels {
		if !strings.HasPrefix(name, "__") || name == replicaLabel {
			all[name] = value
		}
	}
	return all
}

func (b block) read(ctx context.Context, to *sender, done func(float64)) error {
	names, err := index.NewFileReader(filepath.Join(b.dir, "index"), index.DecodePostingsRaw)
	if err != nil {
		return err
	}
	defer func() { _ = names.Close() }() // it was only read
	samples, err := chunks.NewDirReader(filepath.Join(b.dir, "chunks"), nil)
	if err != nil {
		return err
	}
	defer func() { _ = samples.Close() }()
	deletions, _, err := tombstones.ReadTombstones(b.dir)
	if err != nil {
		return err
	}
	name, value := index.AllPostingsKey()
	postings, err := names.Postings(ctx, name, value)
	if err != nil {
		return err
	}
	all, err := index.ExpandPostings(postings)
	if err != nil {
		return err
	}
	external := b.external()
	var builder labels.ScratchBuilder
	var places []chunks.Meta
	for i, ref := range all {
		done(float64(i) / float64(len(all)))
		deleted, err := deletions.Get(ref)
		if err := cmp.Or(err, ctx.Err(), names.Series(ref, &builder, &places)); err != nil {
			return err
		}
		series := builder.Labels()
		if selected, err := to.begin(series, external); err != nil {
			return err
		} else if !selected {
			continue
		}
		if err := addChunks(to, samples, places, deleted); err != nil {
			return fmt.Errorf("the series %s: %w", series, err)
		}
	}
	return nil
}

func addChunks(to *sender, from *chunks.Reader, places []chunks.Meta, deleted tombstones.Intervals) error {
	wanted := func(at int64) bool {
		return to.From <= at && at <= to.To && !slices.ContainsFunc(deleted, func(d tombstones.Interval) bool { return d.InBounds(at) })
	}
	for _, place := range places {
		if !place.OverlapsClosedInterval(to.From, to.To) {
			continue
		}
		chunk, _, err := from.ChunkOrIterable(place)
		if err == nil {
			err = to.addChunk(chunk, wanted)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
