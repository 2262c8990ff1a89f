package bench

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"maps"
	"slices"

	"pail/lab/fleet"
)

// Part is what one of several generators adds to its report, so that Merge can join them.
type Part struct {
	Index int `json:"index"`
	Of    int `json:"of"`
	// Start is when the load began, in Unix seconds.
	Start int64 `json:"start"`
	// Doubts counts the answers that only the merge can judge.
	Doubts int64 `json:"doubts"`
	// Tally is a tally, in gob and gzip.
	Tally []byte `json:"tally"`
}

// tally is the figures of a part that cannot be had from its report.
type tally struct {
	Classes  [classCount]counts
	Timeline []spell
	Delays   delays
	Doubts   []doubt
	Fleet    fleet.Config
	Acks     *acks
	Answers  []keptAnswer
	// Record is nil without a scenario.
	Record *record
}

// Generator says whether one part kept up. If not, the run measured it and not the nodes.
type Generator struct {
	Cores    float64 `json:"cores"`
	CPUs     int     `json:"cpus"`
	MemoryGB float64 `json:"memory_gb"`
	Writes   float64 `json:"writes_per_s"`
	LagP99   Millis  `json:"lag_p99_ms"`
	LagMax   Millis  `json:"lag_max_ms"`
	// Stolen is the share of its machine's time that the hypervisor took, and WorstStolen that of the worst point of the timeline.
	Stolen      float64 `json:"stolen_share"`
	WorstStolen float64 `json:"worst_stolen_share"`
	// ChecksSeconds is how long after the load it still checked answers, and AuditSeconds how long its audit then took.
	ChecksSeconds float64 `json:"checks_after_load_s"`
	AuditSeconds  float64 `json:"audit_s"`
}

func (r *run) part(timeline []spell) *Part {
	t := &tally{Timeline: timeline, Delays: r.ledger.delays(), Doubts: r.doubts.kept}
	t.Fleet, t.Acks, t.Answers = r.Fleet, r.ledger.acks(), slices.Concat(r.doubts.shared, r.doubts.answers.kept)
	if r.recorder != nil {
		t.Record = &r.recorder.record
	}
	for c := range classCount {
		t.Classes[c] = *r.meters.classes[c].latency.read()
	}
	return &Part{Index: r.Part, Of: r.Parts, Start: r.Fleet.Start.Unix(), Doubts: r.doubts.count, Tally: t.pack()}
}

func (t *tally) pack() []byte {
	var packed bytes.Buffer
	z := gzip.NewWriter(&packed)
	_ = gob.NewEncoder(z).Encode(t) // plain data, written to memory
	_ = z.Close()
	return packed.Bytes()
}

func (p *Part) unpack() (*tally, error) {
	z, err := gzip.NewReader(bytes.NewReader(p.Tally))
	if err != nil {
		return nil, err
	}
	t := new(tally)
	return t, gob.NewDecoder(z).Decode(t)
}

// Merge returns the report of a whole run, given that of each part in any order.
// The figures of the nodes and the store are those of part 0, which alone watches them.
func Merge(parts []*Report) (*Report, error) {
	parts, err := inOrder(parts)
	if err != nil {
		return nil, err
	}
	tallies := make([]*tally, len(parts))
	for i, p := range parts {
		if tallies[i], err = p.Part.unpack(); err != nil {
			return nil, fmt.Errorf("read the tally of part %d: %w", i, err)
		}
	}
	out := *parts[0]
	out.Part, out.Generators = nil, slices.Clone(out.Generators)
	out.Processes, out.Sent, out.Timeline = maps.Clone(out.Processes), maps.Clone(out.Sent), slices.Clone(out.Timeline)
	for _, p := range parts[1:] {
		out.add(p)
	}
	out.mergeLatencies(parts, tallies)
	out.addWorstWindow()
	out.addEfficiency()
	if err := out.judge(parts, tallies); err != nil {
		return nil, err
	}
	if whole := tallies[0].Record; whole != nil {
		for _, t := range tallies[1:] {
			whole.add(t.Record)
		}
		out.Scenario = whole.assess(&out)
	}
	return &out, nil
}

// inOrder sorts the parts, and makes sure that they are the whole of one run.
func inOrder(parts []*Report) ([]*Report, error) {
	if len(parts) == 0 || slices.ContainsFunc(parts, func(r *Report) bool { return r.Part == nil }) {
		return nil, errors.New("only the reports of bench --part I/N --json can be merged")
	}
	parts = slices.SortedFunc(slices.Values(parts), func(a, b *Report) int { return cmp.Compare(a.Part.Index, b.Part.Index) })
	run := func(r *Report) string {
		name := fmt.Sprintf("seed %d from %d+%g at scale %g in %d zones for %g+%g s", r.Seed, r.Part.Start, r.AgeSeconds, r.Scale, max(1, r.Zones), r.WarmupSeconds, r.Seconds)
		if r.Mixed {
			name += fmt.Sprintf(", mixed with %g repeated,", r.Repeated)
		}
		if r.Scenario != nil {
			name += " of " + string(r.Scenario.Name)
		}
		return name
	}
	for i, p := range parts {
		if run(p) != run(parts[0]) {
			return nil, fmt.Errorf("the reports are of different runs: %s, and %s", run(parts[0]), run(p))
		} else if p.Part.Index != i || p.Part.Of != len(parts) {
			return nil, fmt.Errorf("found part %d/%d where %d/%d should be: give each part once", p.Part.Index, p.Part.Of, i, len(parts))
		}
	}
	return parts, nil
}

// add adds all that is a plain sum.
func (out *Report) add(p *Report) {
	out.Offered, out.Achieved = out.Offered.plus(p.Offered), out.Achieved.plus(p.Achieved)
	out.Violations, out.Errors, out.Checked = out.Violations+p.Violations, out.Errors+p.Errors, out.Checked+p.Checked
	out.ViolationNotes, out.ErrorNotes, out.RetryNotes = joined(out.ViolationNotes, p.ViolationNotes), joined(out.ErrorNotes, p.ErrorNotes), joined(out.RetryNotes, p.RetryNotes)
	out.Generators = append(out.Generators, p.Generators...)
	if out.Unaudited = out.Unaudited || p.Unaudited; p.CutShort != nil && (out.CutShort == nil || *p.CutShort < *out.CutShort) {
		out.CutShort = p.CutShort
	}
	if out.Aged != nil && p.Aged != nil {
		aged := *out.Aged
		aged.Rows += p.Aged.Rows
		out.Aged = &aged
	}
	a, b := out.Processes["generator"], p.Processes["generator"]
	out.Processes["generator"] = Cost{a.Count + b.Count, rounded(a.Cores + b.Cores), rounded(a.MemoryGB + b.MemoryGB)}
	for signal, b := range p.Sent {
		a := out.Sent[signal]
		out.Sent[signal] = Sent{a.Rows + b.Rows, a.Bytes + b.Bytes, a.RawBytes + b.RawBytes}
	}
	for i, b := range p.Timeline {
		if i == len(out.Timeline) { // the parts so far were cut shorter
			out.Timeline = append(out.Timeline, Point{Second: b.Second})
		}
		a := &out.Timeline[i]
		a.Writes, a.Violations = rounded(a.Writes+b.Writes), a.Violations+b.Violations
	}
}

func (l Load) plus(o Load) Load {
	return Load{
		rounded(l.Writes + o.Writes), rounded(l.Samples + o.Samples), rounded(l.Lines + o.Lines),
		rounded(l.Spans + o.Spans), rounded(l.Queries + o.Queries), rounded(l.Series + o.Series),
	}
}

func joined(a, b map[string]Notes) map[string]Notes {
	all := map[string]Notes{}
	maps.Copy(all, a)
	for kind, n := range b {
		examples := slices.Concat(all[kind].Examples, n.Examples)
		all[kind] = Notes{all[kind].Count + n.Count, examples[:min(len(examples), keptExamples)]}
	}
	return all
}

func (out *Report) mergeLatencies(parts []*Report, tallies []*tally) {
	out.addLatencies(func(c class) Latency {
		var all counts
		var retries int64
		for i, p := range parts {
			all.add(&tallies[i].Classes[c])
			retries += p.Classes[c.String()].Retries
		}
		return all.latency(retries)
	})
	for i := range out.Timeline {
		var all spell
		for _, t := range tallies {
			if i < len(t.Timeline) {
				all.add(&t.Timeline[i])
			}
		}
		out.Timeline[i].addLatencies(&all)
	}
}

// judge turns into violations the doubts that the parts' histories uphold, and
// the kept answers that are wrong by them. The other kept answers are right.
func (out *Report) judge(parts []*Report, tallies []*tally) error {
	var histories []delays
	for _, t := range tallies {
		histories = append(histories, t.Delays)
	}
	wrong, err := checkAgain(tallies)
	for i, t := range tallies {
		decided := map[int64]bool{}
		for _, d := range t.Doubts {
			if d.upheld(histories) {
				decided[d.Number] = true
				out.addViolation(d.Class, d.What, d.Sent)
			}
		}
		for j, a := range t.Answers {
			if decided[a.Doubt] {
				continue
			} else if decided[a.Doubt] = true; wrong[i][j] != nil {
				out.addViolation(a.Question.Class.String(), fmt.Sprintf("%.800s", wrong[i][j]), a.Sent)
			} else {
				out.Cleared++
			}
		}
		out.Undecided += parts[i].Part.Doubts - int64(len(decided))
	}
	return err
}

func (out *Report) addViolation(class, what string, sent int32) {
	out.Violations++
	out.ViolationNotes = joined(out.ViolationNotes, map[string]Notes{class: {1, []string{what}}})
	for i := range out.Timeline {
		if p := &out.Timeline[i]; float64(sent)/1000 <= out.AgeSeconds+out.WarmupSeconds+p.Second {
			p.Violations++
		}
	}
}
