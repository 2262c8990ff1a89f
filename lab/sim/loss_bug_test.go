package sim

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/store/block"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/lab/check"
	"pail/lab/known"
)

func (s *stage) hasLines(want ...string) {
	s.killAll()
	lines, exchange := bucketLines(s, s.start(querier))
	require.Subset(s.t, lines, want, exchange.Text)
}

func TestBugAStrongReadDoesNotMissADeadWritersLastRecordThatVanishedUncounted(t *testing.T) {
	if known.Bug(t, "BUC-13", `actual : \[\]string\{"first"\}`) {
		return
	}
	playDamaged(t, func(s *stage) {
		_, commits := writeUncounted(s, "first", "last")
		s.erase(commits[1].Key())
		if lines, exchange := bucketLines(s, s.start(querier)); exchange.OK() {
			require.Equal(t, []string{"first", "last"}, lines)
		}
	})
}

func TestBugAWriteThatIsUnderWayWhileTheBucketIsEmptiedIsNotAcknowledged(t *testing.T) {
	if known.Bug(t, "BUC-1", `Should be false`) {
		return
	}
	playDamaged(t, func(s *stage) {
		h := s.start(ingester)
		held := s.Obstruct(Hold, requests(h, "put", commit.CommitsFolder))
		acknowledged := meanwhile(func() bool { return bucketPush(s, h, "under way") })
		s.until("the record is on its way", func() bool { return held.Met() > 0 })
		s.erase(s.Keys("")...)
		held.Lift()
		require.False(t, acknowledged())
	})
}

func TestBugRepairNamesABlockThatWasLostWithTheCatalogAndTheWitness(t *testing.T) {
	if known.Bug(t, "K1", `Should NOT be empty, but was \[\]`) {
		return
	}
	playDamaged(t, func(s *stage) {
		require.True(t, bucketPush(s, s.start(both), "lost"))
		s.rest()
		s.killAll()
		s.erase(append(s.Keys(block.Folder), catalog.CheckpointKey, catalog.WitnessKey)...)
		require.NotEmpty(t, s.repair().Losses())
	})
}

func TestBugANodeThatSleptThroughTheRepairOfASoundSnapshotNeedsNoSecond(t *testing.T) {
	if known.Bug(t, "BUC-18", `it is an old one`) {
		return
	}
	playDamaged(t, func(s *stage) {
		sleeper := s.start(both)
		snapshot := s.backUp("")
		time.Sleep(time.Minute)
		paused := sleeper.Pause()
		time.Sleep(time.Second)
		s.reset(snapshot)
		s.repair()
		s.start(both)
		paused.Lift()
		time.Sleep(time.Minute)
		require.NoError(t, s.Fsck())
	})
}

func TestBugAMissingBlockFailsNoReadOfATenantThatSharesOnlyItsBit(t *testing.T) {
	if known.Bug(t, "review-3", `a live block is missing`) {
		return
	}
	playDamaged(t, func(s *stage) {
		pushed, _ := writePush(s, s.start(both), "shop", "lost", time.Now(), "X-Scope-OrgID", neighbourOf("default"))
		require.True(t, pushed.OK())
		s.rest()
		s.killAll()
		s.erase(s.Keys(block.Folder)...)
		search := check.Request{Path: withParams("/loki/api/v1/query_range", `query={service_name=~".+"}`)}
		exchange, _, _ := s.insist(s.start(querier), "default", http.MethodGet, search)
		require.True(t, exchange.OK(), exchange.Text)
	})
}

func TestBugARetryBringsBackNoDeletedMetadata(t *testing.T) {
	if known.Bug(t, "tools-8", `should not contain "deleted"`) {
		return
	}
	play(t, func(s *stage) {
		h := s.start(both)
		write := check.Request{Path: "/v1/metrics", Header: http.Header{"Content-Type": {"application/json"}}}
		write.Body = fmt.Appendf(nil, `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"m","description":"deleted",`+
			`"gauge":{"dataPoints":[{"timeUnixNano":"%d","asInt":"1"}]}}]}]}]}`, time.Now().UnixNano())
		s.insist(h, "default", http.MethodPost, write)
		s.must(h, "default", http.MethodPost, deletionsPath, "signal=metrics", "match[]=m")
		time.Sleep(time.Minute)
		s.insist(h, "default", http.MethodPost, write)
		require.NotContains(t, string(s.must(h, "default", http.MethodGet, "/api/v1/metadata")), "deleted")
	})
}

func TestBugADeletionWithoutAnEndTakesAllThatWasAcknowledged(t *testing.T) {
	if known.Bug(t, "keeper-10", `Should be false`) {
		return
	}
	play(t, func(s *stage) {
		h, at := s.start(both), time.Now().Add(3*time.Second)
		s.sendRows(h, "default", []plainRow{{at: at}})
		s.must(h, "default", http.MethodPost, deletionsPath, "signal=metrics", "match[]=m0")
		require.False(t, s.showsSamples(h, at.Add(time.Second)))
	})
}
