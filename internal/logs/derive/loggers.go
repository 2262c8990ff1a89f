package derive

import "bytes"

// This file has the names and spellings of levels that Pail reads from format 5 on. A write's id is made without them.

// isLoggersField reports whether a common logger puts its level in a field of this name.
func isLoggersField(name []byte) bool {
	switch string(name) {
	case "levelname", "level_name", "levelName", "loglevel", "logLevel", "LogLevel", "severityText", "@l", "@level":
		return true
	}
	return false
}

// parseLoggersLevel is ParseLevel, and also knows the levels of java.util.logging, Serilog, .NET, logrus, zap, loguru, winston, syslog and Android.
// It allows padding, and the offsets of Go's slog, as in INFO+2. A number is no level: 30 is pino's info, and Python's warning.
func parseLoggersLevel(value []byte) Level {
	value = bytes.TrimSpace(value)
	if sign := bytes.IndexAny(value, "+-"); sign > 0 && len(bytes.TrimLeft(value[sign+1:], "0123456789")) == 0 {
		value = value[:sign]
	}
	if len(value) == 1 {
		return levelOfLetter[value[0]]
	}
	var buffer [longestSpelling]byte
	switch string(lowerCase(&buffer, value)) {
	case "finest", "finer", "verbose", "vrb", "trce", "trac", "silly":
		return Trace
	case "fine", "config", "debu":
		return Debug
	case "success":
		return Info
	case "severe", "erro", "fail", "exception", "dpanic":
		return Error
	case "emergency", "crt":
		return Critical
	case "fata", "pani", "assert":
		return Fatal
	}
	return ParseLevel(value)
}

var levelOfLetter = map[byte]Level{'V': Trace, 'D': Debug, 'I': Info, 'W': Warn, 'E': Error, 'F': Fatal}

// levelOfLoggersWord knows only capitals: in prose, "fine" and "severe" are not levels.
func levelOfLoggersWord(word []byte) Level {
	switch string(word) {
	case "FINEST", "FINER", "FINE", "SEVERE", "VERBOSE", "EMERGENCY", "EMERG", "VRB", "TRC", "DBG", "INF", "WRN", "FTL", "ERRO", "FATA":
		return parseLoggersLevel(word)
	}
	return Unknown
}

// levelOfLoggersField returns the level that a field states, if it is one for that.
func levelOfLoggersField(name, value []byte) Level {
	if !isLevelField(name) && !isLoggersField(name) {
		return Unknown
	}
	return parseLoggersLevel(value)
}
