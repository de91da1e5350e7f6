package vfs

// OpenSynchronous is filesystem.Open, except that each WriteAt of the file returns only when its data is durable. An
// error from WriteAt is to be treated like one from [File.Sync].
//
// On Linux, OS does such a write in one system call. Any other filesystem, including one that wraps OS, sees a WriteAt
// and then a Sync.
func OpenSynchronous(filesystem FS, path string) (File, error) {
	if filesystem == OS() {
		return openSynchronousOSFile(path)
	}
	return openSyncingFile(filesystem, path)
}

func openSyncingFile(filesystem FS, path string) (File, error) {
	file, err := filesystem.Open(path)
	if err != nil {
		return nil, err
	}
	return syncingFile{file}, nil
}

type syncingFile struct{ File }

func (f syncingFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	if err != nil {
		return count, err
	}
	return count, f.Sync()
}
