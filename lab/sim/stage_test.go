package sim

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/compact"
	"pail/internal/node"
	"pail/internal/signal"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/lab/check"
	"pail/lab/faults"
)

// stage is a world without chance faults, with one book of each signal.
type stage struct {
	*World
	t     *testing.T
	books []int
}

// play runs a script, and then audits the store and checks the whole history.
func play(t *testing.T, script func(*stage)) {
	parallel(t)
	onStage(t, func(s *stage) {
		s.books = s.newBooks()
		script(s)
		require.NoError(s.t, s.Audit(role(false, true)))
		require.Empty(s.t, s.Verify().Violations)
		require.NoError(s.t, s.Fsck())
	})
}

// onStage runs a script in a new world, without books.
func onStage(t *testing.T, script func(*stage)) {
	seedChance(t)
	synctest.Test(t, func(t *testing.T) {
		s := &stage{World: NewWorld(1, faults.S3, nil), t: t}
		defer s.Close()
		script(s)
		t.Logf("the run's digest is %x", s.Digest())
	})
}

func (s *stage) newBooks() (books []int) {
	for _, signal := range check.Signals {
		books = append(books, s.Client.NewBook(check.Book{Signal: signal}).ID)
	}
	return books
}

// role returns a host that compacts and sweeps as soon as it can.
func role(ingest, query bool) Spec {
	return Spec{Config: node.Config{
		Ingest: ingest, Query: query, Memory: plentyOfMemory, Cores: 2,
		FlushInterval: 20 * time.Millisecond, CompactInterval: time.Second, Sweep: compact.SweepTimes{Every: 500 * time.Millisecond},
	}}
}

var both, querier = role(true, true), role(false, true)

// An ingester leaves compaction to the query nodes, so that a test can let a backlog form. A flushingIngester does not.
var ingester, flushingIngester = seldomCompacting(role(true, false)), role(true, false)

func seldomCompacting(spec Spec) Spec {
	spec.CompactInterval = 30 * time.Minute
	return spec
}

// start returns a host once it is ready. It has a zone to itself, so it commits its own writes.
func (s *stage) start(spec Spec) *Host { return s.startIn(fmt.Sprint(s.Client.Now()), spec) }

func (s *stage) startIn(zone string, spec Spec) *Host {
	spec.Zone = zone
	h := s.Start(spec)
	s.until(h.Name+" is ready", h.Ready)
	return h
}

func (s *stage) until(what string, holds func() bool) {
	s.t.Helper()
	require.NoError(s.t, Await(2*time.Minute, 50*time.Millisecond, func() error {
		if !holds() {
			return errors.New("it is not so that " + what)
		}
		return nil
	}))
}

func (s *stage) checkpoint() *catalog.Checkpoint {
	cp, err := s.Checkpoint()
	require.NoError(s.t, err)
	return cp
}

func (s *stage) roster() *catalog.Roster {
	roster, err := s.Roster()
	require.NoError(s.t, err)
	return roster
}

// rest waits until every commit is in blocks and swept.
func (s *stage) rest() {
	s.t.Helper()
	require.NoError(s.t, Await(2*time.Minute, 200*time.Millisecond, s.AtRest))
}

// merged waits until each signal has a block that was merged from others.
func (s *stage) merged() { s.until("blocks are merged", s.hasMerged) }

func (s *stage) hasMerged() bool {
	kinds := map[signal.Kind]bool{}
	for b := range s.checkpoint().Blocks() {
		if b.Level > 0 {
			kinds[b.Kind] = true
		}
	}
	return len(kinds) == int(signal.Kinds)
}

// lanesOf returns a host's ingest lanes, once the checkpoint lists both.
func (s *stage) lanesOf(h *Host) (lanes []commit.LaneID) {
	s.until("the lanes are listed", func() bool {
		lanes = nil
		for _, lane := range s.checkpoint().Lanes {
			if lane.Writer == h.ID() && lane.Kind == commit.Ingest {
				lanes = append(lanes, lane.Lane)
			}
		}
		return len(lanes) == 2
	})
	return lanes
}

// batch is one slot of each of some books.
type batch []check.Write

func (s *stage) batch(slot int, books ...int) (b batch) {
	for _, book := range books {
		b = append(b, s.Client.NewWrite(check.Write{Tenant: "default", Book: book, Slot: slot}))
	}
	return b
}

// send requires that a host acknowledges a batch, and returns the tokens.
func (s *stage) send(h *Host, b batch) (tokens []string) {
	s.t.Helper()
	for _, w := range b {
		attempt := s.Client.Send(s.life, h.Door(), w, check.Encoding{})
		require.True(s.t, attempt.OK(), "%d %s", attempt.Status, attempt.Text)
		tokens = append(tokens, attempt.Token)
	}
	return tokens
}

// write sends a slot of every signal.
func (s *stage) write(h *Host, slot int) []string { return s.send(h, s.batch(slot, s.books...)) }

func (s *stage) ask(h *Host, book int, view check.View, level check.Level, tokens ...string) check.Read {
	return s.Client.Ask(s.life, h.Door(), check.Query{Tenant: "default", Book: book, View: view, Level: level, Tokens: tokens})
}

// shows requires that a read was answered with each of the first slots once, and nothing else.
func (s *stage) shows(read check.Read, slots int) {
	s.t.Helper()
	require.True(s.t, read.OK(), "%s: %d %s", read.Path, read.Status, read.Text)
	var want [check.Slots]check.Copies
	for slot := range slots {
		want[slot] = check.Copies{Least: 1, Most: 1}
	}
	require.Equal(s.t, want, read.Seen, read.Path)
}

// sees is shows for every signal, by its rows and by an aggregate.
func (s *stage) sees(h *Host, slots int, level check.Level, tokens ...string) {
	s.t.Helper()
	for _, book := range s.books {
		s.shows(s.ask(h, book, check.Whole, level, tokens...), slots)
		s.shows(s.ask(h, book, check.Summed, level, tokens...), slots)
	}
}

// meanwhile starts a task, and returns a function that waits for its result.
func meanwhile[T any](task func() T) func() T {
	done := make(chan T, 1)
	go func() { done <- task() }()
	return func() T { return <-done }
}

// count returns how many hops have matched since the call.
func (s *stage) count(match func(Hop) bool) *atomic.Int64 {
	var n atomic.Int64
	s.Obstruct(Hold, func(hop Hop) bool {
		if match(hop) {
			n.Add(1)
		}
		return false
	})
	return &n
}

// requests matches a host's requests to the bucket for keys with a prefix. Nil is any host, and "" any operation.
func requests(h *Host, op, prefix string) func(Hop) bool {
	return func(hop Hop) bool {
		return hop.Callee == Bucket && !hop.Reply && (h == nil || hop.Caller == h.Name) && (op == "" || hop.Op == op) && strings.HasPrefix(hop.Key, prefix)
	}
}

// calls matches all that passes between a host and its peers. Nil is any host.
func calls(h *Host) func(Hop) bool {
	return func(hop Hop) bool {
		return hop.Op == "call" && (h == nil || hop.Caller == h.Name || hop.Callee == h.Name)
	}
}
