package main

import (
	"context"
	"fmt"
	"math"
	"net/url"
	"time"
)

// askElsewhere looks for deleted rows on the routes that answer no JSON document.
func (l *Ledger) askElsewhere(d dice) {
	switch n := anyNode(d); {
	case len(l.deleted) == 0 || !n.current.Load():
	case l.Signal == "metrics":
		l.readRemotely(n)
	case l.Signal == "logs" && l.deletionsAreRead(): // the tail is a bounded read
		l.tailAfresh(n)
	}
}

func (l *Ledger) readRemotely(n *node) {
	query := field(1, varint(1, l.base), varint(2, l.base+ledgerMillis),
		field(3, text(2, "__name__"), text(3, "owed_total")), field(3, text(2, "ledger"), text(3, l.Name)))
	e, _, body := call(n, patient, "POST", "/api/v1/read", snappy(query),
		"Content-Type", "application/x-protobuf", "Content-Encoding", "snappy", "X-Scope-OrgID", eraseTenant, "X-Read-Consistency", "strong")
	if !answered(e, "a remote read of "+l.Name) {
		return
	}
	got := facts{}
	for _, result := range fieldsOf(unsnappy(body))[1] {
		for _, one := range fieldsOf(result.bytes)[1] {
			for _, sample := range fieldsOf(one.bytes)[2] {
				point := fieldsOf(sample.bytes)
				got[fmt.Sprint(math.Float64frombits(point[1][0].number), "@", point[2][0].number)]++
			}
		}
	}
	wrong := differences(got, counted(l.rowsOf(eraseTenant), func(e entry) string { return fmt.Sprint(e.value, "@", e.at/1e6) }))
	count("remote reads after a deletion")
	hold("P160", len(wrong) == 0, "node %d answered a remote read of %s with %d samples wrong: %.600s\n    %s", n.i, l.Name, len(wrong), fmt.Sprint(wrong), l.changes())
}

// tailAfresh demands that no deleted line comes, and no other twice. A tail has no end, so one that is missing may only be late.
func (l *Ledger) tailAfresh(n *node) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	owed := counted(l.rowsOf(eraseTenant), entry.line)
	var wrong []string
	came := 0
	tail(ctx, n, eraseTenant, url.Values{"query": {fmt.Sprintf(`{ledger=%q}`, l.Name)}, "start": {nano(l.base - 1000)}, "limit": {"5000"}}, func(line string) {
		came++
		if owed[line]--; owed[line] < 0 {
			wrong = append(wrong, line)
		}
	})
	if came > 0 {
		count("live tails after a deletion")
		hold("P160", len(wrong) == 0, "node %d sent a tail of %s %d lines that are deleted or repeated: %.600s\n    %s", n.i, l.Name, len(wrong), fmt.Sprint(wrong), l.changes())
	}
}
