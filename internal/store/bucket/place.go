package bucket

import (
	"net"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const directoryScheme = "file://"

// amazonHost matches the names of Amazon S3 itself, and not those of a server that merely runs on EC2.
var amazonHost = regexp.MustCompile(`(^|\.)s3([.-].*)?\.amazonaws\.com(\.cn)?$`)

// Place says where a bucket's objects are, by names that do not depend on how its URL was spelled. They hold no secret.
// It cannot tell that two names lead to one server, or that one name leads to different ones on different machines.
type Place []string

// Place returns that of the client's bucket.
func (c *Client) Place() Place { return c.bucket.Place() }

// Is reports whether a name of some Place, which another process may have stored, leads here.
func (p Place) Is(name string) bool {
	root, isDirectory := strings.CutPrefix(name, directoryScheme)
	return slices.ContainsFunc(p, func(own string) bool {
		ownRoot, alsoDirectory := strings.CutPrefix(own, directoryScheme)
		return own == name || isDirectory && alsoDirectory && sameFolder(root, ownRoot)
	})
}

// serverPlace is that of a prefix at an endpoint. The ports of HTTP and HTTPS count as one, and so do the names of the loopback.
func serverPlace(endpoint *url.URL, bucket, prefix string) Place {
	server := hostOf(endpoint)
	if ip := net.ParseIP(server); ip.Equal(net.IPv6loopback) || ip.Equal(net.IPv4(127, 0, 0, 1)) {
		server = "localhost"
	}
	if port := endpoint.Port(); port != "" && port != "80" && port != "443" {
		server = net.JoinHostPort(server, port)
	}
	return Place{path.Join(server, endpoint.Path, strings.ToLower(bucket), prefix)}
}

func hostOf(endpoint *url.URL) string {
	return strings.TrimSuffix(strings.ToLower(endpoint.Hostname()), ".")
}

// Place leaves out the region and the endpoint of Amazon S3, where a bucket's name is unique in its partition.
func (b *s3Bucket) Place() Place {
	options := b.client.Options()
	if options.BaseEndpoint != nil {
		if endpoint, err := url.Parse(*options.BaseEndpoint); err == nil && !amazonHost.MatchString(hostOf(endpoint)) {
			return serverPlace(endpoint, b.name, b.prefix)
		}
	}
	partition := "s3.amazonaws.com"
	if strings.HasPrefix(options.Region, "cn-") {
		partition += ".cn"
	} else if strings.HasPrefix(options.Region, "us-gov-") {
		partition = "s3-us-gov.amazonaws.com"
	}
	return serverPlace(&url.URL{Host: partition}, b.name, b.prefix)
}

func (b *cloudBucket) Place() Place { return b.place }

// Place has the path as it was given, which a process follows anew for each request, and where its links lead now.
func (d *directory) Place() Place {
	return slices.Compact(Place{directoryScheme + d.root, directoryScheme + followLinks(d.root)})
}

// followLinks resolves as much of a path as exists.
func followLinks(name string) string {
	if resolved, err := filepath.EvalSymlinks(name); err == nil {
		return resolved
	}
	if parent := filepath.Dir(name); parent != name {
		return filepath.Join(followLinks(parent), filepath.Base(name))
	}
	return name
}

// sameFolder reports whether two paths lead to one folder, or would once it is made.
func sameFolder(a, b string) bool {
	one, errA := os.Stat(a)
	other, errB := os.Stat(b)
	if errA == nil && errB == nil {
		return os.SameFile(one, other)
	}
	return a == b || errA != nil && errB != nil && filepath.Base(a) == filepath.Base(b) && sameFolder(filepath.Dir(a), filepath.Dir(b))
}
