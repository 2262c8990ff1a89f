package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

func (n *node) cacheDir() string { return filepath.Join(*dir, fmt.Sprint("cache", n.i)) }

// rot spoils the copies on every node's disk for some time: it flips bits, cuts them short, removes them and gives one another's bytes.
func rot(d dice, length time.Duration) {
	var other []byte
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Second) {
		for _, n := range nodes {
			_ = filepath.WalkDir(n.cacheDir(), func(path string, entry fs.DirEntry, err error) error {
				if err != nil || entry.IsDir() || !d.oneIn(3) {
					return nil
				}
				data, _ := os.ReadFile(path)
				if len(data) == 0 {
					return nil
				}
				switch d.IntN(4) {
				case 0:
					err = os.Remove(path)
				case 1:
					err = os.Truncate(path, int64(d.IntN(len(data))))
				case 2:
					err = overwrite(path, other)
				default:
					for range 1 + len(data)/2000 {
						data[d.IntN(len(data))] ^= 1 << d.IntN(8)
					}
					err = overwrite(path, data)
				}
				if other = data; err == nil {
					count(copiesSpoilt)
				}
				return nil
			})
		}
	}
}

// overwrite makes no file anew that its node has just removed.
func overwrite(path string, data []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer func() { _ = f.Close() }()
	_, err = f.Write(data)
	return err
}
