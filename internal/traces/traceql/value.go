package traceql

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unsafe"
)

// Type is the type of a Value.
type Type uint8

// The types. Nil is that of an attribute which a span lacks.
const (
	Nil Type = iota
	Bool
	Int
	Float
	Duration
	String
	Status
	Kind
	List
)

var (
	typeNames = [...]string{"nil", "bool", "int", "float", "duration", "string", "status", "kind", "array"}
	// These are in the order of OTLP's numbers.
	statusNames = []string{"unset", "ok", "error"}
	kindNames   = []string{"unspecified", "internal", "server", "client", "producer", "consumer"}
)

// TypeOfWord returns Status or Kind for a word that names one, and otherwise Nil.
func TypeOfWord(word string) Type {
	switch {
	case slices.Contains(statusNames, word):
		return Status
	case slices.Contains(kindNames, word):
		return Kind
	}
	return Nil
}

func (t Type) String() string { return typeNames[t] }

func (t Type) isNumber() bool { return t == Int || t == Float || t == Duration }

// Value is the value of a field or an expression.
type Value struct {
	Type Type
	// Number has an integer, nanoseconds, a bool as 0 or 1, OTLP's number for a status or a kind, or the bits of a float.
	Number int64
	Text   string
	// Items has the items of an array, or the values in a span's events or links. None is a List.
	Items []Value
}

// StringOf returns a String.
func StringOf(s string) Value { return Value{Type: String, Text: s} }

// IntOf returns an Int.
func IntOf(n int64) Value { return Value{Type: Int, Number: n} }

// FloatOf returns a Float.
func FloatOf(f float64) Value { return Value{Type: Float, Number: int64(math.Float64bits(f))} }

// DurationOf returns a Duration.
func DurationOf(d time.Duration) Value { return Value{Type: Duration, Number: int64(d)} }

// BoolOf returns a Bool.
func BoolOf(b bool) Value {
	if b {
		return Value{Type: Bool, Number: 1}
	}
	return Value{Type: Bool}
}

// OneOrList returns Nil for no items, the item for one, and a List for more.
func OneOrList(items []Value) Value {
	switch len(items) {
	case 0:
		return Value{}
	case 1:
		return items[0]
	}
	return Value{Type: List, Items: items}
}

// isTrue needs one item of a List to be true, as a comparison with true does.
func (v Value) isTrue() bool {
	return v.Type == Bool && v.Number != 0 || slices.ContainsFunc(v.Items, Value.isTrue)
}

func (v Value) hasBool() bool { return v.Type == Bool || slices.ContainsFunc(v.Items, Value.hasBool) }

// Float returns any number as a float.
func (v Value) Float() float64 {
	if v.Type == Float {
		return math.Float64frombits(uint64(v.Number))
	}
	return float64(v.Number)
}

// isMeasure reports whether aggregates and metrics take the value in.
func (v Value) isMeasure() bool { return v.Type.isNumber() && !math.IsNaN(v.Float()) }

// Each yields the items of a List, nothing for Nil, and any other value itself.
func (v Value) Each(yield func(Value) bool) {
	if v.Type != List && v.Type != Nil {
		yield(v)
	}
	slices.Values(v.Items)(yield)
}

func (v Value) String() string {
	switch {
	case v.Type == Nil:
		return "nil"
	case v.Type == String:
		return v.Text
	case v.Type == Bool:
		return strconv.FormatBool(v.isTrue())
	case v.Type == Float:
		return strconv.FormatFloat(v.Float(), 'g', -1, 64)
	case v.Type == Duration:
		return time.Duration(v.Number).String()
	case v.Type == Status && uint64(v.Number) < uint64(len(statusNames)):
		return statusNames[v.Number]
	case v.Type == Kind && uint64(v.Number) < uint64(len(kindNames)):
		return kindNames[v.Number]
	case v.Type == List:
		texts := make([]string, len(v.Items))
		for i, item := range v.Items {
			texts[i] = item.String()
		}
		return "[" + strings.Join(texts, ", ") + "]"
	}
	return strconv.FormatInt(v.Number, 10)
}

// AppendKey appends bytes that are equal only for the same value of the same type.
func (v Value) AppendKey(b []byte) []byte {
	b = binary.AppendVarint(append(b, byte(v.Type)), v.Number)
	b = append(binary.AppendUvarint(b, uint64(len(v.Text)+len(v.Items))), v.Text...)
	for _, item := range v.Items {
		b = item.AppendKey(b)
	}
	return b
}

// ValueBytes is the memory of a Value, without its text and items.
const ValueBytes = int(unsafe.Sizeof(Value{}))

// Size returns the value's memory.
func (v Value) Size() int {
	size := ValueBytes + len(v.Text)
	for _, item := range v.Items {
		size += item.Size()
	}
	return size
}

// Order sorts values, by their types first.
func Order(a, b Value) int {
	if a.Type != b.Type {
		return cmp.Compare(a.Type, b.Type)
	}
	return cmp.Or(compare(a, b), cmp.Compare(a.Number, b.Number), slices.CompareFunc(a.Items, b.Items, Order))
}

func canCompare(a, b Type) bool { return a == b || a.isNumber() && b.isNumber() }

func compare(a, b Value) int {
	if a.Type == Float || b.Type == Float {
		return cmp.Compare(a.Float(), b.Float())
	}
	return cmp.Or(cmp.Compare(a.Number, b.Number), strings.Compare(a.Text, b.Text))
}

// holds compares two values, of which neither is Nil or a List. Nothing holds between different types.
func holds(op string, a, b Value) bool {
	if !canCompare(a.Type, b.Type) {
		return false
	}
	if math.IsNaN(a.Float()) || math.IsNaN(b.Float()) {
		return op == "!="
	}
	switch order := compare(a, b); {
	case op == "=" || op == "!=":
		return (order == 0) == (op == "=")
	case !a.Type.isNumber() && a.Type != String:
		return false
	case order == 0:
		return op == "<=" || op == ">="
	default:
		return (order < 0) == (op[0] == '<')
	}
}

// calculate gives Nil for what is not a number, and for a division by zero. Integers stay whole while they fit.
func calculate(op string, a, b Value) Value {
	if !a.Type.isNumber() || !b.Type.isNumber() || (op == "/" || op == "%") && b.Float() == 0 {
		return Value{}
	}
	var whole int64
	var result float64
	switch x, y := a.Float(), b.Float(); op {
	case "+":
		whole, result = a.Number+b.Number, x+y
	case "-":
		whole, result = a.Number-b.Number, x-y
	case "*":
		whole, result = a.Number*b.Number, x*y
	case "%":
		whole, result = a.Number%b.Number, math.Mod(x, y)
	case "/":
		return FloatOf(x / y)
	default:
		return FloatOf(math.Pow(x, y))
	}
	switch {
	case a.Type == Float || b.Type == Float || math.Abs(result) >= math.MaxInt64:
		return FloatOf(result)
	case a.Type == Duration || b.Type == Duration:
		return DurationOf(time.Duration(whole))
	}
	return IntOf(whole)
}
