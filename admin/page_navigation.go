package admin

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
)

// FormatLink returns the page's URL with the parameter name set to value, and without those in removedNames.
func (p *page) FormatLink(name, value string, removedNames ...string) string {
	values := url.Values{}
	maps.Copy(values, p.Query)
	values.Set(name, value)
	maps.DeleteFunc(values, func(name string, texts []string) bool {
		return texts[0] == "" || slices.Contains(removedNames, name)
	})
	return "./?" + values.Encode()
}

// ListViewParameters returns the names of the URL's parameters that a new filter keeps.
func (p *page) ListViewParameters() []string {
	return slices.DeleteFunc([]string{"sort", "host_sort", "limit", "refresh"}, func(name string) bool {
		return p.Query.Get(name) == ""
	})
}

// pagedTable names the parameters and the anchor of a table.
type pagedTable struct{ sortName, offsetName, anchor string }

var (
	hostTable  = pagedTable{sortName: "host_sort", offsetName: "host_offset", anchor: "#host-heading"}
	groupTable = pagedTable{sortName: "sort", offsetName: "offset", anchor: "#groups"}
)

// pager describes the listed rows of a table. A link is empty if there is no such page.
type pager struct{ Range, PreviousLink, NextLink string }

// BuildHostPager returns the pager of the table of hosts.
func (p *page) BuildHostPager() pager {
	return p.buildPager(hostTable, p.query.hostOffset, hostsPerPage, len(p.Hosts), p.hostRowCount)
}

// BuildGroupPager returns the pager of the table of groups.
func (p *page) BuildGroupPager() pager {
	return p.buildPager(groupTable, p.query.offset, p.query.limit, len(p.Groups), p.MatchCount)
}

func (p *page) buildPager(table pagedTable, offset, limit uint64, rowCount, totalCount int) pager {
	formatLink := func(offset uint64) string {
		return p.FormatLink(table.offsetName, strconv.FormatUint(offset, 10)) + table.anchor
	}
	result := pager{Range: "0 of " + formatCount(totalCount)}
	end := offset + uint64(rowCount)
	if rowCount > 0 {
		result.Range = fmt.Sprintf("%s to %s of %s",
			formatCount(int(offset)+1), formatCount(int(end)), formatCount(totalCount))
	}
	if offset > 0 {
		result.PreviousLink = formatLink(offset - min(offset, limit))
	}
	if end < uint64(totalCount) {
		result.NextLink = formatLink(end)
	}
	return result
}

// column is the header of a column by which its table can be sorted.
type column struct {
	Label, Link, Class string
	IsSelected         bool
}

// ListHostColumns returns the first columns of the table of hosts.
func (p *page) ListHostColumns() []column {
	return p.listColumns(hostTable, [][2]string{
		{"Host", "id"}, {"State", ""}, {"Leads", "leaders"}, {"Replicas", "replicas"}, {"Proposals/s", "proposals"},
		{"Failed/s", "failures"}, {"Elections/s", "elections"}, {"Commit", "commit"}, {"Disk sync", "sync"},
		{"Apply", "apply"}, {"Loop", "loop"}, {"Frozen", "frozen"}, {"Lag", "lag"},
	})
}

// ListGroupColumns returns the first columns of the table of groups.
func (p *page) ListGroupColumns() []column {
	return p.listColumns(groupTable, [][2]string{
		{"Group", "id"}, {"Problems", ""}, {"Entries/s", "rate"}, {"Time in Apply", "apply"}, {"Lag", "lag"},
		{"Term", "term"},
	})
}

// textColumnCount is the number of columns before a table's figures.
const textColumnCount = 2

func (p *page) listColumns(table pagedTable, labelsAndKeys [][2]string) []column {
	columns := make([]column, len(labelsAndKeys))
	for i, pair := range labelsAndKeys {
		columns[i] = column{
			Label: pair[0], Link: p.FormatLink(table.sortName, pair[1], table.offsetName) + table.anchor,
			IsSelected: p.Query.Get(table.sortName) == pair[1],
		}
		if i >= textColumnCount {
			columns[i].Class = "number"
		}
	}
	return columns
}
