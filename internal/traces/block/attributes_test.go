package block

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pail/internal/traces/proto"
)

func TestKeysThatDifferOnlyInCaseGetOneColumn(t *testing.T) {
	c := census{spans: 10}
	c.add(attribute{"userId", proto.ValueString}, 4)
	c.add(attribute{"userID", proto.ValueString}, 6)
	c.add(attribute{"userid", proto.ValueInt}, 2)
	require.Equal(t, []attribute{{"userID", proto.ValueString}, {"userid", proto.ValueInt}}, c.commonest())
}
