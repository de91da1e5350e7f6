package input

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
)

// MaxReportBytes limits the JSON files that one command writes and another reads.
const MaxReportBytes = 128 << 20

// maxArrayObjectCount bounds the memory of the decoded value: "{}," becomes a struct of any size.
const maxArrayObjectCount = 250_000

// ReadJSONFile calls [ReadJSON] on the file at path, which every error names.
func ReadJSONFile(path string, maxBytes int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := ReadJSON(file, maxBytes)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return data, nil
}

// ReadJSON returns the content of reader without its byte-order mark. It refuses more than maxBytes, invalid syntax,
// an array of more than 250,000 objects, and a repeated key, whose values package json would merge.
func ReadJSON(reader io.Reader, maxBytes int) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(reader, int64(maxBytes)+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxBytes {
		return nil, fmt.Errorf("the JSON text exceeds the limit of %d MiB", maxBytes>>20)
	}
	data = bytes.TrimPrefix(data, []byte(string(byteOrderMark)))
	// Unmarshal checks the syntax and the nesting depth of the whole text before it decodes any value.
	if syntaxErr, ok := errors.AsType[*json.SyntaxError](json.Unmarshal(data, &struct{}{})); ok {
		return nil, fmt.Errorf("line %d is not valid UTF-8 JSON: %w", getLineNumber(data, syntaxErr.Offset), syntaxErr)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	if _, err := checkValue(decoder); err != nil {
		return nil, fmt.Errorf("line %d: %w", getLineNumber(data, decoder.InputOffset()), err)
	}
	return data, nil
}

func getLineNumber(data []byte, offset int64) int {
	return 1 + bytes.Count(data[:offset], []byte("\n"))
}

// checkValue consumes one value. It ignores the case of keys, as package json does when it matches fields.
func checkValue(decoder *json.Decoder) (isObject bool, err error) {
	opening, err := decoder.Token()
	if _, isDelimiter := opening.(json.Delim); !isDelimiter {
		return opening == nil, err // null decodes like an empty object
	}
	isObject = opening == json.Delim('{')
	seenKeys := map[string]bool{}
	objectCount := 0
	for decoder.More() {
		if isObject {
			token, err := decoder.Token()
			key, isKey := token.(string)
			if !isKey {
				return false, err
			}
			if seenKeys[strings.ToLower(key)] {
				return false, fmt.Errorf("duplicate key %q, expected each key once in an object", key)
			}
			seenKeys[strings.ToLower(key)] = true
		}
		if isElementObject, err := checkValue(decoder); err != nil {
			return false, err
		} else if isElementObject {
			objectCount++
		}
		if objectCount > maxArrayObjectCount || len(seenKeys) > maxArrayObjectCount {
			return false, fmt.Errorf("a list exceeds the limit of %d objects or keys", maxArrayObjectCount)
		}
	}
	_, err = decoder.Token()
	return isObject, err
}
