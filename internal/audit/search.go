package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/signal"
	"pail/internal/store/bucket"
)

const (
	// UsualLimit and MaxLimit are numbers of events in one answer.
	UsualLimit, MaxLimit = 100, 1000
	readsAtOnce          = 8
	// SearchBytes is about the most memory that a search takes.
	SearchBytes = readsAtOnce*3*batchBytes + 2*MaxLimit*maxText
	// maxRequests ends an answer early. It is far more than there can be objects with events of one moment, so the next gets further.
	maxRequests = 3000
)

// Search asks for the newest events from Start, included, to End, excluded.
type Search struct {
	Kind Kind
	// Tenants are the only ones that it sees, unless it is the Operator's.
	Tenants  []string
	Operator bool
	// These have usual values if they are zero.
	Start, End time.Time
	Limit      int
}

// Found is the answer to a Search.
type Found struct {
	// Events has the newest first.
	Events []Event `json:"events"`
	// NextEnd is set if there may be older ones, which a search with that End finds.
	NextEnd time.Time `json:"next_end,omitzero"`
	// Damaged has the keys of the objects that were passed over.
	Damaged []string `json:"damaged,omitempty"`
}

// listed is an object that a search has come to.
type listed struct {
	key string
	contents
}

// search is a Search under way. Times are Unix nanoseconds.
type search struct {
	Search
	client     *bucket.Client
	start, end int64
	filter     signal.TenantSet
	found      Found
	requests   int
}

// nanos is UnixNano for any time.
func nanos(t time.Time) int64 {
	return min(max(int64(t.Sub(time.Unix(0, 0))), 0), math.MaxInt64-int64(maxSpan))
}

// Run answers the search.
func (asked Search) Run(ctx context.Context, client *bucket.Client) (Found, error) {
	s := &search{Search: asked, client: client, end: nanos(time.Unix(0, math.MaxInt64)), found: Found{Events: []Event{}}}
	if s.Limit = cmp.Or(s.Limit, UsualLimit); s.Limit < 0 || s.Limit > MaxLimit {
		return Found{}, refusal.Invalid.Errorf("the limit must be 1 to %d events", MaxLimit)
	}
	if !s.End.IsZero() {
		s.end = nanos(s.End)
	}
	s.start = nanos(cmp.Or(s.Start, cmp.Or(s.End, time.Now()).Add(-s.Kind.Usual)))
	if s.start > s.end {
		return Found{}, refusal.Invalid.Errorf("the start is after the end")
	}
	for _, tenant := range s.Tenants {
		s.filter |= signal.TenantOf(tenant)
	}
	unread, err := s.walk(ctx)
	s.cut(unread)
	return s.found, err
}

// walk reads objects, newest first, until it has enough. It returns the latest time that an event in the others can have, or -1.
func (s *search) walk(ctx context.Context) (unread int64, err error) {
	for after := s.Kind.position(s.end + int64(maxSpan)); ; {
		page, err := s.client.List(ctx, s.Kind.Folder, after)
		if err != nil {
			return -1, fmt.Errorf("list the events: %w", err)
		}
		s.requests++
		var due []listed
		for _, e := range page.Entries {
			after = e.Key
			c, ours := s.Kind.parseKey(e.Key)
			if !ours {
				continue
			}
			if c.newest < s.start {
				return -1, s.read(ctx, due)
			}
			if len(due) == readsAtOnce {
				if err := s.read(ctx, due); err != nil {
					return -1, err
				}
				due = nil
			}
			if len(due) == 0 && s.hasEnough(c.newest) {
				return c.newest, nil
			}
			if c.oldest < s.end && (s.Operator || c.tenants&s.filter != 0) {
				due = append(due, listed{e.Key, c})
			}
		}
		if err := s.read(ctx, due); err != nil || !page.More {
			return -1, err
		}
	}
}

// hasEnough reports whether the search may end before the objects whose events are no later than unread.
func (s *search) hasEnough(unread int64) bool {
	events := s.found.Events
	return len(events) > s.Limit && events[s.Limit].Time.UnixNano() > unread || s.requests >= maxRequests && unread+1 < s.end
}

func (s *search) sees(e Event) bool {
	at := e.Time.UnixNano()
	covered := len(e.Tenants) > 0 && !slices.ContainsFunc(e.Tenants, func(tenant string) bool { return !slices.Contains(s.Tenants, tenant) })
	return s.start <= at && at < s.end && (s.Operator || covered)
}

// read adds the events of some objects, and keeps one more than the limit.
func (s *search) read(ctx context.Context, objects []listed) error {
	type outcome struct {
		events  []Event
		damaged bool
	}
	s.requests += len(objects)
	outcomes, err := round.Map(ctx, objects, func(ctx context.Context, l listed) (outcome, error) {
		object, err := s.client.GetSound(ctx, l.key, bucket.GetOptions{}, wire.Sealed)
		if errors.Is(err, bucket.ErrNotFound) { // it has expired since the listing
			return outcome{}, nil
		} else if err != nil {
			return outcome{}, fmt.Errorf("read the events: %w", err)
		}
		events, damage := decodeObject(object.Data)
		if damage != nil {
			return outcome{damaged: true}, nil
		}
		return outcome{events: slices.DeleteFunc(events, func(e Event) bool { return !s.sees(e) })}, nil
	})
	if err != nil {
		return err
	}
	events := s.found.Events
	for i, o := range outcomes {
		events = append(events, o.events...)
		if o.damaged {
			s.found.Damaged = append(s.found.Damaged, objects[i].key)
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return b.Time.Compare(a.Time) })
	s.found.Events = slices.Clone(events[:min(len(events), s.Limit+1)])
	return nil
}

// cut leaves the events that are known to be the newest, and says where the others begin. It does not part two of one time, unless all have it.
func (s *search) cut(unread int64) {
	events := s.found.Events
	if len(events) > s.Limit {
		unread = max(unread, events[s.Limit].Time.UnixNano())
	}
	if unread < 0 {
		return
	}
	if len(events) > s.Limit && events[0].Time.UnixNano() == unread {
		unread--
	}
	events = slices.DeleteFunc(events, func(e Event) bool { return e.Time.UnixNano() <= unread })
	s.found.Events = events[:min(len(events), s.Limit)]
	s.found.NextEnd = time.Unix(0, unread+1).UTC()
}
