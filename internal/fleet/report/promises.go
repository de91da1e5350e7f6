package report

import "slices"

// promiseRow is one row of the table that explains the promises. docs/promises.md has their exact text.
type promiseRow struct {
	Name, Title, Meaning string
	Status               Status
}

var promises = []promiseRow{
	{Name: "P1", Title: "A bounded, three-way result", Meaning: "Every proposal returns within two election timeouts " +
		"(ET), as Committed, NotLeader (never appended) or Unknown, and that outcome is true."},
	{Name: "P2", Title: "Durability and order", Meaning: "A committed entry is never lost, and every replica applies " +
		"the same entries in the same order."},
	{Name: "P3", Title: "Term fencing", Meaning: "A leader job's proposal is appended in the job's term or never, and " +
		"a job starts only after all earlier terms are applied."},
	{Name: "P4", Title: "Recovery without leaks", Meaning: "Every group commits within 5 s after the last fault, with " +
		"no growth in goroutines, threads or memory."},
	{Name: "P5", Title: "An old or empty disk", Meaning: "A replica that returns with an empty, damaged or older disk " +
		"catches up before it votes or answers a read."},
	{Name: "P6", Title: "Linearizable reads", Meaning: "A read sees every write that was committed before it began."},
}

func (r *Report) listPromiseRows() []promiseRow {
	statuses := r.computePromiseStatuses()
	rows := slices.Clone(promises)
	for i := range rows {
		rows[i].Status = statuses[rows[i].Name]
	}
	return rows
}

// getPromiseTitle returns "" for a violation of the run itself, such as a crash.
func getPromiseTitle(name string) string {
	if index := slices.IndexFunc(promises, func(row promiseRow) bool { return row.Name == name }); index >= 0 {
		return promises[index].Title
	}
	return ""
}

// computePromiseStatuses gives each promise the most significant status among its checks.
func (r *Report) computePromiseStatuses() map[string]Status {
	significance := []Status{StatusNotExercised, StatusPassed, StatusUnverified, StatusFailed}
	statuses := make(map[string]Status)
	for _, check := range r.Checks {
		if slices.Index(significance, check.Status) > slices.Index(significance, statuses[check.Promise]) {
			statuses[check.Promise] = check.Status
		}
	}
	for _, violation := range r.Violations {
		statuses[violation.Promise] = StatusFailed
	}
	return statuses
}
