package backup

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"pail/internal/base/wire"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

const (
	manifestsFolder = "manifests/"
	objectsFolder   = "objects/"
)

var manifestFormat = wire.Format{Magic: "PailBackup", Version: 1}

// Point is one backup.
type Point struct {
	Number uint64 `json:"number"`
	// Time is by the clock of the machine that made the backup, or by the bucket's if that is later. It has nothing that was written or deleted later.
	Time time.Time `json:"time"`
}

func (p Point) String() string {
	return fmt.Sprintf("backup %d of %s", p.Number, p.Time.Format(time.RFC3339Nano))
}

// manifest describes one backup.
type manifest struct {
	// kept has the backups that the destination had once this one was made, oldest first. The last is this one.
	kept    []Point
	image   *catalog.Image
	policy  []byte
	objects []bucket.Entry // their keys in the destination, and their sizes
	// homes includes those of all earlier backups.
	homes homes
}

func manifestKey(number uint64) string { return fmt.Sprintf("%s%016x", manifestsFolder, number) }

func parseManifestKey(key string) (number uint64, ok bool) {
	number, _ = strconv.ParseUint(strings.TrimPrefix(key, manifestsFolder), 16, 64)
	return number, key == manifestKey(number)
}

func (m *manifest) own() Point { return m.kept[len(m.kept)-1] }

func (m *manifest) bytes() (sum int64) {
	for _, e := range m.objects {
		sum += e.Size
	}
	return sum
}

// among returns those of the manifest's objects that a listing has in the right size, and how many it lacks.
func (m *manifest) among(listing []bucket.Entry) (found []bucket.Entry, lacking int) {
	for _, e := range m.objects {
		if i, ok := findEntry(listing, e.Key); ok && listing[i].Size == e.Size {
			found = append(found, listing[i])
		}
	}
	return found, len(m.objects) - len(found)
}

func (m *manifest) names(key string) bool {
	_, ok := findEntry(m.objects, key)
	return ok
}

func findEntry(sorted []bucket.Entry, key string) (int, bool) {
	return slices.BinarySearchFunc(sorted, key, func(e bucket.Entry, key string) int { return cmp.Compare(e.Key, key) })
}

func sortedEntries(entries map[string]bucket.Entry) []bucket.Entry {
	return slices.SortedFunc(maps.Values(entries), func(a, b bucket.Entry) int { return cmp.Compare(a.Key, b.Key) })
}

func (m *manifest) encode() []byte {
	return manifestFormat.Seal(func(w *wire.Writer) {
		wire.WriteList(w, m.kept, func(p Point, w *wire.Writer) {
			w.Uint(p.Number)
			w.Int(p.Time.UnixMilli())
		})
		w.Bytes(m.policy)
		wire.WriteList(w, m.objects, func(e bucket.Entry, w *wire.Writer) {
			w.Text(e.Key)
			w.Int(e.Size)
		})
		m.image.Encode(w)
		m.homes.encode(w)
	})
}

func decodeManifest(object []byte) (*manifest, error) {
	m := new(manifest)
	var imageErr error
	err := manifestFormat.Open(object, func(r *wire.Reader) {
		m.kept = wire.ReadList(r, func(r *wire.Reader) Point { return Point{r.Uint(), time.UnixMilli(r.Int()).UTC()} })
		m.policy = r.Bytes()
		m.objects = wire.ReadList(r, func(r *wire.Reader) bucket.Entry { return bucket.Entry{Key: r.Text(), Size: r.Int()} })
		m.image, imageErr = catalog.DecodeImage(r)
		if len(r.B) > 0 { // a manifest may end without them
			m.homes = r.Texts()
		}
	})
	if err = cmp.Or(imageErr, err); err == nil && len(m.kept) == 0 {
		err = errors.New("it does not say which backup it is")
	}
	return m, err
}

// objectName says what an object of the destination is a copy of.
type objectName struct {
	number uint64 // of the backup that copied it
	key    string // in the store
	// version tells apart the contents that one key may have had.
	version uint64
}

func (n objectName) String() string {
	return fmt.Sprintf("%s%016x/%s.%016x", objectsFolder, n.number, n.key, n.version)
}

func parseObjectKey(stored string) (n objectName, ok bool) {
	number, rest, _ := strings.Cut(strings.TrimPrefix(stored, objectsFolder), "/")
	dot := strings.LastIndexByte(rest, '.')
	if dot < 0 {
		return n, false
	}
	n.key = rest[:dot]
	n.number, _ = strconv.ParseUint(number, 16, 64)
	n.version, _ = strconv.ParseUint(rest[dot+1:], 16, 64)
	return n, n.String() == stored
}
