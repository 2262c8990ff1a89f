package bucket

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAURLChoosesItsAddressing(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "someone")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "someone")
	for parameters, want := range map[string]string{
		"":                             "https://logs.s3.eu-west-1.amazonaws.com/pail/key",
		"&addressing=path":             "https://s3.eu-west-1.amazonaws.com/logs/pail/key",
		"&endpoint=https://s3.example": "https://s3.example/logs/pail/key",
		"&endpoint=https://s3.example&addressing=virtual":     "https://logs.s3.example/pail/key",
		"&endpoint=http://s3.example:9000&addressing=Virtual": "http://logs.s3.example:9000/pail/key",
	} {
		opened, err := Open(t.Context(), "s3://logs/pail?region=eu-west-1"+parameters)
		require.NoError(t, err)
		b := opened.(*s3Bucket)
		request, err := b.objects.request(t.Context(), http.MethodPut, b.prefix+"key", http.Header{}, nil)
		require.NoError(t, err)
		assert.Equal(t, want, request.URL.String())
	}
	for parameters, want := range map[string]string{
		"addressing=dns": "neither path nor virtual",
		"addressing=virtual&endpoint=http://127.0.0.1:9000": "needs an endpoint with a name",
	} {
		_, err := Open(t.Context(), "s3://logs?"+parameters)
		assert.ErrorContains(t, err, want)
	}
}

// A backup needs other credentials for each of its two buckets.
func TestAURLsProfileComesBeforeTheVariables(t *testing.T) {
	file := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(file, []byte("[west]\naws_access_key_id = of-the-profile\naws_secret_access_key = secret\n"), 0o600))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	t.Setenv("AWS_ACCESS_KEY_ID", "of-the-variable")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	for parameters, want := range map[string]string{"": "of-the-variable", "?profile=west": "of-the-profile"} {
		opened, err := Open(t.Context(), "s3://logs"+parameters)
		require.NoError(t, err)
		credentials, err := opened.(*s3Bucket).client.Options().Credentials.Retrieve(t.Context())
		require.NoError(t, err)
		assert.Equal(t, want, credentials.AccessKeyID)
	}
	_, err := Open(t.Context(), "s3://logs?profile=misspelt")
	assert.ErrorContains(t, err, "misspelt")
}
