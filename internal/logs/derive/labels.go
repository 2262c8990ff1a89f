// Package derive decides the labels that logs get without having been sent with
// them, which are those that Loki 3 documents as its defaults.
//
// Everything here is a pure function of one stream or one row. The results are
// part of a write's id and of its keys, so a retry gets the same on any node.
// For the same reason those rules must not change. What loggers.go adds to them
// is kept out of the id.
package derive

import "pail/internal/logs/logql"

const unknownService = "unknown_service"

// serviceSources are the labels that can name a service, the best first.
var serviceSources = []string{
	logql.ServiceLabel, "service", "app", "application", "app_name", "name", "app_kubernetes_io_name",
	"container", "container_name", "k8s_container_name", "component", "workload", "job", "k8s_job_name",
}

// Service returns the service_name of a stream with these labels.
func Service(stream []logql.Pair) []byte {
	for _, name := range serviceSources {
		if value := lastValue(stream, name); value != nil {
			return value
		}
	}
	return []byte(unknownService)
}

// IsStreamLabel reports whether an OTLP resource attribute is a label of its
// stream, and not structured metadata. It takes the name with underscores.
func IsStreamLabel(name []byte) bool {
	switch string(name) {
	case logql.ServiceLabel, "service_namespace", "service_instance_id",
		"deployment_environment", "deployment_environment_name",
		"cloud_region", "cloud_availability_zone", "container_name",
		"k8s_cluster_name", "k8s_namespace_name", "k8s_pod_name", "k8s_container_name",
		"k8s_deployment_name", "k8s_replicaset_name", "k8s_statefulset_name", "k8s_daemonset_name",
		"k8s_cronjob_name", "k8s_job_name":
		return true
	}
	return false
}

// lastValue returns the value of a name, or nil. Of two pairs the later counts.
func lastValue(pairs []logql.Pair, name string) []byte {
	for i := len(pairs) - 1; i >= 0; i-- {
		if string(pairs[i].Name) == name {
			return pairs[i].Value
		}
	}
	return nil
}
