package group

// A write's annex is the rows that an earlier release rejected, and so left out of the write's id. Its groups are numbered
// from an id of their own, so the others keep theirs, and count once if the write is retried across the upgrade.

// Annex says whether the streams that are begun from now on are in the annex.
func (b *Builder) Annex(inAnnex bool) { b.annexes = inAnnex }

// noteAnnex is told where the content begins that was just added for the current origin.
func (b *Builder) noteAnnex(start int) {
	if b.origins[b.current].inAnnex {
		b.annex = append(b.annex, span{uint32(start), uint32(len(b.content.B))})
	}
}

// numbering gives ids to the groups of the annex, or to the others.
type numbering struct {
	next      ID
	isStamped bool
}

func (n *numbering) take(arrival int64) ID {
	id := n.next
	n.next.Serial++
	if n.isStamped {
		id.Serial += scatter(arrival)
	}
	return id
}

// numberings is given the id of the whole write. The rows outside the annex are stamped as they would be without it.
func (b *Builder) numberings(whole [16]byte) (rest, annex numbering, stampID [16]byte, err error) {
	ofRest, err := b.hashWithoutAnnex(whole)
	var timeless, timed bool
	for _, r := range b.rows {
		if !b.origins[r.origin].inAnnex {
			timeless = timeless || r.time == 0
			timed = timed || r.time != 0
		}
	}
	stampID = whole
	if timeless && (timed || b.src.IdempotencyKey != "") {
		stampID = ofRest
	}
	return numbering{firstID(ofRest), timeless && b.needsStamp()}, numbering{firstID(whole), b.needsStamp()}, stampID, err
}

// hashWithoutAnnex returns the id of the other rows, given that of the whole write.
func (b *Builder) hashWithoutAnnex(whole [16]byte) ([16]byte, error) {
	if len(b.annex) == 0 {
		return whole, nil
	}
	if err := b.charge(len(b.content.B)); err != nil {
		return whole, err
	}
	rest := make([]byte, 0, len(b.content.B))
	var from uint32
	for _, s := range b.annex {
		rest = append(rest, b.content.B[from:s.start]...)
		from = s.end
	}
	return b.src.Hasher.ID(append(rest, b.content.B[from:]...)), nil
}
