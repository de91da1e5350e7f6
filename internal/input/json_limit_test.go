package input

import (
	"strings"
	"testing"
)

func TestReadJSONRefusesAnArrayThatDecodesToGigabytes(t *testing.T) {
	for _, element := range []string{"{}", "null"} {
		text := `{"replicas":[` + strings.Repeat(element+",", maxArrayObjectCount) + element + "]}"
		_, err := ReadJSON(strings.NewReader(text), MaxReportBytes)
		if err == nil || !strings.Contains(err.Error(), "limit of 250000 objects") {
			t.Errorf("an array of %s gave the error %v, expected the limit", element, err)
		}
	}
}
