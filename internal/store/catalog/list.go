package catalog

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"pail/internal/base/wire"
)

// PagesFolder holds the pages.
const PagesFolder = "catalog/pages/"

var pageFormat = wire.Format{Magic: "PailPage", Version: 1}

// PageName names a page. Only a candidate for that generation can introduce
// the page, so once a checkpoint of that generation or later does not name it,
// none ever will.
type PageName struct{ Generation, Random uint64 }

// Key returns the page's key.
func (n PageName) Key() string {
	return fmt.Sprintf("%s%016x-%016x", PagesFolder, n.Generation, n.Random)
}

// ParsePageKey undoes PageName.Key.
func ParsePageKey(key string) (PageName, bool) {
	a, b, _ := strings.Cut(strings.TrimPrefix(key, PagesFolder), "-")
	generation, errA := strconv.ParseUint(a, 16, 64)
	random, errB := strconv.ParseUint(b, 16, 64)
	name := PageName{generation, random}
	return name, errA == nil && errB == nil && name.Key() == key
}

type sortKey [2]uint64

func (k sortKey) compare(o sortKey) int {
	return cmp.Or(cmp.Compare(k[0], o[0]), cmp.Compare(k[1], o[1]))
}

// item is what a list holds.
type item interface {
	sortKey() sortKey
	encode(*wire.Writer)
}

// list is a set that may be too long to rewrite with every checkpoint. Its
// newest items are inline; the rest are in immutable, sorted pages, from which
// the checkpoint strikes items out by number. A copy of a list shares memory
// with the original, and changing one never changes the other.
type list[T item] struct {
	inline []T // sorted
	pages  []page[T]
}

type page[T item] struct {
	name   PageName
	items  []T   // sorted; nil until loaded
	struck []int // sorted
}

func search[T item](items []T, key sortKey) (int, bool) {
	return slices.BinarySearchFunc(items, key, func(v T, k sortKey) int { return v.sortKey().compare(k) })
}

// locate returns where the item is. Page -1 is the inline part.
func (l *list[T]) locate(key sortKey) (pageNumber, i int, ok bool) {
	if i, ok := search(l.inline, key); ok {
		return -1, i, true
	}
	for n, p := range l.pages {
		if i, ok := search(p.items, key); ok {
			if _, struck := slices.BinarySearch(p.struck, i); !struck {
				return n, i, true
			}
		}
	}
	return 0, 0, false
}

func (l *list[T]) find(key sortKey) *T {
	switch n, i, ok := l.locate(key); {
	case !ok:
		return nil
	case n < 0:
		return &l.inline[i]
	default:
		return &l.pages[n].items[i]
	}
}

// loaded reports whether the list has all its pages.
func (l *list[T]) loaded() bool {
	return !slices.ContainsFunc(l.pages, func(p page[T]) bool { return p.items == nil })
}

// add inserts an item whose key the list does not hold.
func (l *list[T]) add(v T) {
	i, _ := search(l.inline, v.sortKey())
	l.inline = slices.Insert(slices.Clip(l.inline), i, v)
}

func (l *list[T]) remove(key sortKey) {
	switch n, i, ok := l.locate(key); {
	case !ok:
	case n < 0:
		l.inline = slices.Delete(slices.Clone(l.inline), i, i+1)
	default:
		l.pages = slices.Clone(l.pages)
		at, _ := slices.BinarySearch(l.pages[n].struck, i)
		l.pages[n].struck = slices.Insert(slices.Clip(l.pages[n].struck), at, i)
	}
}

func (p page[T]) live() int { return len(p.items) - len(p.struck) }

func (p page[T]) each(yield func(*T) bool) bool {
	struck := p.struck
	for i := range p.items {
		if len(struck) > 0 && struck[0] == i {
			struck = struck[1:]
		} else if !yield(&p.items[i]) {
			return false
		}
	}
	return true
}

func (l *list[T]) all() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, p := range l.pages {
			if !p.each(yield) {
				return
			}
		}
		page[T]{items: l.inline}.each(yield)
	}
}

// goneSince yields the items of an earlier list that l no longer holds.
func (l *list[T]) goneSince(earlier *list[T]) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		ifGone := func(v *T) bool { return l.find((*v).sortKey()) != nil || yield(v) }
		for _, old := range earlier.pages {
			kept := l.page(old.name)
			if kept == nil {
				if !old.each(ifGone) {
					return
				}
				continue
			}
			for _, i := range kept.struck {
				if _, before := slices.BinarySearch(old.struck, i); !before && !yield(&old.items[i]) {
					return
				}
			}
		}
		inline := l.inline // which is in the same order, and mostly the same
		page[T]{items: earlier.inline}.each(func(v *T) bool {
			key := (*v).sortKey()
			for len(inline) > 0 && inline[0].sortKey().compare(key) < 0 {
				inline = inline[1:]
			}
			return len(inline) > 0 && inline[0].sortKey() == key || ifGone(v)
		})
	}
}

// page returns the page of this name, or nil.
func (l *list[T]) page(name PageName) *page[T] {
	if i := slices.IndexFunc(l.pages, func(p page[T]) bool { return p.name == name }); i >= 0 {
		return &l.pages[i]
	}
	return nil
}

// sound reports whether each page's struck items exist, and are struck once.
func (l *list[T]) sound() bool {
	for _, p := range l.pages {
		for n, i := range p.struck {
			if i >= len(p.items) || n > 0 && i <= p.struck[n-1] {
				return false
			}
		}
	}
	return true
}

// repage keeps the checkpoint small. Once the inline part is too long it becomes
// a page, taking along the pages that are much struck out or no larger than it.
func (l *list[T]) repage(maxInline, pageSize int, newName func() PageName) {
	var loose []T
	if len(l.inline) > maxInline {
		loose = slices.Clone(l.inline)
		l.inline = nil
	}
	var kept []page[T]
	for _, p := range slices.Backward(l.pages) {
		worn := p.live() == 0 || len(p.struck) > max(maxInline, len(p.items)/8)
		if !worn && (p.live() > len(loose) || p.live() >= pageSize/2) {
			kept = append(kept, p)
			continue
		}
		p.each(func(v *T) bool { loose = append(loose, *v); return true })
	}
	slices.Reverse(kept)
	slices.SortFunc(loose, func(a, b T) int { return a.sortKey().compare(b.sortKey()) })
	for items := range slices.Chunk(loose, pageSize) {
		kept = append(kept, page[T]{name: newName(), items: items})
	}
	l.pages = kept
}

func (l *list[T]) encode(w *wire.Writer) {
	wire.WriteList(w, l.inline, T.encode)
	wire.WriteList(w, l.pages, func(p page[T], w *wire.Writer) {
		w.Uint(p.name.Generation)
		w.Fixed(p.name.Random)
		last := 0
		wire.WriteList(w, p.struck, func(i int, w *wire.Writer) { w.Count(i - last); last = i })
	})
}

func decodeList[T item](r *wire.Reader, decode func(*wire.Reader) T) list[T] {
	return list[T]{wire.ReadList(r, decode), wire.ReadList(r, func(r *wire.Reader) page[T] {
		last := 0
		return page[T]{
			name:   PageName{r.Uint(), r.Fixed()},
			struck: wire.ReadList(r, func(r *wire.Reader) int { last += int(uint32(r.Uint())); return last }),
		}
	})}
}

// pageIO moves one page of any list to or from the bucket.
type pageIO struct {
	name   PageName
	loaded bool
	encode func() []byte
	decode func(object []byte) error
}

// pageIOs first takes what it can from the pages of an earlier list.
func (l *list[T]) pageIOs(earlier *list[T], decode func(*wire.Reader) T) (ios []pageIO) {
	for i := range l.pages {
		p := &l.pages[i]
		if known := earlier.page(p.name); known != nil && p.items == nil {
			p.items = known.items
		}
		ios = append(ios, pageIO{
			name:   p.name,
			loaded: p.items != nil,
			encode: func() []byte {
				return pageFormat.Seal(func(w *wire.Writer) {
					w.Fixed(p.name.Random)
					wire.WriteList(w, p.items, T.encode)
				})
			},
			decode: func(object []byte) error {
				return pageFormat.Open(object, func(r *wire.Reader) {
					if r.Fixed() != p.name.Random {
						r.Fail()
					}
					p.items = wire.ReadList(r, decode)
				})
			},
		})
	}
	return ios
}

// copies returns a list's items in order.
func copies[T interface{ sortKey() sortKey }](items iter.Seq[*T]) (all []T) {
	for item := range items {
		all = append(all, *item)
	}
	slices.SortFunc(all, func(a, b T) int { return a.sortKey().compare(b.sortKey()) })
	return all
}
