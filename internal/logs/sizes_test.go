package logs

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/keys"
	"pail/internal/logs/block"
	"pail/internal/logs/logql"
	"pail/internal/logs/logql/syntax"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

var sizeSeeds = flag.Uint64("logs.seeds", 12, "how many stores of random sizes to compare with a list of their lines")

// drawnSignal writes blocks of small parts, and its scans see a standing deletion if it has one.
type drawnSignal struct {
	logs
	sizes       block.Sizes
	deleted     []signal.Hidden
	linesAtOnce int
}

func (d drawnSignal) Flush(ctx context.Context, r keys.Range, chunks []signal.Chunk, out signal.BlockSink) error {
	return d.logs.Flush(block.WithSizes(ctx, d.sizes), r, chunks, out)
}

func (d drawnSignal) Merge(ctx context.Context, inputs []signal.Block, horizon func(string) int64, out signal.BlockSink) error {
	return d.logs.Merge(block.WithSizes(ctx, d.sizes), inputs, horizon, out)
}

func (d drawnSignal) NewTail(r keys.Range, blocks []signal.Block) signal.Tail {
	return drawnTail{d.logs.NewTail(r, blocks), d}
}

type drawnTail struct {
	signal.Tail
	of drawnSignal
}

func (t drawnTail) Scan(ctx context.Context, v signal.View, request []byte) ([]byte, error) {
	v.Deleted = t.of.deleted
	v.Inherited = plainTails{v.Inherited}
	return (&source{tail: t.Tail.(*tail), view: v, linesAtOnce: t.of.linesAtOnce}).serve(ctx, request)
}

type plainTails struct{ signal.Inherited }

func (p plainTails) Read(ctx context.Context, r keys.Range, use func(signal.Tail, signal.View) error) error {
	return p.Inherited.Read(ctx, r, func(t signal.Tail, v signal.View) error { return use(t.(drawnTail).Tail, v) })
}

// shippers is some pods of one service, each with a file that it sends in batches.
type shippers struct {
	*queried
	random *rand.Rand
	files  [6][]line
	pushes [][]line
}

// ship sends a pod's next lines, often with its last ones again. One that is old stores them as format 2 did.
func (s *shippers) ship(old bool) {
	pod := s.random.IntN(len(s.files))
	file := s.files[pod]
	from, at := len(file), epoch+1+s.random.Int64N(3)*1e9
	if len(file) > 0 {
		at = file[len(file)-1].time
	}
	for i := range 1 + s.random.IntN(8) {
		at += []int64{0, 0, 7, 1e9}[s.random.IntN(4)]
		text := fmt.Sprint([]string{"ERROR failed ", "done ", "secret "}[s.random.IntN(3)], pod, " ", len(file)*7919%1000, " ", old)
		file = append(file, line{map[string]string{"service_name": "s", "k8s_pod_name": fmt.Sprint(pod)}, map[string]string{"n": fmt.Sprint(i % 2)}, at, text})
	}
	for back := s.random.IntN(20) - 10; !old && back > 0 && from > 0 && strings.HasSuffix(file[from-1].text, "false"); back-- {
		from--
	}
	s.files[pod] = file
	s.pushes = append(s.pushes, file[from:])
	if old {
		s.pushAsFormat2(s.random.Uint32()&^1, file[from:]...)
	} else {
		s.push("", file[from:]...)
	}
}

func (s *shippers) disturb() {
	push := s.pushes[s.random.IntN(len(s.pushes))]
	switch first := signaltest.Hasher.Service("t", "s").Lo; s.random.IntN(5) {
	case 0, 1:
		s.push("", push...)
	case 2:
		require.NoError(s.t, s.Restart(s.t.Context(), keys.Cuts{first + s.random.Uint64N(1<<32)}[:s.random.IntN(2)], false))
	}
	s.age(s.random)
}

var plainFilters = map[string]func(line) bool{
	``:                         func(line) bool { return true },
	`|= "failed"`:              func(l line) bool { return strings.Contains(l.text, "failed") },
	`|~ "(?i)DONE"`:            func(l line) bool { return strings.Contains(l.text, "done") },
	`| n="1"`:                  func(l line) bool { return l.metadata["n"] == "1" },
	`| detected_level="error"`: func(l line) bool { return strings.Contains(l.text, "ERROR") },
}

func TestOneWarmStoreOfAnySizesAnswersAsAListOfItsLinesWould(t *testing.T) {
	for seed := range *sizeSeeds {
		random := rand.New(rand.NewPCG(seed, 33))
		sig := drawnSignal{sizes: block.Sizes{Rows: 1 << random.IntN(8), SectionBytes: 1 << random.IntN(12)}, linesAtOnce: 1 << (seed % 10)}
		if random.IntN(3) == 0 {
			deletion := signal.Deletion{Tenant: "t", Kind: signal.Logs, Keys: keys.All, End: math.MaxInt64, Selectors: []string{ofS + ` |= "secret"`}}
			sig.deleted = []signal.Hidden{{Deletion: deletion, InBlocks: true}}
		}
		s := &shippers{queried: newQueried(t), random: random}
		s.Store = signaltest.New(sig, nil)
		s.Upgrade()
		want := func(files [][]line, passes func(line) bool) (texts []string) {
			for _, l := range slices.Concat(files...) {
				if passes(l) && (sig.deleted == nil || !strings.Contains(l.text, "secret")) {
					texts = append(texts, l.text)
				}
			}
			return slices.Sorted(slices.Values(texts))
		}
		follower := logql.Follow(s.parse(ofS).(*syntax.LogQuery), 0, 100)
		followed := s.poll(follower)
		for turn := range 30 {
			s.ship(turn < 5)
			s.disturb()
			s.CheckMemos("parquet footer", "pail.logs.index") // the first is slow to load, and the second gets a new serial
			for _, filter := range slices.Sorted(maps.Keys(plainFilters)) {
				query, files := ofS+filter, s.files[:]
				if pod := random.IntN(2 * len(files)); pod < len(files) {
					query, files = fmt.Sprintf(`{k8s_pod_name="%d"} %s`, pod, filter), files[pod:pod+1]
				}
				texts := want(files, plainFilters[filter])
				require.Equal(t, len(texts), s.count(query), "seed %d: %s", seed, query)
				require.Equal(t, texts, slices.Sorted(slices.Values(s.search(query))), "seed %d: %s", seed, query)
			}
			if random.IntN(3) == 0 {
				followed = append(followed, s.poll(follower)...)
				require.Equal(t, want(s.files[:], plainFilters[``]), slices.Sorted(slices.Values(followed)), "seed %d", seed)
			}
		}
	}
}

// A shipper cuts a file anywhere, often goes back, and retries old batches.
func TestLinesOfOneTimeKeepTheirOrderInAStoreOfAnySizes(t *testing.T) {
	for seed := range *sizeSeeds {
		s, random := newQueried(t), rand.New(rand.NewPCG(seed, 21))
		s.Store = signaltest.New(drawnSignal{sizes: block.Sizes{Rows: 1 << random.IntN(6), SectionBytes: 1 << random.IntN(12)}, linesAtOnce: 1 << random.IntN(7)}, nil)
		s.Upgrade()
		var file []line
		var texts []string
		for at := epoch + 1; len(file) < 40; at += []int64{0, 0, 0, 0, 0, 7}[random.IntN(6)] {
			texts = append(texts, fmt.Sprint("at ", len(file)*7919%40))
			file = append(file, line{service("s"), nil, at, texts[len(file)]})
		}
		var pushes [][]line
		for from, sent := 0, 0; sent < len(file); {
			end := min(from+1+random.IntN(9), len(file))
			pushes = append(pushes, file[from:end])
			s.push("", file[from:end]...)
			s.push("", pushes[random.IntN(len(pushes))]...)
			s.age(random)
			from, sent = max(end-max(random.IntN(24)-16, 0), 0), max(sent, end)
			require.Equal(t, texts[:sent], s.search(ofS+[]string{"", ` |= "at"`}[random.IntN(2)]), "seed %d", seed)
		}
		s.flush()
		s.merge()
		require.GreaterOrEqual(t, s.rowsInBlocks(), len(file))
		require.Equal(t, texts, s.search(ofS), "seed %d", seed)
	}
}
