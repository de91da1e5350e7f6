package main

var restoreDefects = []defect{
	{"id is used again beside a silent host", "catalog/restore_former.go", "if len(silent) > 0 {", "if false {"},
	{"id is used again beside a stored log", "catalog/restore_former.go", "if c.answers[host].HasLog {", "if false {"},
	{"named voter is not asked again", "catalog/restore_former.go", "delete(c.answers, voter)", ""},
	{"restore awaits only the hosts of its address book", "catalog/restore_comparison.go", "a.rememberHosts(catalogstate.SortHosts(hosts))", "_ = hosts"},
	{"restore awaits no host", "catalog/restore_comparison.go", "a.host.IsVerified && len(hosts) == 0", "a.host.IsVerified"},
	{"omitted group is created empty", "catalog/catalogstate/state.go", "s.destroyOmittedGroups()", ""},
	{"unlisted group is created empty", "catalog/catalogstate/state_groups.go", "s.HasUnlistedGroups &&", "false &&"},
}
