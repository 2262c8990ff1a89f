package catalog

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"pail/internal/signal"
)

func deletionUntil(end int64, selector string) Deletion {
	return Deletion{Deletion: signal.Deletion{Tenant: "a", End: end, Selectors: []string{selector}}}
}

func TestANoteWithoutAFingerprintMayBeOfAnyDeletion(t *testing.T) {
	lifted := deletionUntil(1, "up")
	assert.True(t, (&Checkpoint{nonce: 0x9e3779b97f4a7c15}).mayBeNoteOf(lifted))
	note := &Checkpoint{nonce: lifted.fingerprint()}
	assert.True(t, note.mayBeNoteOf(lifted))
	assert.False(t, note.mayBeNoteOf(deletionUntil(2, "up")))
}

func TestANoteIsNotTakenForThatOfAnotherSelector(t *testing.T) {
	note := &Checkpoint{nonce: deletionUntil(1, "other").fingerprint()}
	assert.False(t, note.mayBeNoteOf(deletionUntil(1, "secret")))
}

func TestANoteWithAHashOfTheTimesAloneIsStillHeeded(t *testing.T) {
	note := &Checkpoint{nonce: 0x4c696674e404f48b}
	assert.True(t, note.mayBeNoteOf(deletionUntil(1, "up")))
	assert.False(t, note.mayBeNoteOf(deletionUntil(2, "up")))
}
