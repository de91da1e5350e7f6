package main

var capacityDefects = []defect{
	{
		"capacity ignores the size of a group", "catalog/catalogstate/placement_record.go",
		"max(group.ReplicaBytes, condition.GetReplicaBytes(r.ID))", "0",
	},
	{
		"capacity gives the same space twice", "catalog/catalogstate/placement_record.go",
		"chargeUnreportedReplicas(view, conditions)\n", "\n",
	},
	{"capacity keeps no margin", "placement/condition.go", "availableBytes - c.MarginBytes", "availableBytes"},
	{"capacity keeps a full host", "placement/plan.go", " || h.Availability == Full || ", " || "},
	{
		"capacity empties a host that is briefly full", "catalog/condition.go",
		"c.fullSince+a.config.DeadHostTimeout", "c.fullSince",
	},
	{"capacity keeps a crashing host", "catalog/condition.go", "fault = placement.Crashing", "fault = placement.Live"},
	{"capacity finds no run stable", "catalog/condition.go", "a.startedAt+stableTime", "a.startedAt+100*stableTime"},
	{"capacity repeats a late report", "catalog/catalogstate/state_placement.go", "p.ConditionVersion <= reported.Since", "true"},
	{"capacity reports no halted replica", "loop/condition.go", "halted = append(halted, id)", ""},
	{
		"capacity removes a voter beside a halted one", "catalog/placement_moves.go",
		" || view.Progress[i].IsUnableToApply.Load()", "",
	},
	{
		"capacity gives a canceled learner no more time", "catalog/placement_moves.go",
		"j.cancellationCounts[record.ID]+1", "0",
	},
}

// plannerDefects are unitDefects.
var plannerDefects = []defect{
	{"planner adds a host without space", "placement/layout.go", "h.SpareBytes >= 2*g.ReplicaBytes", "true"},
	{"planner charges no added replica", "placement/layout.go", "added.SpareBytes -= g.ReplicaBytes", ""},
	{"planner pauses for full hosts", "placement/layout.go", " && !h.IsDiskFull", ""},
	{"planner keeps too many sets", "placement/shares.go", " || slices.ContainsFunc(set.hosts, isAtLimit)", " || isAtLimit == nil"},
	{"planner rounds up the same hosts", "placement/set_quotas.go", "exchangeQuotas(sets, open, len(hosts))", ""},
}
