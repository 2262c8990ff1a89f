package logs

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/logs/logql"
	"pail/internal/signal/signaltest"
)

// volume is a count by one label, in each of ten steps.
type volume struct {
	by, level          string
	start, step, width int64
}

func (v volume) ask(s *queried) map[string]int {
	stages := "| drop __error__"
	if v.level != "" {
		stages = fmt.Sprintf("| detected_level=%q", v.level)
	}
	query := fmt.Sprintf(`sum by (%s) (count_over_time({service_name=~".+"} %s [%dms]))`, v.by, stages, v.width/1e6)
	matrix, err := s.reader().Range(s.t.Context(), s.parse(query), logql.Steps{Start: v.start, End: v.start + 9*v.step, Step: v.step})
	require.NoError(s.t, err)
	counts := map[string]int{}
	for _, series := range matrix {
		for _, p := range series.Floats {
			counts[fmt.Sprint(series.Metric.Get(v.by), " ", p.T)] = int(p.F)
		}
	}
	return counts
}

func (v volume) of(lines []line) map[string]int {
	counts := map[string]int{}
	for _, l := range lines {
		label := cmp.Or(l.stream[v.by], l.metadata[v.by])
		if v.by == "level_extracted" && l.stream["level"] != "" {
			label = l.metadata["level"]
		}
		for end := v.start; end <= v.start+9*v.step; end += v.step {
			if end-v.width < l.time && l.time <= end && (v.level == "" || v.level == l.metadata["detected_level"]) {
				counts[fmt.Sprint(label, " ", end/1e6)]++
			}
		}
	}
	return counts
}

func TestCountsByWholeSecondsAgreeWithTheLines(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 34))
		pick := func(from ...string) string { return from[random.IntN(len(from))] }
		s := newQueried(t)
		var pushes [][]line
		var lines []line
		for range 15 {
			var push []line
			for from := epoch + random.Int64N(400)*1e9; len(push) < 12; {
				l := line{service(pick("s", "a", "b")), map[string]string{"detected_level": pick("info", "error", "odd")}, from, fmt.Sprint(len(lines))}
				l.time += random.Int64N(4)*1e9 + []int64{-1, 0, 1, random.Int64N(1e9)}[random.IntN(4)]
				maps.Copy(l.stream, []map[string]string{nil, nil, {"level": "warn"}, {"k8s_pod_name": pick("p", "q")}}[random.IntN(4)])
				if random.IntN(60) == 0 {
					l.metadata["level"] = "debug"
				}
				push, lines = append(push, l), append(lines, l)
			}
			pushes = append(pushes, push)
			s.push("", push...)
			s.age(random)
			if again := pushes[random.IntN(len(pushes))]; random.IntN(4) == 0 {
				if random.IntN(2) == 0 { // in another batch, where a line at a whole millisecond would count again
					again = slices.DeleteFunc(slices.Clone(again), func(l line) bool { return l.time%1e6 == 0 })
				}
				s.push("", again...)
				s.age(random)
			}
			for range 6 {
				v := volume{pick("detected_level", "service_name", "level", "level_extracted", "k8s_pod_name"), pick("", "", "error"), epoch, 1e9, 1e9}
				v.start = lines[random.IntN(len(lines))].time/1e9*1e9 + random.Int64N(5)/4*5e8
				v.step *= 1 + random.Int64N(2)*random.Int64N(50)
				v.width *= 1 + random.Int64N(2)*random.Int64N(300)
				require.Equal(t, v.of(lines), v.ask(s), "seed %d, %+v", seed, v)
			}
		}
	}
}

func TestAVolumeReadsUnderTwoBytesALine(t *testing.T) {
	s, random := newQueried(t), rand.New(rand.NewPCG(1, 2))
	var lines []line
	for push := range int64(40) {
		for range 1000 {
			late := push % 10 / 9 * 12 // so that runs and blocks overlap
			at := epoch + 1 + (2*(push-late)+late/12)*1000e9 + random.Int64N(1000e9)
			lines = append(lines, line{service("a"), map[string]string{"detected_level": []string{"info", "error"}[random.IntN(2)]}, at, "x"})
		}
		s.push("", lines[len(lines)-1000:]...)
		if push%20 == 19 {
			require.NoError(t, s.Flush(t.Context()))
			s.Trim()
		}
	}
	v := volume{"detected_level", "", epoch, 10_000e9, 10_000e9}
	for range 2 {
		require.Equal(t, v.of(lines), v.ask(s))
		var read int64
		for _, b := range s.Blocks() {
			read += b.(*signaltest.Block).BytesRead.Load()
		}
		require.Less(t, read, int64(2*len(lines)))
		require.NoError(t, s.Merge(t.Context(), func(string) int64 { return math.MinInt64 }))
	}
}

// withOwnNames has metadata of two values, of some, and of too many to be listed.
func withOwnNames(random *rand.Rand, at int64, text string, zones int) line {
	l := line{service([]string{"a", "b"}[random.IntN(2)]), map[string]string{"detected_level": []string{"info", "error"}[random.IntN(2)]}, at, text}
	l.metadata["grade"] = l.metadata["detected_level"] + "!"
	l.metadata["visit"] = fmt.Sprint("v", random.IntN(200))
	if zone := random.IntN(zones); zone > 0 {
		l.metadata["zone"] = fmt.Sprint("z", zone)
	}
	return l
}

func TestCountsByAnyNameAgreeWithTheLines(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 35))
		s := newQueried(t)
		var lines []line
		for range 8 {
			first, zones := len(lines), 1+random.IntN(24)
			for range 1 + random.IntN(120) {
				lines = append(lines, withOwnNames(random, epoch+1+random.Int64N(100e9), fmt.Sprint(len(lines)), zones))
			}
			for range 1 + random.IntN(5)/4 {
				s.push("", lines[first:]...)
				s.age(random)
			}
			for _, by := range []string{"grade", "zone", "visit", "absent"} {
				v := volume{by, []string{"", "error"}[random.IntN(2)], epoch + 10e9, 10e9, 10e9}
				require.Equal(t, v.of(lines), v.ask(s), "seed %d, %+v", seed, v)
			}
		}
	}
}

func TestAVolumeByASendersOwnNameReadsUnderTwoBytesALine(t *testing.T) {
	s, random := newQueried(t), rand.New(rand.NewPCG(1, 2))
	var lines []line
	for push := range int64(40) {
		for range 1000 {
			lines = append(lines, withOwnNames(random, epoch+1+push*1000e9+random.Int64N(1000e9), "x", 3))
		}
		s.push("", lines[len(lines)-1000:]...)
	}
	require.NoError(t, s.Flush(t.Context()))
	s.Trim()
	for _, by := range []string{"grade", "zone"} {
		v := volume{by, "", epoch, 10_000e9, 10_000e9}
		require.Equal(t, v.of(lines), v.ask(s))
	}
	var read int64
	for _, b := range s.Blocks() {
		read += b.(*signaltest.Block).BytesRead.Load()
	}
	require.Less(t, read, int64(2*len(lines)))
}
