package admin

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"pail/internal/base/refusal"
	"pail/internal/base/unixtime"
	"pail/internal/deletion"
	"pail/internal/signal"
)

const matchParam = "match[]"

// call is one request.
type call struct {
	*http.Request
	deleter *deletion.Deleter
	tenant  string
}

// only refuses a parameter that is unknown, empty or repeated. A read passes over those, but here a mistyped start would delete all that is older.
func (c *call) only(known ...string) error {
	for _, name := range slices.Sorted(maps.Keys(c.Form)) {
		switch values := c.Form[name]; {
		case !slices.Contains(known, name):
			return refusal.Invalid.Errorf("the parameter %.50q is unknown, so nothing is deleted: use %s", name, strings.Join(known, ", "))
		case slices.Contains(values, ""):
			return refusal.Invalid.Errorf("the parameter %s is empty, so nothing is deleted", name)
		case len(values) > 1 && name != matchParam:
			return refusal.Invalid.Errorf("the parameter %s is given %d times, so nothing is deleted", name, len(values))
		}
	}
	return nil
}

// deletion reads start and end. Metrics and logs are deleted up to now unless there is an end, so that their senders can go on.
func (c *call) deletion(kind signal.Kind, selectors []string) (signal.Deletion, error) {
	latest := int64(math.MaxInt64)
	if kind == signal.Metrics || kind == signal.Logs {
		var behind error
		if latest, behind = c.deleter.Now(); behind != nil && !c.Form.Has("end") {
			return signal.Deletion{}, behind
		}
	}
	for i := range selectors {
		selectors[i] = strings.TrimSpace(selectors[i])
	}
	start, startErr := c.time("start", math.MinInt64)
	end, endErr := c.time("end", latest)
	return signal.Deletion{Tenant: c.tenant, Kind: kind, Selectors: selectors, Start: start, End: end}, cmp.Or(startErr, endErr)
}

var seconds = regexp.MustCompile(`^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?$`)

// The first second of the year 1, and the last of the year 9999.
const firstSecond, lastSecond = -62135596800, 253402300799

// parseSeconds is exact unless the number has an exponent. Of the times that nanoseconds cannot hold, it takes
// only those that plainly stand for no bound. Any other is more likely in another unit, or has a digit too many.
func parseSeconds(text string) (since1970 time.Duration, ok bool) {
	if !seconds.MatchString(text) {
		return 0, false
	}
	if exact, err := time.ParseDuration(text + "s"); err == nil {
		return exact, true
	}
	n, err := strconv.ParseFloat(text, 64)
	if err != nil || n < 0 && n != firstSecond || n > lastSecond || unixtime.Check(int64(n), time.Second) != nil {
		return 0, false
	}
	return time.UnixMicro(int64(math.Round(n * 1e6))).Sub(time.Unix(0, 0)), true // which saturates
}

// time returns a parameter in Unix nanoseconds, without rounding.
func (c *call) time(name string, otherwise int64) (int64, error) {
	text := c.Form.Get(name)
	if text == "" || name == "start" && text == unixtime.Earliest || name == "end" && text == unixtime.Latest {
		return otherwise, nil
	}
	if n, err := strconv.ParseInt(text, 10, 64); err == nil && unixtime.IsInAnotherUnit(n, time.Second) {
		return unixtime.Convert(n, time.Nanosecond), nil
	}
	if since1970, ok := parseSeconds(text); ok {
		if isDoubtful(text, since1970) {
			return 0, refusal.Invalid.Errorf("the parameter %s is %.50s, which as Unix seconds is %s: give a time such as 2026-01-02T15:04:05Z", name, text, yearOf(since1970))
		}
		return int64(since1970), nil
	}
	t, err := unixtime.ParseDate(text)
	if err != nil {
		return 0, refusal.Invalid.Errorf("the parameter %s is %.50q: give Unix seconds, or a time such as 2026-01-02T15:04:05Z", name, text)
	}
	return int64(t.Sub(time.Unix(0, 0))), nil // which saturates
}

func yearOf(since1970 time.Duration) string {
	if since1970 == math.MaxInt64 {
		return "centuries ahead"
	}
	return fmt.Sprint("in ", time.Unix(0, int64(since1970)).UTC().Year())
}

// isDoubtful reports whether some Unix seconds are more likely a date without dashes, or a time from now.
func isDoubtful(text string, since1970 time.Duration) bool {
	const layout = "20060102150405"
	_, notADate := time.Parse(layout[:min(len(text), len(layout))], text)
	farAhead := time.Unix(0, int64(since1970)).After(time.Now().AddDate(1, 0, 0))
	return since1970 < 0 && since1970 > math.MinInt64 || since1970 >= 1e3*time.Second && since1970 < 1e8*time.Second || farAhead && notADate == nil && strings.HasPrefix(text, "20")
}

// number returns a parameter, or 0.
func (c *call) number(name string) (int64, error) {
	n, err := strconv.ParseInt(cmp.Or(c.Form.Get(name), "0"), 10, 64)
	if err != nil {
		return 0, refusal.Invalid.Errorf("the parameter %s must be a whole number", name)
	}
	return n, nil
}
