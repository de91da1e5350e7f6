package report

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
)

// The timeline's geometry, in SVG units.
const (
	chartWidth   = 960
	plotLeft     = 110
	plotWidth    = chartWidth - plotLeft - 20
	plotHeight   = 130
	titleHeight  = 40
	laneHeight   = 18
	axisHeight   = 40
	legendGlyphs = 6.6 // the width of a character of the legend
)

var palette = []string{
	"#0b62c4", "#d1495b", "#2a9d6f", "#e08e0b", "#7b52ab", "#17a2b8", "#8c564b", "#d668b5", "#77801a", "#555555",
}

// chart is the data of the "timeline" template: lanes of faults, above panels that share a time axis.
type chart struct {
	Title                      string
	Width, Height, Left, Right int
	PlotHeight                 int
	AxisY                      int
	Seconds                    []tick
	PhaseStarts                []float64
	Lanes                      []lane
	Bands                      []band
	Panels                     []panel
}

type tick struct {
	Position float64
	Label    string
}

type lane struct {
	Kind  string
	Y     int
	Bands []band
	// IsFirst marks the lane that has the label of its kind.
	IsFirst, IsUnexpected bool
	endSeconds            float64
}

type band struct {
	X, Width float64
	Title    string
}

type panel struct {
	Title string
	Y     int
	Ticks []tick
	Lines []line
}

type line struct {
	Name, Color, Path string
	LegendX           float64
	values            []float64
}

func (r *Report) buildChart() chart {
	c := chart{
		Title: r.Name, Width: chartWidth, Left: plotLeft, Right: plotLeft + plotWidth,
		PlotHeight: plotHeight,
	}
	duration := float64(len(r.Timeline))
	toX := func(seconds float64) float64 {
		return roundCoordinate(plotLeft + plotWidth*min(max(seconds/duration, 0), 1))
	}
	for seconds, step := 0.0, computeTickStep(duration, 10); seconds <= duration; seconds += step {
		c.Seconds = append(c.Seconds, tick{toX(seconds), formatTick(seconds)})
	}
	for _, phase := range r.Phases[1:] {
		c.PhaseStarts = append(c.PhaseStarts, toX(phase.StartSeconds))
	}
	y := 8
	c.Lanes = buildLanes(r.Faults, toX)
	for i := range c.Lanes {
		c.Lanes[i].Y = y
		y += laneHeight
	}
	for _, fault := range r.Faults {
		marked := newBand(fault, toX)
		x := marked.X
		// Overlapping faults share one band in the panels, which would otherwise become opaque.
		if last := len(c.Bands) - 1; last >= 0 && x < c.Bands[last].X+c.Bands[last].Width {
			c.Bands[last].Width = max(c.Bands[last].Width, roundCoordinate(x+marked.Width-c.Bands[last].X))
		} else {
			c.Bands = append(c.Bands, marked)
		}
	}
	for _, p := range r.buildPanels() {
		p.Y = y + titleHeight
		c.Panels, y = append(c.Panels, p), p.Y+plotHeight
	}
	c.AxisY, c.Height = y, y+axisHeight
	return c
}

func (r *Report) buildPanels() []panel {
	newLine := func(name, color string, getValue func(Second) float64) line {
		l := line{Name: name, Color: color}
		for _, second := range r.Timeline {
			l.values = append(l.values, getValue(second))
		}
		return l
	}
	panels := []panel{
		buildPanel("Writes per second", newLinearScale,
			newLine("offered", "#a9b0b8", func(s Second) float64 { return float64(s.Offered) }),
			newLine("acknowledged", palette[0], func(s Second) float64 { return float64(s.Completed) })),
		buildPanel("Latency in ms, by intended second", newLogarithmicScale,
			newLine("p50", palette[0], func(s Second) float64 { return s.P50Ms }),
			newLine("p99", palette[1], func(s Second) float64 { return s.P99Ms })),
		buildPanel("Leader changes per second", newLinearScale,
			newLine("", palette[0], func(s Second) float64 { return float64(s.LeaderChanges) })),
	}
	var leaders []line
	for i, host := range slices.Sorted(maps.Keys(r.Timeline[0].Leaders)) {
		leaders = append(leaders,
			newLine(fmt.Sprintf("host %d", host), palette[i],
				func(s Second) float64 { return float64(s.Leaders[host]) }))
	}
	if len(leaders) > 0 {
		panels = append(panels, buildPanel("Groups led", newLinearScale, leaders...))
	}
	if r.DurationSeconds >= MinGrowthPhase.Seconds() {
		panels = append(panels, buildPanel("MiB, all hosts", newLinearScale,
			newLine("heap", palette[0], func(s Second) float64 { return float64(s.HeapBytes >> 20) }),
			newLine("disk", palette[2], func(s Second) float64 { return float64(s.DiskBytes >> 20) })))
	}
	return panels
}

// scale maps values to the range from 0 to 1. A value that cannot be drawn maps to a negative number.
type scale struct {
	ticks     []float64
	normalize func(float64) float64
}

func newLinearScale(values []float64) scale {
	highest := max(1, slices.Max(values))
	step := computeTickStep(highest, 4)
	top := math.Ceil(highest/step) * step
	s := scale{normalize: func(value float64) float64 { return value / top }}
	for value := 0.0; value <= top; value += step {
		s.ticks = append(s.ticks, value)
	}
	return s
}

func newLogarithmicScale(values []float64) scale {
	bottom, top := 0.0, 1.0
	for _, value := range values {
		if value > 0 {
			bottom, top = min(bottom, math.Floor(math.Log10(value))), max(top, math.Ceil(math.Log10(value)))
		}
	}
	s := scale{normalize: func(value float64) float64 { return (math.Log10(value) - bottom) / (top - bottom) }}
	for exponent := int(bottom); exponent <= int(top); exponent++ {
		s.ticks = append(s.ticks, math.Pow10(exponent))
	}
	return s
}

// buildPanel draws each line as steps, one for each second.
func buildPanel(title string, newScale func([]float64) scale, lines ...line) panel {
	var values []float64
	for _, l := range lines {
		values = append(values, l.values...)
	}
	s := newScale(values)
	toY := func(value float64) float64 { return roundCoordinate(plotHeight * (1 - s.normalize(value))) }
	p := panel{Title: title, Lines: lines}
	for _, value := range s.ticks {
		p.Ticks = append(p.Ticks, tick{toY(value), formatTick(value)})
	}
	legendX := float64(plotLeft + plotWidth)
	for i, l := range slices.Backward(lines) {
		var path strings.Builder
		toX := func(second int) float64 { return plotLeft + plotWidth*float64(second)/float64(len(l.values)) }
		connected := false
		for second, value := range l.values {
			if toY(value) > plotHeight {
				connected = false
			} else if connected {
				fmt.Fprintf(&path, "V%gH%.1f", toY(value), toX(second+1))
			} else {
				fmt.Fprintf(&path, "M%.1f %gH%.1f", toX(second), toY(value), toX(second+1))
				connected = true
			}
		}
		legendX -= legendGlyphs*float64(len(l.Name)) + 26
		lines[i].Path, lines[i].LegendX = path.String(), roundCoordinate(legendX)
	}
	return p
}

// computeTickStep returns the least of 1, 2, 5, 10, 20, ... that divides span into at most maxStepCount steps.
func computeTickStep(span, maxStepCount float64) float64 {
	for magnitude := 1.0; ; magnitude *= 10 {
		for _, factor := range []float64{1, 2, 5} {
			if factor*magnitude*maxStepCount >= span {
				return factor * magnitude
			}
		}
	}
}

func formatTick(value float64) string {
	if value >= 1 {
		return formatCount(int64(value))
	}
	return strconv.FormatFloat(value, 'f', -1, 64)
}

func roundCoordinate(value float64) float64 { return math.Round(value*10) / 10 }
