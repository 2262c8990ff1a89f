package rules

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/wire"
	"pail/internal/rules/rulefile"
	"pail/internal/store/bucket"
)

// IndexKey is the object that names each tenant's rules. A store that never had rules lacks it.
const IndexKey = "rules/index"

const shelvesFolder = "rules/shelves/"

var (
	indexFormat = wire.Format{Magic: "PAILRULX", Version: 1}
	shelfFormat = wire.Format{Magic: "PAILRULS", Version: 3}
	// A shelf of the second version has no earlier texts, and does not say when its groups were edited.
	secondShelfFormat = wire.Format{Magic: shelfFormat.Magic, Version: 2}
	// A shelf of the first version has no deleted groups, and of a group's age only when it was created.
	firstShelfFormat = wire.Format{Magic: shelfFormat.Magic, Version: 1}
)

type index struct {
	// generation keeps any two indexes that follow each other from having the same bytes.
	generation uint64
	shelves    map[string]string // keys, by tenant
	etag       string
}

func (in index) encode() []byte {
	return indexFormat.Seal(func(w *wire.Writer) {
		w.Uint(in.generation)
		wire.WriteList(w, slices.Sorted(maps.Keys(in.shelves)), func(tenant string, w *wire.Writer) {
			w.Text(tenant)
			w.Text(strings.TrimPrefix(in.shelves[tenant], shelvesFolder))
		})
	})
}

func decodeIndex(object bucket.Object) (index, error) {
	in := index{shelves: map[string]string{}, etag: object.ETag}
	err := indexFormat.Open(object.Data, func(r *wire.Reader) {
		in.generation = r.Uint()
		for range r.Count() {
			tenant := r.Text()
			in.shelves[tenant] = shelvesFolder + r.Text()
		}
	})
	return in, err
}

func formatOfShelf(data []byte) wire.Format {
	for _, format := range []wire.Format{firstShelfFormat, secondShelfFormat} {
		if at := len(format.Magic); len(data) > at && data[at] == format.Version {
			return format
		}
	}
	return shelfFormat
}

// shelfTenant returns whose shelf an object is. Only a repair of the index asks.
func shelfTenant(data []byte) (tenant string, ok bool) {
	err := formatOfShelf(data).Open(data, func(r *wire.Reader) {
		tenant = r.Text()
		r.Take(len(r.B))
	})
	return tenant, err == nil
}

// storedAge is what a shelf has of a group besides its text.
type storedAge struct {
	age
	// since has a time for each rule, or for none. The rules' numbers follow unless they are in order, and older builds pass over those.
	since []int64
}

func (f File) ages() []storedAge {
	if f.unread != nil {
		return f.unread
	}
	ages := make([]storedAge, len(f.Groups))
	for i, g := range f.Groups {
		ages[i] = g.storedAge()
	}
	return ages
}

func (g *Group) storedAge() storedAge {
	a := storedAge{age: g.age}
	for _, r := range g.Rules {
		a.since = append(a.since, r.since)
	}
	a.since = append(a.since, g.storedNumbers()...)
	return a
}

func (g *Group) setAge(a storedAge) {
	g.age = a.age
	for i, since := range a.since[:min(len(g.Rules), len(a.since))] {
		g.Rules[i].since = since
	}
	if len(a.since) == 2*len(g.Rules) {
		g.setNumbers(a.since[len(g.Rules):])
	}
}

func (a storedAge) equal(b storedAge) bool { return a.age == b.age && slices.Equal(a.since, b.since) }

func (a storedAge) write(w *wire.Writer) {
	w.Int(a.created)
	w.Int(a.changed)
	w.Uint(uint64(a.before))
	wire.WriteList(w, a.since, func(t int64, w *wire.Writer) { w.Int(t) })
	w.Int(a.edited)
}

func readAge(r *wire.Reader) storedAge {
	a := readSecondAge(r)
	a.edited = r.Int()
	return a
}

func readInterval(r *wire.Reader) time.Duration {
	interval := time.Duration(r.Uint())
	if interval != 0 && interval < time.Second {
		r.Fail()
	}
	return interval
}

func readSecondAge(r *wire.Reader) storedAge {
	a := storedAge{age: age{created: r.Int(), changed: r.Int(), before: readInterval(r)}}
	a.since = wire.ReadList(r, (*wire.Reader).Int)
	return a
}

func readFirstAge(r *wire.Reader) storedAge { return storedAge{age: age{created: r.Int()}} }

func (s *Shelf) encode(tenant string) []byte {
	return shelfFormat.Seal(func(w *wire.Writer) {
		w.Grow(len(tenant) + s.encodedBytes())
		w.Text(tenant)
		wire.WriteList(w, s.Files, func(f File, w *wire.Writer) {
			w.Text(f.Name)
			w.Bytes(f.Text)
			wire.WriteList(w, f.ages(), storedAge.write)
		})
		wire.WriteList(w, s.deleted, func(g *Group, w *wire.Writer) {
			w.Text(g.File)
			w.Text(g.Name)
			w.Int(int64(g.QueryOffset))
			w.Int(g.created)
			w.Int(g.changed)
			w.Uint(uint64(g.before))
		})
		wire.WriteList(w, s.past, pastText.write)
	})
}

// encodedBytes is about what encode writes, and seldom less.
func (s *Shelf) encodedBytes() int {
	const numbersBytes = 6 * binary.MaxVarintLen64
	size := numbersBytes
	for _, f := range s.Files {
		size += numbersBytes + len(f.Name) + len(f.Text)
		for _, g := range f.Groups {
			size += numbersBytes + 2*binary.MaxVarintLen64*len(g.Rules)
		}
	}
	for _, g := range s.deleted {
		size += numbersBytes + len(g.File) + len(g.Name)
	}
	for _, t := range s.past {
		size += int(t.bytes())
	}
	return size
}

// openShelf returns a shelf whose files are all unread. Its texts are parts of data.
func openShelf(tenant, key string, data []byte) (*Shelf, error) {
	shelf := &Shelf{key: key}
	format, ageReader := formatOfShelf(data), readAge
	shelf.undated = format != shelfFormat
	switch format {
	case firstShelfFormat:
		ageReader = readFirstAge
	case secondShelfFormat:
		ageReader = readSecondAge
	}
	err := format.Open(data, func(r *wire.Reader) {
		if r.Text() != tenant {
			r.Fail()
		}
		shelf.Files = wire.ReadList(r, func(r *wire.Reader) File {
			return File{Name: r.Text(), Text: r.Bytes(), unread: append([]storedAge{}, wire.ReadList(r, ageReader)...)}
		})
		if format != firstShelfFormat {
			shelf.deleted = wire.ReadList(r, func(r *wire.Reader) *Group {
				g := &Group{Tenant: tenant, File: r.Text(), Name: r.Text(), QueryOffset: time.Duration(r.Int())}
				g.created = r.Int()
				deletedAt := r.Int()
				if format == shelfFormat {
					g.Interval = readInterval(r)
				}
				return g.remains(deletedAt)
			})
		}
		if format == shelfFormat {
			shelf.past = wire.ReadList(r, readPastText)
		}
	})
	return shelf, err
}

// decodeShelf is decodeWithin for any amount of memory.
func decodeShelf(tenant, key string, data []byte, earlier *Shelf) (*Shelf, error) {
	return decodeWithin(tenant, key, data, earlier, math.MaxInt64, math.MaxInt64)
}

// decodeWithin parses only the files that differ from those of an earlier shelf. A file fails if the shelf would
// take more than room with it, or if more than parseRoom is needed to parse it. Those that were there before come first.
func decodeWithin(tenant, key string, data []byte, earlier *Shelf, room, parseRoom int64) (*Shelf, error) {
	shelf, err := openShelf(tenant, key, data)
	if err != nil {
		return nil, err
	}
	for i, f := range shelf.Files {
		old, there := earlier.File(f.Name)
		if there && old.unread == nil && bytes.Equal(old.Text, f.Text) && slices.EqualFunc(old.ages(), f.unread, storedAge.equal) {
			shelf.Files[i] = old
			room -= old.kept
		}
	}
	for i, f := range shelf.Files {
		if f.unread == nil {
			continue
		}
		f.Text = bytes.Clone(f.Text) // later shelves take the file over, and must not keep all of data with it
		if rulefile.ParseBytes(f.Text) > parseRoom {
			shelf.Files[i] = f.failing(tenant, errors.New("it has too many entries for this node's memory: divide it, or raise --memory"))
		} else if shelf.Files[i], err = f.parse(tenant, room); err != nil {
			shelf.Files[i] = f.failing(tenant, err)
		}
		room -= shelf.Files[i].kept
	}
	room = shelf.parsePast(tenant, earlier, room)
	shelf.payForLinks(tenant, room)
	return shelf, nil
}

// parse reads a stored file. A limit may be newer than the file, so a rule that is refused fails alone.
func (f File) parse(tenant string, room int64) (File, error) {
	parsed, err := parseRules(tenant, f.Name, f.Text, room)
	if err != nil {
		return File{}, err
	}
	if len(parsed.Groups) != len(f.unread) {
		return File{}, errors.New("it does not have the groups that it had when it was loaded")
	}
	for i, g := range parsed.Groups {
		g.setAge(f.unread[i])
	}
	return parsed, nil
}

// failing returns a file that cannot be read, with one rule that always fails and says why. No group of a file has an empty name.
func (f File) failing(tenant string, why error) File {
	g := namedGroup(tenant, f.Name, "")
	g.Interval = defaultInterval
	g.created = time.Now().Add(-defaultInterval).UnixMilli()
	g.Rules = []*Rule{{Name: f.Name, key: "file", broken: refusal.Invalid.Errorf("this node can neither evaluate nor show the file's rules: %.*s", maxErrorBytes/2, why)}}
	g.byKey = map[string]*Rule{"file": g.Rules[0]}
	f.Groups = []*Group{g}
	f.kept = int64(len(f.Text)) + rulefile.GroupBytes
	return f
}

// Unread reports whether the group only stands for a file that the node cannot read. Its one rule says why.
func (g *Group) Unread() bool { return g.Name == "" }
