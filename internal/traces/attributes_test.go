package traces

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeysThatDifferOnlyInCaseGetOneColumn(t *testing.T) {
	c := census{spans: 10}
	c.add(attribute{"userId", valueString}, 4)
	c.add(attribute{"userID", valueString}, 6)
	c.add(attribute{"userid", valueInt}, 2)
	require.Equal(t, []attribute{{"userID", valueString}, {"userid", valueInt}}, c.commonest())
}
