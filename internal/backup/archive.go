package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"pail/internal/base/wire"
	"pail/internal/compact"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
)

var (
	errOvertaken  = errors.New("another backup has taken the number")
	errUnreadable = errors.New("its manifest is missing or damaged")
)

// archive is the prefix that holds one store's backups.
type archive struct{ client *bucket.Client }

func errOtherStore(theirs, ours uint64) error {
	return fmt.Errorf("the destination has the backups of store %016x, and this is store %016x: give each store a prefix of its own, also one that was restored", theirs, ours)
}

// claim reserves the prefix for a store's backups, unless it holds anything else.
func (a archive) claim(ctx context.Context, store uint64) error {
	own := terms{Purpose: forBackups, Source: store}
	held, err := catalog.ReadClaim(ctx, a.client)
	if err == nil && held == nil {
		if err = requireEmpty(ctx, a.client, manifestsFolder, objectsFolder); err == nil {
			held, err = own.claim().Stake(ctx, a.client, nil)
		}
	}
	if err != nil {
		return fmt.Errorf("the destination cannot take backups: %w", err)
	}
	switch theirs := termsOf(held); {
	case theirs.Purpose != forBackups:
		return fmt.Errorf("the destination cannot take backups: %s", held.Says)
	case theirs.Source != store:
		return errOtherStore(theirs.Source, store)
	}
	return nil
}

// requireEmpty fails if a prefix holds anything but a claim, the leftovers of probes, and some folders.
func requireEmpty(ctx context.Context, client *bucket.Client, folders ...string) error {
	folders = append(folders, compact.ProbesFolder)
	for after := ""; ; {
		page, err := client.ListPageTwice(ctx, "", after)
		if err != nil {
			return fmt.Errorf("list the prefix: %w", err)
		}
		for _, e := range page.Entries {
			isMarker := e.Key == "" || e.Size == 0 && strings.HasSuffix(e.Key, "/") // of a folder that was made in a console
			if !isMarker && e.Key != catalog.WitnessKey && !hasAnyPrefix(e.Key, folders) {
				return fmt.Errorf("it is not empty: it holds %s", e.Key)
			}
			after = e.Key
		}
		if !page.More {
			return nil
		}
	}
}

func hasAnyPrefix(key string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// numbers returns those of the stored manifests, in order.
func (a archive) numbers(ctx context.Context) (numbers []uint64, err error) {
	entries, err := list(ctx, a.client, manifestsFolder)
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		if number, ok := parseManifestKey(e.Key); ok {
			numbers = append(numbers, number)
		}
	}
	return numbers, nil
}

// newest returns the last manifest that can be read, or nil, and the highest number that any has.
func (a archive) newest(ctx context.Context) (m *manifest, highest uint64, err error) {
	numbers, err := a.numbers(ctx)
	if err != nil || len(numbers) == 0 {
		return nil, 0, err
	}
	highest = slices.Max(numbers)
	for _, number := range slices.Backward(numbers) {
		if m, err = a.read(ctx, number); !errors.Is(err, errUnreadable) {
			return m, highest, err
		}
	}
	if later, err := a.numbers(ctx); err != nil {
		return nil, 0, err
	} else if len(later) > 0 && slices.Max(later) > highest { // a new backup has dropped them all
		return a.newest(ctx)
	}
	return nil, highest, nil
}

// checkKept fails if a later backup has dropped one that is being restored, whose objects would then look lost.
func (a archive) checkKept(ctx context.Context, p Point) error {
	newest, _, err := a.newest(ctx)
	if err == nil && newest != nil && newest.kept[0].Number > p.Number {
		return fmt.Errorf("%s has been dropped meanwhile: stop pail backup or have it keep more, empty the prefix, and restore again", p)
	}
	return err
}

func (a archive) read(ctx context.Context, number uint64) (*manifest, error) {
	object, err := a.client.GetSound(ctx, manifestKey(number), bucket.GetOptions{}, wire.Sealed)
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return nil, fmt.Errorf("read the manifest of backup %d: %w", number, err)
	}
	if !wire.Sealed(object.Data) {
		return nil, errUnreadable
	}
	m, err := decodeManifest(object.Data)
	if err != nil { // it is as it was written, so another release may be able to read it
		return nil, fmt.Errorf("this build cannot read the manifest of backup %d: %w", number, err)
	}
	return m, nil
}

// add stores a manifest, or returns errOvertaken.
func (a archive) add(ctx context.Context, m *manifest) error {
	encoded := m.encode()
	held, err := a.client.Create(ctx, 1, manifestKey(m.own().Number), encoded)
	if err != nil {
		return fmt.Errorf("store the manifest: %w", err)
	}
	// The number may have been free only because a rival's backup has been dropped already. Then there is a later one.
	numbers, err := a.numbers(ctx)
	if err == nil && (!bytes.Equal(held, encoded) || slices.ContainsFunc(numbers, func(n uint64) bool { return n > m.own().Number })) {
		return errOvertaken
	}
	return err
}

// prune deletes the manifests before the oldest that is kept, and the objects that no kept or future manifest can name.
func (a archive) prune(ctx context.Context, oldest, newest *manifest) error {
	numbers, err := a.numbers(ctx)
	if err != nil {
		return err
	}
	var garbage []string
	for _, number := range numbers {
		if number < oldest.own().Number {
			garbage = append(garbage, manifestKey(number))
		}
	}
	stored, err := list(ctx, a.client, objectsFolder)
	if err != nil {
		return err
	}
	for _, e := range stored {
		name, ok := parseObjectKey(e.Key)
		dropped := name.number <= oldest.own().Number && !oldest.names(e.Key)
		unused := name.number == newest.own().Number && !newest.names(e.Key)
		if ok && (dropped || unused) {
			garbage = append(garbage, e.Key)
		}
	}
	return a.client.Delete(ctx, garbage)
}

// open returns a backup as the store that it was made from, with only some of its objects.
func (a archive) open(m *manifest, objects []bucket.Entry) *view {
	v := newView()
	for _, e := range objects {
		name, _ := parseObjectKey(e.Key)
		v.show(name.key, a.client, e)
	}
	for key, data := range m.image.Objects() {
		v.keep(key, data)
	}
	return v
}

// verify reads some objects of a backup, and returns those that are sound.
func (a archive) verify(ctx context.Context, m *manifest, objects []bucket.Entry) ([]bucket.Entry, error) {
	from := a.open(m, objects).client()
	defer from.Close()
	read := &readKeys{keys: map[string]bool{}}
	nowhere := bucket.NewClient(discard{}, bucket.ClientOptions{NoHedging: true})
	defer nowhere.Close()
	if err := newCopier(from, nowhere, read, new(meter)).copyAll(ctx, m.image); err != nil {
		return nil, fmt.Errorf("verify backup %d: %w", m.own().Number, err)
	}
	return slices.DeleteFunc(slices.Clone(objects), func(e bucket.Entry) bool {
		name, _ := parseObjectKey(e.Key)
		return !read.keys[name.key]
	}), nil
}

// readKeys is a layout that lacks everything, and notes what it is given.
type readKeys struct {
	mu   sync.Mutex
	keys map[string]bool
}

func (r *readKeys) place(key string, _ uint64) (string, bool) { return key, false }

func (r *readKeys) placed(e bucket.Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.keys[e.Key] = true
}

// discard is a bucket that takes every write, and keeps none.
type discard struct{ bucket.Bucket }

func (discard) Put(context.Context, string, []byte, bucket.Condition) (string, error) { return "", nil }
func (discard) StartUpload(context.Context, string) (bucket.Upload, error)            { return discard{}, nil }
func (discard) PutPart(context.Context, int, []byte) error                            { return nil }
func (discard) Complete(context.Context) error                                        { return nil }
func (discard) Abort(context.Context) error                                           { return nil }

// pool is the layout of an archive, for the backup with some number.
type pool struct {
	number uint64
	mu     sync.Mutex
	// stored has the objects that the backup may name, and needed those that this round has asked for. Both are by the key that this backup would give them.
	stored, needed map[string]bucket.Entry
}

func (p *pool) add(entries ...bucket.Entry) {
	for _, e := range entries {
		name, _ := parseObjectKey(e.Key)
		name.number = p.number
		p.stored[name.String()] = e
	}
}

func (p *pool) place(key string, version uint64) (at string, there bool) {
	at = objectName{p.number, key, version}.String()
	p.mu.Lock()
	defer p.mu.Unlock()
	e, there := p.stored[at]
	if there {
		p.needed[at] = e
	}
	return at, there
}

func (p *pool) placed(e bucket.Entry) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stored[e.Key] = e
	p.needed[e.Key] = e
}
