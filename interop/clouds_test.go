//go:build interop

package interop

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/lab/launch/launchtest"
)

// azuriteKey is made up. With it, and with endpoints that have no TLS, no SDK looks for credentials.
var azuriteKey = base64.StdEncoding.EncodeToString([]byte("the key of the test"))

// startFakeGCS returns the endpoint of an emulator that has the bucket pail.
func startFakeGCS(t *testing.T) string {
	address := freeAddress(t)
	host, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	serve(t, address, nil, tool(t, "fake-gcs-server"), "-scheme=http", "-backend=memory", "-log-level=error", "-host="+host, "-port="+port)
	reply, err := http.Post("http://"+address+"/storage/v1/b", "application/json", strings.NewReader(`{"name": "pail"}`))
	require.NoError(t, err)
	require.NoError(t, reply.Body.Close())
	require.Equal(t, http.StatusOK, reply.StatusCode)
	return "http://" + address
}

// startAzurite returns the endpoint of an emulated account, test, that has the container pail.
func startAzurite(t *testing.T) string {
	address := freeAddress(t)
	host, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	serve(t, address, []string{"AZURITE_ACCOUNTS=test:" + azuriteKey}, tool(t, "azurite/node_modules/.bin/azurite-blob"),
		"--blobHost", host, "--blobPort", port, "--blobKeepAliveTimeout", "600", "--inMemoryPersistence", "--disableTelemetry", "--silent")
	endpoint := "http://" + address + "/test"
	key, err := container.NewSharedKeyCredential("test", azuriteKey)
	require.NoError(t, err)
	client, err := container.NewClientWithSharedKeyCredential(endpoint+"/pail", key, nil)
	require.NoError(t, err)
	_, err = client.Create(t.Context(), nil)
	require.NoError(t, err)
	return endpoint
}

// goTest runs a test of another package, and requires that the named part of it has passed.
func goTest(t *testing.T, env []string, pkg, pattern, passed string, args ...string) {
	_, lab := launchtest.Binaries(t)
	env = append([]string{"TEST_BINARIES=" + filepath.Dir(lab)}, env...)
	out := run(t, env, append([]string{"go", "test", "-vet=off", "-count=1", "-parallel=1", "-v", "-run", pattern, pkg, "-args"}, args...)...)
	t.Log(out)
	require.Contains(t, out, "--- PASS: "+passed)
}

// testStore runs the bucket's conformance tests, the test that kills every node and a backup, on the bucket with the URL root?parameters.
func testStore(t *testing.T, env []string, root, parameters string) {
	t.Run("bucket", func(t *testing.T) {
		goTest(t, env, "pail/internal/store/bucket", "TestConformance/other", "TestConformance/other/races", "-bucket", root+"?"+parameters)
	})
	t.Run("kill", func(t *testing.T) {
		const test = "TestAcknowledgedWritesSurviveKillingEveryNode"
		store := root + "/kill?" + parameters
		goTest(t, env, "pail/e2e", test, test, "-bucket", store)
		pail, _ := launchtest.Binaries(t)
		t.Log(run(t, env, pail, "fsck", "--bucket", store))
	})
	t.Run("backup", func(t *testing.T) {
		pail, _ := launchtest.Binaries(t)
		at := func(prefix string) string { return root + "/" + prefix + "?" + parameters }
		rows := func(store string) []string {
			return regexp.MustCompile(`\([\d,]+ rows`).FindAllString(run(t, env, pail, "fsck", "--bucket", store), -1)
		}
		backUp := []string{pail, "backup", "--bucket", at("kill"), "--to", at("backups"), "--keep-last=1"}
		run(t, env, backUp...)
		assert.Contains(t, run(t, env, append(backUp, "--verify")...), "copied 0 objects")
		run(t, env, pail, "restore", "--from", at("backups"), "--bucket", at("restored"))
		assert.Equal(t, rows(at("kill")), rows(at("restored")))
	})
}

// doctorSays returns all that pail doctor prints, and how it ended.
func doctorSays(t *testing.T, store string, env ...string) (string, error) {
	pail, _ := launchtest.Binaries(t)
	out, err := command(t.Context(), env, pail, "doctor", "--duration=1s", "--bucket", store).CombinedOutput()
	return string(out), err
}

func requireHealthy(t *testing.T, store string, env ...string) {
	out, err := doctorSays(t, store, env...)
	require.NoError(t, err, out)
	assert.NotContains(t, out, "does not verify checksums")
	assert.NotContains(t, out, "ignores If-Match")
}

func requireDiagnosis(t *testing.T, want, store string, env ...string) {
	out, err := doctorSays(t, store, env...)
	require.Error(t, err, out)
	assert.Contains(t, out, want)
}

func TestAzurite(t *testing.T) {
	parameters, key := "account=test&endpoint="+startAzurite(t), "AZURE_STORAGE_KEY="+azuriteKey
	requireHealthy(t, "azblob://pail?"+parameters, key)
	requireDiagnosis(t, "the bucket does not exist", "azblob://absent?"+parameters, key)
	requireDiagnosis(t, "credentials", "azblob://pail?"+parameters, "AZURE_STORAGE_KEY=d3Jvbmc=")
	testStore(t, []string{key}, "azblob://pail", parameters)
}

func TestFakeGCS(t *testing.T) {
	testStore(t, nil, "gs://pail", "endpoint="+startFakeGCS(t))
}

// The service account is made up, and its tokens come from the test's own server.
func TestFakeGCSWithAServiceAccount(t *testing.T) {
	emulator, err := url.Parse(startFakeGCS(t))
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(emulator)
	front := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/token" {
			_, _ = io.WriteString(w, `{"access_token": "made-up", "token_type": "Bearer", "expires_in": 3600}`)
			return
		}
		assert.Equal(t, "Bearer made-up", r.Header.Get("Authorization"))
		assert.Equal(t, 1, r.ProtoMajor, "a hedge needs a connection of its own")
		proxy.ServeHTTP(w, r)
	}))
	front.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	front.StartTLS()
	defer front.Close()

	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	asPEM := func(kind string, der []byte) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
	}
	account, err := json.Marshal(map[string]string{
		"type": "service_account", "client_email": "pail@test.example", "token_uri": front.URL + "/token",
		"private_key": asPEM("RSA PRIVATE KEY", x509.MarshalPKCS1PrivateKey(key)),
	})
	require.NoError(t, err)
	trust := "SSL_CERT_FILE=" + writeFile(t, "authority.pem", asPEM("CERTIFICATE", front.Certificate().Raw))
	credentials := "GOOGLE_APPLICATION_CREDENTIALS=" + writeFile(t, "account.json", string(account))
	requireHealthy(t, "gs://pail?endpoint="+front.URL, trust, credentials)
	requireDiagnosis(t, "find Google credentials", "gs://pail?endpoint="+front.URL, trust, credentials+".absent")
}
