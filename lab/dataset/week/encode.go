package week

import (
	"fmt"
	"net/http"

	"github.com/klauspost/compress/s2"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"google.golang.org/protobuf/encoding/protowire"

	"pail/lab/dataset"
)

var protobuf = http.Header{"Content-Type": {"application/x-protobuf"}}

// byPod returns the lines of each pod that does or does not send OTLP, and how many they are.
func byPod(lines []line, otlp bool) (pods [][]*line, count int) {
	places := map[string]int{}
	for i := range lines {
		l := &lines[i]
		if l.service.otlp != otlp {
			continue
		}
		place, known := places[l.pod]
		if !known {
			place = len(pods)
			places[l.pod] = place
			pods = append(pods, nil)
		}
		pods[place] = append(pods[place], l)
		count++
	}
	return pods, count
}

func (s Size) asPush(lines []line) dataset.Write {
	pods, count := byPod(lines, false)
	return dataset.Write{Rows: count, Pail: dataset.Request{Path: "/loki/api/v1/push", Header: protobuf, Body: s.push(pods, false)}, Peer: s.toPeer(pods)}
}

// toPeer tells the peer each line's level, which Pail finds by itself.
func (s Size) toPeer(pods [][]*line) dataset.Request {
	option := "disable_message_parsing=1"
	if s.PeerFields {
		option = "_msg_field=msg"
	}
	return dataset.Request{Path: "/insert/loki/api/v1/push?" + option, Header: protobuf, Body: s.push(pods, true)}
}

func appendField[T string | []byte](message []byte, number protowire.Number, value T) []byte {
	return append(protowire.AppendVarint(protowire.AppendTag(message, number, protowire.BytesType), uint64(len(value))), value...)
}

func (s Size) push(pods [][]*line, withMetadata bool) []byte {
	var request, stream, entry []byte
	for _, lines := range pods {
		from := lines[0].service
		stream = appendField(stream[:0], 1, fmt.Sprintf(`{namespace=%q, pod=%q, service_name=%q}`, from.namespace, lines[0].pod, from.name))
		if from.otlp {
			stream = appendField(stream[:0], 1, fmt.Sprintf(`{k8s_pod_name=%q, service_name=%q}`, lines[0].pod, from.name))
		}
		for _, l := range lines {
			at := protowire.AppendVarint([]byte{1 << 3}, uint64(l.time/1e9))
			entry = appendField(entry[:0], 1, protowire.AppendVarint(append(at, 2<<3), uint64(l.time%1e9)))
			entry = appendField(entry, 2, l.text)
			if withMetadata {
				entry = appendField(entry, 3, appendField(appendField(nil, 1, "detected_level"), 2, l.level))
				entry = appendField(entry, 3, appendField(appendField(nil, 1, "order_id"), 2, l.order))
			}
			if s.OwnLevels {
				entry = appendField(entry, 3, appendField(appendField(nil, 1, "level"), 2, l.level))
			}
			stream = appendField(stream, 2, entry)
		}
		request = appendField(request, 1, stream)
	}
	return s2.EncodeSnappy(nil, request)
}

func (s Size) asExport(lines []line) dataset.Write {
	pods, count := byPod(lines, true)
	export := plog.NewLogs()
	for _, lines := range pods {
		resource := export.ResourceLogs().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", lines[0].service.name)
		resource.Resource().Attributes().PutStr("k8s.pod.name", lines[0].pod)
		records := resource.ScopeLogs().AppendEmpty().LogRecords()
		for _, l := range lines {
			record := records.AppendEmpty()
			record.SetTimestamp(pcommon.Timestamp(l.time))
			record.Body().SetStr(l.text)
			record.Attributes().PutStr("order.id", l.order)
			if s.OwnLevels {
				record.Attributes().PutStr("level", l.level)
			}
			if l.level != "unknown" {
				record.SetSeverityText(l.level)
			}
		}
	}
	body, _ := new(plog.ProtoMarshaler).MarshalLogs(export) // which never fails
	return dataset.Write{Rows: count, Pail: dataset.Request{Path: "/v1/logs", Header: protobuf, Body: body}, Peer: s.toPeer(pods)}
}
