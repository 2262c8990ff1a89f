package fleet

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// message appends protobuf fields. Field numbers are below 16, so a tag is one byte.
type message struct{ b []byte }

func (m *message) tag(field int, kind protowire.Type) { m.b = append(m.b, byte(field<<3)|byte(kind)) }

// open starts a length-delimited field, to be ended by close.
func (m *message) open(field int) int {
	m.tag(field, protowire.BytesType)
	m.b = append(m.b, 0)
	return len(m.b)
}

func (m *message) close(start int) {
	size := len(m.b) - start
	if extra := protowire.SizeVarint(uint64(size)) - 1; extra > 0 {
		m.b = append(m.b, "\x00\x00\x00\x00"[:extra]...)
		copy(m.b[start+extra:], m.b[start:])
	}
	binary.PutUvarint(m.b[start-1:], uint64(size))
}

func (m *message) text(field int, s string) {
	m.tag(field, protowire.BytesType)
	m.b = protowire.AppendString(m.b, s)
}

func (m *message) varint(field int, x uint64) {
	m.tag(field, protowire.VarintType)
	m.b = binary.AppendUvarint(m.b, x)
}

func (m *message) fixed64(field int, x uint64) {
	m.tag(field, protowire.Fixed64Type)
	m.b = binary.LittleEndian.AppendUint64(m.b, x)
}

// id appends a span id (one word) or a trace id (two).
func (m *message) id(field int, words ...uint64) {
	start := m.open(field)
	for _, word := range words {
		m.b = binary.BigEndian.AppendUint64(m.b, word)
	}
	m.close(start)
}

// label appends a remote write Label to a TimeSeries.
func (m *message) label(name, value string) {
	start := m.open(1)
	m.text(1, name)
	m.text(2, value)
	m.close(start)
}

// attribute appends an OTLP KeyValue whose string is a pattern, expanded with v.
func (m *message) attribute(field int, key string, value pattern, v *variables) {
	pair := m.open(field)
	m.text(1, key)
	m.expanded(2, value, v)
	m.close(pair)
}

// expanded appends an OTLP AnyValue whose string is a pattern, expanded with v.
func (m *message) expanded(field int, value pattern, v *variables) {
	outer := m.open(field)
	inner := m.open(1)
	m.b = value.expand(m.b, v)
	m.close(inner)
	m.close(outer)
}

func (m *message) textAttribute(field int, key, value string) {
	pair := m.open(field)
	m.text(1, key)
	outer := m.open(2)
	m.text(1, value)
	m.close(outer)
	m.close(pair)
}

func (m *message) intAttribute(field int, key string, value int) {
	pair := m.open(field)
	m.text(1, key)
	outer := m.open(2)
	m.varint(3, uint64(value))
	m.close(outer)
	m.close(pair)
}

// scoped appends an OTLP ResourceMetrics, ResourceLogs or ResourceSpans with one scope, whose
// rows come from fill. It appends nothing if fill reports no rows.
func (m *message) scoped(in *instance, second int, scope string, fill func() int) int {
	before := len(m.b)
	outer := m.open(1)
	resource := m.open(1)
	generation, _ := in.pod(second)
	m.textAttribute(1, "service.name", in.service.name)
	m.textAttribute(1, "service.version", in.service.version)
	m.textAttribute(1, "service.instance.id", in.address)
	m.textAttribute(1, "host.name", in.host.name)
	m.textAttribute(1, "k8s.namespace.name", in.service.namespace)
	m.textAttribute(1, "k8s.pod.name", in.podName(generation))
	m.textAttribute(1, "cloud.availability_zone", in.host.zone)
	m.close(resource)
	inner := m.open(2)
	name := m.open(1)
	m.text(1, scope)
	m.close(name)
	rows := fill()
	m.close(inner)
	m.close(outer)
	if rows == 0 {
		m.b = m.b[:before]
	}
	return rows
}
