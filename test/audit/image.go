//go:build linux

package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"github.com/lorimer-scheduling/termraft/internal/testkit/diskfault"
)

func listFiles(directory string) (paths []string, err error) {
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}

func captureImage(directory string) (diskfault.Image, error) {
	image := diskfault.Image{Source: directory, Directory: directory + "-image"}
	return image, image.CaptureFiles()
}

// blockBytes is the alignment of the log's frames; see docs/internals/disk-format.md.
const blockBytes = 4096

func overwriteBytes(path string, data []byte, offset int) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, int64(offset))
	return errors.Join(err, file.Close())
}

// damageFile applies damage, which is "bit flip", "zeroed block", "truncation" or "removal", to a random file.
func damageFile(random *rand.Rand, directory, damage string) error {
	paths, err := listFiles(directory)
	if err != nil {
		return err
	}
	for {
		path := drawElement(random, paths...)
		if damage == "removal" {
			return os.Remove(path)
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		usedBytes := len(bytes.TrimRight(content, "\x00"))
		if usedBytes == 0 {
			continue
		}
		// Most of a log of small batches is padding.
		offset := random.IntN(usedBytes)
		for content[offset] == 0 {
			offset++
		}
		switch start := offset - offset%blockBytes; damage {
		case "bit flip":
			return overwriteBytes(path, []byte{content[offset] ^ 1<<random.IntN(8)}, offset)
		case "zeroed block":
			return overwriteBytes(path, make([]byte, min(blockBytes, len(content)-start)), start)
		default:
			return os.Truncate(path, int64(offset))
		}
	}
}

// eraseLastFrame zeroes the header of the newest frame of the log, which then looks like a torn tail.
func eraseLastFrame(directory string) error {
	const logIDBytes, frameNumberOffset, headerBytes = 8, 16, 64
	paths, err := listFiles(directory)
	if err != nil {
		return err
	}
	lastPath, lastOffset, lastFrame := "", 0, uint64(0)
	for _, path := range paths {
		if !strings.HasPrefix(filepath.Base(path), "segment-") {
			continue
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for offset := 0; offset+headerBytes <= len(content); offset += blockBytes {
			frame := binary.LittleEndian.Uint64(content[offset+frameNumberOffset:])
			isHeader := binary.LittleEndian.Uint64(content) != 0 && bytes.HasPrefix(content[offset:], content[:logIDBytes])
			if isHeader && frame > lastFrame {
				lastPath, lastOffset, lastFrame = path, offset, frame
			}
		}
	}
	return overwriteBytes(lastPath, make([]byte, headerBytes), lastOffset)
}
