package input

import "testing"

func TestDecodeJSONNamesTheInvalidValue(t *testing.T) {
	for text, expected := range map[string]string{
		`{"faults": [{"hosts": [1, null]}]}`:     "faults[0].hosts[1] is null, expected a value",
		"{\"faults\": [\n{\"hosts\": [\"1\"]}]}": `line 2: field "faults.hosts" has a JSON string, expected the type int`,
		`{"fault": []}`:                          `json: unknown field "fault"`,
	} {
		var target struct {
			Faults []struct {
				Hosts []int `json:"hosts"`
			} `json:"faults"`
		}
		if err := DecodeJSON([]byte(text), &target); err == nil || err.Error() != expected {
			t.Errorf("%s gave the error %v, expected %q", text, err, expected)
		}
	}
}
