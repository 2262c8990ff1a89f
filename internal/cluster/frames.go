package cluster

import (
	"context"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"pail/internal/base/keys"
	"pail/internal/base/spare"
	"pail/internal/base/wire"
	"pail/internal/cluster/calls"
	"pail/internal/signal"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
)

// appendFrame appends a message and the rows that go with it, which may be nil. With rows, the result is a spare buffer.
func appendFrame(to []byte, m proto.Message, rows *segment.Slice) []byte {
	encoded, _ := proto.Marshal(m) // it fails only for text that is not UTF-8, which the other side then refuses
	w := wire.Writer{B: to}
	if rows != nil {
		w.B = append(spare.Get(len(to) + binary.MaxVarintLen64 + len(encoded) + rows.EncodedSize())[:0], to...)
	}
	w.Bytes(encoded)
	if rows != nil {
		rows.Encode(&w)
	}
	return w.B
}

// readFrame reads what appendFrame wrote. The rows point into r's bytes.
func readFrame(r *wire.Reader, m proto.Message) (rows segment.Slice, err error) {
	if err := proto.Unmarshal(r.Bytes(), m); err != nil {
		return rows, fmt.Errorf("decode a call between nodes: %w", err)
	}
	if len(r.B) > 0 {
		rows = segment.DecodeSlice(r)
	}
	return rows, r.Done()
}

// invoke makes a call that has exactly one reply.
func (c *Cluster) invoke(ctx context.Context, to commit.Writer, m method, in proto.Message, rows *segment.Slice, out proto.Message) (got segment.Slice, err error) {
	err = c.callForOne(ctx, to, appendFrame([]byte{byte(m)}, in, rows), func(r *wire.Reader) (err error) {
		got, err = readFrame(r, out)
		return err
	})
	return got, err
}

func (c *Cluster) callForOne(ctx context.Context, to commit.Writer, request []byte, read func(*wire.Reader) error) error {
	replies := 0
	err := c.call(ctx, to, request, func(r *wire.Reader) error {
		replies++
		return read(r)
	})
	if err == nil && replies != 1 {
		err = fmt.Errorf("%s sent %d replies instead of one", to.Addr, replies)
	}
	return err
}

func nodeMessage(w commit.Writer) *calls.Node { return &calls.Node{Id: uint64(w.Node), Addr: w.Addr} }

func nodeOf(m *calls.Node) commit.Writer {
	return commit.Writer{Node: commit.NodeID(m.GetId()), Addr: m.GetAddr()}
}

func commitMessage(id commit.ID) *calls.Commit {
	return &calls.Commit{Lane: uint64(id.Lane), Seq: id.Seq}
}

func commitOf(m *calls.Commit) commit.ID {
	return commit.ID{Lane: commit.LaneID(m.GetLane()), Seq: m.GetSeq()}
}

func rangeMessages(rs segment.Ranges) (ms []*calls.Range) {
	for kind, ranges := range rs {
		for _, r := range ranges {
			ms = append(ms, &calls.Range{Signal: uint32(kind), Lo: r.Lo, Hi: r.Hi})
		}
	}
	return ms
}

func rangesOf(ms []*calls.Range) (rs segment.Ranges, err error) {
	for _, m := range ms {
		if m.Signal >= uint32(signal.Kinds) {
			return rs, fmt.Errorf("this node does not know signal %d: finish the upgrade", m.Signal)
		}
		rs[m.Signal] = append(rs[m.Signal], keys.Range{Lo: m.Lo, Hi: m.Hi})
	}
	return rs, nil
}

func convert[To, From ~uint64](ids []From) []To {
	converted := make([]To, len(ids))
	for i, id := range ids {
		converted[i] = To(id)
	}
	return converted
}
