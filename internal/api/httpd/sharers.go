package httpd

import "sync"

// sharer is whom a request is for. One credential may act as several tenants.
type sharer struct{ caller, asked string }

// sharers counts the requests that each tenant has under way on one connection.
type sharers struct {
	mu       sync.Mutex
	requests map[sharer]int
	joined   chan struct{} // nil until someone waits for a second tenant
}

// join counts a request until leave is called.
func (s *sharers) join(who sharer) (leave func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.requests == nil {
		s.requests = map[sharer]int{}
	}
	s.requests[who]++
	s.wake()
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.requests[who]--; s.requests[who] == 0 {
			delete(s.requests, who)
		}
	}
}

// several returns a channel that is closed once there are two tenants.
func (s *sharers) several() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.joined == nil {
		s.joined = make(chan struct{})
	}
	defer s.wake()
	return s.joined
}

func (s *sharers) wake() {
	if len(s.requests) > 1 && s.joined != nil {
		close(s.joined)
		s.joined = nil
	}
}
