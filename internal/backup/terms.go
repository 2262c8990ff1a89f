package backup

import (
	"encoding/json"

	"pail/internal/store/catalog"
)

// purpose is what a prefix has been claimed for.
type purpose string

const (
	forBackups purpose = "backups"
	forRestore purpose = "restore"
	forSalvage purpose = "salvage"
)

// terms are what a claim fixes, so that every run which holds it stores the same bytes.
type terms struct {
	Purpose purpose `json:"purpose"`
	// Source is the id of the store that is copied. A salvage does not know it yet, and leaves it zero.
	Source uint64 `json:"source,omitempty"`
	// ID is that of the store which is being made.
	ID              uint64 `json:"id,omitempty"`
	Backup          Point  `json:"backup,omitzero"`
	KeepCredentials bool   `json:"keep_credentials,omitempty"`
}

func (t terms) claim() catalog.Claim {
	encoded, _ := json.Marshal(t) // numbers and names always marshal
	if t.Purpose == forBackups {
		return catalog.Claim{Says: "it holds backups, from which pail restore makes a store", Terms: encoded}
	}
	return catalog.Claim{Says: "a restore to it has not finished, so run that pail restore again", Terms: encoded}
}

// termsOf returns terms without a purpose if this build cannot read them.
func termsOf(c *catalog.Claim) (t terms) {
	if json.Unmarshal(c.Terms, &t) != nil {
		return terms{}
	}
	return t
}
