package report

import (
	"embed"
	"html/template"
	"io"
)

//go:embed report.html.tmpl timeline.svg.tmpl
var templateFiles embed.FS

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"formatCount": formatCount, "formatMilliseconds": formatMilliseconds,
	"computeClassRate": Figures.computeClassRate,
	"computeRate":      Figures.computeRate, "describeStatus": Status.describe, "getPromiseTitle": getPromiseTitle,
}).ParseFS(templateFiles, "*.tmpl"))

// WriteTimelineSVG writes the charts of report.html as a standalone SVG document.
func (r *Report) WriteTimelineSVG(w io.Writer) error {
	return templates.ExecuteTemplate(w, "timeline.svg.tmpl", r.buildChart())
}

func (r *Report) writeHTML(w io.Writer) error {
	return templates.ExecuteTemplate(w, "report.html.tmpl", struct {
		*Report
		Verdict         string
		MissingEvidence []string
		Rows            []row
		Chart           chart
		FaultRows       []faultRow
		Promises        []promiseRow
	}{r, r.describeVerdict(), r.listMissingEvidence(), r.listRows(), r.buildChart(), r.listFaultRows(),
		r.listPromiseRows()})
}
