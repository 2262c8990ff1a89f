package bucket

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func placeAt(t *testing.T, address string) Place {
	b, err := Open(t.Context(), address)
	require.NoError(t, err)
	return b.Place()
}

func TestURLsHaveOnePlaceOnlyIfTheyNameOnePrefix(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "someone")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "hunter2")
	t.Setenv("AZURE_STORAGE_KEY", "aHVudGVyMg==")
	groups := [][]string{
		{
			"s3://logs/prod", "S3://Logs//prod/", "s3://logs/pr%6Fd?region=eu-west-1&addressing=path",
			"s3://logs/prod?endpoint=https://s3.dualstack.eu-west-1.amazonaws.com", "s3://logs/prod?endpoint=https://bucket.vpce-1a.s3.eu-west-1.vpce.amazonaws.com",
		},
		{"s3://logs/Prod"},
		{"s3://logs/prod/2"},
		{"s3://logs", "s3://logs/"},
		{"s3://logs/prod?region=cn-north-1"},
		{"s3://logs/prod?region=us-gov-west-1"},
		{"s3://logs/prod?endpoint=http://ec2-1.compute.amazonaws.com"},
		{"s3://logs/prod?endpoint=https://east.example", "s3://logs/prod?addressing=virtual&region=x&endpoint=http://me:hunter2@East.example.:80/"},
		{"s3://logs/prod?endpoint=https://west.example"},
		{"s3://logs/prod?endpoint=http://localhost:9000", "s3://logs/prod?endpoint=http://127.0.0.1:9000", "s3://logs/prod?endpoint=http://[::1]:9000"},
		{"s3://logs/prod?endpoint=http://localhost:9001"},
		{"gs://logs/prod?endpoint=http://google.example", "gs://logs/prod/?endpoint=http://google.example/storage/v1", "s3://logs/prod?endpoint=https://google.example"},
		{"azblob://logs/prod?account=east", "azblob://logs/prod/?account=EAST&endpoint=https://east.blob.core.windows.net/"},
		{"azblob://logs/prod?account=west"},
		{"azblob://logs/prod?account=east&endpoint=http://azure.example/east"},
		{"azblob://logs/prod?account=west&endpoint=http://azure.example/west"},
	}
	places := map[string]Place{}
	for _, address := range slices.Concat(groups...) {
		places[address] = placeAt(t, address)
		assert.NotContains(t, strings.Join(places[address], " "), "hunter2")
	}
	for _, group := range groups {
		for address, place := range places {
			assert.Equal(t, slices.Contains(group, address), slices.ContainsFunc(places[group[0]], place.Is), "%s and %s", group[0], address)
		}
	}
	t.Setenv("AWS_ENDPOINT_URL_S3", "https://west.example")
	assert.Equal(t, places["s3://logs/prod?endpoint=https://west.example"], placeAt(t, "s3://logs/prod"))
}

func TestADirectoryHasOnePlaceByEveryLink(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.MkdirAll(dir+"/disk/store", 0o700))
	require.NoError(t, os.Mkdir(dir+"/spare", 0o700))
	require.NoError(t, os.Symlink("disk", dir+"/link"))
	require.NoError(t, os.Symlink("disk", dir+"/other"))
	home := placeAt(t, "file://"+dir+"/link/store")
	isHome := func(path string) bool { return slices.ContainsFunc(home, placeAt(t, "file://"+dir+path).Is) }
	for range 2 {
		for _, path := range []string{"/link/store/", "/disk//store", "/other/store", "/spare/../disk/store"} {
			assert.True(t, isHome(path), path)
		}
		for _, path := range []string{"/disk", "/disk/store2", "/disk/store/new", "/spare/store"} {
			assert.False(t, isHome(path), path)
		}
		require.NoError(t, os.RemoveAll(dir+"/disk/store"))
	}
	require.NoError(t, os.Remove(dir+"/link"))
	require.NoError(t, os.Symlink("spare", dir+"/link"))
	assert.True(t, isHome("/spare/store"), "an old node would follow the link there")
	assert.True(t, isHome("/disk/store"))
}
