package activity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"pail/internal/base/refusal"
	"pail/internal/base/round"
	"pail/internal/base/wire"
	"pail/internal/cluster"
	"pail/internal/cluster/calls"
	"pail/internal/cluster/peer"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

const (
	// answerTimeout is how long a node has to answer. It may be a very busy one.
	answerTimeout = 5 * time.Second
	// A call takes about callBytes while it waits, and an answer answerCost times its encoding until the reply is sent.
	callBytes  = 32 << 10
	answerCost = 10
	// serviceBytes is about what one service takes in a sum and its reply.
	serviceBytes = 512
	readsAtOnce  = 16
)

// ErrNotRunning is all that is said of another tenant's query too.
var ErrNotRunning = errors.New("no query with that id is running")

// Inspector asks the books of a cluster.
type Inspector struct {
	Client  *bucket.Client
	Members []catalog.Member
	Ask     func(context.Context, catalog.Member, *calls.Inquiry) (*calls.Activity, error)
	// Tenants are the only ones that it sees, unless it is an operator's.
	Tenants []string
	// Charge, unless it is nil, pays for the memory of the calls and their answers. One goroutine at a time calls it.
	Charge func(bytes int64) error

	operator bool
}

// OfOperator returns an Inspector of every tenant. It calls nodes with the store's secret, until life ends.
func OfOperator(life context.Context, client *bucket.Client) (Inspector, error) {
	cat, err := catalog.Open(life, client)
	if err != nil {
		return Inspector{}, err
	}
	roster, err := cat.RefreshRoster(life)
	if err != nil {
		return Inspector{}, err
	}
	transport, err := peer.Dial(life, cat.Secret)
	ask := func(ctx context.Context, m catalog.Member, inquiry *calls.Inquiry) (*calls.Activity, error) {
		return cluster.InquireOver(ctx, transport, m, inquiry)
	}
	return Inspector{Client: client, Members: roster.Members, Ask: ask, operator: true}, err
}

// answers is those of some nodes, joined.
type answers struct {
	*calls.Activity
	answered []commit.NodeID
}

// askAll returns the answers joined, and the addresses of the members that gave none.
func (i Inspector) askAll(ctx context.Context, inquiry *calls.Inquiry) (all answers, silent []string, err error) {
	all.Activity = new(calls.Activity)
	if err := i.pay(callBytes * len(i.Members)); err != nil {
		return all, nil, err
	}
	inquiry.Tenants = i.Tenants
	inquiry.EveryTenant = i.operator
	var mu sync.Mutex
	err = round.Each(ctx, i.Members, len(i.Members), func(ctx context.Context, m catalog.Member) error {
		ctx, cancel := context.WithTimeout(ctx, answerTimeout)
		defer cancel()
		answer, err := i.Ask(ctx, m, inquiry)
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			silent = append(silent, m.Addr)
			return nil
		}
		all.answered = append(all.answered, m.Node)
		all.Queries = append(all.Queries, answer.Queries...)
		all.Unlisted += answer.Unlisted
		all.Usage = append(all.Usage, answer.Usage...)
		return i.pay(answerCost * proto.Size(answer))
	})
	slices.Sort(silent)
	return all, silent, err
}

func (i Inspector) pay(bytes int) error {
	if i.Charge == nil {
		return nil
	}
	return i.Charge(int64(bytes))
}

// Queries is those that are running.
type Queries struct {
	// Queries has the oldest first, and Unlisted counts the rest.
	Queries  []*calls.RunningQuery `json:"queries"`
	Unlisted int64                 `json:"unlisted,omitempty"`
	// Silent are the nodes that did not answer.
	Silent []string `json:"silent_nodes,omitempty"`
}

// Queries lists those that are running.
func (i Inspector) Queries(ctx context.Context) (Queries, error) {
	all, silent, err := i.askAll(ctx, &calls.Inquiry{Wanted: &calls.Inquiry_Queries{Queries: true}})
	slices.SortStableFunc(all.Queries, func(x, y *calls.RunningQuery) int { return cmp.Compare(y.Seconds, x.Seconds) })
	listed := append([]*calls.RunningQuery{}, all.Queries[:min(len(all.Queries), maxListed)]...)
	return Queries{listed, all.Unlisted + int64(len(all.Queries)-len(listed)), silent}, err
}

// Stop ends a query, and lists it.
func (i Inspector) Stop(ctx context.Context, id string) (Queries, error) {
	node, _, _ := strings.Cut(id, "-")
	i.Members = slices.DeleteFunc(slices.Clone(i.Members), func(m catalog.Member) bool { return m.Node.String() != node })
	stopped, silent, err := i.askAll(ctx, &calls.Inquiry{Wanted: &calls.Inquiry_Stop{Stop: excerpt(id, maxTextBytes)}})
	if err != nil {
		return Queries{}, err
	}
	if len(silent) > 0 {
		return Queries{}, fmt.Errorf("the query's node, %s, does not answer: try again", silent[0])
	}
	if len(stopped.Queries) == 0 {
		return Queries{}, ErrNotRunning
	}
	return Queries{Queries: stopped.Queries}, nil
}

// Usage is what was counted from some time on.
type Usage struct {
	Since time.Time `json:"since"`
	// Month is empty for the usage of the last minutes.
	Month   string               `json:"month,omitempty"`
	Tenants []*calls.TenantUsage `json:"tenants"`
	// Silent are the nodes that did not answer. A month has only what they have stored.
	Silent []string `json:"silent_nodes,omitempty"`
	// Damaged has the keys of the objects whose counts are missing.
	Damaged []string `json:"damaged,omitempty"`
}

// Usage adds up a month, in which a node's answer takes the place of what it has stored.
// If month is empty, it adds up the running nodes' present period and the one before, and does not need the bucket.
func (i Inspector) Usage(ctx context.Context, month string) (usage Usage, err error) {
	usage = Usage{Since: time.Now().Truncate(periodLength).Add(-periodLength).UTC(), Month: month}
	inquiry := &calls.Inquiry{Wanted: &calls.Inquiry_UsageSince{UsageSince: usage.Since.Unix()}}
	if month != "" {
		if usage.Since, err = time.Parse(MonthLayout, month); err != nil {
			return Usage{}, refusal.Invalid.Errorf("the month is %.50q: give one such as 2027-01", month)
		}
		inquiry.Wanted = &calls.Inquiry_UsageInMonth{UsageInMonth: usage.Since.Unix()}
	}
	all, silent, err := i.askAll(ctx, inquiry)
	if err != nil {
		return Usage{}, err
	}
	sums := totals{}
	for _, part := range all.Usage {
		sums.add(part)
	}
	if month != "" {
		usage.Damaged, err = i.addStored(ctx, sums, inquiry, all.answered)
	}
	usage.Tenants, usage.Silent = sums.sorted(), silent
	return usage, err
}

// addStored adds the objects of the nodes that have not answered.
func (i Inspector) addStored(ctx context.Context, sums totals, inquiry *calls.Inquiry, answered []commit.NodeID) (damaged []string, err error) {
	month := time.Unix(inquiry.GetUsageInMonth(), 0).UTC()
	entries, err := i.Client.ListTwice(ctx, monthFolder(month))
	if err != nil {
		return nil, fmt.Errorf("list the stored usage: %w", err)
	}
	counted := map[string]bool{}
	for _, node := range answered {
		counted[usageKey(month, node)] = true
	}
	entries = slices.DeleteFunc(entries, func(e bucket.Entry) bool { return counted[e.Key] })
	var mu sync.Mutex
	err = round.Each(ctx, entries, readsAtOnce, func(ctx context.Context, e bucket.Entry) error {
		object, err := i.Client.GetSound(ctx, e.Key, bucket.GetOptions{}, wire.Sealed)
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return fmt.Errorf("read the stored usage: %w", err)
		}
		mu.Lock() // so only one is held decoded
		defer mu.Unlock()
		stored, damage := decodeUsage(object.Data)
		if damage != nil {
			damaged = append(damaged, e.Key)
			return nil
		}
		grown := 0
		for _, part := range stored.Usage {
			if covers(inquiry, part.Tenant) {
				grown += sums.add(part)
			}
		}
		return i.pay(grown * serviceBytes)
	})
	slices.Sort(damaged)
	return damaged, err
}
