// Package repair checks a store, and mends the damage that it finds. It needs
// only the bucket, and works beside running nodes. Fsck writes nothing, and
// Run gives up no row without naming it first.
package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"

	"pail/internal/access"
	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/base/report"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/compact"
	"pail/internal/rules"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/stamp"
)

const (
	smallAtOnce  = 64 // records, segments and registrations
	blocksAtOnce = 8
	// maxRounds bounds how often the check follows rows that compaction has moved.
	maxRounds = 4
)

// Report is what Fsck found.
type Report struct {
	Generation uint64 `json:"generation"` // of the last checkpoint read
	Pages      int    `json:"pages"`
	Records    int64  `json:"records"`
	Fences     int64  `json:"fences"`
	Segments   int64  `json:"segments"`
	Blocks     int64  `json:"blocks"`
	BlockBytes int64  `json:"block_bytes"`
	// The rows are those that were decoded. On a live store some are met in both places.
	SegmentRows int64 `json:"segment_rows"`
	BlockRows   int64 `json:"block_rows"`
	// Unpurged counts the live blocks that may still hold deleted rows. Those are checked and counted like any others.
	Unpurged int `json:"unpurged,omitempty"`
	// Moved counts the objects that were compacted and swept before their turn came.
	Moved   int           `json:"moved"`
	Damaged []commit.Flaw `json:"damaged"` // by key
}

// WriteText writes the report for a person.
func (r *Report) WriteText(out io.Writer) error {
	p := report.NewPrinter(out)
	for _, flaw := range r.Damaged {
		p.Line("DAMAGED %s: %s", flaw.Key, flaw.Why)
	}
	if r.Generation == 0 {
		p.Line("Only checksums can be checked until pail repair has mended the catalog. Run it without --apply to see what is missing.")
		return p.Flush()
	}
	p.Line("Checked checkpoint %d, %d pages, %d records, %d fences, %d segments (%s rows) and %d blocks (%s rows, %s).",
		r.Generation, r.Pages, r.Records, r.Fences, r.Segments, humanize.Comma(r.SegmentRows),
		r.Blocks, humanize.Comma(r.BlockRows), humanize.IBytes(uint64(r.BlockBytes)))
	if r.Moved > 0 {
		p.Line("%d objects were compacted away during the check.", r.Moved)
	}
	if r.Unpurged > 0 {
		p.Line("%d blocks may still hold rows that are deleted.", r.Unpurged)
	}
	if len(r.Damaged) == 0 {
		p.Line("No damage found.")
	}
	return p.Flush()
}

// Fsck checks every reference, checksum and row count of a store, and names each
// damaged object. An error means that the check could not be made.
//
// On a live store an object may vanish before it is read. It is damaged only if
// a checkpoint that is read afterwards does not show it to be garbage; otherwise
// the check goes on with the blocks that its rows have moved to.
func Fsck(ctx context.Context, client *bucket.Client, signals func(*keys.Hasher) signal.Set) (*Report, error) {
	store, err := readIdentity(ctx, client)
	c := newChecker(client, signals(keys.NewHasher(store.Secret)))
	var cat *catalog.Catalog
	if err == nil {
		cat, err = catalog.OpenAs(ctx, client, store)
	}
	if err == nil {
		err = c.checkStore(ctx, cat)
	}
	if flaws := flawsIn(err); len(flaws) > 0 {
		c.report.Damaged, c.report.Generation = append(c.report.Damaged, flaws...), 0
		err = c.checkUnlisted(ctx)
	}
	slices.SortStableFunc(c.report.Damaged, func(a, b commit.Flaw) int { return cmp.Compare(a.Key, b.Key) })
	c.report.Damaged = slices.CompactFunc(c.report.Damaged, func(a, b commit.Flaw) bool { return a.Key == b.Key })
	if err == nil && len(c.report.Damaged) > 0 {
		_, err = catalog.StoredFormat(ctx, client) // a newer build may have moved the store on meanwhile
	}
	for _, flaw := range c.report.Damaged {
		err = cmp.Or(err, IfNewer(flaw.Key, flaw.Why))
	}
	return &c.report, err
}

// IfNewer returns an error if the reason why an object cannot be read is that a later build has written it.
func IfNewer(key, why string) error {
	if before, _, newer := strings.Cut(why, catalog.ErrNewer.Error()); newer {
		return fmt.Errorf("object %s: %s%w", key, before, catalog.ErrNewer)
	}
	return nil
}

// flawsIn returns every Flaw that err wraps.
func flawsIn(err error) (flaws []commit.Flaw) {
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		for _, err := range joined.Unwrap() {
			flaws = append(flaws, flawsIn(err)...)
		}
	} else if flaw, ok := errors.AsType[commit.Flaw](err); ok {
		flaws = append(flaws, flaw)
	}
	return flaws
}

type checker struct {
	client  *bucket.Client
	signals signal.Set

	mu       sync.Mutex
	report   Report
	seen     map[string]bool
	suspects map[string]string             // why, by key
	proposed []block.Meta                  // by records that no checkpoint has judged
	enrolled map[commit.LaneID]commit.Kind // the roll, which has lanes of either kind once it has been made anew

	// The rest is for a repair.
	sound      map[string]bool            // blocks and stamps
	namedBy    map[string]commit.ID       // segments and proposed blocks
	miscounted map[string]signal.Contents // blocks that hold something else than the catalog says
	tenants    map[string]bool
}

func newChecker(client *bucket.Client, signals signal.Set) *checker {
	return &checker{
		client: client, signals: signals, report: Report{Damaged: []commit.Flaw{}},
		seen: map[string]bool{}, suspects: map[string]string{}, sound: map[string]bool{},
		namedBy: map[string]commit.ID{}, miscounted: map[string]signal.Contents{}, tenants: map[string]bool{},
	}
}

// checkStore returns an error that wraps a Flaw if the catalog cannot be used.
func (c *checker) checkStore(ctx context.Context, cat *catalog.Catalog) error {
	witnessDamage, err := cat.Audit(ctx)
	if err != nil {
		return err
	}
	roll, rollDamage := cat.AuditRoll(ctx)
	if err := ignoreFlaws(rollDamage); err != nil {
		return err
	}
	c.enrolled = map[commit.LaneID]commit.Kind{}
	for _, reg := range roll {
		c.enrolled[reg.Lane] = reg.Kind
	}
	c.report.Damaged = append(c.report.Damaged, flawsIn(errors.Join(witnessDamage, rollDamage))...)
	return c.checkContents(ctx, cat.Current(), cat.Refresh)
}

func (c *checker) checkContents(ctx context.Context, cp *catalog.Checkpoint, refresh func(context.Context) (*catalog.Checkpoint, error)) error {
	err := c.checkSettings(ctx)
	if err != nil {
		return err
	}
	if err := c.checkLanes(ctx, cp); err != nil {
		return err
	}
	for round := 1; ; round++ {
		if err := c.checkBlocks(ctx, cp); err != nil {
			return err
		}
		if cp, err = refresh(ctx); err != nil {
			return err
		}
		if moved := c.judge(cp); moved == 0 || round == maxRounds {
			return nil
		}
	}
}

// checkSettings checks the objects that the catalog does not name.
func (c *checker) checkSettings(ctx context.Context) error {
	_, err := access.Load(ctx, c.client)
	if err := c.blame(ctx, access.Key, err); err != nil {
		return err
	}
	if err = rules.Check(ctx, c.client); err != nil && len(flawsIn(err)) == 0 {
		return err
	}
	c.report.Damaged = append(c.report.Damaged, flawsIn(err)...)
	return c.checkSeals(ctx)
}

// checkSeals checks the small objects that nothing names, and that may be absent.
func (c *checker) checkSeals(ctx context.Context) error {
	unchecked := append(slices.Clone(catalog.MarkKeys), catalog.SpareStoreKey)
	for _, folder := range []string{stamp.Folder, catalog.LiftsFolder} {
		entries, err := c.client.ListAll(ctx, folder, "")
		if err != nil {
			return fmt.Errorf("list %s: %w", folder, err)
		}
		for _, e := range entries {
			if _, isNote := catalog.ParseLiftKey(e.Key); (isNote || stamp.IsKey(e.Key)) && !c.sound[e.Key] {
				unchecked = append(unchecked, e.Key)
			}
		}
	}
	return round.Each(ctx, unchecked, smallAtOnce, func(ctx context.Context, key string) error {
		object, err := c.client.GetSound(ctx, key, bucket.GetOptions{}, wire.Sealed)
		switch {
		case errors.Is(err, bucket.ErrNotFound):
		case err != nil:
			return fmt.Errorf("check %s: %w", key, err)
		case wire.Sealed(object.Data):
			c.locked(func() { c.sound[key] = true })
		default:
			c.locked(func() { c.suspects[key] = "wrong checksum" })
		}
		return nil
	})
}

func readIdentity(ctx context.Context, client *bucket.Client) (catalog.Store, error) {
	used, err := catalog.InUse(ctx, client)
	if err != nil {
		return catalog.Store{}, err
	}
	store, err := catalog.ReadStore(ctx, client)
	if errors.Is(err, catalog.ErrNoStore) && used {
		err = commit.Damage(catalog.StoreKey, errMissing)
	}
	return store, err
}

var (
	errMissing  = errors.New("it is missing")
	errUnfenced = refusal.Damaged.Errorf("it holds a record, though a fence won it")
)

// judge sorts the suspects into damaged and moved, by a checkpoint read after they were.
func (c *checker) judge(cp *catalog.Checkpoint) (moved int) {
	for _, key := range slices.Sorted(maps.Keys(c.suspects)) {
		if compact.Garbage(cp, key) {
			moved++
		} else {
			c.report.Damaged = append(c.report.Damaged, commit.Flaw{Key: key, Why: c.suspects[key]})
		}
	}
	clear(c.suspects)
	c.report.Unpurged = 0
	for b := range cp.Blocks() {
		if len(cp.Deletions.Unpurged(b)) > 0 {
			c.report.Unpurged++
		}
	}
	c.report.Generation, c.report.Pages, c.report.Moved = cp.Generation, len(cp.Pages()), c.report.Moved+moved
	return moved
}

// blame makes the object at key a suspect if err is its fault, and else returns err.
func (c *checker) blame(ctx context.Context, key string, err error) error {
	if err == nil || ctx.Err() != nil {
		return cmp.Or(err, ctx.Err())
	}
	why := err.Error()
	if !isVerdict(err) && !wire.SaysOtherVersion(why) {
		return fmt.Errorf("check %s: %w", key, err)
	}
	if flaw, ok := errors.AsType[commit.Flaw](err); ok {
		why = flaw.Why
	} else if errors.Is(err, bucket.ErrNotFound) && refusal.Of(err) != refusal.Damaged {
		why = errMissing.Error()
	}
	c.locked(func() { c.suspects[key] = why })
	return nil
}

func (c *checker) locked(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

// checkBlocks checks the live and proposed blocks that have not been checked yet.
func (c *checker) checkBlocks(ctx context.Context, cp *catalog.Checkpoint) error {
	metas := c.proposed
	for b := range cp.Blocks() {
		metas = append(metas, b.Meta)
	}
	c.proposed = nil
	// Small blocks are the next to be merged away.
	slices.SortStableFunc(metas, func(a, b block.Meta) int { return cmp.Compare(a.Size, b.Size) })
	metas = slices.DeleteFunc(metas, func(m block.Meta) bool { return c.sound[m.ID.Key()] })
	var live [signal.Kinds][]signal.Block
	for b := range cp.Blocks() {
		if _, digests := c.signals[b.Kind].(signal.DigestVerifier); digests {
			live[b.Kind] = append(live[b.Kind], block.OpenUncached(c.client, b.Meta))
		}
	}
	g, ctx := round.NewGroup(ctx)
	g.SetLimit(blocksAtOnce)
	for _, m := range metas {
		if key := m.ID.Key(); !c.seen[key] && ctx.Err() == nil {
			c.seen[key] = true
			g.Go(func() error { return c.blame(ctx, key, c.checkBlock(ctx, m, live[m.Kind]...)) })
		}
	}
	return g.Wait()
}

// checkBlock checks a block, and any digest that it has of some others.
func (c *checker) checkBlock(ctx context.Context, m block.Meta, others ...signal.Block) error {
	b := block.OpenUncached(c.client, m)
	// Decoding the rows leaves out filters and indexes.
	if err := block.Check(ctx, b); err != nil {
		return err
	}
	found, err := c.signals[m.Kind].Verify(ctx, b)
	if err != nil {
		return err
	}
	if found != m.Contents {
		c.locked(func() { c.miscounted[m.ID.Key()] = found })
		return refusal.Damaged.Errorf("it holds %+v, and the catalog says %+v", found, m.Contents)
	}
	if digester, ok := c.signals[m.Kind].(signal.DigestVerifier); ok {
		if err := digester.VerifyDigest(ctx, b, others); err != nil {
			return err
		}
	}
	c.locked(func() {
		c.sound[m.ID.Key()] = true
		c.report.Blocks++
		c.report.BlockRows += found.Rows
		c.report.BlockBytes += m.Size
	})
	return nil
}
