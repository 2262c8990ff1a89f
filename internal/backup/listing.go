package backup

import (
	"context"
	"fmt"

	"pail/internal/store/bucket"
)

// list returns, in order, the objects of a folder on whose keys and sizes two listings agree. It takes a third if the first two differ.
// A listing has no checksum, and an object that one wrongly shows would not be copied.
func list(ctx context.Context, client *bucket.Client, folder string) ([]bucket.Entry, error) {
	seen := map[bucket.Entry]bool{}
	agreed := map[string]bucket.Entry{}
	for listings := 0; listings < 2 || listings == 2 && len(seen) > len(agreed); listings++ {
		entries, err := client.ListAll(ctx, folder, "")
		if err != nil {
			return nil, fmt.Errorf("list %q: %w", folder, err)
		}
		for _, e := range entries {
			sighting := bucket.Entry{Key: e.Key, Size: e.Size}
			if seen[sighting] {
				agreed[e.Key] = e
			}
			seen[sighting] = true
		}
	}
	return sortedEntries(agreed), nil
}
