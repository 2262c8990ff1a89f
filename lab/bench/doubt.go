package bench

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"pail/lab/fleet"
)

// A part does not know when the other parts' writes were acknowledged. It
// presumes that they were prompt, and checks each answer as strictly as a lone
// generator would. An answer that is wrong only on that presumption is a doubt.
// Each part hands on which of its writes were not prompt, and the merge decides.
const (
	// A prompt write is acknowledged within promptSeconds of the start of its second.
	promptSeconds = 4
	// skewSeconds is how far the generators' clocks may differ.
	skewSeconds = 1
	// delays has one entry for this many seconds of one host's signal.
	spellSeconds = 15
	neverAcked   = math.MaxUint8
	// keptDoubts bounds the size of a report.
	keptDoubts = 300
)

// doubt is an answer that is wrong if some writes of other parts were acknowledged in time.
type doubt struct {
	Number      int64 // within its part
	Class, What string
	// Sent and OwedBefore are stamps: the query had to see all that was acknowledged before the latter.
	Sent, OwedBefore int32
	// The writes that were presumed are among those of this signal, these hosts and these seconds.
	Signal      fleet.Signal
	Hosts       *big.Int
	First, Last int
}

func (d *doubt) rests(on fleet.Write) {
	d.Signal, d.First, d.Last = on.Signal, min(d.First, on.Second), max(d.Last, on.Second)
	d.Hosts.SetBit(d.Hosts, on.Host, 1)
}

// presuming is history with the other parts' writes taken as prompt. It tells note, if not nil, of each.
func (l *ledger) presuming(d demand, sent, answered time.Time, note func(fleet.Write)) fleet.History {
	known := l.history(d, sent, answered)
	if l.parts == 1 {
		return known
	}
	// The ledger's last second is one in which the load has ended.
	before := min(l.seconds-1, int(l.owedBefore(d, sent))/1000-promptSeconds-skewSeconds)
	return func(w fleet.Write) fleet.Presence {
		if w.Host%l.parts == l.part || w.Second >= before || w.Second < l.first[w.Signal] {
			return known(w)
		} else if note != nil {
			note(w)
		}
		return fleet.Certain
	}
}

// doubts counts them all, and keeps an even sample.
type doubts struct {
	mu      sync.Mutex
	count   int64
	kept    []doubt
	answers answers
	// shared has every doubted count that this part made for all.
	shared []keptAnswer

	// cores holds a token for each that rechecks may take.
	cores chan struct{}
}

// grant gives rechecks more cores.
func (s *doubts) grant(cores int) {
	for range cores {
		s.cores <- struct{}{}
	}
}

// recheck judges an answer on what this part knows. That takes several times as long for each step as the first check, and one
// late part makes most answers need it. So they wait their turn for one core while the load lasts.
func (r *run) recheck(q asked, d demand, answer reply) error {
	<-r.doubts.cores
	defer r.doubts.grant(1)
	memos := r.ledger.memos.Load()
	known := r.ledger.history(d, answer.sent, answer.answered)
	return memos.known.Check(q.Query, answer.body, known, memos.settled(r.ledger.owedBefore(d, answer.sent)))
}

// doubt records an answer that passed on what this part knows, and failed at some steps on what it presumes.
func (r *run) doubt(c class, q asked, steps []bool, d demand, answer reply) {
	one := doubt{Class: c.String(), Sent: r.ledger.stamp(answer.sent), OwedBefore: r.ledger.owedBefore(d, answer.sent), Hosts: new(big.Int), First: math.MaxInt}
	var place int64
	if one.Number, place = r.doubts.enter(); place < keptDoubts {
		err := q.Check(answer.body, r.ledger.presuming(d, answer.sent, answer.answered, one.rests))
		one.What = fmt.Sprintf("%.800s", r.describe(q, d, answer, err))
		r.doubts.keep(place, one)
	}
	if r.AnswerBytes <= 0 && !q.question.Shared {
		return
	}
	kept := keptAnswer{
		Doubt: one.Number, Question: q.question, Steps: steps, Node: answer.node, Token: d.write,
		Sent: one.Sent, OwedBefore: one.OwedBefore, Answered: r.ledger.stamp(answer.answered),
	}
	if answer.body != nil {
		kept.Body = slices.Clone(packer.EncodeAll(answer.body, nil))
	}
	r.doubts.mu.Lock()
	defer r.doubts.mu.Unlock()
	if q.question.Shared {
		r.doubts.shared = append(r.doubts.shared, kept)
	} else {
		r.doubts.answers.add(kept, r.AnswerBytes)
	}
}

// enter counts a doubt, and draws its place in the sample, which may be past the end.
func (s *doubts) enter() (number, place int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.count++; s.count > keptDoubts {
		return s.count, rand.Int64N(s.count)
	}
	s.kept = append(s.kept, doubt{})
	return s.count, s.count - 1
}

func (s *doubts) keep(place int64, d doubt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kept[place] = d
}

// delays is what the merge needs of a part's history. For each signal, host and
// spell it holds 0 if every write was prompt, or else within how many seconds
// of the spell's start they were all acknowledged.
type delays struct {
	Hosts, Spells int
	Seconds       []uint8
}

func (d delays) at(signal fleet.Signal, ownHost, second int) *uint8 {
	return &d.Seconds[(int(signal)*d.Hosts+ownHost)*d.Spells+second/spellSeconds]
}

func (l *ledger) delays() delays {
	d := delays{Hosts: l.hosts, Spells: l.seconds/spellSeconds + 1}
	d.Seconds = make([]uint8, len(fleet.Signals)*d.Hosts*d.Spells)
	for _, signal := range fleet.Signals {
		for host := range l.hosts {
			for second := range l.seconds - 1 {
				acked := int(l.entry(fleet.Write{Signal: signal, Host: host*l.parts + l.part, Second: second}).acked.Load())
				if spell := d.at(signal, host, second); acked == 0 {
					*spell = neverAcked
				} else if acked > (second+promptSeconds)*1000 {
					*spell = max(*spell, uint8(min(neverAcked, acked/1000+1-second/spellSeconds*spellSeconds)))
				}
			}
		}
	}
	return d
}

// upheld reports whether every write that the doubt rests on was indeed owed to the query.
func (d *doubt) upheld(parts []delays) bool {
	for host := range d.Hosts.BitLen() {
		for start := d.First / spellSeconds * spellSeconds; d.Hosts.Bit(host) == 1 && start <= d.Last; start += spellSeconds {
			took := int(*parts[host%len(parts)].at(d.Signal, host/len(parts), start))
			if took == neverAcked || took > 0 && (start+took+skewSeconds)*1000 >= int(d.OwedBefore) {
				return false
			}
		}
	}
	return true
}
