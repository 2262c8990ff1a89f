package logs

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/buger/jsonparser"

	"pail/internal/base/unixtime"
	"pail/internal/signal"
	"pail/internal/signal/pack"
)

// DecodeLokiJSON turns the JSON form of a Loki push into a write.
func DecodeLokiJSON(src signal.Source, body []byte) (signal.Write, error) {
	return decodePush(src, func(d *pushDecoder) error {
		// jsonparser is quick because it is lenient, so the syntax is checked first.
		if !json.Valid(body) {
			return errors.New("the body is not valid JSON")
		}
		streams := 0
		stray, err := eachElement(body, "streams", "", func(stream []byte, kind jsonparser.ValueType) error {
			streams++
			return d.jsonStream(stream, kind)
		})
		if err != nil || stray == "" {
			return err
		}
		err = fmt.Errorf(`the body has %s, and its lines must be in "streams"`, stray)
		if streams == 0 {
			return err
		}
		d.builder.Reject(err.Error())
		return nil
	})
}

// eachElement calls visit for the elements of the array under a key, if any. Unknown keys are passed
// over, so it returns, quoted, one that may have been meant for that array: one that differs from it only
// in case, one that may hold lines, or any that has a value if there are no elements. The key known is not such a key.
func eachElement(object []byte, key, known string, visit func([]byte, jsonparser.ValueType) error) (stray string, err error) {
	var unknown string
	found := false
	err = jsonparser.ObjectEach(object, func(k, value []byte, kind jsonparser.ValueType, _ int) error {
		switch {
		case kind == jsonparser.Null:
		case string(k) == key:
			found = found || !isEmptyList(value, kind)
			return walkArray(value, kind, visit)
		case isEmptyList(value, kind), len(k) > 0 && string(k) == known:
		case bytes.EqualFold(k, []byte(key)), mayHoldLines(value, kind):
			stray = fmt.Sprintf("%.50q", k)
		case unknown == "":
			unknown = fmt.Sprintf("%.50q", k)
		}
		return nil
	})
	if !found {
		stray = cmp.Or(stray, unknown)
	}
	return stray, err
}

// mayHoldLines reports whether a value is a list or an object with a recent time in it, as an entry has, or with another list or object.
func mayHoldLines(value []byte, kind jsonparser.ValueType) (may bool) {
	look := func(item []byte, kind jsonparser.ValueType) error {
		if isScalar(kind) {
			at, err := parseTime(item)
			may = may || err == nil && unixtime.IsRecent(at/int64(time.Second))
		} else if kind != jsonparser.Null {
			may = may || len(bytes.TrimSpace(item[1:])) > 1
		}
		return nil
	}
	switch kind { // the syntax has been checked
	case jsonparser.Array:
		_ = walkArray(value, kind, look)
	case jsonparser.Object:
		_ = jsonparser.ObjectEach(value, func(_, item []byte, kind jsonparser.ValueType, _ int) error { return look(item, kind) })
	}
	return may
}

func isEmptyList(value []byte, kind jsonparser.ValueType) bool {
	return kind == jsonparser.Array && len(bytes.TrimSpace(value[1:])) == 1
}

func walkArray(array []byte, kind jsonparser.ValueType, visit func([]byte, jsonparser.ValueType) error) (err error) {
	if kind != jsonparser.Array {
		return fmt.Errorf("expected an array, and found %.50q", array)
	}
	_, walkErr := jsonparser.ArrayEach(array, func(element []byte, kind jsonparser.ValueType, _ int, _ error) {
		if err == nil {
			err = visit(element, kind)
		}
	})
	return cmp.Or(err, walkErr)
}

func (d *pushDecoder) jsonStream(stream []byte, kind jsonparser.ValueType) error {
	if kind != jsonparser.Object {
		return errors.New(`each of "streams" must be an object`)
	}
	d.openStream()
	if labels, kind, _, _ := jsonparser.Get(stream, "stream"); kind != jsonparser.NotExist {
		if err := d.jsonPairs(labels, kind, d.addLabel); err != nil {
			d.refused = "a stream's labels are malformed: " + err.Error()
		}
	}
	if err := d.beginStream(); err != nil {
		return err
	}
	stray, err := eachElement(stream, "values", "stream", d.jsonEntry)
	if err != nil || stray == "" {
		return err
	}
	if _, _, _, missing := jsonparser.Get(stream, "entries"); missing == nil {
		return errors.New(`"entries" belongs to Loki's old push format: send "stream" and "values"`)
	}
	d.builder.Reject(fmt.Sprintf(`a stream has %s, and its lines must be in "values"`, stray))
	return nil
}

func (d *pushDecoder) jsonPairs(object []byte, kind jsonparser.ValueType, add func(name, value []byte)) error {
	if kind == jsonparser.Null || isEmptyList(object, kind) { // which is how PHP and Lua write an empty map
		return nil
	} else if kind != jsonparser.Object {
		return errors.New("labels and structured metadata must be objects")
	}
	return jsonparser.ObjectEach(object, func(name, value []byte, kind jsonparser.ValueType, _ int) error {
		if isScalar(kind) {
			add(name, unescape(value, &d.text))
		} else if kind != jsonparser.Null {
			return fmt.Errorf("the value of %.100q must be a string", name)
		}
		return nil
	})
}

// isScalar reports whether a value can stand for a string. A number or a boolean is taken as it is written.
func isScalar(kind jsonparser.ValueType) bool {
	return kind == jsonparser.String || kind == jsonparser.Number || kind == jsonparser.Boolean
}

var errEntry = errors.New(`each of "values" must be ["<Unix nanoseconds>", "<line>"], with an optional object of metadata`)

func (d *pushDecoder) jsonEntry(entry []byte, kind jsonparser.ValueType) error {
	var at int64
	var line []byte
	items := 0
	d.openRow()
	err := walkArray(entry, kind, func(item []byte, kind jsonparser.ValueType) (err error) {
		switch items++; {
		case items == 3:
			return d.jsonPairs(item, kind, d.addMetadata)
		case items > 3 || !isScalar(kind):
			return errEntry
		case items == 2:
			line = unescape(item, &d.line)
		default:
			at, err = parseTime(item)
		}
		return err
	})
	if err != nil || items < 2 {
		d.dropPairs()
		d.builder.Reject(cmp.Or(err, errEntry).Error())
		return nil
	}
	return d.addRow(at, line)
}

// parseTime returns Unix nanoseconds, or a negative number for a time that is out of range.
func parseTime(text []byte) (int64, error) {
	nanos, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		nanos, err = strconv.ParseInt(pack.InDigits(string(text)), 10, 64)
	}
	switch {
	case err == nil:
		return nanos, nil
	case errors.Is(err, strconv.ErrRange):
		return -1, nil
	}
	date, err := unixtime.ParseDate(string(text))
	if err != nil {
		return 0, errEntry
	}
	return nanosOf(date.Unix(), int64(date.Nanosecond())), nil
}

// unescape returns the text of a valid JSON string without its quotes, in
// scratch if need be.
func unescape(escaped []byte, scratch *[]byte) []byte {
	*scratch = slices.Grow((*scratch)[:0], len(escaped))
	text, err := jsonparser.Unescape(escaped, *scratch)
	if err == nil {
		return text
	}
	// Half of a surrogate pair is all that can fail, and encoding/json replaces it.
	var s string
	_ = json.Unmarshal(slices.Concat([]byte(`"`), escaped, []byte(`"`)), &s)
	return []byte(s)
}
