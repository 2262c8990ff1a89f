//go:build interop

package interop

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/known"
	"pail/lab/launch/launchtest"
)

const chart = "../deploy/helm/pail"

// mimirsConfig has the path that a sender to Mimir has.
const mimirsConfig = `
global: {scrape_interval: 500ms}
scrape_configs:
  - {job_name: prometheus, static_configs: [{targets: [%s]}]}
remote_write:
  - url: %s/api/v1/push
    tls_config: {ca_file: %q, server_name: pail-ingest.pail.svc}
    authorization: {credentials: %q}
    queue_config: {batch_send_deadline: 200ms}
`

type httpProbe struct{ HTTPGet struct{ Path, Scheme string } }

// pod is the part of a pod's template that it takes to run it.
type pod struct {
	Metadata struct{ Labels map[string]string }
	Spec     struct {
		Volumes    []struct{ Secret struct{ SecretName string } }
		Containers []struct {
			Args []string
			Env  []struct {
				Name, Value string
				ValueFrom   struct{ FieldRef struct{ FieldPath string } }
			}
			EnvFrom                       []struct{ SecretRef struct{ Name string } }
			VolumeMounts                  []struct{ MountPath string }
			ReadinessProbe, LivenessProbe httpProbe
		}
	}
}

// admit returns a Deployment's pod, which the API server must allow under the restricted standard.
func (k *kubernetes) admit(name string) (p pod) {
	var deployment struct {
		Spec struct{ Template map[string]map[string]any }
	}
	k.get("apis/apps", "deployments/"+name, &deployment)
	deployment.Spec.Template["metadata"]["name"] = name
	template, err := json.Marshal(deployment.Spec.Template)
	require.NoError(k.t, err)
	status, reply := k.call(http.MethodPost, "/api/v1/namespaces/pail/pods", string(template))
	require.Equal(k.t, http.StatusCreated, status, "%s", reply)
	require.NoError(k.t, json.Unmarshal(reply, &p))
	return p
}

// start does a kubelet's work. It changes only the pod's address, and the folder in which its secret is mounted.
func (k *kubernetes) start(p pod, client *http.Client) (url string) {
	t, container := k.t, p.Spec.Containers[0]
	address, mount := freeAddress(t), t.TempDir()
	for name, content := range k.secret(p.Spec.Volumes[0].Secret.SecretName) {
		require.NoError(t, os.WriteFile(filepath.Join(mount, name), content, 0o600))
	}
	fields := map[string]string{"status.podIP": "127.0.0.1"}
	for name, value := range p.Metadata.Labels {
		fields["metadata.labels['"+name+"']"] = value
	}
	var env []string
	for name, value := range k.secret(container.EnvFrom[0].SecretRef.Name) {
		env = append(env, name+"="+string(value))
	}
	changes := []string{"=:9400", "=" + address, ":9400", ":" + portOf(t, address), container.VolumeMounts[0].MountPath, mount}
	for _, variable := range container.Env {
		value := variable.Value + fields[variable.ValueFrom.FieldRef.FieldPath]
		env = append(env, variable.Name+"="+value)
		changes = append(changes, "$("+variable.Name+")", value)
	}
	pail, _ := launchtest.Binaries(t)
	args := []string{pail}
	for _, arg := range container.Args {
		args = append(args, strings.NewReplacer(changes...).Replace(arg))
	}
	serve(t, address, env, args...)
	for _, probe := range []httpProbe{container.LivenessProbe, container.ReadinessProbe} {
		url = strings.ToLower(probe.HTTPGet.Scheme) + "://" + address
		awaitOK(t, client, url+probe.HTTPGet.Path)
	}
	return url
}

func TestTheHelmChartsNodesServePrometheusOnMinIO(t *testing.T) {
	t.Parallel()
	pail, _ := launchtest.Binaries(t)
	bucket := startMinIO(t)
	assert.Regexp(t, "(?s)ignores If-Match on an absent key.*Pail can run here", run(t, minioCredentials, pail, "doctor", "--duration", "1s", "--bucket", bucket))
	secret := strings.TrimSpace(run(t, minioCredentials, pail, "access", "add", "agent", "--tenant", "acme", "--rights", "read,write", "--bucket", bucket))

	k := startKubernetes(t)
	keys := fmt.Sprintf(`{"metadata": {"name": "keys"}, "stringData": {"AWS_ACCESS_KEY_ID": %q, "AWS_SECRET_ACCESS_KEY": %[1]q}}`, minioKey)
	status, reply := k.call(http.MethodPost, "/api/v1/namespaces/pail/secrets", keys)
	require.Equal(t, http.StatusCreated, status, "%s", reply)
	values := writeFile(t, "values.yaml", fmt.Sprintf("{bucket: %q, bucketSecret: keys, image: {repository: pail, tag: 20270108}}", bucket))
	k.helm("lint", "--strict", chart, "--values", values)
	k.helm("install", "pail", chart, "--values", values)
	certificate := k.secret("pail-tls")
	var budget struct{ Spec struct{ MaxUnavailable int } }
	k.get("apis/policy", "poddisruptionbudgets/pail-query", &budget)
	assert.Equal(t, 1, budget.Spec.MaxUnavailable)

	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(certificate["ca.crt"]))
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: "pail-query"}}}
	ingester, querier := k.admit("pail-ingest"), k.admit("pail-query")
	assert.Contains(t, ingester.Spec.Containers[0].Args, "--memory=921MiB", "of 1 GiB")
	assert.Contains(t, querier.Spec.Containers[0].Args, "--memory=7372MiB", "of 8 GiB")
	r := newReader(t, k.start(querier, client)+"/prometheus", "acme")
	r.transport = client.Transport
	r.header.Set("Authorization", "Bearer "+secret)
	address := freeAddress(t)
	startPrometheus(t, address, fmt.Sprintf(mimirsConfig, address, k.start(ingester, client), writeFile(t, "ca.pem", string(certificate["ca.crt"])), secret))
	await(t, "the query node had Prometheus's samples", func() bool { return r.number(`up{job="prometheus"}`) == 1 })

	k.helm("upgrade", "pail", chart, "--values", values, "--set", "zones={east-a,east-b},query.resources.limits.memory=1.5G,alertmanagers={http://"+freeAddress(t)+"}")
	assert.Equal(t, certificate, k.secret("pail-tls"), "clients must not have to trust anew")
	querier = k.admit("pail-query-east-b")
	assert.Contains(t, querier.Spec.Containers[0].Args, "--memory=1287MiB")
	k.start(querier, client)
	await(t, "the new node had its zone", func() bool {
		return strings.Contains(run(t, minioCredentials, pail, "status", "--bucket", bucket), "east-b")
	})

	k.helm("install", "plain", chart, "--values", values, "--set", "tls.enabled=false,ipv6=true,query.replicas=0,ingest.maxReplicas=0,env.PAIL_LOG_FORMAT=text")
	assert.NotContains(t, fmt.Sprint(k.admit("plain-ingest")), "tls")
}

// upgrade installs or upgrades the chart, with five query nodes and more values.
func (k *kubernetes) upgrade(values string) {
	k.helm("upgrade", "--install", "pail", chart, "--set", "bucket=s3://a,image.repository=pail,image.tag=1,query.replicas=5,"+values)
}

func (k *kubernetes) queryReplicas() int {
	var deployment struct{ Spec struct{ Replicas int } }
	k.get("apis/apps", "deployments/pail-query", &deployment)
	return deployment.Spec.Replicas
}

func TestBugTurningAnAutoscalerOnStopsNoPod(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "chart-1", `expected: 5 actual : 1`) {
		return
	}
	k := startKubernetes(t)
	k.upgrade("query.maxReplicas=0")
	require.Equal(t, 5, k.queryReplicas())
	k.upgrade("query.maxReplicas=24")
	assert.Equal(t, 5, k.queryReplicas())
}

func TestAnUpgradeAndItsRollbackKeepThePodsOfAnAutoscaler(t *testing.T) {
	t.Parallel()
	k := startKubernetes(t)
	k.upgrade("query.maxReplicas=24")
	status, reply := k.call(http.MethodPut, "/apis/apps/v1/namespaces/pail/deployments/pail-query/scale",
		`{"kind": "Scale", "apiVersion": "autoscaling/v1", "metadata": {"name": "pail-query"}, "spec": {"replicas": 9}}`)
	require.Equal(t, http.StatusOK, status, "%s", reply)
	k.upgrade("query.maxReplicas=30")
	assert.Equal(t, 9, k.queryReplicas())
	k.helm("rollback", "pail")
	assert.Equal(t, 9, k.queryReplicas())
}

func TestTheHelmChartRefusesValuesThatCannotWork(t *testing.T) {
	t.Parallel()
	for value, want := range map[string]string{
		"bucket=":                             "set bucket",
		"bucket=file:///data":                 "cannot share a directory",
		"image.repository=":                   "set image.repository",
		"query.resources.limits.memory=100Mi": "at least",
		"query.resources.limits.memory=8GB":   "such as 8Gi",
		"query.replica=5":                     "replica",
	} {
		out, err := command(t.Context(), nil, tool(t, "conda/bin/helm"), "template", chart, "--set", "bucket=s3://a,image.repository=pail,image.tag=1", "--set", value).CombinedOutput()
		assert.Error(t, err, value)
		assert.Contains(t, string(out), want)
	}
}

func TestTheHelmChartTakesValuesAsPeopleWriteThem(t *testing.T) {
	t.Parallel()
	for values, want := range map[string]string{
		"env:":                    `{name: "PAIL_LOG_FORMAT", value: "json"}`,
		"query:\n  nodeSelector:": "--roles=query",
		"podAnnotations: {scrape: true, port: 9400}":         `"port": "9400", "scrape": "true"`,
		"podLabels: {azure.workload.identity/use: true}":     `"azure.workload.identity/use": "true"`,
		"serviceAccount: {annotations: {lifetime: 8640000}}": `"lifetime": "8640000"`,
	} {
		file := writeFile(t, "values.yaml", values)
		assert.Contains(t, run(t, nil, tool(t, "conda/bin/helm"), "template", chart, "--set", "bucket=s3://a,image.repository=pail,image.tag=1", "--values", file), want)
	}
}
