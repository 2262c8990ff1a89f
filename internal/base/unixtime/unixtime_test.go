package unixtime

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestARecentTimeIsKnownInEveryUnit(t *testing.T) {
	for _, at := range []time.Time{time.Unix(firstRecent, 0), time.Now().Truncate(time.Second)} {
		for _, sent := range units {
			for _, wanted := range units {
				n := at.UnixNano() / int64(sent.size)
				assert.Equal(t, at.UnixNano()/int64(wanted.size), Convert(n, wanted.size))
				if sent == wanted {
					assert.NoError(t, Check(n, wanted.size))
				} else {
					assert.ErrorContains(t, Check(n, wanted.size), "in "+sent.name+": send Unix "+wanted.name)
				}
			}
		}
	}
}

func TestOtherTimesMeanWhatTheySay(t *testing.T) {
	for _, n := range []int64{math.MinInt64, -1700000000, 0, 1, 1e9, 9e9, 1e12, 9999999999999, 1e18, math.MaxInt64} {
		for _, wanted := range units {
			assert.NoError(t, Check(n, wanted.size))
			assert.Equal(t, n, Convert(n, wanted.size))
		}
	}
}

func TestARowsTimeWithADigitOrTwoAmissIsRefused(t *testing.T) {
	const millis, nanos = 1700000001234, 1700000001234567891
	for _, n := range []int64{millis / 100, millis / 10, millis * 10, millis * 100} {
		assert.ErrorContains(t, Check(n, time.Millisecond), "wrong by a factor of 10")
		assert.Equal(t, n, Convert(n, time.Millisecond), "a query may ask for any time")
	}
	assert.ErrorContains(t, Check(nanos/10, time.Nanosecond), "factor of 10:")
	assert.ErrorContains(t, Check(nanos/100, time.Nanosecond), "factor of 100:")
	for at := time.Date(1970, time.March, 1, 0, 0, 0, 0, time.UTC); at.Year() < 1980; at = at.Add(61 * time.Minute) {
		lacksDigits := IsRecent(at.Unix()*10) || IsRecent(at.Unix()*100)
		assert.Equal(t, lacksDigits, Check(at.UnixMilli(), time.Millisecond) != nil, "only what could be a recent time is refused: %s", at)
		assert.True(t, WasTaken(at.UnixNano()), at)
		assert.Equal(t, lacksDigits, !WasTaken(at.UnixNano()+1), at)
	}
}
