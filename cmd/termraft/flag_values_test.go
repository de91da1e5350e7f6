package main

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// parseFlag parses one flag of a new command tree once for each value, and returns its formatted value.
func parseFlag(t *testing.T, commandLine string, values ...string) (string, error) {
	t.Helper()
	path, name, _ := strings.Cut(commandLine, " --")
	command, _, err := newRootCommand().Find(strings.Fields(path))
	require.NoError(t, err)
	arguments := []string{}
	for _, value := range values {
		arguments = append(arguments, "--"+name, value)
	}
	err = command.ParseFlags(arguments)
	return strings.Trim(command.Flag(name).Value.String(), "[]"), err
}

// listFlags returns "COMMAND --FLAG" for each flag below parent whose type matches typePattern.
func listFlags(parent *cobra.Command, typePattern string) (lines []string) {
	for _, command := range parent.Commands() {
		usage := command.LocalFlags().FlagUsages()
		for _, match := range regexp.MustCompile(`(?m)^ +(?:-., )?--(\S+)`).FindAllStringSubmatch(usage, -1) {
			if regexp.MustCompile(typePattern).MatchString(command.Flag(match[1]).Value.Type()) {
				lines = append(lines, strings.TrimPrefix(command.CommandPath(), "termraft ")+" --"+match[1])
			}
		}
		lines = append(lines, listFlags(command, typePattern)...)
	}
	return lines
}

func TestEveryIntegerFlagIsDecimal(t *testing.T) {
	lines := listFlags(newRootCommand(), `^u?int\d*$`)
	if !slices.Contains(lines, "serve --id") {
		t.Fatalf("the integer flags are %q, expected serve --id among them", lines)
	}
	for _, line := range lines {
		for text, expected := range map[string]string{"010": "10", "008": "8", "\ufeff30\r": "30"} {
			if actual, err := parseFlag(t, line, text); err != nil || actual != expected {
				t.Errorf("%s %q gave %s and the error %v, expected %s", line, text, actual, err, expected)
			}
		}
		for _, text := range []string{"0x10", "0b1", "1_0", "-1", "", "1 2", "18446744073709551616"} {
			if actual, err := parseFlag(t, line, text); err == nil {
				t.Errorf("%s %q gave %s, expected an error", line, text, actual)
			}
		}
	}
	if actual, err := parseFlag(t, "cluster --base-port", "65536"); err == nil {
		t.Errorf("--base-port 65536 gave %s, expected an error", actual)
	}
}

func TestEveryListFlagAcceptsAnySeparator(t *testing.T) {
	lines := listFlags(newRootCommand(), "Slice$")
	if !slices.Contains(lines, "serve --peers") {
		t.Fatalf("the list flags are %q, expected serve --peers among them", lines)
	}
	for _, line := range lines {
		for _, values := range [][]string{
			{"1,2,3"}, {"1, 2, 3,"}, {"1 2\t3"}, {"1\n2\n\n3\n"}, {"\ufeff1\r\n2\r\n3\r"}, {"1", "2,3"},
		} {
			if actual, err := parseFlag(t, line, values...); err != nil || actual != "1,2,3" {
				t.Errorf("%s %q gave %q and the error %v, expected 1,2,3", line, values, actual, err)
			}
		}
	}
	if _, err := parseFlag(t, "backup --group", " ,"); err == nil {
		t.Error("an empty --group was accepted, which selects all groups")
	}
}

func TestAddressVariableAcceptsAnySeparator(t *testing.T) {
	t.Setenv("TERMRAFT_ADDRESS", "\ufeffa:1\r\nb:2 c:3,\r\n")
	for expected, values := range map[string][]string{"a:1,b:2,c:3": nil, "d:4": {"d:4"}} {
		if actual, err := parseFlag(t, "status --address", values...); err != nil || actual != expected {
			t.Errorf("--address %q gave %q and the error %v, expected %s", values, actual, err, expected)
		}
	}
}
