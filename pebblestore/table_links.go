package pebblestore

import (
	"errors"
	"io/fs"
	"strings"

	"github.com/lorimer-scheduling/termraft/internal/guard"
)

// While the database is open, each table has a second hard link in linkDirectory. Unlike a descriptor, it keeps a table that
// another program has deleted through a kill, and restores it without space. linkSuffix keeps it from matching *.sst.
const linkDirectory, linkSuffix = "links", ".link"

func (d directory) getLinkPath(tablePath string) string {
	return d.joinPath(linkDirectory, d.fs.PathBase(tablePath)+linkSuffix)
}

// addLink leaves the table to its descriptor if it fails, as on a filesystem without hard links.
func (d directory) addLink(tablePath string) {
	linkPath := d.getLinkPath(tablePath)
	if err := d.fs.Link(tablePath, linkPath); errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist) {
		_, _ = d.fs.Remove(linkPath), d.fs.MkdirAll(d.joinPath(linkDirectory), 0o755)
		_ = d.fs.Link(tablePath, linkPath)
	}
}

// restoreFromLink durably gives the missing table at tablePath its name again.
func (d directory) restoreFromLink(tablePath string) error {
	if err := d.fs.Link(d.getLinkPath(tablePath), tablePath); err != nil {
		return err
	}
	guard.GetDefaultLogger().Warn("a table of the database had been deleted, and was restored from its second link", "path", tablePath)
	return d.syncEntries()
}

// removeLinks first restores the tables that are missing. Pebble must not be running.
func (d directory) removeLinks() error {
	names, err := d.fs.List(d.joinPath(linkDirectory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		tablePath := d.joinPath(strings.TrimSuffix(name, linkSuffix))
		if _, statErr := d.fs.Stat(tablePath); errors.Is(statErr, fs.ErrNotExist) && isTableFile(tablePath) {
			err = errors.Join(err, d.restoreFromLink(tablePath))
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(d.fs.RemoveAll(d.joinPath(linkDirectory)), d.syncEntries()) // Pebble may reuse the numbers of unlisted tables
}
