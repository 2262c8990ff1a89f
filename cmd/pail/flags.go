package main

import (
	"errors"
	"fmt"

	"github.com/alecthomas/kong"
)

// BeforeApply refuses a flag that takes one value and is given twice. The parser would keep the last in silence.
// That is wanted only for a node's settings, to which wrappers append their own.
func (*commands) BeforeApply(parsed *kong.Context) error {
	if parsed.Command() == "serve" {
		return nil
	}
	seen := map[*kong.Flag]bool{}
	for _, step := range parsed.Path {
		if f := step.Flag; f != nil && !f.IsCumulative() && !f.IsBool() {
			if seen[f] {
				return fmt.Errorf("--%s is given twice, but takes one value", f.Name)
			}
			if f.Name == "tenant" && parsed.FlagValue(f) == "" { // as from a variable that is not set
				return errors.New("--tenant is empty: name one, or leave the flag out")
			}
			seen[f] = true
		}
	}
	return nil
}
