package input

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// DecodeJSON decodes a user's text into target. It refuses an unknown field, a value of the wrong type, and a null in a
// list, which package json would decode as zero.
func DecodeJSON(data []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(target)
	if typeErr, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return fmt.Errorf("line %d: field %q has a JSON %s, expected the type %s",
			getLineNumber(data, typeErr.Offset), typeErr.Field, typeErr.Value, typeErr.Type.Kind())
	}
	if err != nil {
		return err
	}
	var value any
	if err := json.Unmarshal(data, &value); err != nil {
		return err
	}
	return checkListElements(value, "")
}

func checkListElements(value any, path string) error {
	switch value := value.(type) {
	case []any:
		for index, element := range value {
			elementPath := fmt.Sprintf("%s[%d]", path, index)
			if element == nil {
				return fmt.Errorf("%s is null, expected a value", elementPath)
			}
			if err := checkListElements(element, elementPath); err != nil {
				return err
			}
		}
	case map[string]any:
		if path != "" {
			path += "."
		}
		for _, key := range slices.Sorted(maps.Keys(value)) {
			if err := checkListElements(value[key], path+key); err != nil {
				return err
			}
		}
	}
	return nil
}
