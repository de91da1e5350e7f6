//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// image is a copy of a data directory.
type image []imageFile

type imageFile struct {
	// link is a hard link that keeps the file's inode.
	path, link       string
	content          []byte
	modificationTime time.Time
}

func listFiles(directory string) (paths []string, err error) {
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}

func captureImage(directory, linkDirectory string) (image, error) {
	paths, err := listFiles(directory)
	if err := errors.Join(err, os.RemoveAll(linkDirectory), os.Mkdir(linkDirectory, 0o700)); err != nil {
		return nil, err
	}
	var files image
	for i, path := range paths {
		link := filepath.Join(linkDirectory, strconv.Itoa(i))
		info, statErr := os.Stat(path)
		content, readErr := os.ReadFile(path)
		if err := errors.Join(statErr, readErr, os.Link(path, link)); err != nil {
			return nil, err
		}
		files = append(files, imageFile{path: path, link: link, content: content, modificationTime: info.ModTime()})
	}
	return files, nil
}

// restoreFiles replaces the files in directory. With keepsIdentity they get their old inodes, as in a block-level
// rollback. Without it they are new files with the old modification times, as after cp -a.
func (files image) restoreFiles(directory string, keepsIdentity bool) error {
	paths, err := listFiles(directory)
	errs := []error{err}
	for _, path := range paths {
		errs = append(errs, os.Remove(path))
	}
	for _, file := range files {
		if keepsIdentity {
			errs = append(errs, os.Link(file.link, file.path))
		} else {
			errs = append(errs, os.Remove(file.link))
		}
		errs = append(errs, os.WriteFile(file.path, file.content, 0o600),
			os.Chtimes(file.path, time.Time{}, file.modificationTime))
	}
	return errors.Join(errs...)
}

// damageFile removes, truncates or corrupts a random file in directory, and describes the damage.
func damageFile(random *rand.Rand, directory string) (description string, err error) {
	paths, err := listFiles(directory)
	if err != nil {
		return "", err
	}
	path := drawElement(random, paths...)
	fileKind, _, _ := strings.Cut(filepath.Base(path), "-")
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	usedBytes := len(bytes.TrimRight(content, "\x00"))
	damage := drawElement(random, "bit flip", "bit flip", "zeroed block", "truncation", "removal")
	if usedBytes == 0 || damage == "removal" {
		return fileKind + ", removal", os.Remove(path)
	}
	offset := random.IntN(usedBytes)
	switch damage {
	case "bit flip":
		// Most of a log of small batches is padding.
		for content[offset] == 0 {
			offset++
		}
		content[offset] ^= 1 << random.IntN(8)
	case "zeroed block":
		clear(content[offset&^4095 : min(len(content), offset&^4095+4096)])
	default:
		content = content[:offset]
	}
	return fmt.Sprintf("%s, %s", fileKind, damage), os.WriteFile(path, content, 0o600)
}
