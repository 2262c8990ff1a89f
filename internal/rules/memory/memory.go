// Package memory pays for what the evaluation of rules holds on a node.
//
// A Budget bounds what is kept between evaluations, such as alerts, recorded series and parsed files. A tenant
// may hold no more than it leaves free, and each group draws on it through an Account.
//
// A Pass bounds what one run of evaluations holds while it lasts. It reserves memory before it begins, and never waits
// for more. If it outgrows its room it ends with ErrOutgrown, gives all back, and the next reserves more.
// So no two of them can wait for each other's memory.
package memory

import (
	"context"

	"github.com/prometheus/prometheus/promql"

	"pail/internal/base/refusal"
	"pail/internal/sched"
)

// PassBytes is how much a pass that is catching up writes before it commits.
const PassBytes = 8 << 20

// LeastForPass is what a small pass reserves, and so bounds how many a tenant has under way. Few come near PassBytes.
const LeastForPass = PassBytes / 4

// SampleBytes is the memory of a sample in an answer, besides its labels and histogram.
const SampleBytes = 64

// ErrOutgrown ends a pass, which gives back all that it holds. The next one waits for more before it begins.
var ErrOutgrown = refusal.Busy.Errorf("the tenant's other groups are using its memory")

// Pass pays for what a pass holds: answers, new alerts and writes. It is for one goroutine. With nil, all is free.
type Pass struct {
	task *sched.Task
	// A pass that has reserved the most that it can always goes on, and the node's account is told what it takes without room.
	largest bool
	node    *sched.Account

	held, unpaid int64 // unpaid is the part of held that the task had no room for
	Wanted       int64 // what the next pass should reserve
}

// ReserveForPass waits until a pass can hold so many bytes, at the cost of a payer that is not its tenant. If there is no error, end must follow.
func ReserveForPass(ctx context.Context, payer string, bytes int64, node *sched.Account) (*Pass, error) {
	// The account is apart from those of the pass's queries, which it would otherwise wait for while it holds their
	// memory. It is of long reads, since a short one that became long would leave its place to yet another pass.
	ctx, task := sched.Start(ctx, sched.LongRead, payer)
	most := sched.From(ctx).TaskBytes() / 2
	if err := task.Reserve(ctx, max(min(bytes, most), LeastForPass)); err != nil {
		task.End()
		return nil, err
	}
	return &Pass{task: task, largest: bytes >= most, node: node}, nil
}

func (m *Pass) End() {
	m.node.Add(-m.unpaid)
	m.task.End()
}

// Take pays for bytes that the pass can do without, if there is room.
func (m *Pass) Take(bytes int64) bool {
	if m == nil {
		return true
	}
	if m.task.Charge(bytes) != nil {
		return false
	}
	m.held += bytes
	return true
}

// Hold counts bytes that the pass needs, room or not. At an error, which is ErrOutgrown, the pass must stop before it next waits.
func (m *Pass) Hold(bytes int64) error {
	if m == nil {
		return nil
	}
	m.held += bytes
	m.Wanted = max(m.Wanted, m.held)
	unpaid := m.unpaid + bytes
	if m.task.Charge(unpaid) == nil {
		unpaid = 0
	}
	if unpaid != m.unpaid {
		m.node.Add(unpaid - m.unpaid)
		m.unpaid = unpaid
	}
	if unpaid == 0 || bytes <= 0 || m.largest {
		return nil
	}
	m.Wanted = max(m.Wanted, 2*m.held)
	return ErrOutgrown
}

// Overdrawn reports whether the pass holds more than it has room for.
func (m *Pass) Overdrawn() bool { return m != nil && m.unpaid > 0 }

// Loan is the part of a pass's memory that one step of its work holds.
type Loan struct {
	From  *Pass
	bytes int64
}

func (l *Loan) Hold(bytes int64) error {
	l.bytes += bytes
	return l.From.Hold(bytes)
}

func (l *Loan) GiveBack() { _ = l.Hold(-l.bytes) }

func VectorBytes(found promql.Vector) int64 {
	return SampleBytes*int64(cap(found)) + ContentBytes(found)
}

// ContentBytes returns the size of some samples' labels and histograms.
func ContentBytes(found promql.Vector) (size int64) {
	for _, s := range found {
		size += int64(s.Metric.ByteSize())
		if s.H != nil {
			size += int64(s.H.Size())
		}
	}
	return size
}

// Mark returns a function that gives back all that has been held since.
func (m *Pass) Mark() (giveBack func()) {
	if m == nil {
		return func() {}
	}
	held := m.held
	return func() { _ = m.Hold(held - m.held) }
}
