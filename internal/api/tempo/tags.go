package tempo

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"pail/internal/api"
	"pail/internal/signal"
	"pail/internal/traces/query"
	"pail/internal/traces/span"
	"pail/internal/traces/traceql"
)

const intrinsicScope = "intrinsic"

// valuesOf returns the values of some fields, in the spans that the request's query yields.
func (c *call) valuesOf(fields ...traceql.Field) (lists [][]traceql.Value, err error) {
	q, err := traceql.ParseUnfinished(c.text(), c.budget())
	c.fail(err)
	window := c.window(span.AllTime.End, anHour)
	err = c.read(func(ctx context.Context, sc signal.Scanner) (err error) {
		lists, err = query.Values(ctx, sc, q, window, fields...)
		return err
	})
	return lists, err
}

// limit is how many of the first names or values the client wants.
func (c *call) limit() int { return cmp.Or(c.count("limit", 0), math.MaxInt) }

func first[T any](n int, items []T) []T { return items[:min(n, len(items))] }

func textsOf(values []traceql.Value) []string {
	texts := make([]string, len(values))
	for i, v := range values {
		texts[i] = v.String()
	}
	slices.Sort(texts)
	return slices.Compact(texts)
}

type scopedTags struct {
	scope string
	names []string
}

// scopes returns those of the scopes asked for that have tags. Intrinsics are among all scopes only if the caller says so.
func (c *call) scopes(withIntrinsics bool) (found []scopedTags, err error) {
	asked := strings.ToLower(c.get("scope"))
	all := asked == "" || asked == "all" || asked == "none"
	if asked == intrinsicScope || all && withIntrinsics {
		found = append(found, scopedTags{intrinsicScope, traceql.IntrinsicNames()})
	}
	if asked == intrinsicScope {
		return found, c.err
	}
	var fields []traceql.Field
	for _, scope := range traceql.Scopes {
		if all || asked == string(scope) {
			fields = append(fields, traceql.Field{Intrinsic: traceql.Keys, Scope: scope})
		}
	}
	if len(fields) == 0 {
		c.wrong("scope", "resource, span, event, link, instrumentation or intrinsic")
	}
	lists, err := c.valuesOf(fields...)
	for i, keys := range lists {
		if len(keys) > 0 {
			found = append(found, scopedTags{string(fields[i].Scope), textsOf(keys)})
		}
	}
	return found, err
}

func (c *call) tags() error {
	limit := c.limit()
	scopes, err := c.scopes(false)
	if err != nil {
		return err
	}
	var names []string
	for _, s := range scopes {
		names = append(names, s.names...)
	}
	slices.Sort(names)
	return replyWithList(c, "tagNames", first(limit, slices.Compact(names)), (*api.JSONWriter).String)
}

func (c *call) tagsV2() error {
	limit := c.limit()
	scopes, err := c.scopes(true)
	if err != nil {
		return err
	}
	return replyWithList(c, "scopes", scopes, func(w *api.JSONWriter, s scopedTags) {
		w.Raw(`{"name":"` + s.scope + `","tags":`)
		writeList(w, first(limit, s.names), (*api.JSONWriter).String)
		w.Raw("}")
	})
}

// valuesOfTag takes the tag from the rest of the path, since clients do not escape the slashes in it.
func (c *call) valuesOfTag(fieldsNamed func(tag string) []traceql.Field) ([]traceql.Value, error) {
	tag, ok := strings.CutSuffix(c.r.PathValue("tagAndValues"), "/values")
	if !ok {
		return nil, c.unsupported()
	}
	fields := fieldsNamed(tag)
	if all := strings.Trim(c.text(), "{ }") == ""; all && fields[0] == traceql.Service {
		return c.services()
	}
	lists, err := c.valuesOf(fields...)
	if err != nil {
		return nil, err
	}
	return slices.Concat(lists...), nil
}

// fieldsOfTag is for the older API, whose tags have no scopes. So one may name both an attribute and an intrinsic.
func fieldsOfTag(tag string) []traceql.Field {
	field := traceql.FieldNamed(cmp.Or(intrinsicOfTag[tag], tag))
	if field.Intrinsic == traceql.Attribute {
		return []traceql.Field{field}
	}
	return []traceql.Field{field, {Key: tag}}
}

// services reads directories and not spans, so it can serve any length of time.
func (c *call) services() (values []traceql.Value, err error) {
	window := c.window(span.AllTime.End, anHour)
	var names []string
	err = c.read(func(ctx context.Context, sc signal.Scanner) (err error) {
		names, err = query.Services(ctx, sc, window)
		return err
	})
	for _, name := range names {
		values = append(values, traceql.StringOf(name))
	}
	return values, err
}

func (c *call) tagValues() error {
	limit := c.limit()
	values, err := c.valuesOfTag(fieldsOfTag)
	if err != nil {
		return err
	}
	return replyWithList(c, "tagValues", first(limit, textsOf(values)), (*api.JSONWriter).String)
}

func (c *call) tagValuesV2() error {
	limit := c.limit()
	values, err := c.valuesOfTag(func(tag string) []traceql.Field { return []traceql.Field{traceql.FieldNamed(tag)} })
	if err != nil {
		return err
	}
	return replyWithList(c, "tagValues", first(limit, values), func(w *api.JSONWriter, v traceql.Value) {
		kind := v.Type.String()
		if v.Type == traceql.Status || v.Type == traceql.Kind {
			kind = "keyword"
		}
		w.Raw(`{"type":"` + kind + `","value":`)
		w.String(v.String())
		w.Raw("}")
	})
}
