package main

import (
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
			seen[f] = true
		}
	}
	return nil
}
