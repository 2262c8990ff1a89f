package otlp

import (
	"bytes"
	"encoding/json"

	"github.com/buger/jsonparser"
	"go.opentelemetry.io/collector/pdata/plog/plogotlp"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"

	"pail/internal/base/refusal"
	"pail/internal/signal"
)

// pdata recurses for each level of nesting, and makes a struct of up to some
// hundred bytes for each object, however short its text.
const (
	maxJSONDepth   = 512
	maxJSONObjects = 1 << 20
	objectBytes    = 128
	itemBytes      = 24 // of a list
)

type request interface {
	UnmarshalJSON([]byte) error
	MarshalProto() ([]byte, error)
}

// protobufOf turns an export request from JSON into protobuf.
func protobufOf(src signal.Source, kind signal.Kind, body []byte) ([]byte, error) {
	if err := checkShape(src, body); err != nil {
		return nil, err
	}
	body = blankNulls(body)
	protobuf, err := convert(kind, body)
	if err != nil {
		if mended := bytes.Clone(body); blankBadIDs(kind, mended, maxIDDepth) {
			return convert(kind, mended)
		}
	}
	if err == nil && len(protobuf) == 0 {
		err = checkEmpty(kind, body)
	}
	return protobuf, err
}

// checkEmpty refuses a body in which nothing was found, if it has something under a key that is not its signal's.
func checkEmpty(kind signal.Kind, body []byte) error {
	var stray error
	// What is not an object has no keys.
	_ = jsonparser.ObjectEach(body, func(key, value []byte, is jsonparser.ValueType, _ int) error {
		if is == jsonparser.Array && len(bytes.TrimSpace(value[1:])) == 1 {
			return nil
		}
		stray = refusal.Invalid.Errorf("the body has %.50q and no OTLP %s: check its spelling, and the path", key, kind)
		return stray
	})
	return stray
}

// blankNulls returns valid JSON with spaces for each member of an object that is null. Protobuf's JSON
// takes such a field for one that is absent, but pdata refuses some, and takes others for a zero.
func blankNulls(body []byte) []byte {
	if !bytes.Contains(body, []byte("null")) {
		return body
	}
	body = bytes.Clone(body)
	lastString := 0
	for i := 0; i < len(body); i++ {
		switch body[i] {
		case '"':
			lastString = i
			i = endOfString(body, i)
		case ':':
			value := len(body) - len(bytes.TrimLeft(body[i+1:], jsonSpace))
			if body[value] == 'n' {
				blankMember(body, lastString, value+len("null"))
			}
		}
	}
	return body
}

const jsonSpace = " \t\r\n"

// endOfString returns the place of the quote that ends the string at start.
func endOfString(body []byte, start int) int {
	i := start + 1
	for ; body[i] != '"'; i++ {
		if body[i] == '\\' {
			i++
		}
	}
	return i
}

// blankMember overwrites a member of an object with spaces, and the comma after it, or else the one before.
func blankMember(body []byte, start, end int) {
	next := len(body) - len(bytes.TrimLeft(body[end:], jsonSpace))
	if body[next] == ',' {
		end = next + 1
	} else if before := len(bytes.TrimRight(body[:start], jsonSpace)) - 1; body[before] == ',' {
		start = before
	}
	for i := start; i < end; i++ {
		body[i] = ' '
	}
}

func convert(kind signal.Kind, body []byte) ([]byte, error) {
	var r request
	switch kind {
	case signal.Metrics:
		r = pmetricotlp.NewExportRequest()
	case signal.Logs:
		r = plogotlp.NewExportRequest()
	default:
		r = ptraceotlp.NewExportRequest()
	}
	if err := r.UnmarshalJSON(body); err != nil {
		return nil, refusal.Invalid.Errorf("the body is not OTLP %s in JSON: %w", kind, err)
	}
	return r.MarshalProto()
}

// checkShape refuses JSON that is malformed or would be too costly to decode.
func checkShape(src signal.Source, body []byte) error {
	depth, objects, items, inString := 0, 0, 0, false
	for i := 0; i < len(body); i++ {
		switch c := body[i]; {
		case c == '"':
			inString = !inString
		case inString:
			if c == '\\' {
				i++
			}
		case c == '{' || c == '[':
			if depth++; depth > maxJSONDepth {
				return refusal.Invalid.Errorf("the JSON is nested more than %d deep", maxJSONDepth)
			}
		case c == ',':
			items++
		case c == ']':
			depth--
		case c == '}':
			depth--
			objects++
		case c == 'n': // null may stand for an object
			objects++
		}
	}
	if objects > maxJSONObjects {
		return refusal.TooLarge.Errorf("the JSON passes the limit of %d objects: send smaller batches", maxJSONObjects)
	}
	if !json.Valid(body) {
		return refusal.Invalid.Errorf("the body is not valid JSON: %w", json.Unmarshal(body, new(struct{})))
	}
	return src.Charge(objectBytes*objects + itemBytes*items + 2*len(body))
}
