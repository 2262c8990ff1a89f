package loki

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"pail/internal/api"
	"pail/internal/api/apitest"
	"pail/internal/logs"
	"pail/internal/signal"
	"pail/internal/signal/signaltest"
)

func TestPushedLinesAreReadBackOnce(t *testing.T) {
	store := signaltest.New(logs.New(), nil)
	server := apitest.NewServer(map[signal.Kind]*signaltest.Store{signal.Logs: store})
	Register(server)
	send := func(method, path, contentType, body string) *httptest.ResponseRecorder {
		w, r := httptest.NewRecorder(), httptest.NewRequest(method, prefix+path, strings.NewReader(body))
		r.Header.Set("Content-Type", contentType)
		server.ServeHTTP(w, r)
		return w
	}

	w := send("POST", "push", "application/json; charset=utf-8", `{"streams":[{"stream":{"a":"b"},"values":[["5000000000","one"]]}]}`)
	require.Equal(t, http.StatusNoContent, w.Code)
	require.NotEmpty(t, w.Header().Get(api.HeaderToken))
	require.NoError(t, store.Flush(t.Context()))

	const sameAsProtobuf = "\x0a\x14" + "\x0a\x07{a=\"b\"}" + "\x12\x09" + "\x0a\x02\x08\x05" + "\x12\x03one"
	require.Equal(t, http.StatusNoContent, send("POST", "push", "", string(s2.EncodeSnappy(nil, []byte(sameAsProtobuf)))).Code)

	w = send("POST", "push", api.JSON, `{"streams":[{"stream":{"a":"b"},"values":[["-1","never"],["6000000000","two"]]}]}`)
	require.Equal(t, http.StatusBadRequest, w.Code)
	require.Contains(t, w.Body.String(), "1 lines were rejected and 1 stored")
	w = send("POST", "push", api.JSON, `{"streams":[{"stream":{"a":"c"},"values":[["0","whenever"]]}]}`)
	require.Equal(t, http.StatusNoContent, w.Code)
	require.Contains(t, w.Header().Get("Warning"), "a retry of this write would count again")
	w = send("POST", "push", api.JSON, `{"streams":[{"stream":{"a":"c"},"values":[["7","caf\udce9"]]}]}`)
	require.Contains(t, w.Header().Get("Warning"), "half of a character")
	require.Equal(t, http.StatusUnsupportedMediaType, send("POST", "push", "text/plain", "x").Code)

	w = send("GET", "query_range?start=1&end=9&query="+url.QueryEscape(`{a="b"}`), "", "")
	require.Contains(t, w.Body.String(), `[["6000000000","two"],["5000000000","one"]]`)
}

func TestAnotherSystemsHeaderForTheTenantIsNotPassedOver(t *testing.T) {
	server := apitest.NewServer(map[signal.Kind]*signaltest.Store{signal.Logs: signaltest.New(logs.New(), nil)})
	Register(server)
	for tenant, status := range map[string]int{"": http.StatusBadRequest, "red": http.StatusOK} {
		w, r := httptest.NewRecorder(), httptest.NewRequest("GET", prefix+"labels", nil)
		r.Header.Set("AccountID", "7")
		r.Header.Set(api.HeaderTenant, tenant)
		server.ServeHTTP(w, r)
		require.Equal(t, status, w.Code, w.Body.String())
	}
}
