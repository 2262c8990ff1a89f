package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestADozeThatNewsHasEndedIsForgotten(t *testing.T) {
	var tick Tick
	news := make(chan struct{})
	close(news)
	Doze(tick.Context(t.Context()), news, nil, time.Hour)
	assert.Empty(t, tick.chores)
}
