//go:build linux

package driver

import (
	"fmt"
	"log"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/systems"
)

// formatValue formats value with at least three significant digits, or three decimals.
func formatValue(value float64) string {
	switch {
	case math.IsNaN(value):
		return "-"
	case math.IsInf(value, 1):
		return "∞"
	case value >= 100 || value == math.Trunc(value):
		text := strconv.FormatFloat(value, 'f', 0, 64)
		for position := len(text) - 3; position > 0; position -= 3 {
			text = text[:position] + "," + text[position:]
		}
		return text
	case value >= 10:
		return fmt.Sprintf("%.1f", value)
	case value >= 1:
		return fmt.Sprintf("%.2f", value)
	default:
		return fmt.Sprintf("%.3f", value)
	}
}

// sortBestFirst sorts values of this metric from the best to the worst.
func (m metric) sortBestFirst(values []float64) {
	slices.Sort(values)
	if m.isHigherBetter {
		slices.Reverse(values)
	}
}

// summarizeRounds returns the median and the worst value. The median of an even count is the worse middle value.
func (m metric) summarizeRounds(rounds []*measurement) (median, worst float64) {
	var values []float64
	for _, round := range rounds {
		values = append(values, m.getValue(round))
	}
	m.sortBestFirst(values)
	return values[len(values)/2], values[len(values)-1]
}

// isForwarding reports whether the trials of c, which has at least one, have proposed on random replicas.
func (c candidate) isForwarding() bool { return c.rounds[0].config.Forward }

// printComparison prints one column for each candidate with results, and then the ratios of the medians: of each
// subject to the best peer in that row that gets its proposals on the same replicas or, without peers, of each other candidate to the first.
func printComparison(output *log.Logger, candidates []candidate) {
	var measured, numerators, denominators []candidate
	for _, next := range candidates {
		if len(next.rounds) == 0 {
			continue
		}
		measured = append(measured, next)
		if next.Kind == systems.Peer {
			denominators = append(denominators, next)
		}
		if next.Kind == systems.Subject {
			numerators = append(numerators, next)
		}
	}
	denominatorLabel := "best peer"
	selectDenominators := func(subject candidate) []candidate {
		return slices.DeleteFunc(slices.Clone(denominators), func(peer candidate) bool {
			return peer.Kind == systems.Peer && peer.isForwarding() != subject.isForwarding()
		})
	}
	if len(denominators) == 0 && len(measured) > 0 {
		denominatorLabel, denominators, numerators = measured[0].label, measured[:1], measured[1:]
	}
	header := []string{""}
	for _, next := range measured {
		header = append(header, next.label)
	}
	for _, next := range numerators {
		header = append(header, next.label+" / "+denominatorLabel)
	}
	rows := [][]string{header}
	for _, next := range metrics {
		if cells, isApplicable := next.formatValues(measured); isApplicable {
			rows = append(rows, slices.Concat([]string{next.name}, cells, next.formatRatios(numerators, selectDenominators)))
		}
	}
	if len(measured) > 0 {
		printTable(output, rows)
	}
	for _, next := range candidates {
		if next.err != nil {
			output.Printf("\n**%s completed %d rounds:** %s\n", next.label, len(next.rounds), summarizeError(next.err))
		}
	}
}

func (m metric) formatValues(candidates []candidate) (cells []string, isApplicable bool) {
	for _, next := range candidates {
		median, worst := m.summarizeRounds(next.rounds)
		cell := formatValue(median)
		if worstText := formatValue(worst); worstText != cell {
			cell += " (" + worstText + ")"
		}
		cells = append(cells, cell)
		isApplicable = isApplicable || !math.IsNaN(median)
	}
	return cells, isApplicable
}

func (m metric) formatRatios(numerators []candidate, selectDenominators func(candidate) []candidate) []string {
	cells := make([]string, len(numerators))
	if !m.hasRatio {
		return cells
	}
	for index, next := range numerators {
		var medians []float64
		for _, denominator := range selectDenominators(next) {
			median, _ := m.summarizeRounds(denominator.rounds)
			medians = append(medians, median)
		}
		if len(medians) == 0 {
			continue
		}
		m.sortBestFirst(medians)
		median, _ := m.summarizeRounds(next.rounds)
		cells[index] = formatValue(median / medians[0])
	}
	return cells
}

func printTimeline(output *log.Logger, name string, result *measurement) {
	rows := [][]string{{
		"Second", "Offered", "Committed", "p50, ms", "p99, ms", "p99.9, ms", "Max, ms", "Gap, ms", "Failed attempts",
	}}
	for second, interval := range result.seconds {
		latency := interval.Writes.Latency
		var row []string
		for _, value := range []float64{
			float64(second), float64(interval.Writes.Offered), float64(interval.Acknowledged),
			latency.GetPercentile(50), latency.GetPercentile(99), latency.GetPercentile(99.9), latency.GetPercentile(100),
			interval.LongestGap.Seconds() * 1000, float64(interval.Refused + interval.Uncertain),
		} {
			row = append(row, formatValue(value))
		}
		rows = append(rows, row)
	}
	output.Printf("\nTimeline of %s:\n\n", name)
	printTable(output, rows)
}

// printTable prints a Markdown table with aligned columns. The first row is the header.
func printTable(output *log.Logger, rows [][]string) {
	widths := make([]int, len(rows[0]))
	separator := make([]string, len(rows[0]))
	for column := range widths {
		for _, row := range rows {
			widths[column] = max(widths[column], utf8.RuneCountInString(row[column]))
		}
		separator[column] = strings.Repeat("-", widths[column])
	}
	for _, row := range slices.Insert(rows, 1, separator) {
		for column, cell := range row {
			row[column] = fmt.Sprintf("%-*s", widths[column], cell)
		}
		output.Printf("| %s |", strings.Join(row, " | "))
	}
}
