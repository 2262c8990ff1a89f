package derive

import (
	"strconv"

	"pail/internal/logs/logql"
)

// LevelName is the name of the structured metadata that holds a row's level.
const LevelName = "detected_level"

// Level is how severe a row is.
type Level uint8

// The levels.
const (
	Unknown Level = iota
	Trace
	Debug
	Info
	Warn
	Error
	Critical
	Fatal
)

var levelNames = [...]string{"unknown", "trace", "debug", "info", "warn", "error", "critical", "fatal"}

func (l Level) String() string { return levelNames[l] }

// isLevelField reports whether a label, metadata or a field of a line holds a level.
func isLevelField(name []byte) bool {
	switch string(name) {
	case "level", "Level", "LEVEL", "lvl", "Lvl", "LVL", "log.level", "log_level",
		"severity", "Severity", "SEVERITY", "severity_text", "Severity_Text", "SEVERITY_TEXT", "SeverityText":
		return true
	}
	return false
}

const longestSpelling = len("informational")

// lowerCase returns an ASCII word in lower case, or nothing if no level is that long.
func lowerCase(buffer *[longestSpelling]byte, word []byte) []byte {
	if len(word) > len(buffer) {
		return nil
	}
	for i, c := range word {
		buffer[i] = c | 0x20
	}
	return buffer[:len(word)]
}

// ParseLevel reads the value of a field that holds a level.
func ParseLevel(value []byte) Level {
	var buffer [longestSpelling]byte
	switch string(lowerCase(&buffer, value)) {
	case "trace", "trc":
		return Trace
	case "debug", "dbug", "dbg":
		return Debug
	case "info", "inf", "information", "informational", "notice":
		return Info
	case "warn", "warning", "wrn":
		return Warn
	case "error", "eror", "err":
		return Error
	case "critical", "crit", "alert", "emerg":
		return Critical
	case "fatal", "ftl", "panic":
		return Fatal
	}
	return Unknown
}

// LevelOfSeverity reads an OTLP severity number, of which each level has four.
func LevelOfSeverity(number int32) Level {
	levels := [...]Level{Trace, Debug, Info, Warn, Error, Fatal}
	if number < 1 || int(number) > 4*len(levels) {
		return Unknown
	}
	return levels[(number-1)/4]
}

// Stated is what some labels or metadata say of a level.
type Stated struct {
	// Level is the first that a level field has.
	Level Level
	// Numbered is that of an OTLP severity number among them, as a shipper passes it on.
	Numbered Level
	// OfLoggers is the first that a field has by the names and spellings of loggers.go.
	OfLoggers Level
	// Sent is the detected_level that they already have, if any.
	Sent []byte
}

// Reset forgets all pairs.
func (s *Stated) Reset() {
	s.Level = Unknown
	s.Numbered = Unknown
	s.OfLoggers = Unknown
	s.Sent = s.Sent[:0]
}

// Note takes account of one more pair.
func (s *Stated) Note(name, value []byte) {
	if string(name) == LevelName && len(value) > 0 {
		s.Sent = append(s.Sent[:0], value...)
	} else if s.Level == Unknown && isLevelField(name) {
		s.Level = ParseLevel(value)
	} else if s.Level == Unknown && isNumberField(name) {
		number, _ := strconv.ParseInt(string(value), 10, 32) // zero is no level
		s.Numbered = LevelOfSeverity(int32(number))
	}
	if s.Level == Unknown && s.OfLoggers == Unknown {
		s.OfLoggers = levelOfLoggersField(name, value)
	}
}

// MayState reports whether Note has any use for a pair of that name.
func MayState(name []byte) bool {
	return string(name) == LevelName || isLevelField(name) || isLoggersField(name) || isNumberField(name)
}

func isNumberField(name []byte) bool {
	return string(name) == "severity_number" || string(name) == "severityNumber" || string(name) == "SeverityNumber"
}

// Set takes account of these pairs alone.
func (s *Stated) Set(pairs []logql.Pair) {
	s.Reset()
	for _, p := range pairs {
		s.Note(p.Name, p.Value)
	}
}
