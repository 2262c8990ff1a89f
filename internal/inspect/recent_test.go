package inspect_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"pail/internal/base/refusal"
	"pail/internal/cluster/calls"
	"pail/internal/inspect"
	"pail/internal/signal"
)

func told(r *inspect.Recent) *calls.Vitals {
	v := new(calls.Vitals)
	r.AddTo(v)
	return v
}

func linesOf(tenant string, rows int) signal.Write {
	return signal.Write{Kind: signal.Logs, Rows: rows, Chunks: []signal.Chunk{{Tenant: tenant, Data: make([]byte, 10*rows)}}}
}

func TestRecentRanksSendersAndForgetsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r inspect.Recent
		for range 200 {
			r.Wrote("", linesOf("small", 1), nil)
			r.Wrote("", linesOf("large", 100), nil)
			r.Wrote("", linesOf("refused", 1000), refusal.OverRate.Errorf("too fast"))
			time.Sleep(time.Second)
		}
		var got []string
		for _, s := range told(&r).Senders {
			got = append(got, fmt.Sprintf("%s %s %.1f %.1f", s.Tenant, s.Signal, s.RowsPerSecond, s.BytesPerSecond))
		}
		assert.Equal(t, []string{"large logs 100.0 1000.0", "small logs 1.0 10.0"}, got)

		time.Sleep(time.Minute)
		assert.Empty(t, told(&r).Senders)

		for i := range 10_100 {
			r.Wrote("", linesOf(fmt.Sprint("tenant", i), 1), nil)
		}
		senders := told(&r).Senders
		require.Len(t, senders, 50)
		assert.Empty(t, senders[0].Tenant, "those past the bound count together")
		assert.InDelta(t, 100, senders[0].RowsPerSecond/senders[1].RowsPerSecond, 1e-6)
	})
}

func TestRecentRemembersDamageLongerThanARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r inspect.Recent
		complaints := func() (all []string) {
			v := told(&r)
			_, err := proto.Marshal(v)
			require.NoError(t, err)
			for _, c := range v.Complaints {
				all = append(all, c.Problem+": "+c.Text)
			}
			return all
		}
		r.Met(nil)
		r.Met(refusal.OverLimit.Errorf("too many series"))
		r.Wrote("", signal.Write{}, context.Canceled)
		assert.Empty(t, complaints(), "those are the clients' own mistakes")

		r.Met(refusal.Damaged.Errorf("a block is missing"))
		r.Wrote("", signal.Write{}, refusal.Busy.Errorf("no room"))
		r.Wrote("", signal.Write{Rejected: 1, Reason: "label \xff"}, nil)
		assert.Equal(t, []string{"damaged: a block is missing", "rows_rejected: label ?", "writes_refused: no room"}, complaints())
		assert.EqualValues(t, 1, told(&r).RefusedWrites)
		time.Sleep(time.Minute)
		assert.Equal(t, []string{"damaged: a block is missing"}, complaints())
		time.Sleep(14 * time.Minute)
		assert.Empty(t, complaints())
	})
}

func TestRecentNamesEachTenantWhoseWritesFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r inspect.Recent
		for _, tenant := range "abcdefgg" {
			r.Wrote(string(tenant), signal.Write{}, refusal.Busy.Errorf("no room"))
		}
		r.Wrote("a", signal.Write{}, refusal.Invalid.Errorf("not JSON"))
		var texts []string
		for _, c := range told(&r).Complaints {
			texts = append(texts, c.Text)
		}
		assert.Equal(t, []string{"g: no room", "f: no room", "e: no room", "d: no room", "c: no room", "more tenants, which pail usage lists", "a: not JSON"}, texts)
	})
}
