package bench

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"pail/lab/fleet"
)

// A doubt alone can be judged only if none of the writes that it rests on was
// late. So each part also hands on when each of its writes was acknowledged, the doubted
// counts that it made for all parts and, if it has room, other doubted answers. The merge then checks those answers
// again, with what all the parts know.

// answerOverhead is about what a keptAnswer takes besides its body.
const answerOverhead = 100

var (
	packer, _   = zstd.NewWriter(nil) // they fail only for an option
	unpacker, _ = zstd.NewReader(nil)
)

// keptAnswer is a doubted answer.
type keptAnswer struct {
	// Doubt is the doubt's number within its part.
	Doubt    int64
	Question question
	// Steps, if not nil, marks the doubted ones.
	Steps []bool
	Node  string
	// Token, if not nil, is the write whose token the query carried.
	Token                      *fleet.Write
	Sent, OwedBefore, Answered int32  // stamps
	Body                       []byte // in zstd; nil for 404

	rank float64
}

// answers keeps an even sample of the doubted answers, as large as fits in some bytes.
type answers struct {
	kept  []keptAnswer
	bytes int64
	// Those of a rank below cutOff are left out.
	cutOff float64
}

func (s *answers) add(a keptAnswer, room int64) {
	if a.rank = rand.Float64(); a.rank < s.cutOff {
		return
	}
	s.kept, s.bytes = append(s.kept, a), s.bytes+a.size()
	for s.bytes > room {
		s.cutOff += (1 - s.cutOff) / 16
		s.kept, s.bytes = slices.DeleteFunc(s.kept, func(a keptAnswer) bool { return a.rank < s.cutOff }), 0
		for _, a := range s.kept {
			s.bytes += a.size()
		}
	}
}

func (a keptAnswer) size() int64 { return int64(len(a.Body)+len(a.Steps)) + answerOverhead }

// acks holds, for each write of a part, within how many seconds of the start of
// its second it was acknowledged: at least promptSeconds, or else neverAcked.
type acks struct {
	Hosts, Seconds int
	Within         []uint8 // in the ledger's order
}

func (l *ledger) acks() *acks {
	a := &acks{l.hosts, l.seconds, make([]uint8, len(l.entries))}
	for i := range l.entries {
		if acked := int(l.entries[i].acked.Load()); acked == 0 {
			a.Within[i] = neverAcked
		} else {
			a.Within[i] = uint8(min(neverAcked, max(promptSeconds, (acked+999)/1000-i%l.seconds)))
		}
	}
	return a
}

// history returns what an answer must and may show, given the acks of every part.
func (a *keptAnswer) history(parts []*acks) fleet.History {
	return func(w fleet.Write) fleet.Presence {
		p := parts[w.Host%len(parts)]
		if w.Second >= p.Seconds || w.Second > int(a.Answered)/1000+1 {
			return fleet.Absent
		}
		within := int(p.Within[(int(w.Signal)*p.Hosts+w.Host/len(parts))*p.Seconds+w.Second])
		if within != neverAcked && (w.Second+within+skewSeconds)*1000 <= int(a.OwedBefore) || a.Token != nil && w == *a.Token {
			return fleet.Certain
		}
		return fleet.Possible
	}
}

// checkAgain returns, for each part and each answer that it kept, what is wrong with that, if anything.
func checkAgain(tallies []*tally) ([][]error, error) {
	var all []*acks
	kept := 0
	for _, t := range tallies {
		all, kept = append(all, t.Acks), kept+len(t.Answers)
	}
	if kept == 0 {
		return nil, nil
	}
	f, wrong := fleet.New(tallies[0].Fleet), make([][]error, len(tallies))
	var memo fleet.Memo
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, t := range tallies {
		wrong[i] = make([]error, len(t.Answers))
		for j, a := range t.Answers {
			group.Go(func() (err error) {
				var body []byte
				if a.Body != nil {
					if body, err = unpacker.DecodeAll(a.Body, nil); err != nil {
						return fmt.Errorf("read an answer of part %d: %w", i, err)
					}
				}
				q, settled := fleet.AtSteps(a.Question.query(f), a.Steps), int(a.OwedBefore)/1000-neverAcked-skewSeconds
				if err := memo.Check(q, body, a.history(all), settled); err != nil {
					wrong[i][j] = fmt.Errorf("at %.3f s, %s%s: %w", float64(a.Sent)/1000, a.Node, q.URL(), err)
				}
				return nil
			})
		}
	}
	return wrong, group.Wait()
}
