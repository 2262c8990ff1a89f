package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"pail/internal/base/round"
	"pail/internal/cluster/calls"
	"pail/internal/ingest"
	"pail/internal/store/catalog"
)

func (n *Node) answerInquiry(inquiry *calls.Inquiry) *calls.Activity {
	if !inquiry.GetBuffered() {
		return n.book.Answer(inquiry)
	}
	answer := new(calls.Activity)
	if n.roles.Writer != nil {
		answer.BufferedNanoseconds = int64(n.roles.Writer.OldestOwed(inquiry.Tenants))
	}
	return answer
}

// oldestBuffered is deletion.Deleter's Buffered.
func (n *Node) oldestBuffered(ctx context.Context, tenant string) (time.Duration, error) {
	inquiry := &calls.Inquiry{Tenants: []string{tenant}, Wanted: &calls.Inquiry_Buffered{Buffered: true}}
	ingesters := slices.DeleteFunc(slices.Clone(n.catalog.Roster().Members), func(m catalog.Member) bool { return !m.Ingest })
	ages, err := round.Map(ctx, ingesters, func(ctx context.Context, m catalog.Member) (int64, error) {
		answer, err := n.cluster.Inquire(ctx, m, inquiry)
		if err != nil {
			return 0, fmt.Errorf("ask the ingester %s: %w", m.Addr, err)
		}
		return answer.BufferedNanoseconds, nil
	})
	return time.Duration(slices.Max(append(ages, n.answerInquiry(inquiry).BufferedNanoseconds))), err
}

// lifts is ingest.Config's Lifted.
func (n *Node) lifts() (_ ingest.Lifts, current bool) {
	current = n.catalog.KnowsLifts()
	return n.catalog.Current().Deletions.Lifted, current
}
