// Package input parses the lists, numbers and JSON files that operators give to the command and to package admin.
package input

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode"
)

const byteOrderMark = '\uFEFF'

// isPadding includes the byte-order mark at any position, because concatenated files have one each.
func isPadding(character rune) bool { return unicode.IsSpace(character) || character == byteOrderMark }

// TrimPadding removes the white space and byte-order marks around text.
func TrimPadding(text string) string { return strings.TrimFunc(text, isPadding) }

// SplitList returns the non-empty elements of a list that is separated by commas, spaces or line breaks.
func SplitList(text string) []string {
	return strings.FieldsFunc(text, func(character rune) bool { return character == ',' || isPadding(character) })
}

// Integer is the constraint of [ParseDecimal].
type Integer interface {
	~int | ~uint | ~uint16 | ~uint64
}

// ParseDecimal parses a non-negative integer in base 10, whatever its leading zeros.
func ParseDecimal[T Integer](text string) (T, error) {
	parsed, err := strconv.ParseUint(TrimPadding(text), 10, 64)
	value := T(parsed)
	switch {
	case errors.Is(err, strconv.ErrSyntax):
		return 0, fmt.Errorf("%q is not a non-negative decimal integer", text)
	case err != nil || value < 0 || uint64(value) != parsed:
		return 0, fmt.Errorf("%q is out of range", text)
	}
	return value, nil
}

// ParseDecimalList parses each element of [SplitList] with [ParseDecimal]. It refuses an empty list, which callers
// would take for an absent one, and so for "all".
func ParseDecimalList[T Integer](text string) ([]T, error) {
	var values []T
	for _, element := range SplitList(text) {
		value, err := ParseDecimal[T](element)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	if len(values) == 0 {
		return nil, errors.New("the list is empty, expected decimal integers")
	}
	return values, nil
}
