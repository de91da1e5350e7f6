// Package docs_test checks the links and the Go code in the repository's Markdown files.
package docs_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/markdown"
)

// findFiles returns the paths that match patterns, each of which must match something.
func findFiles(t *testing.T, patterns ...string) (paths []string) {
	for _, pattern := range patterns {
		matches, err := filepath.Glob(pattern)
		if len(matches) == 0 {
			t.Fatalf("no file matches %s (error: %v)", pattern, err)
		}
		paths = append(paths, matches...)
	}
	return paths
}

func readPage(t *testing.T, path string) markdown.Page {
	page, err := markdown.ReadPage(path)
	if err != nil {
		t.Fatal(err)
	}
	return page
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, path := range findFiles(t, "../*.md", "*.md", "internals/*.md", "../journal/*.md", "../journal/bugs/*.md", "../bench/*/*.md") {
		for _, link := range readPage(t, path).Links {
			if strings.Contains(link, "://") {
				continue
			}
			target, anchor, _ := strings.Cut(link, "#")
			if target == "" {
				target = filepath.Base(path)
			}
			target = filepath.Join(filepath.Dir(path), target)
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s: %v", path, link, err)
			} else if anchor != "" && !slices.Contains(readPage(t, target).Anchors, anchor) {
				t.Errorf("%s links to %s, which has no such heading", path, link)
			}
		}
	}
}

func TestEveryPageIsListed(t *testing.T) {
	for index, pattern := range map[string]string{"README.md": "*.md", "DEVELOPERS.md": "internals/*.md"} {
		links := readPage(t, "../"+index).Links
		for _, path := range findFiles(t, pattern) {
			if !slices.Contains(links, "docs/"+path) {
				t.Errorf("%s has no link to docs/%s", index, path)
			}
		}
	}
}

// TestGoBlocksAreCompiled requires each Go block to be an excerpt of a file that `go test ./...` compiles.
func TestGoBlocksAreCompiled(t *testing.T) {
	var sources []string
	patterns := []string{"../examples/*/*.go", "../examples/*/*/*.go", "../termrafttest/service_test.go", "excerpts*_test.go"}
	for _, path := range findFiles(t, patterns...) {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		sources = append(sources, normalizeSpace(string(content)))
	}
	for _, path := range findFiles(t, "../*.md", "*.md", "internals/*.md") {
		for _, block := range readPage(t, path).Blocks {
			isExcerpt := func(source string) bool { return strings.Contains(source, normalizeSpace(block.Code)) }
			if block.Language == "go" && !slices.ContainsFunc(sources, isExcerpt) {
				t.Errorf("%s shows code that is neither in examples/ nor in excerpts_test.go:\n%s", path, block.Code)
			}
		}
	}
}

func normalizeSpace(text string) string { return " " + strings.Join(strings.Fields(text), " ") + " " }
