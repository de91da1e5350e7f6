package scheduler

import (
	"slices"
)

// ListPageLength is the largest number of items in one page of a listing.
const ListPageLength = 1000

// selectPage returns the first IDs of slots that follow afterID.
func selectPage(slots map[string]slot, afterID string) []string {
	var ids []string
	for id := range slots {
		// Once the IDs have been truncated, the last of the page bounds the candidates.
		if id <= afterID || len(ids) >= ListPageLength && id > ids[ListPageLength-1] {
			continue
		}
		if ids = append(ids, id); len(ids) == ListPageLength || len(ids) == 2*ListPageLength {
			slices.Sort(ids)
			ids = ids[:ListPageLength]
		}
	}
	slices.Sort(ids)
	return ids[:min(len(ids), ListPageLength)]
}

// ListTasks returns up to ListPageLength tasks whose IDs follow afterID, in ascending order and without their specs.
func (m *StateMachine) ListTasks(afterID string) []Task {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var tasks []Task
	for _, id := range selectPage(m.state.taskSlots, afterID) {
		task := m.state.tasks.get(m.state.taskSlots[id]).describe()
		task.Spec = nil
		tasks = append(tasks, task)
	}
	return tasks
}

// ListWorkers returns up to ListPageLength IDs of workers that follow afterID, in ascending order.
func (m *StateMachine) ListWorkers(afterID string) []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return selectPage(m.state.workerSlots, afterID)
}

// encodePage answers a query for which isListing holds.
func (m *StateMachine) encodePage(query []byte) (data []byte) {
	if afterID := string(query[1:]); Operation(query[0]) == operationListWorkers {
		for _, id := range m.ListWorkers(afterID) {
			data = appendField(data, id)
		}
	} else {
		for _, task := range m.ListTasks(afterID) {
			data = appendNumbers(appendField(appendField(data, task.ID), task.Worker), uint64(task.State), task.Attempt, uint64(task.FailureCount))
		}
	}
	return data
}

func isListing(query []byte) bool {
	return Operation(query[0]) == operationListTasks || Operation(query[0]) == operationListWorkers
}
