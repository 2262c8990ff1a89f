package group

import (
	"github.com/prometheus/prometheus/model/labels"

	"pail/internal/base/wire"
	"pail/internal/logs/logql"
	"pail/internal/signal/pack"
)

// knownNames take one byte in a chunk. A group has few rows, so spelling out each of its
// names once would take a tenth of it. They are the names that Pail's decoders give, the labels that
// can name a service, those that Kubernetes log shippers add, and OpenTelemetry's semantic
// conventions for resources and logs. They are part of the chunk format: to change them, change version.
var knownNames = pack.NewVocabulary(`
detected_level severity_text severity_number trace_id span_id flags event_name scope_name scope_version

service app application app_name name app_kubernetes_io_name container component workload job
cluster namespace pod node_name instance filename stream level host env

service_name service_namespace service_version service_instance_id deployment_environment deployment_environment_name
cloud_provider cloud_platform cloud_account_id cloud_region cloud_availability_zone
container_id container_name container_image_name container_image_tag host_id host_name host_arch host_type os_type os_description
k8s_cluster_name k8s_node_name k8s_namespace_name k8s_deployment_name k8s_replicaset_name k8s_statefulset_name k8s_daemonset_name
k8s_cronjob_name k8s_job_name k8s_pod_name k8s_pod_uid k8s_pod_ip k8s_pod_start_time k8s_container_name k8s_container_restart_count
process_pid process_command_args process_executable_name process_executable_path
process_runtime_name process_runtime_version process_runtime_description
telemetry_sdk_language telemetry_sdk_name telemetry_sdk_version telemetry_distro_name telemetry_distro_version

log_iostream log_file_name log_file_path log_record_uid log_record_original
code_function_name code_file_path code_line_number code_function code_filepath code_lineno code_namespace thread_id thread_name
error_type exception_type exception_message exception_stacktrace enduser_id user_id session_id
http_request_method http_response_status_code http_route url_scheme url_path url_query url_full user_agent_original
client_address client_port server_address server_port network_peer_address network_peer_port
rpc_system rpc_service rpc_method db_system_name db_namespace db_query_text messaging_system messaging_destination_name
`)

// writeName writes a name's number to numbers, and the name to texts if it has none.
func writeName(numbers, texts *wire.Writer, name []byte) {
	number := knownNames.Number(name)
	numbers.Byte(number)
	if number == 0 {
		texts.Bytes(name)
	}
}

func readName(numbers, texts *wire.Reader) []byte {
	number := int(numbers.Byte())
	if number == 0 {
		return texts.Bytes()
	}
	if number >= len(knownNames.Names) {
		numbers.Fail()
		return nil
	}
	return knownNames.Names[number]
}

// Stream is a stream's labels as a chunk holds them. Equal labels give equal bytes.
type Stream []byte

// appendStream appends encoded pairs as a Stream.
func appendStream(dst Stream, pairs []byte) Stream {
	w := wire.Writer{B: dst}
	for len(pairs) > 0 {
		var p logql.Pair
		p, pairs = cutPair(pairs)
		writeName(&w, &w, p.Name)
		w.Bytes(p.Value)
	}
	return w.B
}

// Pairs appends the labels to dst, without copying their bytes.
func (s Stream) Pairs(dst []logql.Pair) []logql.Pair {
	for r := (wire.Reader{B: s}); len(r.B) > 0; {
		dst = append(dst, logql.Pair{Name: readName(&r, &r), Value: r.Bytes()})
	}
	return dst
}

// Labels returns a copy of the labels.
func (s Stream) Labels() labels.Labels { return labelsOf(s.Pairs(nil)) }

// Labels returns the labels of encoded pairs.
func Labels(pairs []byte) labels.Labels { return labelsOf(ReadPairs(nil, pairs)) }

func labelsOf(pairs []logql.Pair) labels.Labels {
	b := labels.NewScratchBuilder(len(pairs))
	for _, p := range pairs {
		b.Add(string(p.Name), string(p.Value))
	}
	return b.Labels()
}
