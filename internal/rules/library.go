package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"
	"unicode/utf8"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/rules/memory"
	"pail/internal/rules/rulefile"
	"pail/internal/sched"
	"pail/internal/store/bucket"
	"pail/internal/store/commit"
)

const (
	refreshGap     = 200 * time.Millisecond
	refreshTimeout = 15 * time.Second
	// A shelf is large if parsing it takes one part in so many of what the node allows.
	largePart     = 32
	trustEmptyFor = time.Hour
)

// Library is the store's rule files. Each tenant's are one object that never
// changes, and the index, which is replaced with If-Match, names those objects.
// So one conditional GET tells a node that no tenant's rules have changed.
type Library struct {
	// Behind, unless it is nil, tells how far this machine's clock is behind the query nodes', and whether any has answered.
	// It is set before the first change.
	Behind func(context.Context) (by time.Duration, answered bool)

	client     *bucket.Client
	random     func() uint64
	refresh    *round.Shared[index]
	emptyUntil atomic.Int64 // in Unix nanoseconds
	// A tenant's shelf is parsed once, and only one large shelf at a time.
	reading   round.Locks
	parsing   round.Lock
	memory    *memory.Budget // for the shelves
	parseRoom int64
	// admitGroups, unless it is nil, is asked before a change adds groups. It is set before the first change.
	admitGroups func(tenant string) error

	mu      sync.Mutex
	index   index
	shelves map[string]*Shelf // the last one read of each tenant
}

// Shelf is all of one tenant's rule files. It never changes.
type Shelf struct {
	Files     []File // by name
	key       string
	deleted   []*Group   // what is left of those that were deleted lately
	past      []pastText // in the order of the edits
	undated   bool       // it does not say when its groups were edited
	reduced   bool       // it is not stored yet, and only lacks some files of the one that is
	settled   bool       // it is not stored yet, and is dated by the query nodes' clocks
	linkBytes int64      // what the sources of its rules take once it is loaded
}

// File is a rule file, as it was loaded.
type File struct {
	Name   string
	Text   []byte
	Groups []*Group
	growth int64 // bytes that it stands for beyond its text
	kept   int64 // bytes of memory that it takes
	// unread, if it is not nil, has the ages of a file that could not be parsed. Groups then only says why.
	unread []storedAge
}

// File returns the file with a name.
func (s *Shelf) File(name string) (File, bool) {
	if i := slices.IndexFunc(s.Files, func(f File) bool { return f.Name == name }); i >= 0 {
		return s.Files[i], true
	}
	return File{}, false
}

// Groups returns the groups of all files.
func (s *Shelf) Groups() (groups []*Group) {
	for _, f := range s.Files {
		groups = append(groups, f.Groups...)
	}
	return groups
}

// Recorded returns the names of the metrics that its rules write, or have written lately.
func (s *Shelf) Recorded() map[string]bool {
	names := map[string]bool{alertsMetric: true, forStateMetric: true}
	groups := append(s.Groups(), s.deleted...)
	for _, t := range s.past {
		if t.group != nil {
			groups = append(groups, t.group)
		}
	}
	for _, g := range groups {
		for _, r := range g.Rules {
			if !r.Alerting {
				names[r.Name] = true
			}
		}
	}
	return names
}

// NewLibrary returns a Library that works until life ends.
func NewLibrary(life context.Context, client *bucket.Client, random func() uint64) *Library {
	l := &Library{client: client, random: random, shelves: map[string]*Shelf{}}
	l.parsing = round.NewLock(1)
	l.within(math.MaxInt64/8, nil)
	l.refresh = round.New(life, refreshGap, refreshTimeout, l.readIndex)
	return l
}

// within keeps the shelves within about one and a half times some memory. It must be called before any is read.
func (l *Library) within(bytes int64, node *sched.Account) {
	l.memory = memory.NewBudget("rule files", bytes+bytes/2, node).WithFloor()
	l.parseRoom = 2 * bytes
}

func (l *Library) readIndex(ctx context.Context) (index, error) {
	l.mu.Lock()
	known := l.index
	l.mu.Unlock()
	object, err := l.client.Get(ctx, IndexKey, bucket.GetOptions{IfNoneMatch: known.etag})
	if errors.Is(err, bucket.ErrNotFound) && known.etag == "" {
		if had, err := l.hadIndex(ctx); err != nil || !had {
			return known, err
		}
		object, err = l.client.Get(ctx, IndexKey, bucket.GetOptions{}) // it may be new
	}
	switch {
	case errors.Is(err, bucket.ErrNotModified):
		return known, nil
	case errors.Is(err, bucket.ErrNotFound) && known.etag != "":
		return known, commit.Damage(IndexKey, errVanished)
	case errors.Is(err, bucket.ErrNotFound):
		return known, commit.Damage(IndexKey, errMissing)
	case err != nil:
		return known, fmt.Errorf("read the rules: %w", err)
	}
	read, err := decodeIndex(object)
	if err != nil {
		return known, commit.Damage(IndexKey, err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if read.generation > l.index.generation {
		l.index = read
	}
	return read, nil
}

// hadIndex reports whether there are shelves, which are stored only after an index. It
// trusts that there are none for a while, since a store without rules asks every few seconds.
func (l *Library) hadIndex(ctx context.Context) (bool, error) {
	if time.Now().UnixNano() < l.emptyUntil.Load() {
		return false, nil
	}
	shelves, err := l.client.ListAll(ctx, shelvesFolder, "")
	if err != nil {
		return false, fmt.Errorf("list the rules: %w", err)
	}
	had, err := l.client.AnyStored(ctx, shelves)
	if err == nil && !had {
		l.emptyUntil.Store(time.Now().Add(trustEmptyFor).UnixNano())
	}
	return had, err
}

var (
	errMissing  = errors.New("it is missing")
	errVanished = errors.New("it is missing; if pail fsck finds no damage, all rule files are gone too, and pail rules load must store them again")
)

// Shelf returns a tenant's files, with every change made before the call.
func (l *Library) Shelf(ctx context.Context, tenant string) (*Shelf, error) {
	in, err := l.refresh.Join(ctx)
	if err != nil {
		return nil, err
	}
	_, shelf, err := l.shelfIn(ctx, in, tenant)
	return shelf, err
}

// shelfIn returns a tenant's shelf by an index or, if it is gone, by a later one.
func (l *Library) shelfIn(ctx context.Context, in index, tenant string) (index, *Shelf, error) {
	for {
		key := in.shelves[tenant]
		shelf, err := l.readShelf(ctx, tenant, key)
		if !errors.Is(err, bucket.ErrNotFound) {
			return in, shelf, err
		}
		if in, err = l.refresh.Join(ctx); err != nil {
			return in, nil, err
		} else if in.shelves[tenant] == key {
			return in, nil, commit.Damage(key, errMissing)
		}
	}
}

func (l *Library) readShelf(ctx context.Context, tenant, key string) (*Shelf, error) {
	if known := l.known(tenant); known.key == key {
		return known, nil
	}
	release, err := l.reading.Take(ctx, tenant, 1)
	if err != nil {
		return nil, err
	}
	defer release()
	known := l.known(tenant)
	if known.key == key {
		return known, nil
	}
	shelf, err := l.fetchShelf(ctx, tenant, key, known)
	if err != nil {
		return nil, err
	}
	l.memory.Force(tenant, shelf.kept()-known.kept())
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shelves[tenant] = shelf
	return shelf, nil
}

func (l *Library) fetchShelf(ctx context.Context, tenant, key string, earlier *Shelf) (*Shelf, error) {
	if key == "" {
		return &Shelf{}, nil
	}
	object, err := l.client.Get(ctx, key, bucket.GetOptions{})
	if err != nil {
		return nil, fmt.Errorf("read the rules of tenant %s: %w", tenant, err)
	}
	if rulefile.ParseBytes(object.Data) > l.parseRoom/largePart {
		release, err := l.parsing.Take(ctx)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	shelf, err := decodeWithin(tenant, key, object.Data, earlier, l.memory.Share(tenant), l.parseRoom)
	if err != nil {
		return nil, commit.Damage(key, err)
	}
	shelf.storedAt(object.Modified)
	return shelf, nil
}

// known returns the last shelf that was read of a tenant, or an empty one.
func (l *Library) known(tenant string) *Shelf {
	l.mu.Lock()
	defer l.mu.Unlock()
	return cmp.Or(l.shelves[tenant], &Shelf{})
}

func (s *Shelf) kept() (bytes int64) {
	for _, f := range s.Files {
		bytes += f.kept
	}
	for _, t := range s.past {
		bytes += t.bytes() + t.kept
	}
	return bytes + s.linkBytes + rulefile.GroupBytes*int64(len(s.deleted))
}

// validName leaves out the length, with which it would take 6 MB.
var validName = regexp.MustCompile(`^[\pL\pN_][\pL\pN_. -]*$`)

const maxNameLength = 200

// Reading says how to read files that are being loaded.
type Reading struct {
	// LogQL says that expressions which are valid in both languages are LogQL. They are otherwise refused, unless an API says which.
	LogQL bool
}

// Change is Load for files that leave no doubt of their language.
func (l *Library) Change(ctx context.Context, tenant string, texts map[string][]byte) error {
	_, err := l.Load(ctx, tenant, texts, Reading{})
	return err
}

// Load stores files, by name, in place of any that have those names, and
// deletes those whose text is nil. It does all of that or none.
func (l *Library) Load(ctx context.Context, tenant string, texts map[string][]byte, how Reading) (Loaded, error) {
	var files []File
	for name, text := range texts {
		f, err := newFile(ctx, tenant, name, text, how)
		if err != nil {
			return Loaded{}, err
		}
		files = append(files, f)
	}
	shelf, err := l.change(ctx, tenant, func(*Shelf) ([]File, error) { return files, nil })
	if err != nil {
		return Loaded{}, err
	}
	return shelf.loaded(ctx, func(g *Group) bool { return texts[g.File] != nil }), nil
}

func newFile(ctx context.Context, tenant, name string, text []byte, how Reading) (File, error) {
	namespace := Namespace(name)
	switch short := utf8.RuneCountInString(namespace) <= maxNameLength; {
	case namespace == name && (!short || !validName.MatchString(name)):
		return File{}, refusal.Invalid.Errorf("%q cannot name a rule file: use up to 200 letters, digits, spaces and any of _.-", name)
	case !short || namespace == "" || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return File{}, refusal.Invalid.Errorf("%q cannot name a namespace: use up to 200 printable characters", namespace)
	}
	grown := rulefile.Growth{Room: math.MaxInt64}
	grown.Pay = rulefile.PayerIn(ctx)
	f, err := parseNewFile(tenant, name, text, &grown, how)
	return f, cmp.Or(grown.Refused, err)
}

// change stores the files that a function makes of the tenant's latest shelf, and returns the new one. It may call that several times.
func (l *Library) change(ctx context.Context, tenant string, edit func(*Shelf) ([]File, error)) (*Shelf, error) {
	l.emptyUntil.Store(0)
	var behind time.Duration
	var settled bool
	// After an unclear reply the change is made again, and then changes nothing.
	for in, err := l.refresh.Join(ctx); ; {
		var old *Shelf
		if err == nil {
			in, old, err = l.shelfIn(ctx, in, tenant)
		}
		if err != nil {
			return nil, err
		}
		var files []File
		if files, err = edit(old); err != nil {
			return nil, err
		}
		old = l.withParsed(tenant, old, files)
		next, changed := old.with(files, time.Now().Add(behind))
		if !changed {
			return next, nil
		}
		if l.admitGroups != nil && old.addsGroups(files) {
			if err := l.admitGroups(tenant); err != nil {
				return nil, err
			}
		}
		next.deleted = append(next.deleted, l.unended(ctx, old, next)...)
		next.settled = settled
		var won bool
		if in, won, err = l.replace(ctx, in, tenant, next); won {
			return next, nil
		}
		if errors.Is(err, errSlowClock) && l.Behind != nil {
			if behind, settled = l.Behind(ctx); settled {
				err = nil
			}
		}
	}
}

// withParsed returns a shelf in which the files that others replace are parsed, even if the node has no room to keep them.
// Their groups would otherwise begin anew, or be gone without an end.
func (l *Library) withParsed(tenant string, s *Shelf, files []File) *Shelf {
	c := *s
	c.Files = slices.Clone(s.Files)
	for i, old := range c.Files {
		if old.unread == nil || !slices.ContainsFunc(files, func(f File) bool { return f.Name == old.Name }) || rulefile.ParseBytes(old.Text) > l.parseRoom {
			continue
		}
		if parsed, err := old.parse(tenant, l.parseRoom); err == nil {
			c.Files[i] = parsed
		}
	}
	return &c
}

// with returns s with some files stored or deleted. A group that was there before keeps its age.
func (s *Shelf) with(files []File, now time.Time) (next *Shelf, changed bool) {
	s.date(files, now.UnixMilli())
	byName := map[string]File{}
	for _, f := range s.Files {
		byName[f.Name] = f
	}
	for _, f := range files {
		old, there := byName[f.Name]
		changed = changed || there != (f.Text != nil) || !slices.Equal(old.Text, f.Text)
		byName[f.Name] = f
		if f.Text == nil {
			delete(byName, f.Name)
		}
	}
	next = &Shelf{reduced: !slices.ContainsFunc(files, func(f File) bool { return f.Text != nil })}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		next.Files = append(next.Files, byName[name])
	}
	next.deleted = next.deletedSince(s, now.UnixMilli())
	next.past = next.pastSince(s, now.UnixMilli())
	return next, changed
}

// replace tries to make shelf the tenant's. If base is no longer the index, it returns the one that is.
func (l *Library) replace(ctx context.Context, base index, tenant string, shelf *Shelf) (now index, won bool, err error) {
	if base.etag == "" {
		if base, err = l.firstIndex(ctx); err != nil || len(base.shelves) > 0 {
			return base, false, err
		}
	}
	next, key := index{generation: base.generation + 1, shelves: map[string]string{}}, ""
	maps.Copy(next.shelves, base.shelves)
	if delete(next.shelves, tenant); len(shelf.Files)+len(shelf.deleted) > 0 {
		if key, err = l.putShelf(ctx, tenant, shelf); err != nil {
			return base, false, err
		}
		next.shelves[tenant] = key
	}
	_, err = l.client.Put(ctx, IndexKey, next.encode(), bucket.Condition{IfMatch: base.etag})
	if now = next; errors.Is(err, bucket.ErrConflict) {
		now, err = l.refresh.Join(ctx)
	}
	if err != nil {
		return base, false, fmt.Errorf("the rules may not be stored, so send them again: %w", err)
	}
	// Once the index has moved on, no attempt of this put can win, and a shelf
	// that it does not name will never be named.
	unnamed := slices.DeleteFunc([]string{base.shelves[tenant], key}, func(k string) bool { return k == "" || k == now.shelves[tenant] })
	if now.generation > base.generation {
		_ = l.client.Delete(ctx, unnamed) // one that stays takes a little room, and does no harm
	}
	return now, now.generation > base.generation && now.shelves[tenant] == key, nil
}

// firstIndex stores an empty index unless there is one, so that a shelf without an index is always damage.
func (l *Library) firstIndex(ctx context.Context) (index, error) {
	_, err := l.client.Put(ctx, IndexKey, index{generation: 1}.encode(), bucket.Condition{IfAbsent: true})
	if err != nil && !errors.Is(err, bucket.ErrConflict) {
		return index{}, fmt.Errorf("store the rules: %w", err)
	}
	in, err := l.refresh.Join(ctx)
	if err == nil && in.etag == "" {
		err = commit.Damage(IndexKey, errMissing)
	}
	return in, err
}

func (l *Library) putShelf(ctx context.Context, tenant string, shelf *Shelf) (key string, err error) {
	var size int64
	rules := 0
	for _, g := range shelf.Groups() {
		rules += max(1, len(g.Rules))
	}
	for _, f := range shelf.Files {
		size += f.growth
	}
	size += int64(len((&Shelf{Files: shelf.Files, deleted: shelf.deleted}).encode(tenant)))
	if !shelf.reduced && (rules > maxTenantRules || size > maxTenantBytes) {
		return "", refusal.Invalid.Errorf("the tenant would pass the limit of %d rules or %d MiB of rule files, once expanded", maxTenantRules, maxTenantBytes>>20)
	}
	key = fmt.Sprintf("%s%016x%016x", shelvesFolder, l.random(), l.random())
	if _, err = l.client.Put(ctx, key, shelf.encode(tenant), bucket.Condition{}); err != nil || shelf.settled {
		return key, err
	}
	if err = l.checkClock(ctx, key); err != nil {
		_ = l.client.Delete(ctx, []string{key}) // no index will name it
	}
	return key, err
}

// Check reads every tenant's rules and every group's record, and returns an error that wraps a commit.Flaw for each damaged object.
func Check(ctx context.Context, client *bucket.Client) error {
	l := NewLibrary(ctx, client, nil)
	in, err := l.refresh.Join(ctx)
	errs := []error{err}
	for tenant := range in.shelves {
		_, _, err := l.shelfIn(ctx, in, tenant)
		errs = append(errs, err)
	}
	return errors.Join(append(errs, checkRecords(ctx, client))...)
}
