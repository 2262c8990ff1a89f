package api

import (
	"net/http"
	"strings"

	"pail/internal/base/refusal"
)

// HeaderLabelPolicy is how a gateway confines a reader of Loki or Mimir to some streams or series.
const HeaderLabelPolicy = "X-Prom-Label-Policy"

// checkHeaders refuses a header that would change an answer, and that Pail does not obey.
func checkHeaders(h http.Header) error {
	if has(h, HeaderLabelPolicy) {
		return refusal.Invalid.Errorf("the header %s is not supported, and without it the answer could show too much: give each team its own tenant", HeaderLabelPolicy)
	}
	return nil
}

// has reports whether any of a header's lines has a value.
func has(h http.Header, name string) bool { return strings.Join(h.Values(name), "") != "" }
