package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
)

// sendWithLeaseClock follows the manual: after the status 412 it repeats request with the lease clock of that response.
func sendWithLeaseClock(client *http.Client, request *http.Request) (*http.Response, error) {
	response, err := client.Do(request)
	if err != nil || response.StatusCode != http.StatusPreconditionFailed {
		return response, err
	}
	var refusal struct {
		LeaseClock uint64 `json:"lease_clock"`
	}
	if err := errors.Join(json.NewDecoder(response.Body).Decode(&refusal), response.Body.Close()); err != nil {
		return nil, err
	}
	repetition, query := request.Clone(request.Context()), request.URL.Query()
	query.Set("lease_clock", fmt.Sprint(refusal.LeaseClock))
	repetition.URL.RawQuery = query.Encode()
	if request.GetBody != nil {
		if repetition.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
	return client.Do(repetition)
}
