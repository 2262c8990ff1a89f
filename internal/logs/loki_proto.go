package logs

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"pail/internal/signal"
	"pail/internal/signal/pack"
)

// DecodeLokiProto turns a Loki PushRequest, no longer compressed, into a write.
func DecodeLokiProto(src signal.Source, protobuf []byte) (signal.Write, error) {
	return decodePush(src, func(d *pushDecoder) error { return eachField(protobuf, 1, d.protoStream) })
}

func (d *pushDecoder) protoStream(message []byte) error {
	var selector []byte
	if err := eachField(message, 1, func(b []byte) error { selector = b; return nil }); err != nil {
		return err
	}
	d.openStream()
	if !d.addSelector(string(selector)) {
		d.refused = fmt.Sprintf(`the labels %.100q are not of the form {name="value", ...}`, selector)
	}
	if err := d.beginStream(); err != nil {
		return err
	}
	return eachField(message, 2, d.protoEntry)
}

// addSelector gathers labels written as {name="value", ...}.
func (d *pushDecoder) addSelector(s string) bool {
	s, ok := strings.CutPrefix(strings.TrimSpace(s), "{")
	for ok {
		if s = strings.TrimSpace(s); s == "}" {
			return true
		}
		var name, value string
		name, s, ok = strings.Cut(s, "=")
		if name = strings.TrimSpace(name); strings.HasPrefix(name, `"`) {
			name, _ = cutQuoted(name, &ok)
		} else if strings.ContainsAny(name, `!~,{}" `) {
			return false
		}
		value, s = cutQuoted(strings.TrimSpace(s), &ok)
		d.addLabel([]byte(name), []byte(value))
		if s = strings.TrimSpace(s); ok && s != "}" {
			s, ok = strings.CutPrefix(s, ",")
		}
	}
	return false
}

// cutQuoted takes a quoted string from the front of s, or clears ok.
func cutQuoted(s string, ok *bool) (text, rest string) {
	quoted, err := strconv.QuotedPrefix(s)
	if err == nil {
		text, err = strconv.Unquote(quoted)
	}
	*ok = *ok && err == nil
	return text, s[len(quoted):]
}

func (d *pushDecoder) protoEntry(message []byte) error {
	var timestamp, line []byte
	d.openRow()
	f := pack.Message(message)
	for f.Next() {
		switch f.Num {
		case 1:
			timestamp = f.Bytes()
		case 2:
			line = f.Bytes()
		case 3:
			name, value, err := readTwo(f.Bytes())
			if err != nil {
				return err
			}
			d.addMetadata(name, value)
		}
	}
	time, err := readTimestamp(timestamp)
	if err = cmp.Or(f.Err(), err); err != nil {
		return err
	}
	return d.addRow(time, line)
}

// readTimestamp returns Unix nanoseconds: zero if the time was left out, and a
// negative number if it is out of range.
func readTimestamp(message []byte) (int64, error) {
	var seconds, nanos int64
	f := pack.Message(message)
	for f.Next() {
		switch f.Num {
		case 1:
			seconds = int64(f.Uint())
		case 2:
			nanos = int64(f.Uint())
		}
	}
	return nanosOf(seconds, nanos), f.Err()
}

func nanosOf(seconds, nanos int64) int64 {
	const second, zeroTimeOfGo = 1e9, -62135596800
	switch {
	case seconds == zeroTimeOfGo && nanos == 0:
		return 0
	case seconds < 0 || seconds > math.MaxInt64/int64(second) || nanos < 0:
		return -1
	}
	return seconds*second + nanos
}
