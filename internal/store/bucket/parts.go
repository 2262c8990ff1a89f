package bucket

import "context"

// PutInParts writes an object of a known size, which read gives a part at a time, under a key that never has other bytes.
// partSize must be at least 5 MiB. If read fails, nothing is stored.
func (c *Client) PutInParts(ctx context.Context, key string, size, partSize int64, read func(offset, length int64) ([]byte, error)) error {
	if size <= partSize {
		data, err := read(0, size)
		if err == nil {
			_, err = c.Put(ctx, key, data, Condition{})
		}
		return err
	}
	upload, err := c.StartUpload(ctx, key)
	if err != nil {
		return err
	}
	for offset := int64(0); offset < size && err == nil; offset += partSize {
		var data []byte
		if data, err = read(offset, min(partSize, size-offset)); err == nil {
			err = upload.PutPart(ctx, int(offset/partSize)+1, data)
		}
	}
	if err == nil {
		err = upload.Complete(ctx)
	}
	if err != nil {
		_ = upload.Abort(ctx) // or else the bucket's lifecycle rule removes the parts
	}
	return err
}
