package report

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/internal/input"
	"github.com/lorimer-scheduling/termraft/internal/testkit/histogram"
)

const (
	summaryFile  = "summary.json.gz"
	groupsFile   = "groups.json.gz"
	evidenceFile = "evidence.json"

	maxSummaryBytes      = 50_000
	maxInlineGroupsBytes = 25_000
)

// Write writes summary.json.gz, of at most 50 KB, into directory, and evidence.json if there are violations. To fit,
// the timeline's latencies lose precision and then resolution. The replicas' digests are never reduced: if they take
// more than half of the limit, they go to groups.json.gz. A summary that cannot fit, as with many phases, is written whole.
func (s *Summary) Write(directory string) error {
	if err := writeEvidence(directory, s.listViolations()); err != nil {
		return err
	}
	reduced := *s
	groups, err := compressJSON(s.Groups)
	if err != nil {
		return err
	}
	if len(groups) > maxInlineGroupsBytes {
		reduced.Groups, reduced.GroupsDetached = nil, true
		if err := writeFile(directory, groupsFile, groups); err != nil {
			return err
		}
	}
	var fullData []byte
	for windowSeconds := 1; ; windowSeconds *= 2 {
		data, err := compressJSON(&reduced)
		if err != nil {
			return err
		}
		if windowSeconds == 1 {
			fullData = data
		}
		if len(data) <= maxSummaryBytes {
			return writeFile(directory, summaryFile, data)
		}
		if windowSeconds > 2*len(s.Series.Offered) {
			return writeFile(directory, summaryFile, fullData)
		}
		reduced.Series = reduced.Series.coarsen(windowSeconds, histogram.MaxDroppedBits)
	}
}

// ReadSummaries reads every summary in or below directories.
func ReadSummaries(directories []string) ([]*Summary, error) {
	var summaries []*Summary
	for _, directory := range directories {
		err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if errors.Is(err, fs.ErrNotExist) { // Merge reports the machine as missing
				return nil
			}
			if err != nil || entry.Name() != summaryFile {
				return err
			}
			summary, err := readSummary(path)
			summaries = append(summaries, summary)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	if len(summaries) == 0 {
		return nil, fmt.Errorf("report: there is no %s in %q", summaryFile, directories)
	}
	return summaries, nil
}

func readSummary(path string) (*Summary, error) {
	summary := &Summary{}
	if err := readCompressedJSON(path, summary); err != nil {
		return nil, err
	}
	if summary.Version != summaryVersion {
		return nil, fmt.Errorf("%s has version %d; expected %d", path, summary.Version, summaryVersion)
	}
	if summary.GroupsDetached {
		err := readCompressedJSON(filepath.Join(filepath.Dir(path), groupsFile), &summary.Groups)
		if summary.GroupsDetached = errors.Is(err, fs.ErrNotExist); err != nil && !summary.GroupsDetached {
			return nil, err
		}
	}
	return summary, nil
}

// Write writes report.json, report.html and timeline.svg into directory, and evidence.json if there are
// violations.
func (r *Report) Write(directory string) error {
	var page, timeline bytes.Buffer
	if err := errors.Join(r.writeHTML(&page), r.WriteTimelineSVG(&timeline)); err != nil {
		return err
	}
	return errors.Join(
		writeJSON(directory, "report.json", r), writeEvidence(directory, r.Violations),
		writeFile(directory, "report.html", page.Bytes()), writeFile(directory, "timeline.svg", timeline.Bytes()))
}

func writeEvidence(directory string, violations []history.Violation) error {
	type evidence struct {
		history.Violation
		Log []string `json:"log,omitempty"`
	}
	var records []evidence
	for _, violation := range violations {
		records = append(records, evidence{violation, violation.Evidence})
	}
	if len(records) == 0 {
		return nil
	}
	return writeJSON(directory, evidenceFile, records)
}

func writeJSON(directory, name string, value any) error {
	data, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", name, err)
	}
	return writeFile(directory, name, append(data, '\n'))
}

// writeFile replaces the file atomically, so that a collector never copies a partial one.
func writeFile(directory, name string, data []byte) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	path := filepath.Join(directory, name)
	if err := os.WriteFile(path+".tmp", data, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

func compressJSON(value any) ([]byte, error) {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	if err := errors.Join(json.NewEncoder(writer).Encode(value), writer.Close()); err != nil {
		return nil, fmt.Errorf("encode summary: %w", err)
	}
	return buffer.Bytes(), nil
}

func readCompressedJSON(path string, value any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // read-only
	var data []byte
	reader, err := gzip.NewReader(file)
	if err == nil {
		data, err = input.ReadJSON(reader, input.MaxReportBytes) // to the end, which verifies the checksum
	}
	if err == nil {
		err = json.Unmarshal(data, value)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}
