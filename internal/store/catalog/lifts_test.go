package catalog

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"pail/internal/signal"
	"pail/lab/known"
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

func TestBugANoteIsNotTakenForThatOfAnotherSelector(t *testing.T) {
	if known.Bug(t, "seconds-3") {
		return
	}
	note := &Checkpoint{nonce: deletionUntil(1, "other").fingerprint()}
	assert.False(t, note.mayBeNoteOf(deletionUntil(1, "secret")))
}
