package admin

import (
	"cmp"
	"fmt"
	"iter"
	"mime"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/input"
)

const formMediaType = "application/x-www-form-urlencoded"

// parameters reads the query and the form body of a request, and keeps the first error. An empty value is absent.
type parameters struct {
	values url.Values
	err    error
}

// parseParameters refuses every name that is not allowed, so that a misspelled parameter cannot widen a change.
func parseParameters(request *http.Request, allowedNames ...string) *parameters {
	err := request.ParseForm()
	p := &parameters{values: request.Form}
	if err != nil {
		p.recordError(err)
	}
	contentType := request.Header.Get("Content-Type")
	if mediaType, _, _ := mime.ParseMediaType(contentType); request.ContentLength != 0 && mediaType != formMediaType {
		p.recordError(fmt.Errorf("header Content-Type is %q, expected %s", contentType, formMediaType))
	}
	for name, values := range p.values {
		if len(values) > 1 {
			p.recordError(fmt.Errorf("parameter %q is given %d times, expected once", name, len(values)))
		}
		if !slices.Contains(allowedNames, name) {
			p.recordError(fmt.Errorf("parameter %q is unknown, expected one of %v", name, allowedNames))
		}
	}
	return p
}

func (p *parameters) recordError(err error) {
	p.err = cmp.Or(p.err, fmt.Errorf("%w: %w", errInvalidRequest, err))
}

func (p *parameters) rejectValue(name, expected string) {
	p.recordError(fmt.Errorf("parameter %s is %q, expected %s", name, p.values.Get(name), expected))
}

func (p *parameters) getString(name string) string { return input.TrimPadding(p.values.Get(name)) }

// getChoice reads one of choices, which must include "".
func (p *parameters) getChoice(name string, choices iter.Seq[string]) string {
	allowed := slices.Sorted(choices)
	if !slices.Contains(allowed, p.getString(name)) {
		p.rejectValue(name, fmt.Sprint("one of ", allowed[1:]))
		return ""
	}
	return p.getString(name)
}

func (p *parameters) getBool(name string) bool {
	value, err := strconv.ParseBool(cmp.Or(p.getString(name), "false"))
	if err != nil {
		p.rejectValue(name, "true or false")
	}
	return value
}

func (p *parameters) getUint(name string, defaultValue uint64) uint64 {
	if p.getString(name) == "" {
		return defaultValue
	}
	value, err := input.ParseDecimal[uint64](p.getString(name))
	if err != nil {
		p.rejectValue(name, "a non-negative integer")
	}
	return value
}

func (p *parameters) getPositiveUint(name, expected string) uint64 {
	value, err := input.ParseDecimal[uint64](p.getString(name))
	if err != nil || value == 0 {
		p.rejectValue(name, expected)
	}
	return value
}

func (p *parameters) getRequiredHost(name string) termraft.HostID {
	return termraft.HostID(p.getPositiveUint(name, "a positive host id"))
}

func (p *parameters) getRequiredGroup() termraft.GroupID {
	return termraft.GroupID(p.getPositiveUint("group", "a positive group id"))
}

func (p *parameters) getVoters() []termraft.HostID { return p.getHosts("voters") }

func (p *parameters) getOptionalHosts(name string) []termraft.HostID {
	if p.getString(name) == "" {
		return nil
	}
	return p.getHosts(name)
}

func (p *parameters) getHosts(name string) []termraft.HostID {
	ids, err := input.ParseDecimalList[termraft.HostID](p.getString(name))
	if err != nil || slices.Contains(ids, 0) {
		p.rejectValue(name, "positive host ids separated by commas or white space")
	}
	return ids
}

func (p *parameters) getTimeout(defaultValue time.Duration) time.Duration {
	timeout, err := time.ParseDuration(cmp.Or(p.getString("timeout"), defaultValue.String()))
	if err != nil || timeout <= 0 {
		p.rejectValue("timeout", "a positive duration such as 30s")
	}
	return timeout
}

// getGroups reads "groups", which is "all" or a list. The ids are ascending and distinct.
func (p *parameters) getGroups() (ids []termraft.GroupID, isAll bool) {
	return p.getGroupList("groups")
}

func (p *parameters) getGroupList(name string) (ids []termraft.GroupID, isAll bool) {
	text := p.getString(name)
	if text == "" || text == "all" {
		return nil, text == "all"
	}
	ids, err := input.ParseDecimalList[termraft.GroupID](text)
	if err != nil || slices.Contains(ids, 0) {
		p.rejectValue(name, `"all" or positive group ids separated by commas or white space`)
		return nil, false
	}
	slices.Sort(ids)
	return slices.Compact(ids), false
}
