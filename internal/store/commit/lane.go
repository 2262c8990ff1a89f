package commit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"pail/internal/store/bucket"
)

// ErrLaneOver means that a lane takes no more commits. Its objects may be swept
// at any moment, so whatever was not committed must be uploaded again on another.
var ErrLaneOver = errors.New("the lane is over")

// Lane is the writer's end of a lane. Committing takes three steps:
//
//  1. Claim, and upload objects under the numbers that the claim hands out.
//  2. Claim.Commit queues an entry that names some of those objects.
//  3. One record takes all queued entries to the next slot. Only when that
//     slot is known to hold the record is the next one tried.
//
// A record's Done is at most the lowest number that an open claim holds, so the sweeper
// can remove hedge losers and abandoned uploads while the lane lives.
type Lane struct {
	Registration
	life     context.Context
	client   *bucket.Client
	confirm  func(context.Context) error
	enrol    func(context.Context, Registration) // may be nil
	observer Observer

	mu       sync.Mutex
	enrolled chan struct{} // made by the first claim, and closed once enrol has returned
	position Position
	numbers  uint64   // handed out so far
	claims   []*Claim // open, oldest first
	queue    []*Claim
	since    time.Time // when the put in flight began; zero if there is none
	won      time.Time // when the put of the last record began
	err      error

	forecasts forecasts
}

// Observer is told of a lane's records, in order. It must not block.
type Observer interface {
	// Putting is called before a record is put, with the notes of its entries.
	// Its slot will hold either that record or a fence.
	Putting(id ID, notes []any)
	// Committed is called once the record has won its slot, before any waiter is told.
	Committed(after Position)
}

// Claim keeps the objects of one entry from being swept until it is committed or abandoned.
type Claim struct {
	// Copies, if set before Commit, is how many attempts to put its record start at once.
	Copies int

	lane *Lane
	// confirmation runs beside the claim's uploads, so that it adds nothing to their time.
	confirmation confirmation
	first        uint64
	forecast     *Forecast // nil if none was asked for
	entry        []byte
	recorded     bool
	note         any
	done         chan struct{}
	id           ID
	err          error
}

// Position holds every commit that any caller has been told of.
func (l *Lane) Position() Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.position
}

// Over reports whether the lane takes no more commits.
func (l *Lane) Over() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.err != nil
}

// Backlog returns how many claims are open, and how long the put in flight has taken.
func (l *Lane) Backlog() (claims int, putting time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.since.IsZero() {
		putting = time.Since(l.since)
	}
	return len(l.claims), putting
}

// Claim opens a claim.
func (l *Lane) Claim() *Claim {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.enrolled == nil {
		l.beginEnrolment()
	}
	c := &Claim{lane: l, confirmation: l.beginConfirmation(), first: l.numbers, done: make(chan struct{})}
	l.claims = append(l.claims, c)
	return c
}

// Number returns an object number that the lane has never used.
func (c *Claim) Number() uint64 {
	c.lane.mu.Lock()
	defer c.lane.mu.Unlock()
	c.lane.numbers++
	return c.lane.numbers - 1
}

// Abandon gives up the claim, unless its entry is already in a record.
func (c *Claim) Abandon() {
	c.confirmation.cancel()
	l := c.lane
	l.mu.Lock()
	defer l.mu.Unlock()
	same := func(o *Claim) bool { return o == c }
	l.claims = slices.DeleteFunc(l.claims, same)
	l.queue = slices.DeleteFunc(l.queue, same)
}

// MayBeCommitted reports, once Commit has returned, whether any record has taken the entry.
func (c *Claim) MayBeCommitted() bool {
	c.lane.mu.Lock()
	defer c.lane.mu.Unlock()
	return c.recorded
}

// Commit returns once a record that holds entry has won its slot. After an
// error the entry may or may not be committed, now or later.
func (c *Claim) Commit(ctx context.Context, entry []byte, note any) (ID, error) {
	defer c.Abandon()
	if err := c.awaitConfirmation(ctx); err != nil {
		return ID{}, err
	}
	l := c.lane
	l.mu.Lock()
	if l.err != nil {
		defer l.mu.Unlock()
		return ID{}, l.err
	}
	c.entry = entry
	c.note = note
	l.queue = append(l.queue, c)
	if l.since.IsZero() {
		l.since = time.Now()
		go l.drain()
	}
	l.mu.Unlock()
	select {
	case <-c.done:
		return c.id, c.err
	case <-ctx.Done():
		return ID{}, context.Cause(ctx)
	}
}

// drain fills one slot after another until the queue is empty.
func (l *Lane) drain() {
	for {
		rec, claims, err := l.nextRecord()
		if len(claims) == 0 {
			return
		}
		if err == nil {
			err = l.put(rec, claims)
		}
		for _, c := range claims {
			c.id = rec.ID
			c.err = err
			close(c.done)
		}
	}
}

func (l *Lane) nextRecord() (rec Record, claims []*Claim, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	claims = l.queue
	l.queue = nil
	if len(claims) == 0 {
		l.since = time.Time{}
		return rec, nil, nil
	}
	l.since = time.Now()
	l.claims = slices.DeleteFunc(l.claims, func(c *Claim) bool { return slices.Contains(claims, c) })
	rec = Record{ID: ID{l.Lane, l.position.Next}}
	for _, c := range claims {
		rec.Entries = append(rec.Entries, c.entry)
		c.recorded = true
	}
	if l.err == nil {
		rec.Done = l.settle(rec.ID, claims)
	}
	return rec, claims, l.err
}

// done returns the lowest number that an open claim may hold. l.mu must be held.
func (l *Lane) done() uint64 {
	if len(l.claims) > 0 {
		return l.claims[0].first
	}
	return l.numbers
}

// put wins the record's slot or ends the lane. It never leaves a slot in doubt
// and goes on, because a later record there could not be told from this one.
func (l *Lane) put(rec Record, claims []*Claim) error {
	copies := 1
	notes := make([]any, len(claims))
	for i, c := range claims {
		copies = max(copies, c.Copies)
		notes[i] = c.note
	}
	if l.observer != nil {
		l.observer.Putting(rec.ID, notes)
	}
	held, err := win(l.life, l.client, copies, rec)
	switch {
	case err != nil:
	case held.Fence:
		err = errors.New("it was fenced")
	case len(held.Entries) == 0:
		err = errors.New("a repair gave up the slot")
	case !slices.EqualFunc(held.Entries, rec.Entries, bytes.Equal):
		err = errors.New("a repair filled the slot")
	}
	if err != nil {
		l.End(err.Error())
		return l.err
	}
	l.mu.Lock()
	l.position = rec.After()
	l.won = l.since
	l.mu.Unlock()
	if l.observer != nil {
		l.observer.Committed(rec.After())
	}
	return nil
}

// End stops the lane from taking more commits.
func (l *Lane) End(why string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err == nil {
		l.err = fmt.Errorf("%w: %s: %s", ErrLaneOver, l.Lane, why)
	}
}

// Close ends the lane and fences it, which spares others from waiting to see
// whether its writer is dead. It is never needed for safety.
func (l *Lane) Close(ctx context.Context) error {
	l.End("its writer closed it")
	if err := l.confirm(ctx); err != nil {
		return err
	}
	_, err := Fence(ctx, l.client, ID{l.Lane, l.Position().Next})
	return err
}
