//go:build bugs

package bugs

import "testing"

func TestANodeThatWakesAfterARollbackBringsBackNoDeletion(t *testing.T) {
	t.Parallel()
	script(t, "operator-5-a-woken-node-brings-back-no-deletion.py")
}
