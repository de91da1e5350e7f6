// Package markdown reads the headings, code blocks and links of the repository's documents, for the tests that run them.
package markdown

import (
	"os"
	"regexp"
	"strings"
)

// Page is one Markdown file.
type Page struct {
	// Anchors holds the fragment that GitHub generates for each heading.
	Anchors []string
	Blocks  []Block
	// Links holds the target of each inline link.
	Links []string
}

// Block is a fenced code block, with the heading that precedes it.
type Block struct{ Heading, Language, Code string }

var (
	headingPattern     = regexp.MustCompile(`^#+ (.*)`)
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	codeSpanPattern    = regexp.MustCompile("`[^`]*`")
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
)

// ReadPage parses the file at path.
func ReadPage(path string) (page Page, err error) {
	content, err := os.ReadFile(path)
	var heading string
	var block *Block
	for line := range strings.Lines(string(content)) {
		language, isFence := strings.CutPrefix(strings.TrimSpace(line), "```")
		switch {
		case isFence && block == nil:
			block = &Block{Heading: heading, Language: language}
		case isFence:
			page.Blocks, block = append(page.Blocks, *block), nil
		case block != nil:
			block.Code += line
		default:
			if match := headingPattern.FindStringSubmatch(line); match != nil {
				heading = match[1]
				anchor := punctuationPattern.ReplaceAllString(strings.ToLower(heading), "")
				page.Anchors = append(page.Anchors, strings.ReplaceAll(anchor, " ", "-"))
			}
			for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(line, ""), -1) {
				page.Links = append(page.Links, match[1])
			}
		}
	}
	return page, err
}
