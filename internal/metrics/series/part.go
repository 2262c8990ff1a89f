package series

// Part is some encoded points of one series, as a block holds them.
type Part struct {
	Encoded
	MinTime, MaxTime int64
	// Timeline is shared by the parts of one block, whose neighbours mostly have the same timestamps.
	Timeline Timeline
}

// Decode appends the part's points. Blobs share its memory.
func (p *Part) Decode(c *Codec, points *Points) error {
	times, err := p.Timeline.Decode(p.Times)
	if err != nil {
		return err
	}
	return c.DecodeValues(points, times, p.Values)
}

// HasBlobs reports whether any point is not a float.
func (e Encoded) HasBlobs() bool { return len(e.Values) > 0 && e.Values[0] == mixedForm }
