package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/base/refusal"
	"pail/internal/signal"
)

// otherNode is the Delegator of a slow node.
type otherNode struct {
	*Server
	down  bool
	asked int
}

func (*otherNode) Delegates() bool { return true }

func (o *otherNode) Delegate(ctx context.Context, request []byte) []byte {
	o.asked++
	if o.down {
		return nil
	}
	return o.AnswerDelegated(ctx, request)
}

// echoing returns a server that says its name, and what it was asked.
func echoing(name string) *Server {
	s := NewServer(nil, nil)
	s.Handle("/x", Read, func(w http.ResponseWriter, r *http.Request) {
		q, err := s.Query(r, signal.Metrics)
		if r.Form.Has("refuse") {
			err = refusal.Busy.Errorf("%s is busy", name)
		}
		if err != nil {
			Fail(w, err)
			return
		}
		addWarning(w, "from "+name)
		_, _ = fmt.Fprint(w, name, " ", q.Tenant, " ", q.Tokens, " ", r.Form.Get("query"))
		if r.Form.Has("long") {
			_, _ = w.Write(make([]byte, maxDelegatedReply))
		}
		if r.Form.Has("fail") && name == "fit" {
			CutOff(w)
		}
	})
	return s
}

func TestASlowNodeHasAnotherAnswerUnlessThatCannot(t *testing.T) {
	for name, c := range map[string]struct {
		form, want string
		down       bool
		asked      int
	}{
		"all is well":          {form: "query=up", want: "fit acme [t] up", asked: 1},
		"the other is down":    {form: "query=up", want: "slow acme [t] up", asked: 1, down: true},
		"the reply is long":    {form: "query=up&long", want: "slow acme [t] up", asked: 1},
		"the reply is cut off": {form: "query=up&fail", want: "slow acme [t] up", asked: 1},
		"the request is long":  {form: "query=up&x=" + strings.Repeat("x", maxDelegatedRequest), want: "slow acme [t] up"},
		"the other refuses":    {form: "refuse", want: "fit is busy\n", asked: 1},
	} {
		for method, r := range map[string]*http.Request{
			"GET":  httptest.NewRequest(http.MethodGet, "/x?"+c.form, nil),
			"POST": httptest.NewRequest(http.MethodPost, "/x", strings.NewReader(c.form)),
		} {
			t.Run(name+"/"+method, func(t *testing.T) {
				slow, fit := echoing("slow"), &otherNode{Server: echoing("fit"), down: c.down}
				slow.Delegator = fit
				fit.Delegator = &otherNode{Server: slow} // it is not asked: a read is passed on only once
				r.Header.Set("Content-Type", urlEncoded)
				r.Header.Set(HeaderTenant, "acme")
				r.Header.Set(HeaderToken, "t")
				w := httptest.NewRecorder()
				slow.ServeHTTP(w, r)
				require.Equal(t, c.want, strings.TrimRight(w.Body.String(), "\x00"))
				require.Equal(t, c.asked, fit.asked)
				if c.form == "refuse" {
					require.Equal(t, http.StatusTooManyRequests, w.Code)
					require.Equal(t, "1", w.Header().Get("Retry-After"))
				} else {
					require.Len(t, w.Header().Values("Warning"), 1)
				}
			})
		}
	}
}

func TestBothNodesCheckTheCredentialOfADelegatedRead(t *testing.T) {
	guarded, write := guardedServer(t)
	for name, guardedIsSlow := range map[string]bool{"the slow one": true, "the other": false} {
		slow, fit := echoing("slow"), &otherNode{Server: echoing("fit")}
		slow.Delegator = fit
		if guardedIsSlow {
			slow.Guard = guarded.Guard
		} else {
			fit.Guard = guarded.Guard
		}
		w := httptest.NewRecorder()
		slow.ServeHTTP(w, write.Clone(t.Context()))
		require.Equal(t, http.StatusForbidden, w.Code, name)
	}
}
