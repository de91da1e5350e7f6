package admin

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"html/template"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis"
)

var (
	//go:embed page.html.tmpl
	pageSource string
	//go:embed page.js
	pageScript template.JS

	// pageScriptHash lets the content security policy allow that script and no other.
	pageScriptHash = "sha256-" + base64.StdEncoding.EncodeToString(new(sha256.Sum256([]byte(pageScript)))[:])
)

var pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
	"formatCount": formatCount, "formatQuantity": formatQuantity, "formatRate": formatRate, "formatHosts": formatHosts,
	"formatPercent": formatPercent, "formatDuration": formatDuration, "splitCode": splitCode,
	"formatAge":     func(since time.Time) time.Duration { return time.Since(since).Round(time.Second) },
	"getPageURL":    getPageURL,
	"sortHostsByID": sortHostsByID,
	"getScript":     func() template.JS { return pageScript },
}).Parse(pageSource))

// page is the data of the status page. Everything but the refresh works without its script.
type page struct {
	*Overview
	// Local is the status of the host that serves the page, without groups.
	Local *Status
	// Query holds the parameters of the page's URL, except "result".
	Query    url.Values
	IsPaused bool
	// Filter holds the values of the filter's fields, also if FilterErr has rejected them.
	Filter    url.Values
	FilterErr error
	// StopVerdict is nil unless the host is drained.
	StopVerdict *CheckResult
	pageOutcome
	query overviewQuery
}

func (h *handler) servePage(writer http.ResponseWriter, request *http.Request) error {
	parameters := parseParameters(request, append([]string{"refresh", "result"}, overviewParameters...)...)
	p := &page{
		Query: request.URL.Query(), query: parameters.getOverviewQuery(),
		IsPaused:    parameters.getString("refresh") != "" && !parameters.getBool("refresh"),
		pageOutcome: h.outcomes.findOutcome(parameters.getString("result")),
	}
	if parameters.err != nil {
		p = newRejectedPage(p.Query, parameters.err)
	}
	p.Filter = request.URL.Query()
	p.Query.Del("result")
	model, err := h.loadModel(request.Context())
	if err != nil {
		return err
	}
	p.Overview = model.selectOverview(&p.query)
	p.Local = model.local
	p.StopVerdict = h.checkDrainedHost(request.Context())
	if parameters.err != nil {
		return writeHTML(writer, getStatusCode(parameters.err), "page", p)
	}
	return writeHTML(writer, p.getStatusCode(), "page", p)
}

// newRejectedPage returns the default view with err. The filter's form scrolls to itself, so its error is shown there.
func newRejectedPage(query url.Values, err error) *page {
	p := &page{}
	p.query.limit = defaultGroupLimit
	if slices.ContainsFunc([]string{"groups", "leader", "member", "problem"}, query.Has) {
		p.FilterErr = err
	} else {
		p.Err = err
	}
	return p
}

// IsReused reports whether the survey is older than the page's refresh interval.
func (p *page) IsReused() bool { return time.Since(p.Time) > reusePeriod }

// IsDecommissioned reports whether the host that serves the page is. It then knows nothing about the cluster.
func (p *page) IsDecommissioned() bool {
	return len(p.Problems) > 0 && p.Problems[0].Kind == ProblemDecommissioned
}

func writeHTML[T any](writer http.ResponseWriter, statusCode int, templateName string, data T) error {
	var body bytes.Buffer
	if err := pageTemplate.ExecuteTemplate(&body, templateName, data); err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.WriteHeader(statusCode)
	_, _ = body.WriteTo(writer) // fails only if the client has disconnected
	return nil
}

func getPageURL(host OverviewHost) string {
	return diagnosis.ResolveURL(host.Metadata[URLMetadataKey], host.Address)
}

// sortHostsByID is for a decommissioned host, whose view of the others' health is outdated, and so no useful order.
func sortHostsByID(hosts []OverviewHost) []OverviewHost {
	return slices.SortedFunc(slices.Values(hosts), func(a, b OverviewHost) int { return cmp.Compare(a.ID, b.ID) })
}

// textWithCode is a sentence that may contain one command.
type textWithCode struct{ Before, Code, After string }

// splitCode finds the part of text that is between backticks.
func splitCode(text string) textWithCode {
	before, rest, _ := strings.Cut(text, "`")
	code, after, _ := strings.Cut(rest, "`")
	return textWithCode{before, code, after}
}

// FormatResult summarizes Result.
func (p *page) FormatResult() string {
	switch {
	case !slices.Contains(parametersByAction[p.Result.Action], "groups"):
		return "done"
	case len(p.Result.Succeeded) == 0 && len(p.Result.Failures) == 0:
		return "applies to no group on this host"
	}
	return "succeeded in " + formatQuantity(len(p.Result.Succeeded), "group")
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

// GetSeverity returns the severity of the problems of kind.
func (*page) GetSeverity(kind ProblemKind) Severity {
	return problemClasses[findProblemClass(kind)].severity
}
