package spare

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABufferHasItsLengthAndLittleMoreWhateverWasPutBack(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		bytes := r.IntN(5)<<r.IntN(19) + r.IntN(2)
		b := Get(bytes)
		require.Equal(t, bytes, len(b))
		require.LessOrEqual(t, cap(b), bytes+bytes/4)
		Put(b[r.IntN(2)*bytes/3:])
	}
}

func TestALoanSpoilsOnlyWhatItOwnedWhenItWasReturned(t *testing.T) {
	var loan Loan
	early, late, unlent := []byte("early"), []byte("late"), []byte("unlent")
	LoanIn(loan.Context(t.Context())).Own(early)
	LoanIn(t.Context()).Own(unlent)
	require.Equal(t, "early", string(early))
	loan.Return()
	loan.Own(late)
	loan.Return()
	require.Equal(t, []string{"spoil", "late", "unlent"}, []string{string(early), string(late), string(unlent)})
}
