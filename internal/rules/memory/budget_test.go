package memory

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestARuleThatFailsKeepsOnlyTheRoomThatItHad(t *testing.T) {
	b := NewBudget("series", 100, nil)
	failure := errors.New("down")
	a := b.Account("a")
	require.NoError(t, a.Hold("r", 10, func() error { return nil }))
	require.ErrorIs(t, a.Hold("r", 50, func() error { return failure }), failure)
	assert.EqualValues(t, 90, b.free)
	require.NoError(t, a.Hold("r", 4, func() error { return nil }))
	assert.EqualValues(t, 96, b.free)
}
