package jaeger

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/api"
	"pail/internal/base/refusal"
	"pail/internal/base/unixtime"
	"pail/internal/signal"
	"pail/internal/traces/span"
)

// Version 3 of the API asks the same questions under other names, and gives traces as OTLP.

var parametersV3 = api.Parameters{
	Obeyed: strings.Fields("service start end lookback startTime start_time endTime end_time spanKind span_kind"),
	// A search refuses those of its own that it does not know.
	Also: func(name string) bool {
		return strings.HasPrefix(name, "query.") || strings.HasPrefix(name, "attributes[") || nameInV1(name) != ""
	},
	Advice: "use query.service_name and its like",
}

func refuseV3(w http.ResponseWriter, err error) {
	status := statusOf(w, err)
	api.WriteJSON(w, status, map[string]any{"error": map[string]any{"httpCode": status, "message": err.Error()}})
}

// Envelope is what an API puts around the resources of a TracesData.
type Envelope struct {
	// Open and Close are JSON, before and after the list.
	Open, Close string
	Spelling    Spelling
	// Field, unless it is zero, is the number of the TracesData in an outer protobuf message.
	Field protowire.Number
}

var envelopeV3 = Envelope{Open: `{"result":{"resourceSpans":`, Close: "}}"}

// ServeTrace answers, for another API, with the spans in a window of the trace whose id is in the request's path.
// The caller replies with any error, which may be ErrNotFound.
func ServeTrace(s *api.Server, w http.ResponseWriter, r *http.Request, q signal.Query, window span.Window, e Envelope) error {
	return (&call{s, w, r, q, window}).traceAsOTLP(e)
}

func (c *call) traceAsOTLP(e Envelope) error {
	a, err := c.findOne()
	if err != nil {
		return err
	}
	return c.replyWithOTLP(a, e)
}

func (c *call) traceV3() error {
	if err := c.readTimesV3(); err != nil {
		return err
	}
	return c.traceAsOTLP(envelopeV3)
}

// readTimesV3 takes start_time and end_time for start and end.
func (c *call) readTimesV3() (err error) {
	for _, name := range []string{"start", "end"} {
		if text := cmp.Or(c.r.Form.Get(name+"Time"), c.r.Form.Get(name+"_time")); text != "" {
			if err := setDate(c.r.Form, name, name+"_time", text); err != nil {
				return err
			}
		}
	}
	c.window, err = parseWindow(c.r.Form)
	return err
}

// setDate sets a time of version 1 from the date that was sent in its place.
func setDate(form url.Values, name, sent, date string) error {
	t, err := unixtime.ParseDate(date)
	if err != nil {
		return refusal.Invalid.Errorf("parameter %s is %.60q, and must be an RFC 3339 time", sent, date)
	}
	form.Set(name, strconv.FormatInt(max(t.UnixMicro(), 0), 10))
	return nil
}

// searchFormV3 also sets the window.
func (c *call) searchFormV3() (url.Values, error) {
	form, err := searchFormOf(c.r.Form)
	if err == nil {
		c.window, err = parseWindow(form)
	}
	return form, err
}

func (c *call) searchV3() error {
	form, err := c.searchFormV3()
	if err != nil {
		return err
	}
	a, err := c.matching(form)
	if err != nil {
		return err
	}
	if len(a.ids) == 0 {
		a.free()
		return ErrNotFound
	}
	return c.replyWithOTLP(a, envelopeV3)
}

// searchNames maps the parameters of a search, in lower case and without underscores, to those of version 1.
var searchNames = map[string]string{
	"servicename": "service", "operationname": "operation", "attributes": "tags", "starttimemin": "start", "starttimemax": "end",
	"durationmin": "minDuration", "durationmax": "maxDuration", "searchdepth": "limit", "numtraces": "limit",
	"rawtraces": "raw", // which they always are
}

func nameInV1(name string) string {
	return searchNames[strings.ToLower(strings.ReplaceAll(name, "_", ""))]
}

// searchFormOf returns a search in the parameters of version 1. It refuses a condition that it would have to ignore.
func searchFormOf(v3 url.Values) (url.Values, error) {
	form := url.Values{}
	for sent, values := range v3 {
		name, value := strings.TrimPrefix(sent, "query."), values[0]
		if key, isTag := strings.CutPrefix(name, "attributes["); isTag {
			tag, _ := json.Marshal(map[string]string{strings.TrimSuffix(key, "]"): value}) // strings always marshal
			form.Add("tags", string(tag))
			continue
		}
		v1 := nameInV1(name)
		switch {
		case v1 == "" && (name != sent || slices.Contains(parametersV3.Obeyed, sent)):
			return nil, refusal.Invalid.Errorf("parameter %.60q is not supported: use query.service_name and its like", sent)
		case v1 == "" || value == "":
		case v1 == "start" || v1 == "end":
			if err := setDate(form, v1, sent, value); err != nil {
				return nil, err
			}
		default:
			form[v1] = append(form[v1], values...)
		}
	}
	return form, nil
}

func (c *call) servicesV3() error {
	services, err := c.serviceNames()
	if err != nil {
		return err
	}
	return replyWithMember(c, "services", services, (*api.JSONWriter).String)
}

func (c *call) operationsV3() error {
	operations, err := c.operationsOfKind()
	if err != nil {
		return err
	}
	return replyWithMember(c, "operations", operations, writeOperation)
}

func replyWithMember[T any](c *call, name string, items []T, write func(*api.JSONWriter, T)) error {
	return c.reply(func(w *api.JSONWriter) error {
		w.Raw(fmt.Sprintf("{%q:", name))
		api.WriteList(w, slices.Values(items), func(item T) { write(w, item) })
		w.Raw("}\n")
		return nil
	})
}

func (c *call) replyWithOTLP(a *answer, e Envelope) error {
	defer a.free()
	if strings.Contains(c.r.Header.Get("Accept"), "protobuf") {
		// One after another, the pages are one TracesData, and so are the fields that hold them.
		return c.send(api.Protobuf, func(to io.Writer) error {
			return a.eachPage(func(tracesData []byte) error {
				if e.Field != 0 {
					head := protowire.AppendVarint(protowire.AppendTag(nil, e.Field, protowire.BytesType), uint64(len(tracesData)))
					if _, err := to.Write(head); err != nil {
						return err
					}
				}
				_, err := to.Write(tracesData)
				return err
			})
		})
	}
	return c.reply(func(w *api.JSONWriter) error {
		var commas api.Commas
		w.Raw(e.Open + "[")
		err := a.eachPage(func(tracesData []byte) error {
			e.Spelling.writeResources(w, &commas, tracesData)
			return w.Err()
		})
		if err == nil {
			w.Raw("]" + e.Close + "\n")
		}
		return err
	})
}

// eachPage gives the pages of all the traces as OTLP.
func (a *answer) eachPage(use func(tracesData []byte) error) error {
	for i := range a.ids {
		for page, err := range a.pages(i) {
			if err == nil {
				err = use(page.OTLP())
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
