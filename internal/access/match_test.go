package access

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestACredentialWithAWrongSelectorIsNotAdded(t *testing.T) {
	for _, c := range []struct {
		rights       Rights
		match, cause string
	}{
		{Read, `team="web"`, "must be in braces"},
		{Read, ``, "must be in braces"},
		{Read, `{team=web}`, "is not a selector"},
		{Read, `{}`, "takes every row"},
		{Write, `{team="web"}`, "not write"},
		{Rules, `{team="web"}`, "not rules"},
		{Admin, `{team="web"}`, "not admin"},
	} {
		var p Policy
		assert.ErrorContains(t, p.Add("team", "acme", c.rights, NewSecret(), `{env="dev"}`, c.match), c.cause)
		assert.Zero(t, p)
	}
}
