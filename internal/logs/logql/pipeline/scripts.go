package pipeline

import (
	"slices"
	"strings"
	"unicode/utf8"
)

// IsASCII reports whether a name has no letter of another script.
func IsASCII[T string | []byte](name T) bool {
	for i := range len(name) {
		if name[i] >= utf8.RuneSelf {
			return false
		}
	}
	return true
}

// withoutBlankTwins leaves out metadata whose name has no letter, such as ___2, if its value is also there under a name in another script.
// Such an attribute is stored under both names, so that earlier queries and deletions still find it.
func withoutBlankTwins(all []Label) []Label {
	isBlank := func(l Label) bool {
		return l.Origin == Metadata && l.Name[0] == '_' && strings.Trim(l.Name, "_0123456789") == ""
	}
	if !slices.ContainsFunc(all, isBlank) {
		return all
	}
	readable := map[string]bool{}
	for _, l := range all {
		if l.Origin == Metadata && !IsASCII(l.Name) {
			readable[l.Value] = true
		}
	}
	return slices.DeleteFunc(all, func(l Label) bool { return isBlank(l) && readable[l.Value] })
}
