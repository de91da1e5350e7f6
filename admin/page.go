package admin

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/lorimer-scheduling/termraft"
)

//go:embed page.html.tmpl
var pageSource string

var pageTemplate = template.Must(template.New("page").Parse(pageSource))

// page is the data of the status page, which has no script.
type page struct {
	*Status
	// Query holds the parameters of the page's URL.
	Query url.Values
	// Result or Error is the outcome of a submitted form.
	Result *ChangeResult
	Error  string
	query  query
}

func (h *handler) servePage(writer http.ResponseWriter, request *http.Request) error {
	q, err := parseQuery(request, "refresh")
	p := &page{Query: request.URL.Query(), query: q}
	if err != nil {
		p = &page{Error: err.Error(), query: query{limit: defaultGroupLimit}}
		return h.renderPage(writer, request, getStatusCode(err), p)
	}
	return h.renderPage(writer, request, http.StatusOK, p)
}

func (h *handler) servePageChange(writer http.ResponseWriter, request *http.Request) error {
	if err := request.ParseForm(); err != nil {
		return fmt.Errorf("%w: %w", errInvalidRequest, err)
	}
	p := &page{query: query{limit: defaultGroupLimit}}
	result, err := h.runPageRequest(request)
	if err != nil {
		p.Error = err.Error()
		return h.renderPage(writer, request, getStatusCode(err), p)
	}
	p.Result = result
	return h.renderPage(writer, request, result.getStatusCode(), p)
}

func (h *handler) runPageRequest(request *http.Request) (*ChangeResult, error) {
	action := Action(request.Form.Get("action"))
	if action == ActionDrain {
		return h.runPageDrain(request)
	}
	return h.runRequest(request, action, "action")
}

func (h *handler) renderPage(writer http.ResponseWriter, request *http.Request, statusCode int, p *page) error {
	p.Status = buildStatus(request.Context(), h.host, p.query)
	var body bytes.Buffer
	if err := pageTemplate.Execute(&body, p); err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.WriteHeader(statusCode)
	_, _ = body.WriteTo(writer) // fails only if the client has disconnected
	return nil
}

// FormatResult summarizes Result.
func (p *page) FormatResult() string {
	switch {
	case p.Result.Action == ActionDrain:
		return "done, and the host is safe to stop"
	case !slices.Contains(parametersByAction[p.Result.Action], "groups"):
		return "done"
	case len(p.Result.Succeeded) == 0 && len(p.Result.Failures) == 0:
		return "applies to no group on this host"
	}
	return fmt.Sprintf("succeeded in %d groups", len(p.Result.Succeeded))
}

// FormatLink returns the page's URL with one parameter changed.
func (p *page) FormatLink(name, value string) string {
	values := url.Values{}
	maps.Copy(values, p.Query)
	values.Set(name, value)
	return "./?" + values.Encode()
}

// FormatPreviousLink returns the URL of the previous page of groups, or "".
func (p *page) FormatPreviousLink() string {
	if p.query.offset == 0 {
		return ""
	}
	return p.FormatLink("offset", strconv.FormatUint(p.query.offset-min(p.query.offset, p.query.limit), 10)) + "#groups"
}

// FormatNextLink returns the URL of the next page of groups, or "".
func (p *page) FormatNextLink() string {
	end := p.query.offset + uint64(len(p.Groups))
	if end >= uint64(p.MatchCount) {
		return ""
	}
	return p.FormatLink("offset", strconv.FormatUint(end, 10)) + "#groups"
}

// FormatRange describes the listed groups.
func (p *page) FormatRange() string {
	if len(p.Groups) == 0 {
		return fmt.Sprintf("0 of %d", p.MatchCount)
	}
	return fmt.Sprintf("%d to %d of %d", p.query.offset+1, p.query.offset+uint64(len(p.Groups)), p.MatchCount)
}

// ListProblemKinds returns the kinds that occur in a running group, and the selected one.
func (p *page) ListProblemKinds() (kinds []string) {
	for _, class := range problemClasses {
		isOfKind := func(problem Problem) bool { return problem.Kind == class.kind && problem.GroupCount > 0 }
		if class.kind == p.query.problem || slices.ContainsFunc(p.Problems, isOfKind) {
			kinds = append(kinds, string(class.kind))
		}
	}
	return kinds
}

// ListJobStates returns the columns of the table of jobs.
func (*page) ListJobStates() []termraft.JobState {
	return []termraft.JobState{
		termraft.JobRunning, termraft.JobDone, termraft.JobRestarting, termraft.JobStopping, termraft.JobStuck,
	}
}

// CountRunningJobs counts the jobs in state JobRunning.
func (*page) CountRunningJobs(jobs []Job) (count int) {
	for _, job := range jobs {
		if job.State == termraft.JobRunning {
			count++
		}
	}
	return count
}

// SampleGroups returns the first few of ids.
func (*page) SampleGroups(ids []termraft.GroupID) []termraft.GroupID {
	return ids[:min(len(ids), maxSampleGroups)]
}
