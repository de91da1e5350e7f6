package input

import (
	"fmt"
	"net/url"
)

// ParseQuery refuses a malformed query and a repeated parameter, of which url.URL.Query would drop a part.
func ParseQuery(rawQuery string) (url.Values, error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, fmt.Errorf("parse the query: %w", err)
	}
	for name, values := range query {
		if len(values) > 1 {
			return nil, fmt.Errorf("the parameter %.40s is given %d times, expected once", name, len(values))
		}
	}
	return query, nil
}
