package bucket

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// Open returns the bucket at s3://name/prefix, gs://name/prefix, azblob://container/prefix or file:///dir.
// docs/bucket.md has their parameters. It sends the store no request, and makes no directory.
func Open(ctx context.Context, address string) (Bucket, error) {
	u, err := url.Parse(address)
	if err != nil {
		return nil, fmt.Errorf("the bucket's URL: %w", err)
	}
	var b Bucket
	switch named := u.Host != "" && u.User == nil; {
	case u.Scheme == "s3" && named:
		b, err = openS3(ctx, u)
	case u.Scheme == "gs" && named:
		b, err = openGoogle(ctx, u)
	case u.Scheme == "azblob" && named:
		b, err = openAzure(ctx, u)
	case u.Scheme == "file" && u.Host == "" && u.Path != "" && u.RawQuery == "":
		b, err = openDirectory(u.Path)
	default:
		return nil, fmt.Errorf("the bucket's URL %q is none of s3://name/prefix, gs://name/prefix, azblob://container/prefix and file:///absolute/path", u.Redacted())
	}
	if err != nil {
		return nil, fmt.Errorf("open the bucket %s: %w", u.Redacted(), err)
	}
	return b, nil
}

// parametersOf returns those of a bucket's URL, which must all be known.
func parametersOf(u *url.URL, known ...string) (url.Values, error) {
	query := u.Query()
	for name := range query {
		if !slices.Contains(known, name) {
			return nil, fmt.Errorf("unknown parameter %q; %s:// takes only %s", name, u.Scheme, strings.Join(known, ", "))
		}
	}
	return query, nil
}

// prefixOf returns that of a bucket's URL. It is empty, or ends in a slash.
func prefixOf(u *url.URL) string {
	return strings.TrimPrefix(strings.Trim(u.Path, "/")+"/", "/")
}

func parseEndpoint(endpoint string) (*url.URL, error) {
	u, err := url.Parse(endpoint)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("the endpoint %q is not like http://host:port", endpoint)
	}
	return u, nil
}

// isRemote reports whether b is a server's.
func isRemote(b Bucket) bool { return addressOf(b) != nil }
