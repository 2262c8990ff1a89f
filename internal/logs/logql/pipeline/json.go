package pipeline

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/buger/jsonparser"

	"pail/internal/logs/logql/syntax"
)

const (
	jsonError    = "JSONParserErr"
	maxJSONDepth = 32
	maxJSONNames = 16 << 20
	packedLine   = "_entry"
)

var (
	errNotObject = errors.New("the line is not a JSON object")
	errTooDeep   = fmt.Errorf("the line passes the limit of %d levels, or %d bytes of nested names", maxJSONDepth, maxJSONNames)
)

func jsonParser(s *syntax.JSON) (stage, error) {
	if len(s.Fields) > 0 {
		return jsonFields(s.Fields)
	}
	return parseJSON, nil
}

func parseJSON(r *Row) bool {
	if r.narrow != nil && r.extractPlain(r.Line) {
		return true
	}
	if !opensWith(r.jsonLine(), "{") {
		r.mark(jsonError, errNotObject.Error())
	} else if err := flatten(r, readOnly(r.jsonLine()), "", 0); err != nil {
		r.mark(jsonError, err.Error())
	}
	return true
}

// jsonLine returns the line without the byte order mark that the first of a file may have.
func (r *Row) jsonLine() string { return strings.TrimPrefix(r.Line, "\uFEFF") }

func opensWith(line, brackets string) bool {
	line = strings.TrimLeft(line, " \t\r\n")
	return line != "" && strings.IndexByte(brackets, line[0]) >= 0
}

// flatten extracts an object's values, those of nested objects under joined
// names. Arrays and nulls are skipped.
func flatten(r *Row, object []byte, prefix string, depth int) error {
	if depth > maxJSONDepth {
		return errTooDeep
	}
	r.work(len(object))
	return jsonparser.ObjectEach(object, func(key, value []byte, kind jsonparser.ValueType, _ int) error {
		if kind == jsonparser.Array || kind == jsonparser.Null {
			return nil
		}
		if r.err != nil {
			return r.err
		}
		if len(r.scratch) > maxJSONNames+len(r.Line) {
			return errTooDeep
		}
		name := r.labelName(prefix, r.join(view(key)))
		if kind == jsonparser.Object {
			return flatten(r, value, name, depth+1)
		}
		r.extract(name, r.jsonText(value, kind))
		return nil
	})
}

// jsonText returns a string without its escapes, and any other value as it is written.
func (r *Row) jsonText(value []byte, kind jsonparser.ValueType) string {
	if kind == jsonparser.Null {
		return ""
	}
	if kind != jsonparser.String || bytes.IndexByte(value, '\\') < 0 {
		return view(value)
	}
	if !r.makeRoom(len(value)) {
		return ""
	}
	start := len(r.scratch)
	r.scratch = r.scratch[:start+len(value)]
	text, err := jsonparser.Unescape(value, r.scratch[start:])
	if err == nil {
		return view(text)
	}
	if text, ok := appendUnescaped(r.scratch[start:start], view(value)); ok {
		return strings.ToValidUTF8(view(text), "\uFFFD")
	}
	return view(value)
}

// appendUnescaped undoes the escapes of both Go and JSON, and reports false at any other.
// Half of a surrogate pair becomes U+FFFD. The result is no longer than s.
func appendUnescaped(text []byte, s string) (_ []byte, ok bool) {
	for {
		plain, rest, found := strings.Cut(s, `\`)
		text = append(text, plain...)
		s = s[len(plain):]
		switch {
		case !found:
			return text, true
		case strings.HasPrefix(rest, "/"), strings.HasPrefix(rest, "'"):
			text = append(text, rest[0])
			s = rest[1:]
			continue
		}
		if surrogates := surrogateEscapes(s); surrogates != nil {
			text = append(text, string(utf16.Decode(surrogates))...)
			s = s[len(surrogates)*len(`\ud800`):]
			continue
		}
		c, isRune, tail, err := strconv.UnquoteChar(s, '"')
		if err != nil {
			return nil, false
		}
		if isRune {
			text = utf8.AppendRune(text, c)
		} else {
			text = append(text, byte(c))
		}
		s = tail
	}
}

// surrogateEscapes returns the halves of UTF-16 pairs that s begins with.
func surrogateEscapes(s string) (halves []uint16) {
	for ; len(s) >= len(`\ud800`) && strings.HasPrefix(s, `\u`); s = s[len(`\ud800`):] {
		half, err := strconv.ParseUint(s[len(`\u`):len(`\ud800`)], 16, 16)
		if err != nil || !utf16.IsSurrogate(rune(half)) {
			break
		}
		halves = append(halves, uint16(half))
	}
	return halves
}

func jsonFields(fields []syntax.Field) (stage, error) {
	paths := make([][]pathStep, len(fields))
	for i, field := range fields {
		if paths[i] = jsonPath(field.Path); paths[i] == nil {
			return nil, fmt.Errorf("the json expression %.60q is not supported: use only fields and indexes, as in a.b[0][\"c d\"]", field.Path)
		}
	}
	return func(r *Row) bool {
		if !opensWith(r.jsonLine(), "{[") {
			r.mark(jsonError, errNotObject.Error())
			return true
		}
		for i := 0; i < len(paths) && r.step(); i++ {
			value, kind, err := r.follow(paths[i])
			if err == nil {
				r.extract(fields[i].Label, r.jsonText(value, kind))
			} else if !errors.Is(err, errNoValue) {
				r.mark(jsonError, err.Error())
			}
		}
		return true
	}, nil
}

// unpack leaves alone an object that holds no packed line.
func unpack(r *Row) bool {
	if !opensWith(r.jsonLine(), "{") {
		r.mark(jsonError, errNotObject.Error())
		return true
	}
	object := readOnly(r.jsonLine())
	line, kind, _, _ := jsonparser.Get(object, packedLine)
	packed := kind == jsonparser.String
	err := jsonparser.ObjectEach(object, func(key, value []byte, kind jsonparser.ValueType, _ int) error {
		if packed && kind == jsonparser.String && string(key) != packedLine {
			r.extract(r.labelName("", r.join(view(key))), r.jsonText(value, kind))
		}
		return nil
	})
	if err != nil {
		r.mark(jsonError, err.Error())
	} else if packed {
		r.Line = r.jsonText(line, kind)
	}
	return true
}
