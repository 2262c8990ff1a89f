package logs

import (
	"encoding/base64"
	"fmt"
	"math"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/logs/group"
	"pail/internal/signal/pack"
)

const maxDepth = 64

var errTooDeep = fmt.Errorf("a value is nested more than %d deep", maxDepth)

// The kinds of value are the field numbers of OTLP's AnyValue.
const (
	emptyValue protowire.Number = iota
	stringValue
	boolValue
	intValue
	doubleValue
	arrayValue
	mapValue
	bytesValue
)

// value is an AnyValue whose children have not been read.
type value struct {
	kind   protowire.Number
	number uint64
	bytes  []byte
}

// cutShortField takes the first field of a message, if it is bytes of that number
// whose length takes one byte. Nearly every attribute is made of such.
func cutShortField(message []byte, number protowire.Number) (field, rest []byte, ok bool) {
	if len(message) < 2 || message[0] != byte(number<<3)|byte(protowire.BytesType) {
		return nil, nil, false
	}
	end := 2 + int(message[1])
	if message[1] >= 0x80 || end > len(message) {
		return nil, nil, false
	}
	return message[2:end], message[end:], true
}

// cutShortText reads a KeyValue that has a short key, a short string and nothing else.
func cutShortText(message []byte) (key, text []byte, ok bool) {
	const valueTag, stringTag = 2<<3 | byte(protowire.BytesType), 1<<3 | byte(protowire.BytesType)
	key, rest, _ := cutShortField(message, 1)
	n := len(rest)
	if n < 4 || n >= 0x80 || rest[0] != valueTag || rest[1] != byte(n-2) || rest[2] != stringTag || rest[3] != byte(n-4) {
		return nil, nil, false
	}
	return key, rest[4:], true
}

func readValue(message []byte) (v value, err error) {
	if text, rest, ok := cutShortField(message, stringValue); ok && len(rest) == 0 {
		return value{kind: stringValue, bytes: text}, nil
	}
	if len(message) > 1 && message[0] == byte(intValue<<3) {
		if number, n := protowire.ConsumeVarint(message[1:]); n == len(message)-1 {
			return value{kind: intValue, number: number}, nil
		}
	}
	f := pack.Message(message)
	for f.Next() {
		switch f.Num {
		case stringValue, arrayValue, mapValue, bytesValue:
			v.kind, v.bytes = f.Num, f.Bytes()
		case boolValue, intValue:
			v.kind, v.number = f.Num, f.Uint()
		case doubleValue:
			v.kind, v.number = f.Num, f.Fixed64()
		}
	}
	return v, f.Err()
}

// readTwo returns fields 1 and 2 of a message, such as a name and its value.
func readTwo(message []byte) (first, second []byte, err error) {
	if first, rest, ok := cutShortField(message, 1); ok {
		if second, rest, ok := cutShortField(rest, 2); ok && len(rest) == 0 {
			return first, second, nil
		}
	}
	f := pack.Message(message)
	for f.Next() {
		switch f.Num {
		case 1:
			first = f.Bytes()
		case 2:
			second = f.Bytes()
		}
	}
	return first, second, f.Err()
}

func readKeyValue(message []byte) (key []byte, v value, err error) {
	key, encoded, err := readTwo(message)
	if err == nil {
		v, err = readValue(encoded)
	}
	return key, v, err
}

// text returns the value as a line or as metadata, in scratch if need be.
func (v value) text(scratch *[]byte) (text []byte, err error) {
	if v.kind == stringValue {
		return v.bytes, nil
	}
	*scratch, err = v.appendText((*scratch)[:0])
	return *scratch, err
}

func (v value) appendText(dst []byte) ([]byte, error) {
	if v.kind == arrayValue || v.kind == mapValue {
		return v.appendJSON(dst, 0)
	}
	if len(v.bytes) > group.MaxRowBytes {
		return dst, group.ErrLongRow
	}
	return v.appendScalar(dst), nil
}

func (v value) appendScalar(dst []byte) []byte {
	switch v.kind {
	case stringValue:
		return append(dst, v.bytes...)
	case boolValue:
		return strconv.AppendBool(dst, v.number != 0)
	case intValue:
		return strconv.AppendInt(dst, int64(v.number), 10)
	case doubleValue:
		return appendDouble(dst, math.Float64frombits(v.number))
	case bytesValue:
		return base64.StdEncoding.AppendEncode(dst, v.bytes)
	}
	return dst
}

// appendDouble uses an exponent only for the very large and the very small.
func appendDouble(dst []byte, f float64) []byte {
	if size := math.Abs(f); size >= 1e21 || 0 < size && size < 1e-6 {
		return strconv.AppendFloat(dst, f, 'e', -1, 64)
	}
	return strconv.AppendFloat(dst, f, 'f', -1, 64)
}

func (v value) appendJSON(dst []byte, depth int) ([]byte, error) {
	f := math.Float64frombits(v.number)
	switch {
	case depth == maxDepth:
		return dst, errTooDeep
	case len(dst) > group.MaxRowBytes, (v.kind == stringValue || v.kind == bytesValue) && len(v.bytes) > group.MaxRowBytes:
		return dst, group.ErrLongRow
	case v.kind == emptyValue:
		return append(dst, "null"...), nil
	case v.kind == stringValue:
		return group.AppendQuoted(dst, v.bytes), nil
	case v.kind == arrayValue:
		dst, err := v.appendChildren(append(dst, '['), depth+1)
		return append(dst, ']'), err
	case v.kind == mapValue:
		dst, err := v.appendChildren(append(dst, '{'), depth+1)
		return append(dst, '}'), err
	case v.kind == bytesValue, v.kind == doubleValue && (math.IsNaN(f) || math.IsInf(f, 0)):
		return append(v.appendScalar(append(dst, '"')), '"'), nil
	}
	return v.appendScalar(dst), nil
}

func (v value) appendChildren(dst []byte, depth int) ([]byte, error) {
	start := len(dst)
	err := eachField(v.bytes, 1, func(message []byte) (err error) {
		if len(dst) > start {
			dst = append(dst, ',')
		}
		var key []byte
		var child value
		if v.kind == arrayValue {
			child, err = readValue(message)
		} else {
			key, child, err = readKeyValue(message)
			if len(key) > group.MaxRowBytes {
				return group.ErrLongRow
			}
			dst = append(group.AppendQuoted(dst, key), ':')
		}
		if err == nil {
			dst, err = child.appendJSON(dst, depth)
		}
		return err
	})
	return dst, err
}
