package inspect

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"pail/internal/cluster/calls"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
)

func TestAClockIsBehindOnlyAsFarAsMostQueryNodesSay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		behind := func(ahead ...time.Duration) time.Duration {
			s := sample{vitals: map[catalog.Member]*calls.Vitals{
				{Ingest: true}: {Now: time.Now().Add(time.Hour).UnixMilli()},
				{Query: true}:  {}, // of an earlier build
			}}
			for i, by := range ahead {
				s.vitals[catalog.Member{Writer: commit.Writer{Node: commit.NodeID(i + 1)}, Query: true}] = &calls.Vitals{Now: time.Now().Add(by).UnixMilli()}
			}
			by, answered := s.clockBehind()
			assert.Equal(t, len(ahead) > 0, answered)
			return by
		}
		assert.Zero(t, behind())
		assert.Zero(t, behind(-time.Minute))
		assert.Zero(t, behind(0, time.Hour))
		assert.Equal(t, time.Minute, behind(time.Minute))
		assert.Equal(t, time.Minute, behind(0, time.Minute, time.Hour))
	})
}
