package bucket_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/bucket"
)

// withRole names a source of credentials that expire at once. Its nth request fails with the status that failure returns, or hangs at -1.
func withRole(t *testing.T, container bool, failure func(n int64) int) {
	var asked atomic.Int64
	source := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		const expiry = "2000-01-01T00:00:00Z"
		switch status := failure(asked.Add(1)); {
		case status < 0:
			<-t.Context().Done()
		case status > 0:
			w.WriteHeader(status)
		case container:
			_, _ = fmt.Fprintf(w, `{"AccessKeyId": "role", "SecretAccessKey": "s", "Expiration": %q}`, expiry)
		default:
			_, _ = fmt.Fprintf(w, `<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials><AccessKeyId>role</AccessKeyId>
				<SecretAccessKey>s</SecretAccessKey><SessionToken>t</SessionToken><Expiration>%s</Expiration>
				</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`, expiry)
		}
	}))
	t.Cleanup(source.Close)
	token := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(token, []byte("identity-token"), 0o600))
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_CONFIG_FILE", token+"-none")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", token+"-none")
	if container {
		t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", source.URL)
		return
	}
	t.Setenv("AWS_ROLE_ARN", "arn:aws:iam::123456789012:role/pail")
	t.Setenv("AWS_WEB_IDENTITY_TOKEN_FILE", token)
	t.Setenv("AWS_ENDPOINT_URL_STS", source.URL)
}

func TestRequestsAreSignedByTheRoleWhateverItsSourceDidBefore(t *testing.T) {
	for name, c := range map[string]struct {
		container bool
		from, to  int64
		status    int
	}{
		"it is well":                    {},
		"a renewal hangs":               {false, 2, 2, -1},
		"a container's renewal hangs":   {true, 2, 2, -1},
		"it refuses one renewal":        {false, 2, 2, http.StatusBadRequest},
		"it is down as the node starts": {false, 1, 3, http.StatusServiceUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			withRole(t, c.container, func(n int64) int {
				if n < c.from || n > c.to {
					return 0
				}
				return c.status
			})
			client := newClient(t, served(t, func(_ http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				assert.NotContains(t, string(body), "identity-token")
				assert.Contains(t, r.Header.Get("Authorization"), "Credential=role/")
			}), bucket.ClientOptions{})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := client.Put(ctx, "key", nil, always)
			assert.NoError(t, err)
		})
	}
}

func TestANodeStartsWhileItsMachinesRoleCannotBeFetched(t *testing.T) {
	var well atomic.Bool
	metadata := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !well.Load():
			w.WriteHeader(http.StatusServiceUnavailable)
		case r.Method == http.MethodPut:
			w.Header().Set("X-Aws-Ec2-Metadata-Token-Ttl-Seconds", "60")
			_, _ = fmt.Fprint(w, "token")
		case strings.HasSuffix(r.URL.Path, "/"):
			_, _ = fmt.Fprint(w, "role")
		default:
			_, _ = fmt.Fprint(w, `{"Code": "Success", "AccessKeyId": "role", "SecretAccessKey": "s", "Expiration": "2100-01-01T00:00:00Z"}`)
		}
	}))
	defer metadata.Close()
	store := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		assert.Contains(t, r.Header.Get("Authorization"), "Credential=role/")
	}))
	defer store.Close()
	none := filepath.Join(t.TempDir(), "none")
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "", "AWS_CONFIG_FILE": none, "AWS_SHARED_CREDENTIALS_FILE": none,
		"AWS_EC2_METADATA_DISABLED": "false", "AWS_EC2_METADATA_SERVICE_ENDPOINT": metadata.URL, "AWS_ENDPOINT_URL_S3": store.URL,
	} {
		t.Setenv(name, value)
	}
	client := newClient(t, open(t, "s3://pail"), bucket.ClientOptions{NoHedging: true})
	_, err := client.Put(bucket.WithLimit(t.Context(), bucket.Limit{Failures: 1}), "key", nil, always)
	require.Error(t, err)
	assert.True(t, client.LacksCredentials())

	well.Store(true)
	_, err = client.Put(t.Context(), "key", nil, always)
	require.NoError(t, err)
	assert.False(t, client.LacksCredentials())
}

func TestAzureSaysWhetherItsIdentityGivesTokens(t *testing.T) {
	var down atomic.Bool
	source := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if down.Load() {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		_, _ = fmt.Fprintf(w, `{"access_token": "token", "token_type": "Bearer", "expires_on": "%d"}`, time.Now().Add(time.Minute).Unix())
	}))
	defer source.Close()
	store := httptest.NewServer(http.NotFoundHandler()) // which fails each handshake, after the token has been fetched
	defer store.Close()
	for name, value := range map[string]string{
		"AZURE_STORAGE_KEY": "", "AZURE_STORAGE_SAS_TOKEN": "", "AZURE_TOKEN_CREDENTIALS": "ManagedIdentityCredential",
		"IDENTITY_ENDPOINT": source.URL, "IDENTITY_HEADER": "header",
	} {
		t.Setenv(name, value)
	}
	client := newClient(t, open(t, "azblob://pail?account=pail&endpoint=https://"+store.Listener.Addr().String()), bucket.ClientOptions{NoHedging: true})
	for _, lacks := range []bool{true, false} {
		down.Store(lacks)
		_, err := client.Put(bucket.WithLimit(t.Context(), bucket.Limit{Failures: 1}), "key", nil, always)
		require.Error(t, err)
		assert.NotErrorIs(t, err, bucket.ErrDenied, "the token service's refusal is not the store's")
		assert.Equal(t, lacks, client.LacksCredentials(), err)
	}
}
