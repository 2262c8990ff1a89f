// Package week is a data set: a week of text, JSON and logfmt from 300 services, and the questions that people ask of it.
// The right answers come from what the generator knows of each line, and share no code with Pail.
package week

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pail/lab/dataset"
)

// Size is the flags that decide the data.
type Size struct {
	Lines int    `default:"20000000" help:"Lines in the week."`
	Seed  uint64 `default:"1" help:"Decides every line."`
	// The peer then stores no line of JSON, only its fields.
	PeerFields bool `help:"Have the peer take JSON apart as it comes, as its users would."`
	OwnLevels  bool `help:"Send each line's level as structured metadata too, and count by that."`
}

const (
	week         = 7 * day
	day          = 24 * time.Hour
	serviceCount = 300
	// slotLines is how many lines are generated, and sent, together.
	slotLines = 2000
	// One write in messy is sent again, and another is late, by lateSlots.
	messy     = 100
	lateSlots = 30
)

type service struct {
	name, namespace string
	format          format
	pods            int
	lifetime        time.Duration // of its pods
	otlp            bool
	statements      []statement
}

// line is what was sent, and what its text says.
type line struct {
	time                 int64
	service              *service
	pod, text, level     string
	order                string // an attribute, outside the text
	id, user, address    string
	status, milliseconds int // zero if the text has none
}

type generator struct {
	Size
	start, end int64
	services   []*service
}

// New returns the week that ends at a time.
func New(size Size, end time.Time) dataset.Set {
	g := newGenerator(size, end)
	return dataset.Set{Writes: g.writes, Questions: g.questions(), Peer: victoriaLogs}
}

var victoriaLogs = dataset.Peer{
	Name: "VictoriaLogs",
	Args: func(address, dir string) []string {
		return []string{"-httpListenAddr=" + address, "-storageDataPath=" + dir, "-retentionPeriod=30d", "-search.maxQueryDuration=5m"}
	},
	Settle: []dataset.Request{{Path: "/internal/force_flush", Body: []byte{}}, {Path: "/internal/force_merge", Body: []byte{}}},
}

func newGenerator(size Size, end time.Time) *generator {
	g := &generator{Size: size, start: end.Add(-week).UnixNano(), end: end.UnixNano()}
	random := rand.New(rand.NewPCG(size.Seed, math.MaxUint64))
	for i := range serviceCount {
		g.services = append(g.services, &service{
			name: fmt.Sprintf("%s-%s-%d", pick(random, nouns), pick(random, roles), i), namespace: fmt.Sprint("team-", i%11),
			format: format(i % int(formats)), pods: 1 + random.IntN(2) + 8/(1+i/4), lifetime: time.Duration(20+random.IntN(200)) * time.Hour,
			otlp: i%7 == 5, statements: newStatements(random),
		})
	}
	return g
}

func (g *generator) slots() int { return max(g.Lines/slotLines, 1) }

// slot returns the lines of one stretch of the week, in order of time.
func (g *generator) slot(n int) []line {
	random := rand.New(rand.NewPCG(g.Seed, uint64(n)))
	width := int64(week) / int64(g.slots())
	lines := make([]line, slotLines)
	for i := range lines {
		l := &lines[i]
		l.time = g.start + int64(n)*width + random.Int64N(width)
		l.service = g.services[skewed(random, serviceCount)]
		release := uint32((l.time-g.start)/int64(l.service.lifetime)+1) * 2654435761
		l.pod = fmt.Sprintf("%s-%08x-%d", l.service.name, release, random.IntN(l.service.pods))
		l.compose(random)
	}
	slices.SortFunc(lines, func(a, b line) int { return cmp.Compare(a.time, b.time) })
	return lines
}

// skewed returns a number below n, by Zipf's law.
func skewed(random *rand.Rand, n int) int {
	return min(int(math.Pow(float64(n+1), random.Float64())), n) - 1
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func (g *generator) writes(yield func(func() dataset.Write) bool) {
	send := func(n int, isRetry bool) bool {
		encode := func(as func([]line) dataset.Write) func() dataset.Write {
			return func() dataset.Write {
				w := as(g.slot(n))
				if isRetry { // which the peer would count twice
					return dataset.Write{Pail: w.Pail}
				}
				return w
			}
		}
		return yield(encode(g.asPush)) && yield(encode(g.asExport))
	}
	g.sendings(send)
}

// sendings yields the slots in the order in which they are sent, and whether each has been sent before.
func (g *generator) sendings(send func(n int, isRetry bool) bool) {
	for n := range g.slots() + lateSlots {
		if n < g.slots() && n%messy != 1 && !send(n, false) {
			return
		}
		if old := n - lateSlots; old >= 0 && old%messy <= 1 && !send(old, old%messy == 0) {
			return
		}
	}
}
