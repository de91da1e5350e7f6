package fleet

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"

	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
)

const (
	// The limits of the part of each log that is kept. A fleet's outputs are collected from many machines.
	localLogBytes, fleetLogBytes = 4 << 20, 64 << 10
	// A crash log starts crashContextBytes before the crash, and the report quotes crashExcerptBytes of it.
	fleetCrashLogBytes, crashContextBytes, crashExcerptBytes = 12 << 10, 2 << 10, 600
)

var crashStartPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |SIG[A-Z]+: |WARNING: DATA RACE|Error: )`)

func (m *machine) getLogPath(name string) string {
	return filepath.Join(m.historyDirectory, "logs", name+".log")
}

func readFileTail(path string, byteCount int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.NewSectionReader(file, max(info.Size()-byteCount, 0), byteCount))
}

// reportCrash fails the run, and keeps the crash from the process's standard error in the output directory.
func (m *machine) reportCrash(name string, state *os.ProcessState) {
	path := filepath.Join(m.OutputDirectory, "logs", name+".crash.log")
	log, err := readFileTail(m.getLogPath(name), localLogBytes)
	start := max(len(log)-crashExcerptBytes, 0)
	if match := crashStartPattern.FindIndex(log); match != nil {
		start = match[0]
	}
	excerpt := log[start:min(start+crashExcerptBytes, len(log))]
	if log = log[max(start-crashContextBytes, 0):]; m.count > 1 {
		log = log[:min(len(log), fleetCrashLogBytes)]
	}
	if err = errors.Join(err, os.WriteFile(path, log, 0o600)); err != nil {
		path = err.Error()
	}
	m.reportViolation(report.CrashViolation,
		fmt.Sprintf("%s exited unasked with %v (%s): %s", name, state, path, excerpt))
}

// saveLogs copies the end of each log that is not empty to the output directory.
func (m *machine) saveLogs() error {
	byteCount := int64(localLogBytes)
	if m.count > 1 {
		byteCount = fleetLogBytes
	}
	directory := filepath.Dir(m.getLogPath(""))
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		log, readError := readFileTail(filepath.Join(directory, entry.Name()), byteCount)
		if err = errors.Join(err, readError); len(log) > 0 {
			err = errors.Join(err, os.WriteFile(filepath.Join(m.OutputDirectory, "logs", entry.Name()), log, 0o600))
		}
	}
	return err
}
