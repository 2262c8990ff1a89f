package history

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"pail/internal/base/outgoing"
	"pail/internal/base/round"
)

// maxSilence is well above the 2 minutes that Prometheus, Thanos and Mimir give a query by default.
const maxSilence = 5 * time.Minute

var usualTransport = outgoing.Long.Transport()

var errSilent = fmt.Errorf("the source has sent nothing for %s", maxSilence)

// send makes a request, which fails if the source is silent for too long. A reply may take any
// time while it moves, and the time between reads does not count, since they wait for Pail's writes.
func send(transport http.RoundTripper, request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer setAlarm(cancel)()
	reply, err := outgoing.Client(cmp.Or[http.RoundTripper](transport, usualTransport), 0).Do(request.WithContext(ctx))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	reply.Body = watchedBody{reply.Body, cancel}
	return reply, nil
}

// setAlarm cancels a request after maxSilence, unless it is stopped.
func setAlarm(cancel context.CancelCauseFunc) (stop func()) {
	set, stop := context.WithCancel(context.Background())
	round.Go(func() error {
		if round.Sleep(set, maxSilence) {
			cancel(errSilent)
		}
		return nil
	}, func(error) {})
	return stop
}

type watchedBody struct {
	body   io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b watchedBody) Read(p []byte) (int, error) {
	defer setAlarm(b.cancel)()
	return b.body.Read(p)
}

func (b watchedBody) Close() error {
	defer b.cancel(nil)
	return b.body.Close()
}
