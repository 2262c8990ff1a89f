package check

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyAFailedListingMayNameDamageInALog(t *testing.T) {
	const listing = `err="list damaged/ has been failing for 8s"`
	assert.Nil(t, firstAlarm([]byte(listing+"\n")))
	for _, line := range []string{
		"a block is damaged", "put damaged/blocks/1 has been failing", "list damaged/blocks/1 failed", "panic: oh", "WARNING: DATA RACE",
		listing + " and the checkpoint is damaged",
	} {
		assert.NotNil(t, firstAlarm([]byte(listing+"\n"+line+"\n")), line)
	}
}
