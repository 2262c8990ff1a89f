package logql

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"pail/internal/base/keys"
	"pail/internal/base/recent"
	"pail/internal/base/refusal"
	"pail/internal/logs/logql/syntax"
	"pail/internal/signal"
)

const (
	// backlogLead is how far ahead of the present a line may be, and count towards the backlog's limit.
	backlogLead = int64(time.Minute)
	// usualStep is the size of a step. Only empty steps grow beyond it, since a repair leaves out very many epochs.
	usualStep = 256
	// firstStep is that of a resumed Follower, whose client is waiting for the first poll.
	firstStep = 16
	maxStep   = math.MaxInt / 2
	// rememberedGroups is small, since a tail holds them for as long as it is open, and outside every account.
	rememberedGroups = 256
)

var errOneTime = refusal.OverLimit.Errorf("one write has more lines of one time than a query may return: add a filter to the tail")

var errAhead = refusal.OverLimit.Errorf("more lines were stamped ahead than the tail could send as it opened, and now they are due: start a new one")

// Follower returns each entry of a log query once, as it is committed, whatever its time.
//
// Its cursor says which commits it has read. A poll takes a step: it reads the rows of some
// further commits, or epochs if it is far behind. If those are too many for one query, the next polls take
// smaller steps, and read a single commit or epoch in pages by time. Too many lines of one time are divided by their groups,
// and too many groups by their keys.
//
// The shards leave out the retries of rows from before the step. The Follower also remembers
// the last groups that it has returned, for the retries of rows that have expired or been lost.
// But a group that deletions have taken whole may come back with other lines. So the groups get new numbers when the deletions change.
type Follower struct {
	query   *syntax.LogQuery
	backlog Search // of the first poll, unless there is a cursor
	cursor  signal.Cursor
	behind  bool
	size    int    // that the next step may have
	failed  int    // the size of the step that the last poll could not read, or zero
	paging  []page // what is left of a step that is partly read
	// unsentFrom, unless it is zero, is the time from which entries that were stamped ahead did not fit in the first poll.
	unsentFrom int64

	returned recent.Set // the groups of the finished steps
	pending  []uint64   // and the last of the present one

	deletions uint64 // see signal.History.DeletionsVersion
}

// page is the first entries of a step from some time on, of some keys and groups or all.
type page struct {
	step   signal.Step
	start  int64
	keys   keys.Range
	groups *groupRange
	limit  int
}

// Follow returns a Follower whose first poll has the last backlog entries since start, and those that are stamped ahead.
func Follow(query *syntax.LogQuery, start int64, backlog int) *Follower {
	return &Follower{
		query: query, backlog: Search{Start: start, Limit: backlog, Backward: true},
		size: usualStep, returned: recent.Set{Size: rememberedGroups},
	}
}

// Resume returns a Follower that goes on from the Cursor of another.
func Resume(query *syntax.LogQuery, cursor signal.Cursor) *Follower {
	f := &Follower{query: query, cursor: cursor, size: firstStep, returned: recent.Set{Size: rememberedGroups}}
	commits, suffix, _ := strings.Cut(string(cursor), ".")
	if unsentFrom, err := strconv.ParseInt(suffix, 10, 64); err == nil {
		f.cursor = signal.Cursor(commits)
		f.unsentFrom = unsentFrom
	}
	return f
}

// Cursor names the commits whose entries have been returned. It is
// empty if the last poll ended in the middle of a step.
func (f *Follower) Cursor() signal.Cursor {
	if len(f.paging) > 0 {
		return ""
	}
	if f.unsentFrom != 0 {
		return f.cursor + signal.Cursor("."+strconv.FormatInt(f.unsentFrom, 10))
	}
	return f.cursor
}

// HasBegun reports whether it has a place to go on from.
func (f *Follower) HasBegun() bool { return f.cursor != "" }

// Behind reports whether the last poll has left something for the next.
func (f *Follower) Behind() bool { return f.behind }

// FailedStep returns how many commits or epochs the last poll failed to read. It is zero if that did not fail, or came to no step.
func (f *Follower) FailedStep() int { return f.failed }

// Read runs its argument on a snapshot, perhaps more than once. The Reader's Scanner must be a signal.History.
type Read func(ctx context.Context, run func(context.Context, Reader) error) error

// Poll returns new entries, oldest first. If it fails, the next poll makes up for it.
func (f *Follower) Poll(ctx context.Context, read Read, now int64) ([]Entry, error) {
	if f.cursor == "" {
		return f.begin(ctx, read, now)
	}
	if f.unsentFrom != 0 && now >= f.unsentFrom {
		return nil, errAhead
	}
	p, entries, err := f.readPage(ctx, read)
	if err == nil && len(entries) == p.limit {
		entries, err = f.turnPage(p, entries)
	} else if err == nil {
		f.replacePage()
	}
	if err != nil {
		f.failed = p.step.Size
		return nil, f.askForLess(p, err)
	}
	f.failed = 0
	f.renumber(entries)
	entries = slices.DeleteFunc(entries, f.hasReturned)
	f.note(entries)
	f.behind = len(f.paging) > 0 || !p.step.Last
	if len(f.paging) == 0 {
		f.resize(p.step)
		f.finish(p.step.To)
	}
	return entries, nil
}

// begin returns the backlog, and the entries beyond its end, which no later commit will bring.
func (f *Follower) begin(ctx context.Context, read Read, now int64) ([]Entry, error) {
	f.backlog.End = now + backlogLead
	ahead := Search{Start: max(f.backlog.Start, f.backlog.End), End: math.MaxInt64, Limit: MaxEntries}
	found, cursor, err := f.search(ctx, read, f.backlog, ahead)
	for refusal.Of(err) == refusal.OverLimit && len(found) > 0 && ahead.Limit > 1 {
		ahead.Limit = max(ahead.Limit/10, 1)
		found, cursor, err = f.search(ctx, read, f.backlog, ahead)
	}
	if err != nil || len(found) == 0 { // without a snapshot, the next poll begins again
		return nil, err
	}
	backlog, later := found[0], found[1]
	if len(later) == ahead.Limit {
		f.unsentFrom = later[len(later)-1].Time
	}
	entries := append(backlog, later...)
	f.renumber(entries)
	f.note(entries)
	f.finish(cursor)
	return entries, nil
}

// search returns the entries of some searches, oldest first, and the cursor of their one snapshot.
// With an error it returns those of the searches before the one that failed.
func (f *Follower) search(ctx context.Context, read Read, searches ...Search) (found [][]Entry, cursor signal.Cursor, err error) {
	err = read(ctx, func(ctx context.Context, r Reader) error {
		history := r.Scanner.(signal.History)
		cursor = history.Now()
		f.deletions = history.DeletionsVersion()
		found = nil
		for _, s := range searches {
			entries, err := r.entries(ctx, askFollowed, f.query, s)
			if err != nil {
				return err
			}
			if s.Backward {
				slices.Reverse(entries)
			}
			found = append(found, entries)
		}
		return nil
	})
	return found, cursor, err
}

func (f *Follower) renumber(entries []Entry) {
	const scatter = 0x9e3779b97f4a7c15 // the groups of one write have consecutive numbers
	for i := range entries {
		entries[i].Group += f.deletions * scatter
	}
}

func (f *Follower) hasReturned(e Entry) bool { return f.returned.Has(e.Group) }

// readPage reads the next page of the present step, or the first of a new one.
func (f *Follower) readPage(ctx context.Context, read Read) (p page, entries []Entry, err error) {
	p = page{limit: MaxEntries}
	if len(f.paging) > 0 {
		p = f.paging[0]
	}
	err = read(ctx, func(ctx context.Context, r Reader) (err error) {
		history := r.Scanner.(signal.History)
		f.deletions = history.DeletionsVersion()
		if len(f.paging) > 0 {
			err = history.Repeat(p.step)
		} else {
			p.keys = selectorKeys(r.Hasher, r.Tenant, f.query)
			p.step, err = history.Advance(f.cursor, f.size)
		}
		entries = nil
		if err == nil && p.step.Size > 0 {
			entries, err = r.entries(ctx, askFollowed, f.query, Search{Start: p.start, End: math.MaxInt64, Limit: p.limit, groups: p.groups, keys: &p.keys})
		}
		return err
	})
	return p, entries, err
}

// turnPage leaves the entries of a full page's last time to the next page, since there may be more of them.
func (f *Follower) turnPage(p page, entries []Entry) ([]Entry, error) {
	p.start = entries[len(entries)-1].Time
	whole := slices.IndexFunc(entries, func(e Entry) bool { return e.Time == p.start })
	switch {
	case p.step.Size > 1:
		return nil, errOneTime
	case whole > 0:
		f.replacePage(p)
	case p.groups != nil && p.groups.first == p.groups.last:
		return nil, errOneTime
	default:
		f.replacePage(p.divide(entries[len(entries)/2].Group)...)
	}
	return entries[:whole], nil
}

// divide returns pages for one of p's groups, and for those on either side of it.
func (p page) divide(group uint64) (parts []page) {
	all := cmp.Or(p.groups, &groupRange{0, math.MaxUint64})
	add := func(first, last uint64) {
		p.groups = &groupRange{first, last}
		parts = append(parts, p)
	}
	if all.first < group {
		add(all.first, group-1)
	}
	add(group, group)
	if group < all.last {
		add(group+1, all.last)
	}
	return parts
}

// divideKeys returns pages for up to sixteen parts of p's keys.
func (p page) divideKeys() (parts []page) {
	all := p.keys
	width := (all.Hi - all.Lo) / 16
	p.limit = MaxEntries
	for lo := all.Lo; ; lo = p.keys.Hi + 1 {
		p.keys = keys.Range{Lo: lo, Hi: lo + min(width, all.Hi-lo)}
		parts = append(parts, p)
		if p.keys.Hi == all.Hi {
			return parts
		}
	}
}

// replacePage puts some pages, or none, in place of the one that was just read.
func (f *Follower) replacePage(with ...page) {
	f.paging = slices.Replace(f.paging, 0, min(len(f.paging), 1), with...)
}

// askForLess makes the poll after a failure smaller. It returns nil if that makes up for a limit.
func (f *Follower) askForLess(p page, failure error) error {
	overLimit := refusal.Of(failure) == refusal.OverLimit
	f.behind = overLimit
	switch {
	case p.step.Size > 1:
		f.size = p.step.Size / 2
	case !overLimit || p.step.Size == 0 || errors.Is(failure, errOneTime):
		return failure
	case p.limit > 1:
		p.limit /= 2
		f.replacePage(p)
	case p.keys.Lo < p.keys.Hi:
		f.replacePage(p.divideKeys()...)
	default:
		return failure
	}
	if overLimit {
		return nil
	}
	return failure
}

func (f *Follower) note(entries []Entry) {
	for _, e := range entries {
		if len(f.pending) == 2*rememberedGroups {
			f.pending = slices.Delete(f.pending, 0, rememberedGroups)
		}
		if len(f.pending) == 0 || f.pending[len(f.pending)-1] != e.Group {
			f.pending = append(f.pending, e.Group)
		}
	}
}

func (f *Follower) finish(cursor signal.Cursor) {
	for _, group := range f.pending {
		f.returned.Add(group)
	}
	f.pending = nil
	f.cursor = cursor
}

// resize sets the size of the step after one that is read.
func (f *Follower) resize(step signal.Step) {
	most := usualStep
	if len(f.pending) == 0 && !step.Last {
		most = maxStep
	}
	f.size = min(2*f.size, most)
}
