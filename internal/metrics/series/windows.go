package series

// Windows are the spans of time that a query's steps read: the Width before End, and the same at every Step before and after that.
// The zero value stands for all of time.
type Windows struct{ End, Step, Width int64 }

// LeaveGaps reports whether any time lies outside the windows.
func (w Windows) LeaveGaps() bool { return w.Step > 0 && w.Step > w.Width }

func (w Windows) has(t int64) bool {
	toNextEnd := (w.End%w.Step - t%w.Step) % w.Step
	if toNextEnd < 0 {
		toNextEnd += w.Step
	}
	return toNextEnd < w.Width
}

// AppendWithin appends those of some points that lie in windows which leave gaps.
func (p *Points) AppendWithin(all Points, w Windows) {
	for _, f := range all.Floats {
		if w.has(f.T) {
			p.Floats = append(p.Floats, f)
		}
	}
	for _, b := range all.Blobs {
		if w.has(b.T) {
			p.Blobs = append(p.Blobs, b)
		}
	}
}
