package pipeline

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"pail/internal/sched/regex"
)

const unnamed = "_"

var capture = regexp.MustCompile(`<[A-Za-z_][A-Za-z0-9_]*>`)

// splitPattern returns a pattern's captures and the literals around them.
// There is one more literal than names, and only the outer two can be empty.
func splitPattern(pattern string) (literals, names []string, err error) {
	literals = capture.Split(pattern, -1)
	for _, c := range capture.FindAllString(pattern, -1) {
		names = append(names, c[1:len(c)-1])
	}
	if len(names) > 0 && slices.Contains(literals[1:len(names)], "") {
		return nil, nil, errors.New("a pattern needs some text between two captures")
	}
	return literals, names, nil
}

func isNamed(name string) bool { return name != unnamed }

// patternFilter matches the whole line, with any text in place of each capture.
func patternFilter(pattern string) (stage, []string, error) {
	literals, names, err := splitPattern(pattern)
	switch {
	case err != nil:
		return nil, nil, err
	case slices.ContainsFunc(names, isNamed):
		return nil, nil, errors.New("named captures are not supported in a pattern filter: use <_>")
	case len(names) == 0:
		return func(r *Row) bool { return r.Line == pattern }, literals, nil
	}
	return func(r *Row) bool {
		rest, ok := strings.CutPrefix(r.Line, literals[0])
		for i := 1; ok && i < len(names); i++ {
			_, rest, ok = strings.Cut(rest, literals[i])
		}
		return ok && strings.HasSuffix(rest, literals[len(names)])
	}, literals, nil
}

func patternParser(pattern string) (stage, error) {
	literals, names, err := splitPattern(pattern)
	if err == nil {
		err = checkCaptures("pattern", names, unnamed)
	}
	return func(r *Row) bool {
		rest, ok := strings.CutPrefix(r.Line, literals[0])
		for i := 0; ok && i < len(names); i++ {
			value := rest
			if literals[i+1] != "" {
				value, rest, ok = strings.Cut(rest, literals[i+1])
			}
			if isNamed(names[i]) {
				r.extract(names[i], value)
			}
		}
		return true
	}, err
}

func regexpParser(re *regex.Regexp) (stage, error) {
	names := re.Names()
	return func(r *Row) bool {
		places, err := re.Find(r.ctx, r.Line)
		r.fail(err)
		for i := 0; i < len(places); i += 2 {
			if name := names[i/2]; name != "" {
				r.extract(r.labelName("", name), r.Line[max(places[i], 0):max(places[i+1], 0)])
			}
		}
		return true
	}, checkCaptures("regexp", names, "")
}

func checkCaptures(parser string, names []string, anonymous string) error {
	seen := map[string]bool{}
	for _, name := range names {
		if seen[name] {
			return fmt.Errorf("%s captures %s twice", parser, name)
		}
		if name != anonymous {
			seen[name] = true
		}
	}
	if len(seen) == 0 || len(names) > maxLabels {
		return fmt.Errorf("%s needs at least one named capture, and can have at most %d", parser, maxLabels)
	}
	return nil
}
