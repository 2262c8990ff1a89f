package main

import (
	"errors"
	"fmt"
	"strings"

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
				return errors.New("--tenant is empty: give --tenant a name")
			}
			seen[f] = true
		}
	}
	return nil
}

// pairs is a flag of NAME=VALUE, which may be repeated or joined by semicolons.
type pairs map[string]string

func (p *pairs) Decode(ctx *kong.DecodeContext) error {
	var text string
	if err := ctx.Scan.PopValueInto("NAME=VALUE", &text); err != nil {
		return err
	}
	if *p == nil {
		*p = pairs{}
	}
	for _, pair := range kong.SplitEscaped(text, ';') {
		name, value, found := strings.Cut(pair, "=")
		if earlier, given := (*p)[name]; !found || given && earlier != value {
			return errors.New("give NAME=VALUE, and each name once")
		}
		(*p)[name] = value
	}
	return nil
}
