package chunk

import (
	"errors"
	"time"

	"pail/internal/base/unixtime"
	"pail/internal/signal"
)

var errNoTimestamp = errors.New("a row has no timestamp, or the time 0: send Unix milliseconds")

// clock checks the times of a remote write request. Protobuf cannot tell the time 0 from one that was left out.
// So 0 is a time only in a request that counts from there, as a test or a simulation may.
type clock struct {
	fromZero    bool // another of its times is before 1971
	refusedZero bool
	passed      int64 // the last time that it let pass, unless that was 0
}

func (c *clock) check(t int64) error {
	if t == c.passed && t != 0 {
		return nil
	}
	return c.checkNew(t)
}

func (c *clock) checkNew(t int64) error {
	const year = 365 * 24 * 3600_000
	if t == 0 && !c.fromZero {
		c.refusedZero = true
		return errNoTimestamp
	}
	err := unixtime.Check(t, time.Millisecond)
	if err == nil {
		c.passed = t
		c.fromZero = c.fromZero || t < year
	}
	return err
}

// withClock decodes a request, and does so again if a 0 has turned out to be a time.
func withClock(decode func(*clock) (signal.Write, error)) (signal.Write, error) {
	var c clock
	w, err := decode(&c)
	if err == nil && c.refusedZero && c.fromZero {
		return decode(&c)
	}
	return w, err
}
