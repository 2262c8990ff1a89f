package samples

import (
	"bytes"
	"errors"
	"math"
	"strconv"

	"github.com/prometheus/prometheus/model/value"
)

var (
	errUnpaired = errors.New("a series has not as many values as timestamps")
	errNoList   = errors.New("a list of numbers is something else")
)

// Number is written as a string if JSON has no such number: "NaN", "+Inf", "-Inf", or "stale" for a staleness marker.
type Number float64

// Numbers is a list of Number.
type Numbers []float64

const stale = `"stale"`

func appendNumber(text []byte, f float64) []byte {
	switch {
	case value.IsStaleNaN(f):
		return append(text, stale...)
	case math.IsNaN(f) || math.IsInf(f, 0):
		return strconv.AppendQuote(text, strconv.FormatFloat(f, 'g', -1, 64))
	case math.Abs(f) >= 1 && math.Abs(f) < 1e21:
		return strconv.AppendFloat(text, f, 'f', -1, 64)
	}
	return strconv.AppendFloat(text, f, 'g', -1, 64)
}

func parseNumber(text []byte) (float64, error) {
	if text = bytes.TrimSpace(text); string(text) == stale {
		return math.Float64frombits(value.StaleNaN), nil
	}
	return strconv.ParseFloat(string(bytes.Trim(text, `"`)), 64)
}

// MarshalJSON implements json.Marshaler.
func (n Number) MarshalJSON() ([]byte, error) { return appendNumber(nil, float64(n)), nil }

// UnmarshalJSON implements json.Unmarshaler.
func (n *Number) UnmarshalJSON(text []byte) error {
	f, err := parseNumber(text)
	*n = Number(f)
	return err
}

// MarshalJSON implements json.Marshaler.
func (n Numbers) MarshalJSON() ([]byte, error) {
	text := append(make([]byte, 0, 8*len(n)), '[')
	for i, f := range n {
		if i > 0 {
			text = append(text, ',')
		}
		text = appendNumber(text, f)
	}
	return append(text, ']'), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (n *Numbers) UnmarshalJSON(text []byte) error {
	items, isList := bytes.CutPrefix(bytes.TrimSuffix(text, []byte("]")), []byte("["))
	if !isList {
		return errNoList
	}
	*n = nil
	for item := range bytes.FieldsFuncSeq(items, func(c rune) bool { return c == ',' }) {
		f, err := parseNumber(item)
		if err != nil {
			return err
		}
		*n = append(*n, f)
	}
	return nil
}
