package check

import (
	"testing"

	"pail/lab/launch/launchtest"
)

func TestMain(m *testing.M) { launchtest.Main(m) }
