// Package unixtime recognizes a Unix time that was written in another unit than its protocol's, or as a date.
//
// The units are a thousand times apart, so a number is a recent time in one of them at most.
// If that is not the protocol's, the number would stand for the first weeks of 1970, or for a time past the year 40,000.
package unixtime

import (
	"fmt"
	"strings"
	"time"
)

// A recent time is from 2010 until a year from now. These are seconds.
const (
	firstRecent = 1262304000
	year        = 366 * 24 * 3600
)

// The times that Prometheus's clients send for "ever" and "forever", which Go cannot parse.
const (
	Earliest = "-292273086-05-16T16:47:06Z"
	Latest   = "292277025-08-18T07:12:54.999999999Z"
)

var units = []struct {
	size time.Duration
	name string
}{{time.Second, "seconds"}, {time.Millisecond, "milliseconds"}, {time.Microsecond, "microseconds"}, {time.Nanosecond, "nanoseconds"}}

// IsRecent reports whether some Unix seconds are from 2010 until a year from now.
func IsRecent(seconds int64) bool { return seconds >= firstRecent && seconds <= time.Now().Unix()+year }

// meant returns the unit in which n is a recent time, or else the one that is wanted.
func meant(n int64, wanted time.Duration) time.Duration {
	for _, unit := range units {
		if n < 10*firstRecent {
			if unit.size != wanted && IsRecent(n) {
				return unit.size
			}
			break
		}
		n /= 1000
	}
	return wanted
}

// Check refuses a row's time that is in another unit, or has a digit or two too few or too many.
// It is not converted, since a device whose clock was never set sends such times too.
func Check(n int64, wanted time.Duration) error {
	if seconds := n / int64(time.Second/wanted); seconds >= firstRecent && seconds < 10*firstRecent {
		return nil
	}
	return check(n, wanted)
}

// WasTaken reports whether Check passes a time in Unix nanoseconds, or did before format 5. It then took the whole minutes of the 1970s.
func WasTaken(nanos int64) bool {
	if nanos >= firstRecent*int64(time.Second) {
		return true
	}
	isPastMinute := nanos%int64(time.Minute) == 0
	return isPastMinute && meant(nanos, time.Nanosecond) == time.Nanosecond || Check(nanos, time.Nanosecond) == nil
}

// check is apart so that Check, which every row passes through, is inlined.
func check(n int64, wanted time.Duration) error {
	if unit := meant(n, wanted); unit != wanted {
		return fmt.Errorf("the time %d seems to be in %s: send Unix %s", n, nameOf(unit), nameOf(wanted))
	}
	seconds := n / int64(time.Second/wanted)
	isShort := seconds > 0 && seconds < firstRecent
	for _, factor := range []int64{10, 100} {
		if isShort && IsRecent(seconds*factor) || IsRecent(seconds/factor) {
			return fmt.Errorf("the time %d seems to be wrong by a factor of %d: send Unix %s", n, factor, nameOf(wanted))
		}
	}
	return nil
}

// IsInAnotherUnit reports whether Convert would change a query's time.
func IsInAnotherUnit(n int64, wanted time.Duration) bool { return meant(n, wanted) != wanted }

// Convert returns a query's time in the wanted unit, if it is in another.
func Convert(n int64, wanted time.Duration) int64 {
	unit := meant(n, wanted)
	if unit < wanted {
		return n / int64(wanted/unit)
	}
	return n * int64(unit/wanted)
}

// ParseDate reads RFC 3339, in either case and with a space for its T. Another space is a plus that a URL did not escape.
func ParseDate(text string) (time.Time, error) {
	const day = len(time.DateOnly)
	if len(text) > day && text[day] == ' ' {
		text = text[:day] + "T" + text[day+1:]
	}
	return time.Parse(time.RFC3339Nano, strings.ToUpper(strings.Replace(text, " ", "+", 1)))
}

func nameOf(size time.Duration) string {
	for _, unit := range units {
		if unit.size == size {
			return unit.name
		}
	}
	return size.String()
}
