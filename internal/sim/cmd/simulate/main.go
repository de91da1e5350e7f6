// Command simulate runs seeds of the deterministic simulator, or replays one with a trace.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/sim"
)

func main() {
	first := flag.Uint64("seed", 1, "first seed")
	count := flag.Uint64("count", 1000, "number of seeds")
	maxFailures := flag.Int("max-failures", 20, "stop after this many failed seeds")
	trace := flag.Bool("trace", false, "replay the first seed and print every fault, message and result")
	flag.Parse()
	sim.TuneGarbageCollector()
	if *trace {
		output := bufio.NewWriter(os.Stdout)
		report := sim.Run(*first, output)
		if err := output.Flush(); err != nil || report.Err != nil {
			fmt.Fprintln(os.Stderr, report.Err, err)
			os.Exit(1)
		}
		return
	}
	totals, passed, failed := map[string]int{}, 0, 0
	sim.RunSeeds(*first, *count, func(seed uint64, report *sim.Report) bool {
		for name, value := range report.Counts {
			totals[name] += value
		}
		if report.Err == nil {
			passed++
			return true
		}
		failed++
		fmt.Printf("seed %d: %v\n", seed, report.Err)
		return failed < *maxFailures
	})
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		fmt.Printf("%12d  %s\n", totals[name], name)
	}
	fmt.Printf("%d seeds passed, %d failed\n", passed, failed)
	if failed > 0 {
		os.Exit(1)
	}
}
