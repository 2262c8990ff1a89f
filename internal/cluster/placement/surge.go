package placement

import "time"

// Surge follows the CPU that all replicas report. Nodes report at different moments, so while that grows quickly,
// one whose report is older seems to have less to do. All moves would go to it, just as it fills up too.
type Surge struct {
	// earlier was noted a heartbeat or two before now, and latest is the one that will take its place.
	earlier, latest float64
	noted           time.Time
}

// Lasts takes what the nodes last said, and reports whether it is more than costs may differ by above what they said a heartbeat before.
func (s *Surge) Lasts(nodes []Node, now time.Time, heartbeat time.Duration) bool {
	var cpu, slight float64
	for _, n := range nodes {
		if n.Query {
			slight += slightCPU
		}
		for _, r := range n.Reports {
			cpu += r.CPU
		}
	}
	if s.noted.IsZero() {
		s.latest = cpu
	}
	if now.Sub(s.noted) >= heartbeat {
		s.earlier, s.latest, s.noted = s.latest, cpu, now
	}
	return cpu-s.earlier > tolerance*(s.earlier+slight)
}
