package s3

import (
	"crypto/md5"
	"io"
	"maps"
	"net/http"
	"strings"
	"time"

	"github.com/johannesboyne/gofakes3"

	"pail/internal/store/bucket"
	"pail/lab/faults"
)

// backend presents a store to gofakes3, which checks the bucket's name first.
type backend struct {
	store   *store
	model   *faults.Model
	started time.Time
	uploads
}

var _ gofakes3.MultipartBackend = (*backend)(nil)

func newBackend(s *store, model *faults.Model) *backend {
	return &backend{store: s, model: model, started: time.Now(), uploads: uploads{store: s, open: map[gofakes3.UploadID]*upload{}}}
}

func (b *backend) ListBuckets() ([]gofakes3.BucketInfo, error) {
	return []gofakes3.BucketInfo{{Name: BucketName, CreationDate: gofakes3.NewContentTime(b.started)}}, nil
}

func (b *backend) BucketExists(name string) (bool, error) { return name == BucketName, nil }

func (b *backend) CreateBucket(name string) error {
	if name == BucketName {
		return nil
	}
	return gofakes3.ErrTooManyBuckets
}

func (b *backend) DeleteBucket(string) error      { return gofakes3.ErrMethodNotAllowed }
func (b *backend) ForceDeleteBucket(string) error { return gofakes3.ErrMethodNotAllowed }

func (b *backend) ListBucket(_ string, prefix *gofakes3.Prefix, page gofakes3.ListBucketPage) (*gofakes3.ObjectList, error) {
	list, limit := gofakes3.NewObjectList(), int(page.MaxKeys)
	names := b.store.list(prefix.Prefix, prefix.Delimiter, page.Marker, limit+1)
	if limit > 0 && len(names) > limit {
		list.IsTruncated, list.NextMarker = true, names[limit-1].name
	}
	var entries []bucket.Entry
	for _, n := range names[:min(limit, len(names))] {
		if o := n.object; o == nil {
			list.AddPrefix(n.name)
		} else {
			entries = append(entries, bucket.Entry{Key: o.Key, Size: o.Size, ETag: gofakes3.FormatETag(o.MD5), Modified: o.Modified})
		}
	}
	for _, e := range b.model.Listed(prefix.Prefix, page.Marker, entries) {
		list.Add(&gofakes3.Content{Key: e.Key, Size: e.Size, ETag: e.ETag, LastModified: gofakes3.NewContentTime(e.Modified.UTC())})
	}
	return list, nil
}

func (o *object) describe() *gofakes3.Object {
	headers := map[string]string{"Content-Type": "binary/octet-stream", "Last-Modified": o.Modified.UTC().Format(http.TimeFormat)}
	maps.Copy(headers, o.Headers)
	return &gofakes3.Object{Name: o.Key, Metadata: headers, Size: o.Size, Hash: o.MD5, Contents: &contents{}}
}

func (b *backend) GetObject(_, key string, asked *gofakes3.ObjectRangeRequest) (*gofakes3.Object, error) {
	return b.store.read(key, asked)
}

func (b *backend) HeadObject(_, key string) (*gofakes3.Object, error) {
	o, err := b.store.find(key)
	if err != nil {
		return nil, err
	}
	return o.describe(), nil
}

func (b *backend) PutObject(_, key string, headers map[string]string, body io.Reader, size int64, conditions *gofakes3.PutConditions) (gofakes3.PutObjectResult, error) {
	data, sum, err := receive(body, size)
	if err == nil {
		err = b.store.put(&object{Key: key, Size: size, MD5: sum, Headers: kept(headers), pieces: [][]byte{data}}, conditions)
	}
	return gofakes3.PutObjectResult{}, err
}

// receive returns a body and its MD5.
func receive(body io.Reader, size int64) (data, sum []byte, err error) {
	if size < 0 || size > maxBody {
		return nil, nil, gofakes3.ErrInvalidArgument
	}
	if data, err = gofakes3.ReadAll(body, size); err != nil {
		return nil, nil, err
	}
	if hashed, ok := body.(interface{ Sum([]byte) []byte }); ok {
		return data, hashed.Sum(nil), nil // gofakes3 has done the work
	}
	digest := md5.Sum(data)
	return data, digest[:], nil
}

// kept returns the headers that belong to an object, not to the request that brought it.
func kept(headers map[string]string) (out map[string]string) {
	for name, value := range headers {
		if strings.HasPrefix(name, "X-Amz-Meta-") || strings.HasPrefix(name, "Content-") && value != "application/octet-stream" {
			if out == nil {
				out = map[string]string{}
			}
			out[name] = value
		}
	}
	return out
}

func (b *backend) CopyObject(fromBucket, fromKey, toBucket, toKey string, headers map[string]string) (gofakes3.CopyObjectResult, error) {
	return gofakes3.CopyObject(b, fromBucket, fromKey, toBucket, toKey, headers)
}

func (b *backend) DeleteObject(_, key string) (gofakes3.ObjectDeleteResult, error) {
	b.store.remove(key)
	return gofakes3.ObjectDeleteResult{}, nil
}

func (b *backend) DeleteMulti(_ string, keys ...string) (result gofakes3.MultiDeleteResult, err error) {
	if len(keys) == 0 || len(keys) > gofakes3.MaxBucketKeys {
		return result, gofakes3.ErrMalformedXML
	}
	for _, key := range keys {
		b.store.remove(key)
		result.Deleted = append(result.Deleted, gofakes3.ObjectID{Key: key})
	}
	return result, nil
}
