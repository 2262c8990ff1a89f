package logs

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/base/refusal"
	"pail/internal/logs/block"
	"pail/internal/logs/group"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/syntax"
	"pail/internal/sched"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

// pushVariant stores other lines under the id of the one group of some lines, as a purge or another release would have.
func (s *queried) pushVariant(key string, of, lines []line) {
	decode := func(lines []line) (signal.Write, []byte) {
		w, err := DecodeLokiJSON(sourceOf("t", key, nil), pushJSON(s.t, lines...))
		require.NoError(s.t, err)
		_, g := group.At(w.Chunks[0].Data, 1)
		require.Len(s.t, lines, g.Rows)
		return w, binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, g.Key), g.Serial)
	}
	w, id := decode(of)
	variant, ownID := decode(lines)
	w.Chunks[0].Data = bytes.Replace(variant.Chunks[0].Data, ownID, id, 1)
	_, err := s.Commit(w)
	require.NoError(s.t, err)
}

func (s *queried) rowsInBlocks() (rows int) {
	for _, b := range s.Blocks() {
		found, err := New().Verify(s.t.Context(), b)
		require.NoError(s.t, err)
		rows += int(found.Rows)
	}
	return rows
}

// A restore, or a retry after a deletion was lifted, puts a whole group beside one that a purge has cut.
func TestAPurgedCopyBesideAWholeOneNeitherDoublesNorHidesALine(t *testing.T) {
	for seed := range uint64(24) {
		s, random := newQueried(t), rand.New(rand.NewPCG(seed, 2))
		size := []int{6, 6, 6, 2001}[seed%4] // the larger fill row groups, which a merge copies
		pushes := make([][]line, 10)
		for n := range pushes {
			for i := range size {
				text := fmt.Sprint([]string{"rare ", "common "}[min(i%(size/3), 1)], n, " ", i)
				pushes[n] = append(pushes[n], line{service("other"), nil, epoch + 1 + int64(n+i*20e9/size), text})
			}
		}
		key := []string{"", "a key"}[random.IntN(2)]
		for _, turn := range random.Perm(3) {
			for _, push := range pushes {
				keep := random.IntN(size)
				isPurged := func(l line) bool { return turn > 0 && l.time != push[keep].time && random.IntN(3) == 0 }
				s.pushVariant(key, push, slices.DeleteFunc(slices.Clone(push), isPurged))
			}
			s.flush()
		}
		for range 2 {
			for range 3 {
				require.Equal(t, 10*size, s.count(`{service_name="other"}`), "seed %d", seed)
				require.Equal(t, 30, s.count(`{service_name="other"} != "common"`), "seed %d", seed)
				require.Len(t, s.search(`{service_name="other"} |= "rare"`), 30, "seed %d", seed)
			}
			s.merge()
			require.Equal(t, 10*size, s.rowsInBlocks(), "seed %d", seed)
		}
	}
}

func TestAMergeKeepsTheOriginsOfCopiesThatLieApart(t *testing.T) {
	push := []line{{service("s"), nil, epoch + 1, "kept"}, {service("s"), nil, epoch + 2, "purged"}}
	s := newQueried(t)
	s.pushVariant("", push, push[:1])
	s.flush()
	cursor := s.Scanner("t").(signal.History).Now()
	s.push("", push...)
	s.flush()
	s.merge()
	require.Empty(t, s.poll(logql.Resume(s.parse(ofS).(*syntax.LogQuery), cursor)), "a retry is not new to a live tail")
}

func TestAFilterDoesNotChooseAmongCopiesThatDiffer(t *testing.T) {
	with := func(metadata map[string]string) []line {
		return []line{{service("s"), metadata, epoch + 1, "opened"}, {service("s"), nil, epoch + 2, "other"}}
	}
	for seed := range uint64(30) {
		s, random := newQueried(t), rand.New(rand.NewPCG(seed, 10))
		name := []string{"detected_level", "flags_2"}[seed%2]
		copies := [][]line{with(nil), with(map[string]string{name: "error"})}
		for _, i := range random.Perm(2) {
			s.pushVariant("a key", copies[0], copies[i])
			s.age(random)
		}
		want := map[string][]int{"detected_level": {0, 0, 1}, "flags_2": {1, 1, 0}}[name]
		for range 6 {
			for i, test := range []string{`="error"`, `=~"err.*"`, `!="error"`} {
				for _, filter := range []string{`|= "opened"`, `!= "other"`} {
					query := ofS + filter + " | " + name + test
					require.Equal(t, want[i], s.count(query), "seed %d: %s", seed, query)
					require.Len(t, s.search(query), want[i], "seed %d: %s", seed, query)
				}
			}
			s.age(random)
		}
	}
}

func TestPushesThatShareLinesCountTheSameOnceRetriedAcrossTheUpgrade(t *testing.T) {
	var file []line
	for i := range int64(10) {
		file = append(file, line{service("other"), nil, epoch + 1 + i, fmt.Sprint(i)})
	}
	for seed := range uint64(20) {
		s, random := newQueried(t), rand.New(rand.NewPCG(seed, 11))
		s.pushAsFormat2(random.Uint32()&^1, file...)
		s.pushAsFormat2(random.Uint32()&^1, file[6:]...)
		s.age(random)
		s.push("", file...)
		s.push("", file[6:]...)
		for _, step := range []func(){func() {}, s.flush, s.merge} {
			step()
			require.Equal(t, 14, s.count(`{service_name="other"}`), "seed %d", seed)
			require.Len(t, s.search(`{service_name="other"}`), 14, "seed %d", seed)
			if len(s.Blocks()) == 1 {
				require.Equal(t, 14, s.rowsInBlocks(), "seed %d: SQL needs a block to hold a group once", seed)
			}
		}
	}
}

func TestAFilterDoesNotHideThatAPushWasRetriedIntoAnotherShard(t *testing.T) {
	s := newQueried(t)
	for pod := range 8 {
		stream := map[string]string{"service_name": "s", "pod": fmt.Sprint(pod)}
		push := []line{{stream, nil, epoch + 1, "failed"}, {stream, nil, epoch + 2, "done"}}
		s.pushAsFormat2(1, push...)
		s.push("", push...)
	}
	s.flush()
	for range 2 { // the second time from memos
		require.Len(t, s.search(ofS+` |= "failed"`), 8)
		require.Equal(t, 8, s.count(ofS+` |= "failed"`))
	}
}

// A shipper cuts a file anywhere, and often goes back.
func TestStackTracesKeepTheirOrderHoweverTheyAreSentAgain(t *testing.T) {
	for seed := range uint64(60) {
		s, random := newQueried(t), rand.New(rand.NewPCG(seed, 3))
		var file []line
		var texts []string
		for at := epoch + 1; len(file) < 40; at += []int64{0, 0, 0, 7}[random.IntN(4)] {
			texts = append(texts, fmt.Sprint("at ", len(file)*7919%40))
			file = append(file, line{service("s"), nil, at, texts[len(file)]})
		}
		for from, sent := 0, 0; sent < len(file); {
			end := min(from+1+random.IntN(9), len(file))
			s.push("", file[from:end]...)
			s.age(random)
			from, sent = end, max(sent, end)
			if random.IntN(3) == 0 {
				from = max(from-random.IntN(12), 0)
			}
			require.Equal(t, texts[:sent], s.search(ofS), "seed %d", seed)
			require.Equal(t, texts[:sent], s.search(ofS+` |= "at"`), "seed %d", seed)
		}
	}
}

func TestAStackTraceKeepsItsOrderAmongTheLinesOfOtherThreads(t *testing.T) {
	for _, at := range []int64{epoch, epoch + 123} {
		s := newQueried(t)
		of := func(offset int64, text string) line { return line{service("s"), nil, at + offset*1e6, text} }
		s.push("", of(-5, "before"), of(0, "at d"), of(0, "at c"))
		s.push("", of(-1, "another thread"), of(0, "at b"), of(0, "at a"), of(5, "after"))
		require.Equal(t, []string{"at d", "at c", "at b", "at a"}, s.search(ofS+` |= "at "`))
	}
}

// frugal is a signal whose scans remember few lines, and fail if they hold more than that takes.
type frugal struct{ logs }

type frugalTail struct{ signal.Tail }

func (f frugal) NewTail(r keys.Range, blocks []signal.Block) signal.Tail {
	return frugalTail{f.logs.NewTail(r, blocks)}
}

func (t frugalTail) Scan(ctx context.Context, v signal.View, request []byte) ([]byte, error) {
	var held atomic.Int64
	v.Charge = func(bytes int64) error {
		if held.Add(bytes) > 2<<20 && bytes > 0 {
			return refusal.OverLimit.Errorf("the scan holds too much")
		}
		return nil
	}
	return t.Tail.Scan(sched.New(sched.Config{Cores: 1, Memory: 16 << 20}).Context(ctx), v, request)
}

func TestALiveTailPassesLateLinesAndBurstsInLittleMemory(t *testing.T) {
	for _, gap := range []int64{0, 1e8} {
		s := &queried{Store: signaltest.New(frugal{}, nil), t: t}
		push := func(first, step int, text string) (failed []string) {
			var lines []line
			for i := first; i < 30_000; i += step {
				lines = append(lines, line{service("s"), nil, epoch + 1 + int64(i)*gap, fmt.Sprintf("%s n=%d left=%d", text, i, i%1000)})
				if i%1000 == 0 {
					failed = append(failed, lines[len(lines)-1].text)
				}
			}
			s.push("", lines...)
			return failed
		}
		follower := logql.Follow(s.parse(ofS+" | logfmt | left < 1").(*syntax.LogQuery), 0, 100)
		require.Empty(t, s.poll(follower))
		burst := push(0, 1, "served")
		s.flush()
		require.ElementsMatch(t, burst, s.poll(follower))
		late := push(0, 500, "late")
		require.ElementsMatch(t, late, s.poll(follower))
		push(1, 1, "served")
		require.Empty(t, s.poll(follower), "these lines were sent again")
	}
}

func TestALiveTailPassesAStepWithMoreGroupsThanAScanCanHold(t *testing.T) {
	s := &queried{Store: signaltest.New(frugal{}, nil), t: t}
	follower := logql.Follow(s.parse(ofS+` |= "000"`).(*syntax.LogQuery), 0, 100)
	require.Empty(t, s.poll(follower))
	var lines []line
	for pod := range 30_000 {
		lines = append(lines, line{map[string]string{"service_name": "s", "k8s_pod_name": fmt.Sprint(pod)}, nil, epoch + 1, fmt.Sprint(pod)})
	}
	s.push("", lines...)
	s.flush()
	want := slices.DeleteFunc(lines, func(l line) bool { return !strings.Contains(l.text, "000") })
	require.Len(t, s.poll(follower), len(want))
}

func TestAPushThatHasAStackTraceWholeOrdersItThoughItsEndCameFirst(t *testing.T) {
	s := newQueried(t)
	var file []line
	texts := []string{"before", "at d", "at c", "at b", "at a", "after"}
	for i, offset := range []int64{1, 2, 2, 2, 2, 3} {
		file = append(file, line{service("s"), nil, epoch + offset, texts[i]})
	}
	s.push("", file[3:]...)
	s.push("", file...)
	for range 2 {
		require.Equal(t, texts, s.search(ofS))
		require.Equal(t, texts[1:5], s.search(ofS+` |= "at "`))
		s.flush()
	}
}

func TestALineFilterDoesNotChooseAmongCopiesThatDifferInSeveralLevels(t *testing.T) {
	with := func(levels ...string) (lines []line) {
		for i, level := range levels {
			lines = append(lines, line{service("s"), map[string]string{"detected_level": level}, epoch + int64(i), []string{"one two", "two", "three"}[i]})
		}
		return lines
	}
	copies := [][]line{with("error", "info", "warn"), with("info", "error", "debug")}
	for seed := range uint64(10) {
		s, random := newQueried(t), rand.New(rand.NewPCG(seed, 12))
		for _, i := range random.Perm(2) {
			s.pushVariant("a key", copies[0], copies[i])
			s.age(random)
		}
		for range 3 {
			require.Equal(t, 1, s.count(ofS+` |= "one" | detected_level="error"`), "seed %d", seed)
			require.Equal(t, []string{"one two"}, s.search(ofS+` |= "two" | detected_level="error"`), "seed %d", seed)
			s.age(random)
		}
	}
}

func TestAHintAfterThatOfTheLevelIsNotTakenForIt(t *testing.T) {
	s := newQueried(t)
	s.push("", line{map[string]string{"service_name": "s", "detected_level": "error"}, map[string]string{"n": "1"}, epoch, "failed"})
	require.Len(t, s.search(ofS+` | detected_level="error" | n="1"`), 1)
}

func TestAMergeThatCopiesARowGroupKeepsTheBestCopy(t *testing.T) {
	old := []line{{service("s"), nil, epoch, "first"}}
	for _, withAttribute := range []bool{false, true} {
		s := newQueried(t)
		s.Store = signaltest.New(drawnSignal{sizes: block.Sizes{Rows: 16, SectionBytes: 1 << 20}}, nil)
		s.Upgrade()
		if withAttribute {
			s.pushVariant("a key", old, []line{{service("s"), map[string]string{"flags_2": "x"}, epoch, "first"}})
		} else {
			s.push("a key", old...)
		}
		s.push("", line{service("s"), nil, epoch, "second"})
		s.flush()
		s.push("a key", old...)
		s.push("", slices.Repeat([]line{{service("s"), nil, epoch + 1e6, "filler"}}, 10)...)
		s.flush()
		s.merge()
		require.Equal(t, []string{"first", "second"}, s.search(ofS+` != "filler"`))
		require.Equal(t, withAttribute, s.count(ofS+` | flags_2="x"`) == 1)
		require.Equal(t, 12, s.rowsInBlocks())
	}
}

func TestLinesKeepTheirOrderThoughAScanCannotRememberAllThatWereSentAgain(t *testing.T) {
	s := newQueried(t)
	s.Store = signaltest.New(drawnSignal{sizes: block.Sizes{Rows: 16, SectionBytes: 1 << 20}, linesAtOnce: 4}, nil)
	s.Upgrade()
	var file []line
	var texts []string
	for i := range 60 {
		texts = append(texts, fmt.Sprint("at ", i*7919%60))
		file = append(file, line{service("s"), nil, epoch + 1 + int64(i/20), texts[i]})
	}
	for _, size := range []int{3, 7} {
		for _, batch := range slices.Collect(slices.Chunk(file, size)) {
			s.push("", batch[:min(len(batch), 5)]...)
		}
		s.flush()
	}
	for _, step := range []func(){func() {}, s.merge} {
		step()
		require.Equal(t, texts, s.search(ofS))
	}
}
