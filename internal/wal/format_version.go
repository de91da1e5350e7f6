package wal

import "fmt"

// A format version covers the whole directory. Records of every version from oldestFormatVersion on decode unchanged.
const (
	oldestFormatVersion = 1
	// untaggedFormatVersion is kept until the first record with a tagged field, so that an upgrade can be rolled back.
	untaggedFormatVersion = 2
	formatVersion         = 3
)

// raiseFormatVersion makes the builds without tagged fields refuse the directory. The caller holds writeMutex.
func (l *Log) raiseFormatVersion() error {
	l.metadataMutex.Lock()
	defer l.metadataMutex.Unlock()
	l.metadata.version = formatVersion
	if err := l.updateMetadata(nil); err != nil {
		return fmt.Errorf("store format version %d: %w", formatVersion, err)
	}
	l.allowsFields = true
	return nil
}
