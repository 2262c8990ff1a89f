package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

func TestAReplicaThatIsShortOfMemoryHasALargerOneFlush(t *testing.T) {
	onStage(t, func(s *stage) {
		spec := querier
		spec.CompactInterval = time.Minute
		writer := s.start(ingester)
		s.start(spec)
		spec.Memory = 16 << 20
		s.start(spec)
		time.Sleep(10 * time.Second)
		random, noise := rand.NewChaCha8([32]byte{}), make([]byte, 100<<10)
		for range 100 {
			_, _ = random.Read(noise)
			pushShopLine(s, writer, fmt.Sprintf("%x", noise))
			time.Sleep(700 * time.Millisecond)
		}
	})
}
