package sim

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnAnyReadIsAnsweredInAnOutageAfterALaneHasRetired(t *testing.T) {
	onStage(t, func(s *stage) {
		writer, reader := s.start(ingester), s.start(querier)
		token := readPush(s, writer, "shop")
		writer.Drain()
		writer = s.start(ingester)
		readPush(s, writer, "shop")
		time.Sleep(time.Minute)
		require.Positive(s.t, s.checkpoint().Floor)
		readsBoth := func(headers ...string) {
			reply, _ := readAsk(s, reader, "GET", readLogsOf("shop"), "", append(headers, "X-Read-Consistency", "any")...)
			require.Equal(s.t, 2, strings.Count(reply.Body.String(), "hello"), reply.Body)
		}
		readsBoth()

		s.Obstruct(Lose, requests(reader, "", ""))
		readPush(s, writer, "shop")
		s.Obstruct(Lose, func(hop Hop) bool { return requests(nil, "", "")(hop) || hop.Op == "call" && hop.Caller == reader.Name })
		time.Sleep(5 * time.Second)
		readsBoth()
		readsBoth("X-Commit-Token", token)
	})
}

func TestANodeThatCannotKnowOfALiftDoesNotRefuseTheTenantForGood(t *testing.T) {
	onStage(t, func(s *stage) {
		h, cut := s.start(both), s.start(ingester)
		push := func() int {
			status, _ := askHost(s, cut, "POST", "/loki/api/v1/push", fmt.Sprintf(`{"streams":[{"stream":{"a":"b"},"values":[["%d","hello"]]}]}`, time.Now().UnixNano()))
			return status
		}
		id := s.newNaiveStore(1).delete(h, "default", plainDeletion{[]string{"signal=whole-tenant"}, func(plainRow) bool { return true }})
		time.Sleep(15 * time.Second)
		require.Equal(s.t, http.StatusBadRequest, push())
		s.Obstruct(Refuse, requests(cut, "", ""))
		s.until("the deletion is lifted", func() bool {
			return strings.Contains(string(s.must(h, "default", http.MethodDelete, fmt.Sprint("/api/v1/deletions/", id))), "true")
		})
		require.Equal(s.t, http.StatusServiceUnavailable, push())
	})
}

func TestANodeThatIsStoppedFinishesTheScansOfItsPeers(t *testing.T) {
	onStage(t, func(s *stage) {
		door, first := s.start(ingester), s.start(querier)
		readPush(s, door, "shop")
		s.rest()
		first.Kill()
		reader := s.start(querier) // which has no block in its cache
		time.Sleep(10 * time.Second)
		s.Obstruct(Creep, requests(reader, "get", "blocks/"))
		time.AfterFunc(time.Second, reader.Drain)
		reply, _ := readAsk(s, door, "GET", readLogsOf("shop"), "")
		require.Contains(s.t, reply.Body.String(), "hello")
	})
}

func TestAnAnyReadWithAnOldTokenIsAnsweredInAnOutageBesideADeletion(t *testing.T) {
	onStage(t, func(s *stage) {
		h := s.start(seldomFlushing(both, ""))
		s.must(h, "default", http.MethodPost, "/loki/api/v1/delete", `query={service_name="none"}`, "start=1")
		token := readPush(s, h, "shop")
		read := func() {
			reply, _ := readAsk(s, h, "GET", readLogsOf("shop"), "", "X-Read-Consistency", "any", "X-Commit-Token", token)
			require.Contains(s.t, reply.Body.String(), "hello")
		}
		time.Sleep(time.Minute)
		read()
		s.Obstruct(Refuse, requests(nil, "", ""))
		time.Sleep(15 * time.Second)
		read()
	})
}
