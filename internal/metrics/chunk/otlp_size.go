package chunk

import (
	"errors"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"google.golang.org/protobuf/encoding/protowire"

	"pail/internal/base/refusal"
	"pail/internal/signal/pack"
)

// pdata makes a struct of up to 200 bytes from a message of two, and the
// translator takes quadratic time over one point's attributes. These bound both.
const (
	maxMessages   = 2 << 20
	maxAttributes = 1024
	maxNesting    = 64
)

// decodedSize is about what pdata and the translator make of a request.
type decodedSize struct {
	messages, bytes int
	// oldPoints counts the points with labels, which have been hidden.
	oldPoints int
}

// shape says which fields of an OTLP message are messages.
type shape map[protowire.Number]*shape

// keyShape marks a list of strings. Each has a header in memory, but is no message.
var keyShape = &shape{}

// labelsShape marks what points had before attributes. pdata passes over it, and their series would become one.
var labelsShape = &shape{}

// traceIDShape and spanIDShape mark the ids of an exemplar.
var traceIDShape, spanIDShape = &shape{}, &shape{}

var attributeShape, valueShape, bucketsShape, requestShape = otlpShapes()

func otlpShapes() (attribute, value, buckets, request *shape) {
	leaf, value := &shape{}, &shape{}
	attribute, buckets = &shape{2: value}, &shape{}
	*value = shape{5: {1: value}, 6: {1: attribute}}
	entity := &shape{3: keyShape, 4: keyShape}
	exemplar := &shape{7: attribute, 4: spanIDShape, 5: traceIDShape}
	numbers := &shape{1: {1: labelsShape, 7: attribute, 5: exemplar}}
	metric := &shape{
		5: numbers, 7: numbers, 12: attribute,
		9:  {1: {1: labelsShape, 9: attribute, 8: exemplar}},
		10: {1: {1: attribute, 11: exemplar, 8: buckets, 9: buckets}},
		11: {1: {1: labelsShape, 7: attribute, 6: leaf}},
	}
	scope := &shape{1: {3: attribute}, 2: metric}
	return attribute, value, buckets, &shape{1: {1: {1: attribute, 3: entity}, 2: scope, 1000: scope}}
}

// checkSize refuses a message that would cost too much to decode, and adds it to size.
func (s *shape) checkSize(message []byte, depth int, size *decodedSize) error {
	if size.messages++; size.messages > maxMessages || depth > maxNesting {
		return refusal.TooLarge.Errorf("the request passes the limit of %d protobuf messages, nested %d deep: send smaller batches", maxMessages, maxNesting)
	}
	switch s {
	case keyShape:
		size.bytes += 64
		return nil
	case bucketsShape: // a count may be one byte
		size.bytes += 32 * len(message)
	case attributeShape, valueShape:
		size.bytes += 48
	default:
		size.bytes += 256
	}
	f, attributes, hasLabels := pack.Message(message), 0, false
	for f.Next() {
		inner := (*s)[f.Num]
		if inner == nil {
			continue
		}
		if inner == traceIDShape || inner == spanIDShape {
			hideIfMalformed(&f, inner)
			continue
		}
		hasLabels = hasLabels || inner == labelsShape
		if inner == attributeShape {
			if attributes++; attributes > maxAttributes {
				return refusal.TooLarge.Errorf("a point or resource passes the limit of %d attributes", maxAttributes)
			}
		}
		if err := inner.checkSize(f.Bytes(), depth+1, size); errors.Is(err, errOldLabels) {
			hide(&f)
			size.oldPoints++
		} else if err != nil {
			return err
		}
	}
	if hasLabels && attributes == 0 {
		return errOldLabels
	}
	return notOTLP(f.Err())
}

// hideIfMalformed hides an id of the wrong length. pdata would refuse the whole request for it.
func hideIfMalformed(id *pack.Fields, of *shape) {
	if size := len(id.Bytes()); size != 0 && (of == traceIDShape && size != 16 || of == spanIDShape && size != 8) {
		hide(id)
	}
}

// hide gives a field a number that OTLP does not use, in place.
func hide(f *pack.Fields) {
	const unused, numberBits = 15, 0x78
	f.Raw()[0] = f.Raw()[0]&^numberBits | unused<<3
}

func notOTLP(err error) error {
	if err != nil {
		return refusal.Invalid.Errorf("the body is not an OTLP metrics request: %w", err)
	}
	return nil
}

// spelledBytes returns at least how long some attributes are as labels. An array or a map
// is spelled as JSON, which can be many times longer, so this is asked first.
func spelledBytes(attributes pcommon.Map) (bytes int) {
	for key, value := range attributes.All() {
		bytes += len(key) + spelledValueBytes(value)
	}
	return bytes
}

func spelledValueBytes(v pcommon.Value) int {
	switch v.Type() {
	case pcommon.ValueTypeStr:
		return len(v.Str())
	case pcommon.ValueTypeBytes:
		return v.Bytes().Len()
	case pcommon.ValueTypeMap:
		return v.Map().Len() + spelledBytes(v.Map())
	case pcommon.ValueTypeSlice:
		bytes := v.Slice().Len()
		for _, item := range v.Slice().All() {
			bytes += spelledValueBytes(item)
		}
		return bytes
	}
	return 0
}
