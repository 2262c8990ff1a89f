// Package bugs shows open bugs on real processes, with the scripts that first showed them. `make test-bugs` runs it.
//
// Each test is marked with [pail/lab/known.Bug]. The fix of a bug brings a test in Go, and deletes the script,
// unless only real processes can show that it holds.
package bugs
