package derive

import (
	"bytes"
	"errors"

	"github.com/buger/jsonparser"
)

// maxJSONDepth is how many objects deep a level is looked for.
const maxJSONDepth = 2

// LevelOfLine returns the level that a field of a JSON or logfmt line states, or
// else the first that the line has as a word. It takes time in proportion to the line.
// inID is the level that it has without the names and spellings of loggers.go.
func LevelOfLine(line []byte) (level, inID Level) {
	r := lineReader{knowsLoggers: true}
	level = r.levelOf(line)
	if !r.neededLoggers {
		return level, level
	}
	return level, new(lineReader).levelOf(line)
}

// lineReader looks for the level of one line.
type lineReader struct{ knowsLoggers, neededLoggers bool }

func (r *lineReader) levelOfField(name, value []byte) (level Level) {
	if isLevelField(name) {
		level = ParseLevel(value)
	}
	if level == Unknown && r.knowsLoggers {
		level = levelOfLoggersField(name, value)
		r.neededLoggers = r.neededLoggers || level != Unknown
	}
	return level
}

func (r *lineReader) levelOfWord(word []byte) Level {
	level := levelOfPlainWord(word)
	if isCapital := word[0]-'A' < 26; isCapital && level == Unknown && r.knowsLoggers {
		level = levelOfLoggersWord(word)
		r.neededLoggers = r.neededLoggers || level != Unknown
	}
	return level
}

func (r *lineReader) levelOf(line []byte) Level {
	level := Unknown
	if bytes.HasPrefix(bytes.TrimLeft(line, " \t\r\n"), []byte("{")) {
		level = r.levelOfJSON(line, maxJSONDepth)
	} else if bytes.IndexByte(line, '=') >= 0 {
		level = r.levelOfLogfmt(line)
	}
	if level != Unknown {
		return level
	}
	return r.levelOfWords(line)
}

var errFound = errors.New("found")

// levelOfJSON prefers an object's own field to that of an object within it.
func (r *lineReader) levelOfJSON(object []byte, depth int) Level {
	var own, nested Level
	// A line that is cut short still counts up to where it breaks.
	_ = jsonparser.ObjectEach(object, func(key, value []byte, kind jsonparser.ValueType, _ int) error {
		if kind == jsonparser.String {
			own = r.levelOfField(key, value)
		} else if kind == jsonparser.Object && depth > 1 && nested == Unknown {
			nested = r.levelOfJSON(value, depth-1)
		}
		if own != Unknown {
			return errFound
		}
		return nil
	})
	if own != Unknown {
		return own
	}
	return nested
}

func (r *lineReader) levelOfLogfmt(line []byte) Level {
	for {
		equals := bytes.IndexByte(line, '=')
		if equals < 0 {
			return Unknown
		}
		start := equals
		for start > 0 && line[start-1] > ' ' {
			start--
		}
		key := line[start:equals]
		var value []byte
		value, line = cutValue(line[equals+1:])
		if level := r.levelOfField(key, value); level != Unknown {
			return level
		}
	}
}

// cutValue takes a logfmt value, quoted or bare, from the front of text.
func cutValue(text []byte) (value, rest []byte) {
	if len(text) > 0 && text[0] == '"' {
		for i := 1; i < len(text); i++ {
			switch text[i] {
			case '\\':
				i++
			case '"':
				return text[1:i], text[i+1:]
			}
		}
		return nil, nil
	}
	end := 0
	for end < len(text) && text[end] > ' ' {
		end++
	}
	return text[:end], text[end:]
}

// separates holds the bytes that end a word. The others join it to a path, a name
// or a key, as in /info, trace_id, error.log and err=nil.
var separates = func() (separates [256]bool) {
	for c := range ' ' + 1 {
		separates[c] = true
	}
	for _, c := range `[](){}<>|:;,!"'` {
		separates[c] = true
	}
	return separates
}()

func (r *lineReader) levelOfWords(line []byte) Level {
	for start := 0; start < len(line); {
		if separates[line[start]] {
			start += max(1, colourLength(line[start:]))
			continue
		}
		end := start + 1
		for end < len(line) && !separates[line[end]] {
			end++
		}
		level := r.levelOfWord(line[start:end])
		if level != Unknown && !bytes.HasPrefix(line[end:], []byte(`":`)) { // not a key in JSON
			return level
		}
		start = end
	}
	return Unknown
}

// levelOfPlainWord knows fewer spellings than ParseLevel: in prose, "alert" and "notice" are not levels.
func levelOfPlainWord(word []byte) Level {
	var buffer [longestSpelling]byte
	switch string(lowerCase(&buffer, word)) {
	case "trace", "debug", "info", "warn", "warning", "err", "error", "crit", "critical", "fatal", "panic":
		return ParseLevel(word)
	}
	return Unknown
}

// colourLength returns the length of the terminal's colour code that text begins with, or zero.
func colourLength(text []byte) int {
	if len(text) < 2 || text[0] != '\x1b' || text[1] != '[' {
		return 0
	}
	rest := bytes.TrimLeft(text[2:], "0123456789;")
	if len(rest) == 0 || rest[0] != 'm' {
		return 0
	}
	return len(text) - len(rest) + 1
}
