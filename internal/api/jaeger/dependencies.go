package jaeger

import (
	"cmp"
	"context"
	"math"
	"net/url"
	"slices"
	"time"

	"pail/internal/api"
	"pail/internal/base/unixtime"
	"pail/internal/signal"
	"pail/internal/traces/query"
	"pail/internal/traces/span"
)

const (
	dependenciesRoute = "GET /api/dependencies"
	defaultLookback   = 24 * time.Hour
)

// parseMillisWindow reads endTs and lookback, which are milliseconds for the dependencies of version 1.
func parseMillisWindow(form url.Values) (span.Window, error) {
	const milli = uint64(time.Millisecond)
	end, endErr := parseNumber(form, "endTs", uint64(time.Now().UnixMilli()))
	lookback, lookbackErr := parseNumber(form, "lookback", uint64(defaultLookback)/milli)
	end = min(uint64(unixtime.Convert(int64(end), time.Millisecond)), math.MaxUint64/milli-1)
	return span.Window{Start: (end - min(end, lookback)) * milli, End: (end+1)*milli - 1}, cmp.Or(endErr, lookbackErr)
}

// calls returns those from and to the request's service, or all if it names none.
func (c *call) calls() ([]query.Dependency, error) {
	c.query.OverRange = true
	all, err := read(c, func(ctx context.Context, sc signal.Scanner) ([]query.Dependency, error) {
		return query.Dependencies(ctx, sc, c.window)
	})
	service := c.r.Form.Get("service")
	return slices.DeleteFunc(all, func(d query.Dependency) bool { return service != "" && d.Parent != service && d.Child != service }), err
}

func (c *call) dependencies() error {
	all, err := c.calls()
	if err != nil {
		return err
	}
	return replyWithList(c, all, dependencyWriter(""))
}

func (c *call) dependenciesV3() error {
	c.r.Form.Set("lookback", cmp.Or(c.r.Form.Get("lookback"), defaultLookback.String()))
	if err := c.readTimesV3(); err != nil {
		return err
	}
	all, err := c.calls()
	if err != nil {
		return err
	}
	return replyWithMember(c, "dependencies", all, dependencyWriter(`"`))
}

// dependencyWriter takes what to put around the count. Protobuf's JSON has quotes around a number of 64 bits.
func dependencyWriter(quote string) func(*api.JSONWriter, query.Dependency) {
	return func(w *api.JSONWriter, d query.Dependency) {
		w.Raw(`{"parent":`)
		w.String(d.Parent)
		w.Raw(`,"child":`)
		w.String(d.Child)
		w.Raw(`,"callCount":` + quote)
		w.Uint(d.Calls)
		w.Raw(quote + "}")
	}
}
