package sim

import (
	"encoding/base64"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/base/wire"
	"pail/internal/logs/logql"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/lab/check"
)

// retire kills a writer, and waits until no cursor names its commits.
func (s *stage) retire(writer *Host) {
	floor := s.checkpoint().Floor
	writer.Kill()
	s.until("its lanes are retired", func() bool { return s.checkpoint().Floor > floor })
	time.Sleep(time.Minute)
}

// restore makes a new store of a snapshot.
func (s *stage) restore(copied objects) {
	s.killAll()
	s.reset(copied)
	s.salvage()
}

// The cursor names no commit that is lost, since their lane has been retired.
func TestALiveTailOfAnIdleStoreSkipsNoLineInSilenceLongAfterARestore(t *testing.T) {
	for name, forget := range forgettings {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) { tailAfterARestore(s, s.retire, forget) })
		})
	}
}

// Each of these moves a tail's epochs past the copy, and gives it no line that the copy lacks.
var lostWithoutLines = map[string]func(*stage){
	"metrics": func(s *stage) {
		s.killAll()
		s.start(querier)
		writer := s.start(ingester)
		for slot := range 3 {
			s.send(writer, s.batch(slot, s.books[slices.Index(check.Signals[:], check.Metrics)]))
			time.Sleep(4 * time.Second)
		}
		s.retire(writer)
	},
	"a repair": forgettings["a repair"],
}

func TestALiveTailThatLostNoLineToARestoreSaysThatItCannotGoOn(t *testing.T) {
	for name, lost := range lostWithoutLines {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				at := time.Now()
				tail := s.openTail(s.start(querier))
				writer := s.start(ingester)
				s.sendTailed(writer, 0, at)
				s.retire(writer)
				old := s.backUp("")
				lost(s)
				tail.catchUp(s.start(querier))
				s.restore(old)

				s.sendTailed(s.start(both), 1, at)
				s.rest()
				forgettings["a repair"](s)
				tail.resume()
				h := s.start(both)
				require.ErrorContains(t, tail.poll(h, signal.Strong), "from before a restore")
				require.Equal(t, []string{"0"}, tail.lines)
			})
		})
	}
}

// The tail has come by epochs, so its cursor names no commit at all.
func TestALiveTailThatWasCatchingUpSkipsNoLineInSilenceLongAfterARestore(t *testing.T) {
	playDamaged(t, func(s *stage) {
		at := time.Now()
		reader := s.start(querier)
		tail := s.openTail(reader)
		old := s.backUp("")
		writer := s.start(ingester)
		for number := range 3 {
			s.sendTailed(writer, number, at)
			time.Sleep(4 * time.Second)
		}
		s.rest()
		require.NoError(t, tail.poll(reader, signal.Strong))
		require.True(t, tail.follower.Behind())
		require.Len(t, tail.lines, 3)
		s.restore(old)

		s.sendTailed(s.start(both), 3, at)
		s.rest()
		forgettings["a repair"](s)
		tail.hasFiveLinesOrSaysWhyNot(s.start(both), at)
	})
}

// A tail stops after each step of a store's life. Nothing is lost, so none may close.
func TestLiveTailsGoOnFromCursorsThatNoCheckpointRemembers(t *testing.T) {
	for name, forget := range forgettings {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) { tailsFromLongAgo(s, forget) })
		})
	}
}

func tailsFromLongAgo(s *stage, forget func(*stage)) {
	at := time.Now()
	reader := s.start(querier)
	writer := s.start(ingester)
	var want []string
	send := func() {
		s.sendTailed(writer, len(want), at)
		want = append(want, fmt.Sprint(len(want)))
	}
	replaceWriter := func() {
		s.retire(writer)
		writer = s.start(ingester)
	}
	replaceReader := func() {
		reader.Kill()
		reader = s.start(querier)
		time.Sleep(time.Minute)
	}
	sendMetrics := func() { s.send(writer, s.batch(0, s.books[slices.Index(check.Signals[:], check.Metrics)])) }
	repair := func() {
		forgettings["a repair"](s)
		reader = s.start(querier)
		writer = s.start(ingester)
	}
	live := s.openTail(reader)
	var tails []*liveTail
	for _, step := range []func(){func() {}, send, s.rest, send, replaceWriter, sendMetrics, replaceWriter, replaceReader, repair, send} {
		step()
		live.catchUp(reader)
		stopped := *live
		stopped.lines = slices.Clone(live.lines)
		stopped.follower = logql.Resume(live.query, live.follower.Cursor())
		tails = append(tails, &stopped)
	}
	send()
	forget(s)
	writer = s.start(both)
	send()
	for i, tail := range tails {
		tail.catchUp(writer)
		require.ElementsMatch(s.t, want, tail.lines, "the tail that stopped after step %d", i)
	}
}

// The tail has its lines from a block that a repair took in, and whose writer's lane ends as it does in the copy.
func TestALiveTailThatHasReadAnUnrecordedBlockSkipsNoLineInSilenceLongAfterARestore(t *testing.T) {
	playDamaged(t, func(s *stage) {
		at := time.Now()
		reader := s.start(querier)
		tail := s.openTail(reader)
		old := s.backUp("")
		s.leaveUnrecordedBlock(reader, at)
		forgettings["a repair"](s)
		var inBlock []string // a line for each epoch that the node had loaded when it began to flush
		for b := range s.checkpoint().Blocks() {
			inBlock = []string{"0", "1", "2"}[:signal.ReadArrivals(b.Note).Last]
		}

		unflushed := s.Obstruct(Refuse, requests(nil, "put", block.Folder))
		reader = s.start(querier)
		s.until("the tail has taken a step", func() bool { return tail.poll(reader, signal.Strong) == nil })
		require.NotEmpty(t, tail.lines)
		require.ElementsMatch(t, inBlock, tail.lines)
		s.restore(old)
		unflushed.Lift()

		s.sendTailed(s.start(both), 3, at)
		s.rest()
		forgettings["a repair"](s)
		tail.hasOrSaysWhyNot(s.start(both), at, append(inBlock, "3", "4")...)
	})
}

// leaveUnrecordedBlock sends three lines, and replaces the reader with one that can flush some or all of them but not record that.
func (s *stage) leaveUnrecordedBlock(reader *Host, at time.Time) {
	unflushed := s.Obstruct(Refuse, requests(nil, "put", block.Folder))
	writer := s.start(ingester)
	for number := range 3 {
		s.sendTailed(writer, number, at)
		time.Sleep(4 * time.Second)
	}
	reader.Kill()
	s.Obstruct(Refuse, requests(s.start(querier), "put", commit.CommitsFolder))
	unflushed.Lift()
	s.until("a block is written", func() bool { return len(s.Keys(block.Folder)) > 0 })
}

// forgetAllButTheSnapshot leaves a tail the cursor that the first build with cursors would have given it.
func (l *liveTail) forgetAllButTheSnapshot() {
	whole, err := base64.RawURLEncoding.DecodeString(string(l.follower.Cursor()))
	require.NoError(l.t, err)
	w := &wire.Writer{}
	w.Byte(1)
	catalog.DecodeSnapshot(wire.NewReader(whole[1:])).Encode(w)
	l.follower = logql.Resume(l.query, signal.Cursor(base64.RawURLEncoding.EncodeToString(w.B)))
}

// The cursor names no commit, since their lane has been retired.
func oldCursorAfterARestore(s *stage, meanwhile func(*stage)) {
	at := time.Now()
	reader := s.start(querier)
	tail := s.openTail(reader)
	old := s.backUp("")
	writer := s.start(ingester)
	for number := range 3 {
		s.sendTailed(writer, number, at)
		time.Sleep(4 * time.Second)
	}
	s.retire(writer)
	tail.catchUp(reader)
	tail.forgetAllButTheSnapshot()
	s.restore(old)

	s.sendTailed(s.start(both), 3, at)
	s.rest()
	meanwhile(s)
	tail.hasFiveLinesOrSaysWhyNot(s.start(both), at)
}

func TestALiveTailOfAnOlderBuildSkipsNoLineInSilenceAfterARestore(t *testing.T) {
	for name, meanwhile := range map[string]func(*stage){
		"at once":      func(*stage) {},
		"a repair":     forgettings["a repair"],
		"many leaders": forgettings["many leaders"],
		"the store has passed the cursor's epoch": func(s *stage) {
			for range 20 {
				s.send(s.Hosts()[0], s.batch(0, s.books[slices.Index(check.Signals[:], check.Metrics)]))
				time.Sleep(4 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			playDamaged(t, func(s *stage) { oldCursorAfterARestore(s, meanwhile) })
		})
	}
}
