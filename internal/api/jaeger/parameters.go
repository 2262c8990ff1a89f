package jaeger

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"math"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/base/unixtime"
	"pail/internal/traces/span"
)

const (
	defaultLimit = 100
	// maxTags bounds the work of matching one tag of a span.
	maxTags = 1000
)

var parameters = api.Parameters{
	Obeyed: strings.Fields("service operation tag tags minDuration maxDuration start end lookback endTs limit traceID traceId spanKind span_kind"),
	// Jaeger's page passes all of its address on to a search, with how it draws the results.
	Harmless: strings.Fields("raw prettyPrint offset=0 view density showOp visEncoding decoration hash span spanLinks"),
	Also:     func(name string) bool { return strings.HasPrefix(name, "ui") },
	Advice:   "leave it out, or put it in tags",
}

// parseID accepts an id without its leading zeros.
func parseID(text string) (id span.ID, err error) {
	if missing := 2*len(id) - len(text); missing >= 0 && text != "" {
		if _, err := hex.Decode(id[:], []byte(strings.Repeat("0", missing)+text)); err == nil {
			return id, nil
		}
	}
	return id, refusal.Invalid.Errorf("the trace id %q is not 1 to 32 hex digits", text)
}

// parseWindow reads start and end, in Unix microseconds, and lookback, which stands in for start.
func parseWindow(form url.Values) (span.Window, error) {
	const latest = math.MaxUint64/1000 - 1
	start, startErr := parseTime(form, "start", 0)
	end, endErr := parseTime(form, "end", math.MaxUint64)
	if err := cmp.Or(startErr, endErr); err != nil {
		return span.Window{}, err
	}
	if text := form.Get("lookback"); text != "" && text != "custom" && form.Get("start") == "" {
		lookback, err := model.ParseDuration(text)
		if err != nil {
			return span.Window{}, refusal.Invalid.Errorf("parameter lookback: %w", err)
		}
		from := end
		if form.Get("end") == "" {
			from = uint64(time.Now().UnixMicro())
		}
		start = from - min(from, uint64(time.Duration(lookback).Microseconds()))
	}
	if start > end {
		return span.Window{}, refusal.Invalid.Errorf("parameter start is after end")
	}
	w := span.Window{Start: min(start, latest) * 1000, End: math.MaxUint64}
	if end <= latest {
		w.End = end*1000 + 999
	}
	return w, nil
}

func parseTime(form url.Values, name string, absent uint64) (uint64, error) {
	n, err := parseNumber(form, name, absent)
	return uint64(unixtime.Convert(int64(n), time.Microsecond)), err // one past an int64 comes back as it is
}

func parseNumber(form url.Values, name string, absent uint64) (uint64, error) {
	text := form.Get(name)
	if text == "" {
		return absent, nil
	}
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, refusal.Invalid.Errorf("parameter %s is %q, and must be a whole number that is not negative", name, text)
	}
	return n, nil
}

func parseDuration(form url.Values, name string) (time.Duration, error) {
	d, err := time.ParseDuration(cmp.Or(form.Get(name), "0"))
	if err != nil || d < 0 {
		return 0, refusal.Invalid.Errorf("parameter %s is %q, and must be a duration such as 1.5s or 100ms", name, form.Get(name))
	}
	return d, nil
}

func parseSearch(form url.Values, w span.Window) (span.Filter, int, error) {
	limit, limitErr := parseNumber(form, "limit", 0)
	least, leastErr := parseDuration(form, "minDuration")
	most, mostErr := parseDuration(form, "maxDuration")
	filter := span.Filter{Window: w, Service: form.Get("service"), Operation: form.Get("operation"), MinDuration: least, MaxDuration: most}
	err := cmp.Or(limitErr, leastErr, mostErr, parseTags(form, &filter))
	if err == nil && most != 0 && most < least {
		err = refusal.Invalid.Errorf("parameter maxDuration is less than minDuration")
	}
	return filter, cmp.Or(int(min(limit, math.MaxInt32)), defaultLimit), err
}

// parseTags reads each tag, as key:value, and each tags, as a JSON object.
func parseTags(form url.Values, f *span.Filter) error {
	for _, text := range form["tag"] {
		key, value, ok := strings.Cut(text, ":")
		if !ok {
			return refusal.Invalid.Errorf("parameter tag is %q, and must be key:value", text)
		}
		f.Want(key, value)
	}
	for _, text := range form["tags"] {
		if err := parseTagObject(cmp.Or(text, "{}"), f); err != nil {
			return refusal.Invalid.Errorf("parameter tags must be a JSON object: %w", err)
		}
	}
	if len(f.Tags)+len(f.MoreTags) > maxTags {
		return refusal.OverLimit.Errorf("the search passes the limit of %d tags", maxTags)
	}
	return nil
}

// parseTagObject goes member by member, since a key may come twice.
func parseTagObject(text string, f *span.Filter) error {
	if err := json.Unmarshal([]byte(text), new(struct{})); err != nil {
		return err
	}
	members := json.NewDecoder(strings.NewReader(text))
	_, _ = members.Token() // the text is an object or null, so nothing here fails
	for members.More() {
		key, _ := members.Token()
		var raw json.RawMessage
		_ = members.Decode(&raw)
		var value string
		if json.Unmarshal(raw, &value) != nil {
			value = string(raw) // a number or a bool
		}
		f.Want(key.(string), value)
	}
	return nil
}
