package inspect

import (
	"strings"
	"time"

	"pail/internal/cluster/calls"
)

// Problem is a kind of trouble that a node reports of itself.
type Problem string

// The problems.
const (
	WritesRefused  Problem = "writes_refused"  // for a reason that may pass, so senders should retry
	WritesRejected Problem = "writes_rejected" // for good, as invalid or not allowed
	RowsRejected   Problem = "rows_rejected"   // for good, from a write that was otherwise stored
	Damaged        Problem = "damaged"         // an object is missing or corrupt
	CatalogDamaged Problem = "catalog_damaged"
	BucketFailing  Problem = "bucket_failing"
)

// maxComplaintBytes bounds a message, which may quote what a client sent.
const maxComplaintBytes = 1000

// Complain adds to a node's vitals a problem that it last met some time ago.
func Complain(v *calls.Vitals, p Problem, text string, age time.Duration) {
	text = strings.ToValidUTF8(text[:min(len(text), maxComplaintBytes)], "?") // or protobuf would refuse it
	v.Complaints = append(v.Complaints, &calls.Complaint{Problem: string(p), Text: text, AgeSeconds: age.Seconds()})
}
