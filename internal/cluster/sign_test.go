package cluster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASignIsSentOnceAndOnlyForWorkThatLasts(t *testing.T) {
	for lasts, want := range map[time.Duration]int{signAfter / 2: 0, time.Minute: 1} {
		synctest.Test(t, func(t *testing.T) {
			sent := make(chan []byte, 2)
			s := newSign(func(reply []byte) error {
				sent <- reply
				return nil
			})
			for range 2 { // a scan may start again
				s.sendAfter(signAfter)
				time.Sleep(lasts / 2)
			}
			s.cancel()
			time.Sleep(time.Minute)
			require.Len(t, sent, want)
		})
	}
}
